#include "core/planner/prediction.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "core/planner/chance.h"
#include "core/planner/demand.h"
#include "core/planner/joint_odds.h"
#include "core/planner/risk.h"

namespace layercast::inline planner {
namespace {

// A doubt smaller than this is not worth any paths: a million outcomes would not show it.
constexpr double kSmallDoubt = 2e-6;
// A single seat gets the paths that a range of seats shares.
constexpr std::uint32_t kSingleSeatEffort = 4;

// Above this budget each path costs more and chance matters less, so there are fewer.
constexpr std::uint32_t kUsualSlots = 2500;

struct Node {
  double place;
  double weight;
};

// Gauss and Legendre's rule on [0, 1].
constexpr std::array<Node, 4> kNodes{{{0.0694318442029737, 0.1739274225687269},
                                      {0.3300094782075719, 0.3260725774312731},
                                      {0.6699905217924281, 0.3260725774312731},
                                      {0.9305681557970263, 0.1739274225687269}}};

// Success falls from 1 to 0 over a few standard deviations of a layer's share of losses, so each
// panel of the rule spans no more than that.
std::uint32_t panels_for(const Scenario& scenario, const LossModel& loss, double from, double to,
                         std::span<const PlacedLayer> layers) {
  constexpr double kDeviationsPerPanel = 3;
  constexpr double kMostPanels = 12;
  std::uint32_t packets = 1;
  for (const PlacedLayer& layer : layers) packets = std::max(packets, layer.allocation.packets);
  const Channel middle(loss, scenario.timing(), (from + to) / 2);
  const double memory =
      std::max(middle.memory(0, std::min(scenario.budget / packets, scenario.budget - 1)), 0.0);
  const double independent_looks = std::max(1.0, packets * (1 - memory) / (1 + memory));
  const double deviation =
      std::sqrt(middle.mean_loss() * (1 - middle.mean_loss()) / independent_looks);
  const LossRange range = loss_range(loss);
  const double panels = (range.at(to) - range.at(from)) / (kDeviationsPerPanel * deviation);
  return static_cast<std::uint32_t>(std::clamp(std::ceil(panels), 1.0, kMostPanels));
}

// Each seat and allocation has paths of its own, so that their errors cancel in a mean.
std::uint32_t round_for(double placement, std::span<const PlacedLayer> layers) {
  std::uint64_t key = std::bit_cast<std::uint64_t>(placement);
  for (const PlacedLayer& layer : layers) {
    key = Random(Stream::kPlanCertificate, {key, layer.allocation.packets}).next();
  }
  return static_cast<std::uint32_t>(key);
}

void add_share(Reach& sum, double share, const Reach& part) {
  sum.chance.resize(part.chance.size());
  sum.certainty.resize(part.chance.size());
  for (std::size_t layers = 0; layers < part.chance.size(); ++layers) {
    // In terms of failure, so that a certain success stays exactly 1.
    sum.chance[layers] -= share * (1 - part.chance[layers]);
    sum.certainty[layers] = std::max(sum.certainty[layers], part.certainty[layers]);
  }
}

}  // namespace

double Reach::mean_kbps(const Scenario& scenario, const LayerSizes& sizes) const {
  double bytes = 0;
  for (std::size_t layer = 0; layer < sizes.size(); ++layer) {
    bytes += chance[layer + 1] * sizes[layer];
  }
  return bytes * 8 / scenario.segment_ms;
}

Reach reach_at(const Scenario& scenario, const LossModel& loss, double placement,
               std::span<const PlacedLayer> layers, std::uint32_t effort) {
  Seat seat(loss, scenario.timing(), placement);
  // The planner's own choice of density fails too seldom for the bound to be loose.
  JointOdds odds(seat, layers, 0,
                 scenario.coding.density.empty() ? Outlook::kSafe : Outlook::kLikely);
  bool sampled = false;
  for (std::size_t count = 1; count <= layers.size(); ++count) {
    sampled = sampled || odds.doubt(count) > kSmallDoubt;
  }
  // Without a formula more is left to the paths, which are cheap at a small budget.
  const std::uint32_t most = odds.layers_exact() ? effort : 6 * effort;
  const std::uint32_t blocks =
      std::clamp(effort * kUsualSlots / scenario.budget, (effort + 3) / 4, most);
  const Sample sample{Stream::kPlanCertificate, round_for(placement, layers),
                      seat.chain() ? blocks : std::min(8 * blocks, 8 * effort)};
  for (std::uint32_t block = 0; sampled && block < sample.blocks; ++block) {
    odds.add(seat.draw(sample, block));
  }

  Reach reach{{1}, {Certainty::kExact}};
  std::vector<LayerAllocation> so_far;
  for (const PlacedLayer& layer : layers) {
    so_far.push_back(layer.allocation);
    const double failure = either(odds.joint(so_far.size()).failure, chance_spoiled(loss, so_far));
    reach.chance.push_back(std::min(1 - failure, reach.chance.back()));
    reach.certainty.push_back(odds.doubt(so_far.size()) == 0 ? Certainty::kExact
                              : sampled                      ? Certainty::kSampled
                                                             : Certainty::kBound);
  }
  return reach;
}

Reach reach_over(const Scenario& scenario, const LossModel& loss, double from, double to,
                 std::span<const PlacedLayer> layers, std::uint32_t effort) {
  if (const LossRange range = loss_range(loss); range.at(from) == range.at(to)) {
    return reach_at(scenario, loss, to, layers, kSingleSeatEffort * effort);
  }
  const std::uint32_t panels = panels_for(scenario, loss, from, to, layers);
  Reach mean{.chance = std::vector<double>(layers.size() + 1, 1)};
  for (std::uint32_t panel = 0; panel < panels; ++panel) {
    for (const Node& node : kNodes) {
      const double placement = from + (to - from) * (panel + node.place) / panels;
      add_share(mean, node.weight / panels,
                reach_at(scenario, loss, placement, layers, std::max(effort / panels, 1U)));
    }
  }
  for (double& chance : mean.chance) chance = std::max(chance, 0.0);
  return mean;
}

std::vector<double> mean_successes(const Scenario& scenario, const Allocation& allocation,
                                   std::uint32_t effort) {
  const std::vector<PlacedLayer> layers = place_as_heard(allocation);
  std::vector<double> successes;
  for (const Group& group : scenario.groups) {
    const auto wanted = std::span(layers).first(group.target_layer);
    successes.push_back(
        reach_over(scenario, group.loss, 0, group.coverage, wanted, effort).chance.back());
  }
  return successes;
}

Prediction predict(const Scenario& scenario, const LayerSizes& sizes,
                   const Allocation& allocation) {
  const std::vector<PlacedLayer> layers = place_as_heard(allocation);
  Prediction prediction;
  for (const Group& group : scenario.groups) {
    const std::size_t target = group.target_layer;
    const Reach worst = reach_at(scenario, group.loss, group.coverage,
                                 std::span(layers).first(target), kSingleSeatEffort * kFullEffort);
    const Reach judged = reach_over(scenario, group.loss, 0, group.coverage, layers, kFullEffort);
    double kbps = group.coverage * judged.mean_kbps(scenario, sizes);
    if (group.coverage < 1) {
      const Reach rest = reach_over(scenario, group.loss, group.coverage, 1, layers);
      kbps += (1 - group.coverage) * rest.mean_kbps(scenario, sizes);
    }
    prediction.groups.push_back({worst.chance[target], worst.certainty[target],
                                 judged.chance[target], judged.certainty[target], kbps,
                                 judged.certainty.back()});
    prediction.mean_kbps += kbps * group.phones / scenario.phones();
    const GroupFailure failure{1 - judged.chance[target], 1 - worst.chance[target],
                               bad_draw_for(group, allocation.layers)};
    prediction.risk = either(prediction.risk, risk_of(scenario, group, failure));
  }
  return prediction;
}

}  // namespace layercast::inline planner
