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
#include "core/planner/channels/loss_kind.h"
#include "core/planner/channels/seat/leaning_drift.h"

namespace layercast::inline planner {

class SeatLosses : public LossKind {
 public:
  static void describe(const PhoneModel& phone, std::uint8_t mode, PhoneChannel& channel);
  static bool strikes(const PhoneModel& phone, std::uint8_t /*mode*/) {
    return phone.loss->radio.has_value();
  }

  SeatLosses(const UsedSlots& slots, const PathMix& mix, std::uint8_t mode);
  void draw(BatchKeys& keys, PathBatch& batch) override;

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

  // For each word, or a single one for all.
  std::vector<Seat> seats_;
  std::vector<double> slots_ms_;
  std::optional<LeaningDrift> leaning_;
  // For each slot, each word's ticks since the first slot.
  std::vector<std::array<std::uint32_t, kLaneWords>> ticks_;
  // For each slot, and one more, the lanes whose spell begins or ends there.
  std::vector<Lanes> edges_;
  std::vector<Lanes> bad_after_tick_;
};

// For each count, the chance of hearing just so many of the slots under fading and a slow drift, as
// if no block met two spells. That errs by a little, but evenly, and sees rare failures as no
// sample does. Empty for other channels.
std::vector<double> counts_over_drift(const UsedSlots& slots, const PhoneModel& phone,
                                      std::uint8_t mode);

}  // namespace layercast::inline planner
