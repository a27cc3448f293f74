#include "core/planner/report/unicast.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <map>
#include <numeric>
#include <set>
#include <utility>
#include <vector>

#include "core/planner/problem.h"
#include "core/scenario/moves.h"
#include "core/scenario/source.h"

namespace layercast::inline planner {
namespace {

// One of the phones that stand for all of a group that are judged.
struct UnicastLink {
  std::size_t group = 0;
  double share = 0;
  std::uint32_t target_layer = 0;
  Ladder ladder;
  // For each mode: a packet's bytes, and how many arrive whole in the time of a slot.
  std::vector<std::pair<std::uint32_t, double>> modes;
};

// Each stands for a stretch of placements that is narrow, in its share and in a table's SINR.
std::vector<WeightedPhone> typical_phones(const Group& group) {
  constexpr int kInRange = 200;
  constexpr double kAlikeDb = 0.02;
  std::vector<WeightedPhone> phones = kinds_of_phone(group.loss, 0, group.coverage);
  if (!phones.empty()) return phones;
  std::set<double> ends;
  for (int index = 1; index <= kInRange; ++index) ends.insert(group.coverage * index / kInRange);
  if (group.loss.radio && !group.loss.radio->seats->is_range) {
    const std::vector<double>& seats = group.loss.radio->seats->sinr_db;
    for (std::size_t seat = 0, first = 0; seat < seats.size(); ++seat) {
      if (seats[first] - seats[seat] < kAlikeDb) continue;
      first = seat;
      ends.insert(std::min(1.0 * seat / seats.size(), group.coverage));
    }
  }
  for (double begin = 0; const double end : ends) {
    phones.push_back({{&group.loss, std::midpoint(begin, end)}, (end - begin) / group.coverage});
    begin = end;
  }
  return phones;
}

struct UnicastMode {
  LossModel loss;
  std::uint32_t packet_bytes = 0;
  double packets_in_slot = 1;
};

void add_links(const Scenario& scenario, std::span<const Scenario> at_each_rate, std::size_t index,
               std::vector<UnicastLink>& links) {
  const Group& group = scenario.groups[index];
  std::vector<UnicastMode> modes;
  for (std::size_t mode = 0; mode < std::max<std::size_t>(scenario.modes.size(), 1); ++mode)
    modes.push_back({in_mode(group.loss, mode), scenario.packet_bytes_in(mode)});
  for (const Scenario& other : at_each_rate) {
    modes.push_back({in_mode(other.groups[index].loss, 0), other.packet_bytes,
                     other.carrier->slots_per_s / scenario.carrier->slots_per_s});
  }
  for (const WeightedPhone& each : typical_phones(group)) {
    UnicastLink link{index, each.weight * group.coverage, group.target_layer,
                     scenario.ladder_of(group)};
    for (const auto& [loss, packet_bytes, packets_in_slot] : modes) {
      const double whole = (1 - packet_loss(loss, each.phone.placement)) * (1 - loss.corrupt);
      link.modes.emplace_back(packet_bytes, packets_in_slot * whole);
    }
    links.push_back(std::move(link));
  }
}

double slots_on(const UnicastLink& link, const Scenario& scenario, const LayerSizes& sizes) {
  const std::span needed = link.ladder.needed_for(link.target_layer, sizes);
  const double bytes = std::accumulate(needed.begin(), needed.end(), 0.0) /
                       (link.ladder.renditions ? 1 : 1 + scenario.video.layering_overhead);
  if (bytes == 0) return 0;
  double slots = std::numeric_limits<double>::infinity();
  for (const auto& [packet_bytes, arrivals] : link.modes) {
    if (arrivals > 0) slots = std::min(slots, std::ceil(bytes / packet_bytes) / arrivals);
  }
  return link.share * slots;
}

}  // namespace

double unicast_slots(const Scenario& scenario, std::span<const Scenario> at_each_rate) {
  constexpr double kRounding = 1e-9;
  std::vector<UnicastLink> links;
  const std::vector<Group>& groups = scenario.groups;
  for (std::size_t group = 0; group < groups.size(); ++group) {
    if (groups[group].target_layer > 0) add_links(scenario, at_each_rate, group, links);
  }
  // For one phone of each group.
  std::map<LayerSizes, std::vector<double>> slots_by_sizes;
  std::vector<double> needs(scenario.segments);
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment) {
    const auto [known, is_new] =
        slots_by_sizes.try_emplace(layer_sizes(scenario, segment), groups.size());
    auto& [sizes, slots] = *known;
    if (is_new) {
      for (const UnicastLink& link : links) slots[link.group] += slots_on(link, scenario, sizes);
    }
    for (std::size_t group = 0; group < groups.size(); ++group) {
      const double phones = phone_segments(scenario, groups[group], Range::only(segment));
      if (phones > kRounding) needs[segment] += phones * slots[group];
    }
  }
  std::ranges::sort(needs, std::greater());
  const double may_shed = scenario.shed_peaks ? 1 - scenario.plan_for + kRounding : 0;
  const auto shed = static_cast<std::size_t>(may_shed * scenario.segments);
  return shed < needs.size() ? needs[shed] : 0;
}

}  // namespace layercast::inline planner
