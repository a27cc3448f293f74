#include "core/planner/report/unicast.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <numeric>
#include <utility>
#include <vector>

#include "core/planner/problem.h"

namespace layercast::inline planner {
namespace {

// One of the phones that stand for all that are judged.
struct UnicastLink {
  double phones = 0;
  std::uint32_t target_layer = 0;
  Ladder ladder;
  // The share of packets that arrive whole, in each mode.
  std::vector<double> arrivals;
};

std::vector<WeightedPhone> typical_phones(const Group& group) {
  constexpr int kInRange = 200;
  std::vector<WeightedPhone> phones = kinds_of_phone(group.loss, 0, group.coverage);
  if (!phones.empty()) return phones;
  for (int index = 0; index < kInRange; ++index)
    phones.push_back({{&group.loss, group.coverage * (index + 0.5) / kInRange}, 1.0 / kInRange});
  return phones;
}

void add_links(const Scenario& scenario, const Group& group, std::vector<UnicastLink>& links) {
  std::vector<LossModel> channels;
  while (channels.size() < std::max<std::size_t>(scenario.modes.size(), 1))
    channels.push_back(in_mode(group.loss, channels.size()));
  for (const WeightedPhone& each : typical_phones(group)) {
    UnicastLink link{each.weight * group.coverage * group.phones, group.target_layer,
                     scenario.ladder_of(group)};
    for (const LossModel& loss : channels)
      link.arrivals.push_back((1 - mean_loss(loss, each.phone.placement)) * (1 - loss.corrupt));
    links.push_back(std::move(link));
  }
}

double slots_on(const UnicastLink& link, const Scenario& scenario, const LayerSizes& sizes) {
  const std::span needed = link.ladder.needed_for(link.target_layer, sizes);
  const double bytes = std::accumulate(needed.begin(), needed.end(), 0.0) /
                       (link.ladder.renditions ? 1 : 1 + scenario.video.layering_overhead);
  if (bytes == 0) return 0;
  double slots = std::numeric_limits<double>::infinity();
  for (std::size_t mode = 0; mode < link.arrivals.size(); ++mode) {
    const double packets = std::ceil(bytes / scenario.packet_bytes_in(mode));
    if (link.arrivals[mode] > 0) slots = std::min(slots, packets / link.arrivals[mode]);
  }
  return link.phones * slots;
}

}  // namespace

double unicast_slots(const Scenario& scenario) {
  constexpr double kRounding = 1e-9;
  std::vector<UnicastLink> links;
  for (const Group& group : scenario.groups) {
    if (group.target_layer > 0) add_links(scenario, group, links);
  }
  std::vector<std::pair<double, double>> needs;
  for (const SizeClass& each : size_classes(scenario)) {
    double slots = 0;
    for (const UnicastLink& link : links) slots += slots_on(link, scenario, each.sizes);
    needs.emplace_back(slots, each.share);
  }
  std::ranges::sort(needs, std::greater());
  double may_shed = scenario.shed_peaks ? 1 - scenario.plan_for + kRounding : 0;
  for (const auto& [slots, share] : needs) {
    may_shed -= share;
    if (may_shed < 0) return slots;
  }
  return 0;
}

}  // namespace layercast::inline planner
