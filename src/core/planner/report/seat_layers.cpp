#include "core/planner/report/seat_layers.h"

#include <algorithm>
#include <memory>

#include "core/base/parallel.h"
#include "core/planner/run/bisection.h"

namespace layercast::inline planner {
namespace {

std::vector<SeatLayer> best_seats_first(const Scenario& scenario, const Group& group,
                                        const SeatMap& map) {
  std::vector<SeatLayer> seats;
  if (!map.is_range) {
    const std::size_t last_covered = map.index_at(group.coverage);
    for (std::size_t index = 0; index < map.sinr_db.size(); ++index) {
      seats.push_back(
          {map.lines.empty() ? 0 : map.lines[index], map.sinr_db[index], index <= last_covered});
    }
    return seats;
  }
  for (std::uint32_t phone = group.first_phone; phone < group.first_phone + group.phones; ++phone) {
    const double place = placement(scenario.seed, phone);
    seats.push_back({phone, map.at(place), place < group.coverage});
  }
  std::ranges::stable_sort(seats, std::greater(), &SeatLayer::sinr_db);
  return seats;
}

}  // namespace

std::vector<SeatLayer> seat_layers(const Scenario& scenario, const Group& group,
                                   const PromiseCheck& keeps) {
  if (!group.loss.radio) return {};
  const RadioLink& radio = *group.loss.radio;
  std::vector<SeatLayer> seats = best_seats_first(scenario, group, *radio.seats);
  Group alone{.phones = 1};
  const auto keeps_at = [&](std::int64_t index) {
    alone.loss = at_sinr(group.loss, seats[index].sinr_db);
    return keeps(alone);
  };
  // Only a seat that keeps a layer can keep the next.
  std::int64_t keeping = std::ssize(seats);
  for (std::uint32_t layer = 1; layer <= scenario.video.layers(); ++layer) {
    alone.target_layer = layer;
    keeping = last_for_which(-1, keeping, keeps_at) + 1;
    for (std::int64_t index = 0; index < keeping; ++index) seats[index].layer = layer;
  }
  std::ranges::sort(seats, {}, &SeatLayer::seat);
  return seats;
}

std::vector<double> seat_shares(const Planner& planner) {
  const Scenario& scenario = planner.scenario();
  double phones = 0;
  for (const Group& group : scenario.groups) phones += group.loss.radio ? group.phones : 0;
  if (phones == 0) return {};
  const PromiseCheck keeps = promise_check(planner);
  std::vector<std::vector<SeatLayer>> seats(scenario.groups.size());
  in_parallel(seats.size(), threads_for(scenario.budget), [&](std::size_t group) {
    seats[group] = seat_layers(scenario, scenario.groups[group], keeps);
  });
  std::vector<double> shares(scenario.video.layers());
  for (std::size_t below = 0; below < shares.size(); ++below) {
    for (std::size_t group = 0; group < seats.size(); ++group) {
      if (seats[group].empty()) continue;
      const auto keeping = std::ranges::count_if(
          seats[group], [&](const SeatLayer& seat) { return seat.layer > below; });
      shares[below] += 1.0 * scenario.groups[group].phones * keeping / seats[group].size();
    }
    shares[below] /= phones;
  }
  return shares;
}

}  // namespace layercast::inline planner
