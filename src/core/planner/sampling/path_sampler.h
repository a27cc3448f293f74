// Draws paths: which slots of a block a phone hears.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "core/planner/sampling/seat_lanes.h"
#include "core/planner/sampling/tilted_chain.h"
#include "core/planner/sampling/trace_lanes.h"

namespace layercast::inline planner {

// No path has a higher weight, unless a drift leans too.
inline constexpr double kHeaviestPath = kLaneWords;

// Each batch is independent of the others, and its weighted mean of anything is unbiased.
struct PathBatch {
  std::vector<Lanes> heard;  // For each slot.
  PerLane<float> weight;
};

// Whose paths a batch holds.
struct PathMix {
  // One phone in all lanes. Its paths lean towards losses so heavy that they have about the chance
  // `rarity`, and are weighted back (importance sampling by a mixture of exponential tilts).
  static PathMix leaning(const PhoneModel& phone, double rarity);

  std::array<PhoneModel, kLaneWords> phones;  // For each word.
  double rarity = 1;
  bool is_one_phone = false;
};

// Samplers of one mix draw the same fades and weights from one key, whatever their modes.
class PathSampler {
 public:
  PathSampler(const UsedSlots& slots, const PathMix& mix, std::uint8_t mode);

  void draw(std::uint64_t key, PathBatch& batch) { draw(key, key, 0, batch); }
  // The same `trace_key` gives the same phones' replays, so much later in the run.
  void draw(std::uint64_t key, std::uint64_t trace_key, double later_ms, PathBatch& batch);

 private:
  void lean(const PhoneChannel& channel, const UsedSlots& slots, double rarity);
  float weight_for(std::int32_t lost);

  // The chains, and then the independent loss.
  std::array<ChainTable, PhoneChannel::kChains + 1> tables_;
  std::array<std::shared_ptr<const TraceLanes>, kLaneWords> traces_;
  // Only their drift leans, since all modes must share the weights.
  std::optional<SeatLanes> seats_;
  // For each word, the slots that it never hears.
  std::array<std::vector<std::uint32_t>, kLaneWords> blurred_;
  Tilts tilts_{};
  Tilts log_moments_{};
  // By the slots that the chains lost, and negative until known. Empty if the paths do not lean.
  std::vector<float> weights_;
  std::vector<std::uint32_t> all_slots_;
  std::vector<Lanes> lost_;
};

}  // namespace layercast::inline planner
