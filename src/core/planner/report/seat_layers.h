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

// The seats that keep one layer, covered or not.
struct LayerSeats {
  // Each group with `sinr_db` counts by its phones.
  double share = 0;
  // The SINR of the weakest of them, in each group that has any.
  std::vector<double> weakest_db;
};

// For each layer. Empty if no group has `sinr_db`.
std::vector<LayerSeats> seats_by_layer(const Planner& planner);
std::vector<double> seat_shares(const Planner& planner);

}  // namespace layercast::inline planner
