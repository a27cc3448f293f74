// How many phones a host has time for right now. It is told nothing of any phone.
#pragma once

#include <cstdint>
#include <future>
#include <memory>

#include "cluster/host/speed/speed_gauge.h"
#include "cluster/host/speed/yardstick.h"

namespace layercast::inline host {

class SpeedProbe {
 public:
  // For any host of a run with stand-ins, also one that was left out or has joined.
  SpeedProbe(const RunSettings& settings, std::uint32_t host);

  // With its own, in a frame's time.
  std::uint32_t phones() const { return gauge_.trusted_phones(); }

  // Call it once every StandInRules::beat. It takes about 1 ms, waits for nothing, and returns
  // phones(). The host's receivers must be children of the main thread.
  std::uint32_t measure();

 private:
  void look();
  void begin_contest(double cores);

  SpeedGauge gauge_;
  std::unique_ptr<Yardstick> yardstick_;
  std::future<double> contest_;
};

}  // namespace layercast::inline host
