// A fixed piece of work like a phone's, whose CPU time shows how fast a core is at this moment.
// That halves on a rented core while its other thread is busy. It takes nothing from any run.
#pragma once

#include <cstdint>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/duration.h"
#include "core/field/kernel.h"

namespace layercast::inline host {

class Yardstick {
 public:
  Yardstick();
  Yardstick(const Yardstick&) = delete;
  Yardstick& operator=(const Yardstick&) = delete;

  // The median CPU time of a few rounds, so neither cold caches nor an interrupt count.
  Duration time();

 private:
  void round();

  const Kernel& kernel_ = chosen_kernel();
  AlignedBytes packets_;
  AlignedBytes sum_;
  std::vector<Term> terms_;
  std::vector<Place> places_;
  HashKey key_;
  std::uint64_t hits_ = 0;  // So that the draws are really made.
};

}  // namespace layercast::inline host
