#include "core/planner/report/seat_layers.h"

#include <algorithm>

#include "core/base/parallel.h"
#include "core/planner/channels/variations.h"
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
  std::ranges::stable_sort(
      seats, {}, [&](const SeatLayer& one) { return placement(scenario.seed, one.seat); });
  return seats;
}

// A phone has one placement, among the seats and in every range of losses.
LossModel channel_at(const Scenario& scenario, const Group& group, const SeatMap& map,
                     const SeatLayer& seat, std::int64_t rank) {
  const double width = map.is_range ? 0 : 1.0 / map.sinr_db.size();
  const double from = map.is_range ? placement(scenario.seed, seat.seat) : width * rank;
  return with_ranges_between(at_sinr(group.loss, seat.sinr_db), from, from + width);
}

}  // namespace

std::vector<SeatLayer> seat_layers(const Scenario& scenario, const Group& group,
                                   const PromiseCheck& keeps) {
  if (!group.loss.radio) return {};
  const RadioLink& radio = *group.loss.radio;
  std::vector<SeatLayer> seats = best_seats_first(scenario, group, *radio.seats);
  // No move changes what one seat gets.
  Group alone{.first_phone = scenario.phones(), .phones = 1, .stream = group.stream};
  const auto keeps_at = [&](std::int64_t index) {
    alone.loss = channel_at(scenario, group, *radio.seats, seats[index], index);
    return keeps(alone);
  };
  // Only a seat that keeps a layer can keep the next.
  std::int64_t keeping = std::ssize(seats);
  for (std::uint32_t layer = 1; layer <= scenario.ladder_of(group).layers(); ++layer) {
    alone.target_layer = layer;
    keeping = last_for_which(-1, keeping, keeps_at) + 1;
    for (std::int64_t index = 0; index < keeping; ++index) seats[index].layer = layer;
  }
  std::ranges::sort(seats, {}, &SeatLayer::seat);
  return seats;
}

std::vector<LayerSeats> seats_by_layer(const Planner& planner) {
  const Scenario& scenario = planner.scenario();
  const auto has_seats = [](const Group& group) { return group.loss.radio.has_value(); };
  if (std::ranges::none_of(scenario.groups, has_seats)) return {};
  const PromiseCheck keeps = promise_check(planner);
  std::vector<std::vector<SeatLayer>> seats(scenario.groups.size());
  in_parallel(seats.size(), threads_for(scenario.budget), [&](std::size_t group) {
    seats[group] = seat_layers(scenario, scenario.groups[group], keeps);
  });
  std::vector<LayerSeats> layers(scenario.video.layers());
  for (std::size_t layer = 0; layer < layers.size(); ++layer) {
    double phones = 0;
    for (std::size_t index = 0; index < seats.size(); ++index) {
      const Group& group = scenario.groups[index];
      const Ladder ladder = scenario.ladder_of(group);
      if (seats[index].empty() || !ladder.has(layer)) continue;
      std::vector<double> keeping;
      for (const SeatLayer& seat : seats[index]) {
        if (ladder.in_plan(seat.layer) > layer) keeping.push_back(seat.sinr_db);
      }
      if (!keeping.empty()) layers[layer].weakest_db.push_back(std::ranges::min(keeping));
      layers[layer].share += 1.0 * group.phones * keeping.size() / seats[index].size();
      phones += group.phones;
    }
    layers[layer].share /= std::max(phones, 1.0);
  }
  return layers;
}

std::vector<double> seat_shares(const Planner& planner) {
  std::vector<double> shares;
  for (const LayerSeats& layer : seats_by_layer(planner)) shares.push_back(layer.share);
  return shares;
}

}  // namespace layercast::inline planner
