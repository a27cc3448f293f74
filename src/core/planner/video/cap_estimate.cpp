#include "core/planner/video/cap_estimate.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "core/base/parallel.h"
#include "core/planner/run/attempts.h"
#include "core/planner/run/bisection.h"
#include "core/planner/run/prices.h"
#include "core/scenario/limits.h"

namespace layercast::inline planner {
namespace {

constexpr double kRounding = 1e-9;

// For one segment that is to keep the promises, and nothing else.
Policy lean_for(const LayerSizes& sizes, const Policy& policy) {
  Policy lean{.tables = policy.tables,
              .budget = policy.budget,
              .most_slots = policy.most_slots,
              .terms = policy.terms};
  lean = lean.for_only(sizes);
  for (Terms& terms : lean.terms) terms.price = 1 / terms.aim;
  return lean;
}

std::uint32_t whole_packets(double packets) {
  return static_cast<std::uint32_t>(std::clamp<double>(packets, 1, kMaxLayerPackets));
}

// By corrected tables. A corner that no budget carries would take the search to the limits.
std::uint32_t slots_for_corner(const LayerSizes& corner, const Policy& even) {
  constexpr std::uint32_t kParts = 2000;
  const std::uint32_t guess = even.slots_needed_by(corner);
  const std::uint32_t most = even.problem().within_limits(2.0 * guess);
  const Policy alone = calibrated(lean_for(corner, even).at_budget(guess));
  const auto is_enough = [&](std::uint32_t slots) { return seems_enough(alone.at_budget(slots)); };
  return first_enough(guess, 1, most, is_enough, 1 + guess / kParts).value_or(most);
}

// Fills the slots: the leader with so many packets, and the others with as many slots each.
LayerSizes mix_of(const Cap& cap, double slots, std::size_t leader, std::uint32_t its_packets) {
  const std::vector<double>& weights = cap.slots_per_packet;
  std::vector<std::size_t> others;
  for (std::size_t layer = 0; layer < weights.size(); ++layer) {
    if (layer != leader && weights[layer] > 0) others.push_back(layer);
  }
  std::ranges::stable_sort(others, std::greater(),
                           [&](std::size_t layer) { return weights[layer]; });
  LayerSizes sizes(weights.size());
  sizes[leader] = its_packets * cap.packet_bytes[leader];
  slots -= its_packets * weights[leader];
  for (auto left = std::ssize(others); const std::size_t layer : others) {
    if (slots + kRounding < weights[layer]) {
      --left;
      continue;
    }
    const std::uint32_t packets = whole_packets(slots / left-- / weights[layer] + kRounding);
    sizes[layer] = packets * cap.packet_bytes[layer];
    slots -= packets * weights[layer];
  }
  return sizes;
}

// A few on the line from each corner through the centre. The likeliest to fail come first.
std::set<LayerSizes, std::greater<>> mixes_of(const Cap& cap, double slots) {
  constexpr std::uint32_t kSteps = 4;
  std::set<LayerSizes, std::greater<>> mixes;
  for (std::size_t leader = 0; leader < cap.slots_per_packet.size(); ++leader) {
    if (cap.slots_per_packet[leader] == 0) continue;
    const std::uint32_t most = whole_packets(slots / cap.slots_per_packet[leader] + kRounding);
    const std::uint32_t steps = std::min(most, kSteps);
    for (std::uint32_t step = 1; step <= steps; ++step)
      mixes.insert(mix_of(cap, slots, leader, most * step / steps));
  }
  return mixes;
}

}  // namespace

Cap weighed_cap(const Policy& policy, std::uint32_t slots) {
  // The weights are printed in full.
  constexpr double kThousandths = 1000;
  constexpr double kFewestPackets = 16;
  const Problem& problem = policy.problem();
  // A layer that has all the slots has them evenly, whatever the profile says.
  SlotOrder order = policy.tables->order();
  order.profile.densities = Profile::even(problem.layers()).densities;
  order.budget = slots;
  Policy even = policy.with_order(std::move(order));
  even.budget = slots;
  even.most_slots = ~0U;
  const Tables& tables = *even.tables;

  Cap cap{.slots_per_packet = std::vector<double>(problem.layers())};
  const LayerSizes large(problem.layers(), slots * problem.scenario().packet_bytes);
  for (std::size_t layer = 0; layer < problem.layers(); ++layer)
    cap.packet_bytes.push_back(
        problem.scenario().packet_bytes_in(tables.leanest_mode(large, layer)));
  in_parallel(problem.layers(), threads_for(slots), [&](std::size_t layer) {
    if (!problem.is_promised(layer)) return;
    LayerSizes corner(problem.layers(), 1);
    corner[layer] = 0;
    const double others = tables.need(corner);
    const double usual = tables.rates(layer, tables.leanest_mode(large, layer)).ample;
    const std::uint32_t packets = whole_packets(std::max(slots / usual, kFewestPackets));
    corner[layer] = packets * cap.packet_bytes[layer];
    const double rate = std::max((slots_for_corner(corner, even) - others) / packets, 1.0);
    cap.slots_per_packet[layer] = std::ceil(kThousandths * rate) / kThousandths;
  });
  return cap;
}

std::uint32_t slots_for_cap(const Cap& cap, const Policy& policy) {
  constexpr double kPart = 0.005;
  constexpr double kSlotsForMargin = 0.1;
  constexpr double kMostOfTheSlots = 0.99;
  // Between the mixes that are certified, each layer's need may round up to one slot more.
  const auto layers = static_cast<std::uint32_t>(
      std::ranges::count_if(cap.slots_per_packet, [](double weight) { return weight > 0; }));
  const std::uint32_t spare = layers > 1 ? layers : 0;
  const auto most = static_cast<std::uint32_t>(kMostOfTheSlots * policy.used_slots()) + spare;
  // Finer steps than a sample can tell apart would only try its luck.
  const auto grain = static_cast<std::uint32_t>(
      1 + most * std::max(kPart, kSlotsForMargin * policy.problem().sample_margin()));
  const auto least_cut = [&](std::int64_t from, const auto& is_enough) {
    const auto all_fit = [&](std::int64_t cut) {
      return std::ranges::all_of(mixes_of(cap, most - cut), [&](const LayerSizes& mix) {
        return is_enough(lean_for(mix, policy));
      });
    };
    return first_enough(from, from, most, all_fit, grain).value_or(most);
  };
  const std::uint32_t found = most - least_cut(least_cut(0, seems_enough), [](const Policy& lean) {
                                return certified(lean, Effort::kUsual).has_value();
                              });
  return found - std::min(found, spare);
}

}  // namespace layercast::inline planner
