#pragma once

#include <algorithm>
#include <cstdint>

namespace layercast::inline coding {

// Source packets cut into contiguous groups. The first few have one packet more than the rest.
class Grouping {
 public:
  // 1 <= groups <= source_packets.
  constexpr Grouping(std::uint32_t source_packets, std::uint32_t groups)
      : least_(source_packets / groups), larger_(source_packets % groups) {}

  constexpr std::uint32_t size(std::uint32_t group) const { return least_ + (group < larger_); }
  constexpr std::uint32_t first(std::uint32_t group) const {
    return group * least_ + std::min(group, larger_);
  }

 private:
  std::uint32_t least_;
  std::uint32_t larger_;
};

// How many come before packet `number`, of `count` that are spaced evenly over `packets`.
constexpr std::uint32_t spaced_before(std::uint64_t number, std::uint32_t count,
                                      std::uint32_t packets) {
  return static_cast<std::uint32_t>((number * count + packets / 2) / packets);
}

}  // namespace layercast::inline coding
