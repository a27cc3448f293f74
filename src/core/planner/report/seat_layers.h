// Which layer each seat keeps under a run's plans.
#pragma once

#include <cstdint>
#include <vector>

#include "core/planner/report/headroom.h"

namespace layercast::inline planner {

struct SeatLayer {
  // Its line in the group's file. Without a file each phone is a seat, and this is its number.
  std::uint32_t seat = 0;
  double sinr_db = 0;
  bool is_covered = false;
  // The highest that it reaches in `promise` of the segments. An estimate, like a headroom.
  std::uint32_t layer = 0;
};

// By rising `seat`. None for a group without `sinr_db`.
std::vector<SeatLayer> seat_layers(const Scenario& scenario, const Group& group,
                                   const PromiseCheck& keeps);

// For each layer, the share of the seats that keep it, covered or not. Each group with `sinr_db`
// counts by its phones. Empty if there is none.
std::vector<double> seat_shares(const Planner& planner);

}  // namespace layercast::inline planner
