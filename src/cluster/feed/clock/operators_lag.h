// How far the operator's clock is behind the towers', as after its machine stood still with it.
// This touches no clock.
#pragma once

#include <cstddef>
#include <map>
#include <optional>

#include "cluster/feed/protocol/message.h"

namespace layercast::inline feed {

class OperatorsLag {
 public:
  // By the operator's own clock, a tower was asked and its answer came at these run times. Returns
  // whether that shows a new freeze.
  bool hear(std::size_t tower, const TimeAnswer& answer, Duration asked, Duration came);

  Duration at_least() const { return lag_.at_least; }
  Duration at_most() const { return lag_.at_most; }

 private:
  struct Bounds {
    Duration at_least{};
    Duration at_most{};
  };
  struct Word {
    Bounds lag;
    Duration came{};
    std::optional<Duration> ahead_since;
  };

  bool follow_a_brief_freeze(Duration now);

  std::map<std::size_t, Word> towers_;
  Bounds lag_;
};

}  // namespace layercast::inline feed
