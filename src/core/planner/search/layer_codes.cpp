#include "core/planner/search/layer_codes.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>

#include "core/planner/evaluation/decode_cost.h"
#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

// The codes that are tried. The last size leaves a layer whole.
constexpr std::array kGroupSizes{1.0,  2.0,  3.0,  4.0,  6.0,  9.0,  13.0,  18.0,
                                 25.0, 32.0, 41.0, 50.0, 63.0, 84.0, 125.0, 0.0};
constexpr std::array kGlobalShares{0.0, 0.04, 0.09, 0.15, 0.21, 0.27, 0.33, 0.4, 0.49, 0.6, 0.72};
constexpr std::pair<std::size_t, std::size_t> kWhole{kGroupSizes.size() - 1, 0};

constexpr int kMostRefusals = 4;

}  // namespace

LayerCodes::LayerCodes(Search& search, const Evaluation& plain, std::size_t layer,
                       std::span<const PathOutcomes> crowd, std::vector<Stake> stakes,
                       double slot_price)
    : search_(search),
      plain_(plain),
      layer_(layer),
      stakes_(std::move(stakes)),
      slot_price_(slot_price),
      at_stake_(crowd.front().failure.size()) {
  const Worth worth = search.crowd().bitrate(search.problem().sizes(), plain.layers);
  for (std::size_t path = 0; path < at_stake_.size(); ++path) {
    float& stake = at_stake_[path];
    for (std::size_t other = crowd.size(); other-- > 0;) {
      if (other >= layer) stake += worth[other][path / kWordLanes];
      if (other != layer) stake *= 1 - crowd[other].failure[path];
    }
  }
  plain_loss_ = bitrate_lost(plain.layers[layer]);

  // About five groups, with half the repair packets global, is safe on most channels.
  const LayerAllocation& allocation = plain.layers[layer].allocation;
  const auto sizes = std::span(kGroupSizes).first(kGroupSizes.size() - 2);
  const std::size_t half = kGlobalShares.size() - 3;
  climbers_.emplace_back(
      std::ranges::lower_bound(sizes, allocation.source_packets / 5.0) - sizes.begin(), half);
  // Copies take no arithmetic, so they can beat both their neighbours and all codes beyond those.
  if (allocation.packets > 2 * allocation.source_packets) climbers_.emplace_back(0, half);
}

double LayerCodes::plain_ns() { return judge(kWhole).ns; }

double LayerCodes::climb(double harm_price) {
  const auto cost = [&](CodeIndex code) {
    const CodeChoice choice = judge(code);
    return choice.ns + harm_price * choice.harm;
  };
  CodeIndex best = kWhole;
  for (CodeIndex& at : climbers_) {
    const std::size_t last_size = &at == &climbers_.front() ? kGroupSizes.size() - 2 : 0;
    for (std::optional<CodeIndex> from; from != at;) {
      from = at;
      for (std::size_t size = std::max<std::size_t>(from->first, 1) - 1;
           size <= std::min(from->first + 1, last_size); ++size) {
        for (std::size_t share = std::max<std::size_t>(from->second, 1) - 1;
             share <= from->second + 1 && share < kGlobalShares.size(); ++share) {
          if (cost({size, share}) < cost(at)) at = {size, share};
        }
      }
    }
    if (cost(at) < cost(best)) best = at;
  }
  return judge(best).harm;
}

std::vector<CodeChoice> LayerCodes::choices() {
  if (refusals_ >= kMostRefusals) return {judge(kWhole)};
  std::vector<CodeChoice> choices;
  for (const CodeIndex& code : seen_) choices.push_back(judge(code));
  return choices;
}

void LayerCodes::learn_refusal(std::size_t promise, const LayerDesign& design) {
  constexpr double kCaution = 4;
  const Promise& refused = search_.problem().promises()[promise];
  if (layer_ < refused.first || layer_ >= refused.end) return;
  const auto stake = std::ranges::find(stakes_, promise, &Stake::promise);
  ++refusals_;
  if (stake == stakes_.end()) return;
  const Measurement& code = measure(design.group_size, design.global_share);
  stake->bearable = std::min(stake->bearable, code.failures[stake - stakes_.begin()]) / kCaution;
}

CodeChoice LayerCodes::judge(CodeIndex code) {
  seen_.insert(code);
  const Measurement& measured = measure(kGroupSizes[code.first], kGlobalShares[code.second]);
  double slots = 0;
  for (std::size_t i = 0; i < stakes_.size(); ++i) {
    const Stake& stake = stakes_[i];
    const double excess = measured.failures[i] - stake.bearable;
    if (excess <= 0) continue;
    const double failure =
        stake.plain.failure + excess / std::max(stake.plain.pivotal, kSmallChance);
    slots = std::max(slots,
                     (log_hazard(failure) - log_hazard(stake.plain.failure)) / stake.plain.decay);
  }
  // Slots come whole. The fraction stays in, to lead a climb towards codes that need none.
  const double charged = slots > 0 ? slots + 1 : 0;
  return {kGroupSizes[code.first], kGlobalShares[code.second], measured.ns,
          measured.bitrate_lost + slot_price_ * charged, slots};
}

double LayerCodes::bitrate_lost(const PlacedLayer& layer) {
  double lost = 0;
  std::span<const float> stakes = at_stake_;
  for (const PathBatch& batch : search_.crowd().paths(layer.allocation.mode)) {
    lost += dot(stakes.first(kLanes), near_misses(batch, layer));
    stakes = stakes.subspan(kLanes);
  }
  return lost / static_cast<double>(at_stake_.size());
}

const LayerCodes::Measurement& LayerCodes::measure(double group_size, double global_share) {
  Design design = plain_.design;
  design.layers[layer_].group_size = group_size;
  design.layers[layer_].global_share = global_share;
  const LayerAllocation allocation =
      allocate_layer(search_.problem(), design, layer_, plain_.layers[layer_].allocation.packets);
  const auto [known, is_new] =
      known_.try_emplace({allocation.code.groups, allocation.code.globals});
  Measurement& measured = known->second;
  if (!is_new) return measured;

  const PlacedLayer layer(allocation, plain_.layers[layer_].slots);
  const std::span<const PathBatch> crowd = search_.crowd().paths(allocation.mode);
  measured.ns = mean_decode_cost(crowd.subspan(crowd.size() / 2 - 1, 2), layer,
                                 search_.problem().scenario().packet_bytes_in(allocation.mode))
                    .ns;
  measured.bitrate_lost = std::max(bitrate_lost(layer) - plain_loss_, 0.0);
  const PlacedLayer numbered = by_packet(allocation);
  for (const Stake& stake : stakes_) measured.failures.push_back(stake.paths.harm(numbered));
  return measured;
}

}  // namespace layercast::inline planner
