#include "core/planner/report/seat_layers.h"

#include <algorithm>
#include <memory>

#include "core/planner/run/bisection.h"

namespace layercast::inline planner {
namespace {

std::vector<SeatLayer> best_seats_first(const Scenario& scenario, const Group& group,
                                        const SeatMap& map) {
  std::vector<SeatLayer> seats;
  if (!map.lines.empty()) {
    const std::size_t last_covered = map.index_at(group.coverage);
    for (std::size_t index = 0; index < map.lines.size(); ++index)
      seats.push_back({map.lines[index], map.sinr_db[index], index <= last_covered});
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
  Group alone{.phones = 1, .loss = group.loss};
  const auto keeps_at = [&](std::int64_t index) {
    alone.loss.radio.emplace(radio).seats =
        std::make_shared<const SeatMap>(SeatMap{.sinr_db = {seats[index].sinr_db}});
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

}  // namespace layercast::inline planner
