// How far the operator's clock is behind the towers', as after its machine stood still with it.
// This touches no clock.
#pragma once

#include <cstddef>
#include <map>

#include "os/clock.h"

namespace layercast::inline feed {

class OperatorsLag {
 public:
  // A tower's answer came at `now` by the operator's clock. Returns whether the lag has changed.
  bool hear(std::size_t tower, Duration at_least, Duration now);
  Duration lag() const { return lag_; }

 private:
  struct Word {
    Duration lead{};
    Duration came{};
  };

  std::map<std::size_t, Word> towers_;
  Duration lag_{};
};

}  // namespace layercast::inline feed
