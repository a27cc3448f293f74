// Sorts a run's phones into bands: a group's phones that have about the same mean loss.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/scenario/moves.h"
#include "core/scenario/run_settings.h"
#include "results/tally/mode_mix.h"

namespace layercast::inline results {

struct Band {
  std::uint32_t group = 0;
  // Within the group's coverage.
  bool judged = true;
  // The layer below which a phone has missed. Only a judged phone can.
  std::uint32_t needs = 0;
  // The group's own, and those of others that are in it for a while. The means are over both.
  std::uint32_t phones = 0;
  std::uint32_t visitors = 0;
  double mean_loss = 0;
  // Only in a group with `sinr_db`.
  double mean_sinr_db = 0;

  bool is_empty() const { return phones + visitors == 0; }
};

class Bands {
 public:
  // A phone that has just changed its group.
  struct Mover {
    std::uint32_t phone = 0;
    std::uint32_t from = 0;
  };

  // Keeps a reference to the settings. Each phone begins in its own group.
  explicit Bands(const RunSettings& settings, const ModeMix& mix = {});

  // Takes the segments in order, from 0, and puts each phone in the group that it is in then.
  void turn_to(std::uint32_t segment);
  std::span<const Mover> movers() const { return movers_; }
  // All phones that are in the group at any time, and the band that one of them has there.
  const RangeSet& members(std::size_t group) const { return members_[group]; }
  std::size_t number_in(std::size_t group, std::uint32_t phone) const;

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
  void add_group(std::uint32_t index, const ModeMix& mix);

  const Scenario& scenario_;
  Itinerary itinerary_{scenario_};
  PhoneAssignment assignment_;
  std::vector<Band> bands_;
  std::vector<std::vector<std::uint16_t>> hosts_;
  // By group.
  std::vector<Range> numbers_;
  std::vector<RangeSet> members_;
  std::vector<Mover> movers_;
};

}  // namespace layercast::inline results
