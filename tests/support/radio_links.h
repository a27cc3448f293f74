#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/channel/radio/seat_link.h"

namespace layercast {

// One seat, so many dB above the SINR at which each mode loses half its blocks.
inline RadioLink link_with(const std::vector<double>& margins_db, std::optional<Fading> fading,
                           SlowDrift drift = {}) {
  RadioLink link{std::make_shared<const SeatMap>(SeatMap{.sinr_db = {0.0}}),
                 std::make_shared<const Propagation>(fading, drift)};
  for (const double margin_db : margins_db) link.thresholds_db.push_back(0.26 - margin_db);
  return link;
}

}  // namespace layercast
