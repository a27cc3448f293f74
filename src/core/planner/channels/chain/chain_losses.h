// The chains that are alike in all modes, and the independent loss. Paths lean by a mixture of
// exponential tilts.
#pragma once

#include "core/planner/channels/chain/tilted_chain.h"
#include "core/planner/channels/loss_kind.h"

namespace layercast::inline planner {

class ChainLosses : public LossKind {
 public:
  static void describe(const PhoneModel& phone, std::uint8_t mode, PhoneChannel& channel);
  static bool strikes(const PhoneModel& /*phone*/, std::uint8_t /*mode*/) { return true; }

  ChainLosses(const UsedSlots& slots, const PathMix& mix, std::uint8_t mode);
  void draw(BatchKeys& keys, PathBatch& batch) override;

 private:
  static constexpr std::size_t kChains = PhoneChannel::kChains;

  void lean(const PhoneChannel& channel, const UsedSlots& slots, double rarity);
  float weight_for(std::int32_t lost);

  // The chains, and then the independent loss.
  std::array<ChainTable, kChains + 1> tables_;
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
