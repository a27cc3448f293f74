#include "core/planner/evaluation/bad_draws.h"

#include <algorithm>
#include <array>

#include "core/base/random.h"
#include "core/planner/evaluation/crowd.h"
#include "core/planner/evaluation/path_outcomes.h"
#include "core/planner/probability/bad_draw.h"

namespace layercast::inline planner {
namespace {

// That the path has enough packets, but dependent ones.
float chance_of_dependency(const PlacedLayer& layer, const PathOutcomes& outcomes,
                           std::size_t path) {
  const LayerAllocation& its = layer.allocation;
  const std::int32_t spare = outcomes.spare[path];
  if (spare < 0) return 0;
  if (!its.has_count_law()) return outcomes.failure[path];
  return static_cast<float>(failure_if_lost(its, its.packets - its.source_packets - spare));
}

}  // namespace

Clump bad_draws(const UsedSlots& slots, std::span<const PlacedLayer> layers, const Group& group,
                const Sampling& sampling) {
  const LossModel own = own_losses(group.loss);
  const LossModel shared = shared_losses(group.loss);
  const bool leans = has_shared_fades({&shared});
  const std::size_t batches = batches_for(slots, sampling.batches, 2);
  std::array<double, 3> moments{};
  PathSet own_paths(slots, {across(own, group.coverage, 0.5)}, batches + moments.size() - 1,
                    sampling.key);
  PathSet shared_paths(slots, {PathMix::leaning({&shared}, leans ? sampling.rarity : 1)}, batches,
                       sampling.key + 1);
  Random random(Stream::kPlanSearch, {sampling.key});
  for (const PlacedLayer& layer : layers) {
    for (std::size_t batch = 0; batch < batches; ++batch) {
      const PathBatch& fades = shared_paths.in_mode(0)[batch];
      PathBatch merged{.heard = std::vector<Lanes>(slots.size())};
      PerLane<float> fails;
      fails.fill(1);
      for (std::size_t phone = 0; phone < moments.size(); ++phone) {
        const PathBatch& its = own_paths.in_mode(layer.allocation.mode)[batch + phone];
        // A trace's lanes are evenly spaced, so the second phone's are taken out of step.
        const std::size_t turn = random.below(kLaneWords);
        for (const std::uint32_t slot : layer.slots) {
          for (std::size_t word = 0; word < kLaneWords; ++word) {
            const std::uint64_t lanes = its.heard[slot].words[(word + turn) % kLaneWords];
            merged.heard[slot].words[word] |=
                fades.heard[slot].words[word] & (phone == 1 ? __builtin_bswap64(lanes) : lanes);
          }
        }
        const PathOutcomes outcomes({&merged, 1}, layer);
        for (std::size_t lane = 0; lane < kLanes; ++lane)
          fails[lane] = std::min(fails[lane], chance_of_dependency(layer, outcomes, lane));
        moments[phone] += dot(fades.weight, fails) / static_cast<double>(batches * kLanes);
      }
    }
  }
  if (moments[1] == 0) return {.share = 1};
  // The first is never less, but a sample may hold no three phones that are alike.
  const double share = std::max(moments[2] / moments[1], moments[1] / moments[0]);
  return {moments[1] / share, share};
}

}  // namespace layercast::inline planner
