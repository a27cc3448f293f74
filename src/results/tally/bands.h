// Sorts a run's phones into bands: a group's phones that have about the same mean loss.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/scenario/run_settings.h"
#include "results/tally/mode_mix.h"

namespace layercast::inline results {

struct Band {
  std::uint32_t group = 0;
  // Within the group's coverage.
  bool judged = true;
  // The layer below which a phone has missed. Only a judged phone can.
  std::uint32_t needs = 0;
  std::uint32_t phones = 0;
  double mean_loss = 0;
  // Only in a group with `sinr_db`.
  double mean_sinr_db = 0;
};

class Bands {
 public:
  explicit Bands(const RunSettings& settings, const ModeMix& mix = {});

  // For each group: its judged phones in tenths, the best first, and then the rest. Judged phones
  // that are all alike make one band.
  std::span<const Band> all() const { return bands_; }
  const PhoneAssignment& assignment() const { return assignment_; }
  // The number of each seat's band.
  std::span<const std::uint16_t> of_host(std::uint32_t host) const { return hosts_[host]; }
  const Band& of_seat(std::uint32_t host, std::size_t seat) const {
    return bands_[hosts_[host][seat]];
  }

 private:
  void add_group(const Scenario& scenario, std::uint32_t index, const ModeMix& mix);

  PhoneAssignment assignment_;
  std::vector<Band> bands_;
  std::vector<std::vector<std::uint16_t>> hosts_;
};

}  // namespace layercast::inline results
