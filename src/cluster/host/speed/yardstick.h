// A few made-up phones on a made-up block, whose CPU time shows how fast a core is at this moment.
// That halves on a rented core while its other thread is busy. They take nothing from any run, and
// always meet the same losses. See journal/decisions/trusting-a-reading.md.
#pragma once

#include <span>

#include "core/base/duration.h"
#include "core/phone/phone.h"

namespace layercast::inline host {

class Yardstick {
 public:
  Yardstick();

  // The work that is timed. The outcomes are valid until the next call.
  std::span<const Outcome> play();
  // Its CPU time for each phone, once the caches hold the block.
  Duration time();

 private:
  Phones phones_;
};

}  // namespace layercast::inline host
