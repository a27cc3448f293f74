#include "core/planner/tables/tables.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <utility>

#include "core/base/parallel.h"
#include "core/planner/probability/chance.h"
#include "core/planner/probability/placed_layer.h"
#include "core/planner/run/bisection.h"
#include "core/planner/sampling/path_set.h"
#include "core/scenario/moves.h"

namespace layercast::inline planner {
namespace {

constexpr double kLeastHeard = 0.05;

// A few phones that stand for the many of a group's share. They lie closer towards the worst.
std::vector<WeightedPhone> few_of(std::span<const WeightedPhone> phones) {
  constexpr std::size_t kFew = 2;
  if (phones.size() <= kFew) return {phones.begin(), phones.end()};
  std::vector<WeightedPhone> sorted(phones.begin(), phones.end());
  std::ranges::stable_sort(sorted, std::greater(),
                           [](const WeightedPhone& each) { return each.phone.placement; });
  std::vector<WeightedPhone> few;
  for (std::size_t begin = 0, part = 1; part <= kFew && begin < sorted.size(); ++part) {
    const std::size_t end = std::max(begin + 1, sorted.size() * part * part / (kFew * kFew));
    few.push_back({sorted[(begin + end - 1) / 2].phone, 0});
    for (; begin < end; ++begin) few.back().weight += sorted[begin].weight;
  }
  return few;
}

// Each group gets lanes by the root of its share of the phones, closer together towards its worst
// seats, where the bitrate is lost. Shares are rounded, so that the number of phones leaves a large
// crowd's plans alone.
std::vector<Lane> crowd_lanes(const Scenario& scenario) {
  constexpr double kRarity = 0.1;
  constexpr double kLanesInAll = 24;
  constexpr std::size_t kFewGroups = 4;
  const auto share_of = [&](const Group& group) {
    return std::max(std::round(1000 * mean_phones(scenario, group) / scenario.phones()), 0.1) /
           1000;
  };
  double roots = 0;
  for (const Group& group : scenario.groups) roots += std::sqrt(share_of(group));
  std::vector<Lane> all;
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    const Group& group = scenario.groups[index];
    const bool all_alike = kinds_of_phone(group.loss, 0, 1).size() == 1;
    const int lanes =
        all_alike ? 1
                  : std::max<int>(std::lround(kLanesInAll * std::sqrt(share_of(group)) / roots), 2);
    const auto seat = [&](double lane) { return 1 - lane / lanes * std::sqrt(lane / lanes); };
    // Many groups have few lanes each. Out of step with each other, they still span the crowd.
    const double along =
        scenario.groups.size() > kFewGroups ? std::fmod(0.5 + index * std::numbers::phi, 1) : 0.5;
    for (int lane = 0; lane < lanes; ++lane) {
      const PhoneModel phone{&group.loss, (1 - along) * seat(lane) + along * seat(lane + 1)};
      all.push_back({phone, scenario.ladder_of(group).first, scenario.ladder_of(group).end, kRarity,
                     share_of(group) * (seat(lane) - seat(lane + 1)), index});
    }
  }
  // So that few quads have lanes of two streams.
  std::ranges::stable_sort(all, {}, &Lane::first);
  return all;
}

}  // namespace

double usual_rate(const Scenario& scenario, std::uint8_t mode) {
  constexpr double kMargin = 1.1;
  double heard = 0;
  for (const Group& group : scenario.groups) {
    heard += group.phones * (1 - packet_loss(in_mode(group.loss, mode), 0.5));
  }
  // Rounded, so that the number of phones leaves a large crowd's plan alone.
  return std::round(100 * kMargin / std::max(heard / scenario.phones(), kLeastHeard)) / 100;
}

JointTable::JointTable(const Problem& problem, const SlotOrder& order, std::vector<Lane> lanes)
    : odds(problem, order, std::move(lanes)), corruption(odds.quads()), weights(odds.quads()) {
  for (const Lane& lane : odds.lanes()) {
    const std::size_t at = owners.size();
    owners.push_back(lane.owner);
    weights[at / kQuad][at % kQuad] = static_cast<float>(lane.weight);
    if (const double corrupt = lane.phone.loss->corrupt; corrupt > 0)
      corruption[at / kQuad][at % kQuad] = static_cast<float>(portable_exp(log_hazard(corrupt)));
  }
}

Tables::Tables(const Problem& problem, SlotOrder order, std::vector<double> allowed,
               std::vector<std::uint32_t> binding_promises)
    : problem_(problem),
      order_(std::move(order)),
      allowed_(std::move(allowed)),
      binding_(std::move(binding_promises)),
      promises_(problem, order_, promised_lanes()) {
  for (std::size_t layer = 0; layer < problem.layers(); ++layer) {
    std::vector<Rates>& rates =
        rates_.emplace_back(std::max<std::size_t>(problem.scenario().modes.size(), 1));
    // A mode that takes far more slots than another is not worth an exact figure.
    double most_packets = problem.largest_budget();
    for (const std::uint8_t mode : problem.modes(layer)) {
      rates[mode] = find_rates(layer, mode, most_packets);
      most_packets = std::min(most_packets, 2 * ample_packets(problem.mean_sizes(), layer, mode));
    }
  }
  join_layers(promises_, false);
}

std::vector<Lane> Tables::promised_lanes() const {
  std::vector<Lane> lanes;
  for (std::size_t binding = 0; binding < binding_.size(); ++binding) {
    const Promise& its = promise(binding);
    for (const WeightedPhone& each : few_of(its.phones)) {
      lanes.push_back({each.phone, its.first, its.end,
                       std::clamp(allowed_[its.group], kSmallChance, 0.5), each.weight, binding});
    }
  }
  return lanes;
}

const JointTable& Tables::crowd() const {
  return *crowd_.get([&] {
    auto table = std::make_unique<JointTable>(problem_, order_, crowd_lanes(problem_.scenario()));
    join_layers(*table, true);
    return table;
  });
}

Rates Tables::find_rates(std::size_t layer, std::uint8_t mode, double most_packets) const {
  // The layers of a promise have to share what it allows.
  constexpr double kShare = 0.5;
  constexpr double kAsGood = 1.05;
  constexpr int kHalvings = 6;
  const Scenario& scenario = problem_.scenario();
  const double sources = problem_.source_packets(problem_.mean_sizes(), layer, mode);
  if (!problem_.is_promised(layer) || sources == 0) return {.ample = usual_rate(scenario, mode)};

  Rates rates;
  for (std::size_t index = 0; index < promises_.owners.size(); ++index) {
    const Lane& lane = promises_.odds.lanes()[index];
    if (layer < lane.first || layer >= lane.end) continue;
    const double heard = 1 - packet_loss(in_mode(*lane.phone.loss, mode), lane.phone.placement);
    if (heard <= 0 && promises_.weights[index / kQuad][index % kQuad] > lane.rarity) {
      return {1 / kLeastHeard, std::max(most_packets / sources, 1 / kLeastHeard), true,
              promises_.owners[index]};
    }
    rates.bare = std::max(rates.bare, 1 / std::max(heard, kLeastHeard));
  }
  std::vector<Quad> log_hazards(promises_.odds.quads());
  const auto excess_with = [&](double packets) {
    promises_.odds.look_up(layer, mode, sources, std::ceil(packets), log_hazards.data());
    std::vector<double> ratios(binding_.size());
    for (std::size_t lane = 0; lane < promises_.owners.size(); ++lane) {
      const std::size_t binding = promises_.owners[lane];
      if (!promise(binding).needs(layer)) continue;
      const Quad failure = failure_at(quick_exp(log_hazards[lane / kQuad]));
      ratios[binding] += (promises_.weights[lane / kQuad] * failure)[lane % kQuad] /
                         std::max(allowed_[promise(binding).group], kLeastChance);
    }
    const auto worst = std::ranges::max_element(ratios);
    if (worst == ratios.end()) return 0.0;
    rates.limiting = worst - ratios.begin();
    return *worst;
  };

  double too_few = std::min(sources, most_packets);
  double enough = std::min(sources * rates.bare, most_packets);
  double least = excess_with(enough);
  while (least > kShare && enough < most_packets) {
    const bool leaps = enough >= 3 * sources * rates.bare;
    too_few = std::exchange(enough, std::min(enough * (leaps ? 4 : 1.4), most_packets));
    const double before = std::exchange(least, excess_with(enough));
    // What is left are outages that outlast a block, and the promise allows for them.
    if (leaps && before <= std::min(kAsGood * least, 1.0)) break;
  }
  const double aim = least > kShare ? kAsGood * least : kShare;
  rates.is_hopeless = least > 1;
  if (!rates.is_hopeless) {
    enough = 1 / largest_for_which(1 / enough, 1 / (least > kShare ? sources : too_few), kHalvings,
                                   [&](double inverse) { return excess_with(1 / inverse) <= aim; });
  }
  rates.ample = enough / sources;
  rates.bare = std::min(rates.bare, std::max(0.98 * rates.ample, 1.0));
  return rates;
}

void Tables::join_layers(JointTable& table, bool with_unpromised) const {
  const LayerSizes& sizes = problem_.mean_sizes();
  TypicalSegment typical{order_.block(problem_.scenario(), order_.budget)};
  std::vector<double> shares;
  for (std::size_t layer = 0; layer < problem_.layers(); ++layer) {
    typical.modes.push_back(leanest_mode(sizes, layer));
    const bool is_sent = with_unpromised || problem_.is_promised(layer);
    shares.push_back(is_sent ? ample_packets(sizes, layer, typical.modes.back()) : 0);
  }
  typical.slots.resize(problem_.layers());
  std::uint32_t slot = 0;
  for (const std::uint8_t layer :
       order_.profile.deal(typical.block, apportion(shares, order_.budget))) {
    typical.slots[layer - 1].push_back(slot++);
  }

  // The crowd's bitrate needs each layer with those below it. A promise needs only the whole, which
  // comes out better if the large layers, which fail most alike, are joined first.
  for (const Ladder& ladder : problem_.ladders()) {
    std::vector<std::size_t>& order = table.orders.emplace_back(ladder.layers());
    std::iota(order.begin(), order.end(), ladder.first);
    if (!with_unpromised)
      std::ranges::stable_sort(order, std::greater(), [&](auto layer) { return shares[layer]; });
  }
  const auto stream_of = [&](std::size_t lane) {
    return problem_.stream_of(table.odds.lanes()[lane].first);
  };
  table.quads_of.resize(table.orders.size());
  for (std::size_t lane = 0; lane < table.owners.size(); ++lane) {
    std::vector<std::size_t>& its = table.quads_of[stream_of(lane)];
    if (its.empty() || its.back() != lane / kQuad) its.push_back(lane / kQuad);
  }
  const std::size_t quads = table.odds.quads();
  table.overlaps.assign(problem_.layers() * quads, Quad{} + 1);
  std::vector<std::vector<float>> found(table.owners.size());
  in_parallel(found.size(), threads_for(order_.budget), [&](std::size_t lane) {
    found[lane] = overlaps(typical, table.odds.lanes()[lane], table.orders[stream_of(lane)]);
  });
  for (std::size_t lane = 0; lane < found.size(); ++lane) {
    for (std::size_t layer = 0; layer < problem_.layers(); ++layer)
      table.overlaps[layer * quads + lane / kQuad][lane % kQuad] = found[lane][layer];
  }
}

double Tables::ample_packets(const LayerSizes& sizes, std::size_t layer, std::uint8_t mode) const {
  return problem_.source_packets(sizes, layer, mode) * rates(layer, mode).ample;
}

std::uint8_t Tables::leanest_mode(const LayerSizes& sizes, std::size_t layer) const {
  return std::ranges::min(problem_.modes(layer), {}, [&](std::uint8_t mode) {
    return std::pair(rates(layer, mode).is_hopeless, ample_packets(sizes, layer, mode));
  });
}

double Tables::need(const LayerSizes& sizes) const {
  double slots = 0;
  for (std::size_t layer = 0; layer < sizes.size(); ++layer) {
    if (problem_.is_promised(layer))
      slots += ample_packets(sizes, layer, leanest_mode(sizes, layer));
  }
  return slots;
}

std::vector<SizeClass> Tables::strata_of(std::span<const SizeClass> classes) const {
  constexpr std::size_t kGrowsEvery = 24;
  std::vector<std::pair<double, std::size_t>> ranked;
  for (const SizeClass& each : classes) ranked.emplace_back(-need(each.sizes), ranked.size());
  std::ranges::sort(ranked);
  std::vector<SizeClass> strata;
  for (std::size_t begin = 0; begin < ranked.size();) {
    const std::size_t end =
        std::min(begin + std::max<std::size_t>(begin / kGrowsEvery, 1), ranked.size());
    strata.push_back(classes[ranked[(begin + end) / 2].second]);
    for (strata.back().share = 0; begin < end; ++begin)
      strata.back().share += classes[ranked[begin].second].share;
  }
  return strata;
}

}  // namespace layercast::inline planner
