#include "core/planner/run/code_trial.h"

#include <algorithm>
#include <numeric>

#include "core/planner/evaluation/crowd.h"
#include "core/planner/evaluation/decode_cost.h"
#include "core/planner/evaluation/xor_paths.h"

namespace layercast::inline planner {
namespace {

constexpr std::size_t kPicks = 16;

}  // namespace

CodeTrial::CodeTrial(const PlannedRun& run)
    : run_(run),
      scenario_(run.policy().problem().scenario()),
      picks_(run.placed_picks(kPicks)),
      crowd_(crowd_paths(scenario_, run.block().slots, 2)),
      exposures_(scenario_.video.layers()) {
  expose(crowd_, kBitrate, 0, exposures_.size(), 1);
  const JointTable& table = run.policy().tables->promises();
  for (std::size_t lane = 0; lane < table.owners.size(); ++lane) {
    const Lane& its = table.odds.lanes()[lane];
    promised_.emplace_back(
        run.block().slots, std::vector{PathMix::leaning(its.phone, its.rarity)},
        batches_for(run.block().slots,
                    kPicks * 3 / std::clamp<std::size_t>(table.owners.size(), 4, 32), 2),
        ~lane);
    expose(promised_.back(), 1 + table.owners[lane], its.first, its.end,
           table.weights[lane / kQuad][lane % kQuad]);
  }
}

CodeTrial::Key CodeTrial::key_of(std::size_t layer, const CodeRule& rule) const {
  Key key{static_cast<std::uint32_t>(layer)};
  for (const PlacedPick& pick : picks_) {
    const LayerCode code = rule.applied_to(pick.segment->layers[layer].allocation).code;
    key.insert(key.end(), {code.copies, code.weight, code.globals});
  }
  return key;
}

// The batches take the picks in turn.
void CodeTrial::expose(PathSet& paths, std::size_t account, std::size_t first, std::size_t end,
                       double weight) {
  const bool is_promise = account != kBitrate;
  const LayerSizes& mean = run_.policy().problem().mean_sizes();
  const double mean_bytes = std::max(std::accumulate(mean.begin(), mean.end(), 0.0), 1.0);
  for (std::size_t batch = 0; batch < paths.batches(); ++batch) {
    const std::size_t pick = batch * 7 % picks_.size();
    const std::vector<PlacedLayer>& layers = picks_[pick].segment->layers;
    const std::size_t top = std::min(end, run_.split(picks_[pick].index).top);
    if (is_promise && top < end) continue;
    std::vector<PathOutcomes> plain;
    for (const PlacedLayer& layer : std::span(layers).first(top))
      plain.emplace_back(paths.in_mode(layer.allocation.mode)[batch], layer);
    const auto scale = static_cast<float>(weight * picks_[pick].weight * picks_.size() /
                                          (paths.batches() * kLanes));
    for (std::size_t layer = first; layer < top; ++layer) {
      Exposure exposure{&paths.in_mode(layers[layer].allocation.mode)[batch], pick, account};
      for (std::size_t other = top; other-- > first;) {
        const auto worth = static_cast<float>(
            is_promise ? other + 1 == top
                       : run_.classes()[picks_[pick].index].sizes[other] / mean_bytes);
        for (std::size_t path = 0; path < kLanes; ++path) {
          float& stake = exposure.stakes[path];
          if (other >= layer) stake += scale * worth * exposure.paths->weight[path];
          if (other != layer) stake *= 1 - plain[other].failure[path];
        }
      }
      exposure.spare = plain[layer].spare;
      exposures_[layer].push_back(exposure);
    }
  }
}

std::vector<std::shared_ptr<const PlacedLayer>> CodeTrial::placed(std::size_t layer,
                                                                  const CodeRule& rule) const {
  std::vector<std::shared_ptr<const PlacedLayer>> layers;
  for (std::size_t pick = 0; pick < picks_.size(); ++pick) {
    const PlacedLayer& whole = picks_[pick].segment->layers[layer];
    layers.push_back(
        pick > 0 && picks_[pick].index == picks_[pick - 1].index
            ? layers.back()
            : std::make_shared<PlacedLayer>(rule.applied_to(whole.allocation), whole.slots));
  }
  return layers;
}

const Harm& CodeTrial::harm_of(std::size_t layer, const CodeRule& rule) {
  const auto [known, is_new] =
      harms_.try_emplace(key_of(layer, rule), 1 + run_.policy().terms.size());
  if (!is_new) return known->second;
  const auto coded = placed(layer, rule);
  for (const Exposure& exposure : exposures_[layer]) {
    if (coded[exposure.pick]->allocation.code.weight == 0) continue;
    PerLane<float> fails{};
    XorPaths(*exposure.paths, *coded[exposure.pick]).sample_failures(exposure.spare, fails);
    known->second[exposure.account] += dot(exposure.stakes, fails);
  }
  return known->second;
}

double CodeTrial::ns_of(std::size_t layer, const CodeRule& rule) {
  constexpr std::size_t kEvery = 3;
  const auto [known, is_new] = times_.try_emplace(key_of(layer, rule));
  if (!is_new) return known->second;
  const auto coded = placed(layer, rule);
  for (std::size_t index = 0; index < exposures_[layer].size(); index += kEvery) {
    const Exposure& exposure = exposures_[layer][index];
    if (exposure.account != kBitrate) break;
    const PlacedLayer& its = *coded[exposure.pick];
    known->second +=
        picks_[exposure.pick].weight *
        mean_decode_cost({exposure.paths, 1}, its, scenario_.packet_bytes_in(its.allocation.mode))
            .ns;
  }
  return known->second;
}

}  // namespace layercast::inline planner
