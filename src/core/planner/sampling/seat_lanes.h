// What seats' SINR loses, for all paths of a batch at once. Each lane has the law that
// channel/radio/seat_link.h gives a phone, also across modes that are drawn from one stream.
//
// A word's lanes share the times of their ticks. Each has its own drift, and its own number at each
// tick. All numbers meet their limits together, one binary digit at a time.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/channel/radio/seat_link.h"
#include "core/planner/sampling/lanes.h"
#include "core/planner/sampling/leaning_drift.h"

namespace layercast::inline planner {

class SeatLanes {
 public:
  // For each word, or a single one for all.
  using Links = std::vector<std::optional<SeatLink>>;

  // With a `rarity` below 1 there is one link, and its drift leans.
  SeatLanes(const Links& links, std::span<const double> slots_ms, double rarity);

  // Clears the slots that are lost, and multiplies the weights by the drift's.
  void draw(const Random& random, std::span<Lanes> heard, PerLane<float>& weights);

 private:
  struct Seat {
    // Both of a tick's limits as binary fractions, with `bad_below` in the upper half.
    std::uint64_t limits_at(int drift_step);

    std::optional<SeatLink> link;
    std::vector<std::optional<std::uint64_t>> limits;
  };
  struct Spells;

  Seat& seat_of(std::size_t word) { return seats_[word % seats_.size()]; }
  void count_ticks(const Random& random);
  bool turn_to_next(Spells& spells, const Random& random);
  void lose_in(Spells& spells, std::uint64_t seed, std::span<Lanes> heard);

  std::vector<Seat> seats_;
  std::vector<double> slots_ms_;
  std::optional<LeaningDrift> leaning_;
  // For each slot, each word's ticks since the first slot.
  std::vector<std::array<std::uint32_t, kLaneWords>> ticks_;
  // For each slot, and one more, the lanes whose spell begins or ends there.
  std::vector<Lanes> edges_;
  std::vector<Lanes> bad_after_tick_;
};

}  // namespace layercast::inline planner
