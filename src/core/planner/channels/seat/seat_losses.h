// What seats' SINR loses: the fading process of channel/radio, for 64 paths at a time.
#pragma once

#include <optional>
#include <vector>

#include "core/channel/radio/fading_process.h"
#include "core/channel/radio/seat_link.h"
#include "core/planner/channels/loss_kind.h"
#include "core/planner/channels/seat/leaning_drift.h"

namespace layercast::inline planner {

class SeatLosses : public LossKind {
 public:
  // A signal that neither fades nor drifts is only more independent loss.
  static void describe(const PhoneModel& phone, std::uint8_t mode, PhoneChannel& channel);
  static bool strikes(const PhoneModel& phone, std::uint8_t mode);

  SeatLosses(const UsedSlots& slots, const PathMix& mix, std::uint8_t mode);
  void draw(BatchKeys& keys, PathBatch& batch) override;

 private:
  // A turn takes a few lanes from each half of a word, so that they go to their bits without a
  // shuffle. Its phone p is in the half p % kHalves.
  static constexpr std::uint32_t kHalves = 2 * kLaneWords;
  static constexpr std::uint32_t kBitsInTurn = kManyPhones / kHalves;
  static constexpr std::uint32_t kTurns = kLanes / kManyPhones;

  struct Seat {
    float level_at(int drift_step);

    SeatLink link;
    std::vector<float> levels;  // By the drift's step, and negative until known.
  };

  // The words whose phones fade alike.
  struct Signal {
    std::shared_ptr<const Propagation> propagation;
    // For each subframe of each row: its time on the tape, and when it meets the drift.
    std::vector<TapeTime> times;
    std::vector<double> drift_ms;
    double exposed_ms;
    std::array<std::optional<std::size_t>, kLaneWords> seats;
  };

  // From this time on, a lane has this level in place of the one before.
  struct Spell {
    auto operator<=>(const Spell&) const = default;

    double from_ms = 0;
    std::uint32_t phone = 0;
    float level = 0;
    float before = 0;
  };

  void draw_spells(const Signal& signal, std::uint32_t turn, Random random);
  PathBatch draw_rows(Random random);

  // The block's times, or a grid that stands for them, and those among them that get a row of
  // fates.
  std::vector<double> slots_ms_;
  std::vector<std::uint32_t> rows_;
  bool is_on_grid_;
  // Each slot that is asked about, with its row.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> fates_;
  // Rows that other modes do not have get a dither of their own.
  std::uint64_t dither_key_;
  // Of all that the rows depend on, if they are kept.
  std::optional<Random> name_;
  std::vector<Seat> seats_;
  std::vector<Signal> signals_;
  // Only the drift leans, since all modes must share the weights.
  std::optional<LeaningDrift> leaning_;
  std::vector<Spell> spells_;
};

}  // namespace layercast::inline planner
