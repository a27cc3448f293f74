// Counts a run's outcomes, segment by segment, in memory that does not grow with the segments.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "core/scenario/run_settings.h"
#include "results/outcomes/merge.h"
#include "results/verdict/share.h"

namespace layercast::inline results {

// Of some phones in some segments.
struct Counts {
  // The present ones, by the layer that they reached.
  std::array<std::uint64_t, kMaxLayers + 1> layers{};
  std::uint64_t reached = 0;
  // They count as present with no layer, and are in `layers` too.
  std::uint64_t written_off = 0;
  std::uint64_t absent = 0;
  std::uint64_t unreported = 0;
  // Summed over the present ones.
  double kbps = 0;

  void add(const Counts& other);
  std::uint64_t present() const;
  std::uint64_t scheduled() const { return present() + absent + unreported; }
  std::optional<double> share() const { return share_of(reached, present()); }
  double mean_kbps() const;
};

// A group's phones that have about the same mean loss.
struct Band {
  std::uint32_t phones = 0;
  double mean_loss = 0;
  Counts counts;
};

struct GroupTally {
  // The judged phones in tenths, best seats first. Phones that are all alike make one band.
  std::vector<Band> bands;
  Counts judged;
  SegmentSample sample;
  // The phones outside the group's coverage.
  Band rest;

  std::uint32_t judged_phones() const;
  // The last that has any phones.
  const Band& worst_band() const;
};

// A part of the run: one segment, or several of a long run.
struct TimeBucket {
  Range segments;
  Counts all;
  // The judged phones of each group.
  std::vector<Counts> groups;
  Duration slowest_decode{};
};

// Only a judged phone can miss its target.
struct PhoneRecord {
  std::uint32_t missed = 0;
  // Segments for which it was absent or unreported.
  std::uint32_t away = 0;
  // Its misses in a row: the latest, and the longest.
  std::uint32_t run_end = 0;
  std::uint32_t run_length = 0;
  std::uint32_t longest_end = 0;
  std::uint32_t longest_length = 0;
};

struct Totals {
  std::uint32_t segments = 0;
  Counts all;
  std::vector<GroupTally> groups;
  // Of the present phones, by Cause.
  std::array<std::uint64_t, static_cast<std::size_t>(Cause::kOffAir) + 1> causes{};
  // By Absence. The entry for kPresent stays 0.
  std::array<std::uint64_t, static_cast<std::size_t>(Absence::kCutOff) + 1> absences{};
  std::vector<TimeBucket> timeline;
  Measurements measurements;
};

// Of the causes or the absences, those that occurred, with their names.
template <typename Enum>
auto named_counts(std::span<const std::uint64_t> counts) {
  std::vector<std::pair<std::string_view, std::uint64_t>> named;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    if (counts[index] > 0) named.emplace_back(name_of(static_cast<Enum>(index)), counts[index]);
  }
  return named;
}

class Tally {
 public:
  // Keeps a reference to the settings. These hosts' unreported outcomes count as not reached.
  Tally(const RunSettings& settings, std::set<std::uint32_t> written_off);
  Tally(const Tally&) = delete;
  Tally& operator=(const Tally&) = delete;

  // Takes the segments in order, from 0.
  void add(const SegmentOutcomes& outcomes);

  const Totals& totals() const { return totals_; }
  const PhoneRecord& record_of(std::uint32_t phone) const;

 private:
  // A band or the rest of one group, with its counts for the segment in hand.
  struct Cell {
    std::uint32_t group = 0;
    Band* band = nullptr;
    // The layer below which a phone has missed.
    std::uint32_t needs = 0;
    Counts counts;
  };
  // A host's phones, by seat.
  struct HostPhones {
    std::vector<std::uint32_t> cells;
    std::vector<PhoneRecord> records;
  };

  void assign_cells(std::uint32_t index);
  void count_reported(std::span<const Outcome> outcomes, HostPhones& phones);
  void count_unreported(HostPhones& phones, bool written_off);
  TimeBucket& current_bucket();
  void close_segment(TimeBucket& bucket);

  const RunSettings& settings_;
  std::set<std::uint32_t> written_off_;
  std::vector<Cell> cells_;
  std::vector<HostPhones> hosts_;
  Totals totals_;
};

}  // namespace layercast::inline results
