// Counts a run's outcomes, segment by segment, in memory that does not grow with the segments.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "core/scenario/run_settings.h"
#include "results/outcomes/merge.h"
#include "results/tally/bands.h"
#include "results/tally/counts.h"
#include "results/tally/event_costs.h"
#include "results/tally/phone_histories.h"
#include "results/tally/rare_misses.h"
#include "results/tally/sent_layers.h"
#include "results/tally/viewer.h"

namespace layercast::inline results {

struct BandTally : Band {
  Counts counts;
};

struct GroupTally {
  // The judged phones, best seats first.
  std::vector<BandTally> bands;
  Counts judged;
  // For the share of `judged`.
  std::optional<ShareInterval> interval;
  // Of the segments in which no event struck the group.
  Counts outside_events;
  std::optional<Viewer> viewer;
  // The phones outside the group's coverage.
  BandTally rest;
  std::optional<Viewer> rest_viewer;

  // Its own, and those of other groups that are in it for a while.
  std::uint32_t judged_phones() const;
  std::uint32_t judged_visitors() const;
  // The last that has any phones.
  const BandTally& worst_band() const;
};

inline constexpr std::uint32_t kMaxTimeBuckets = 600;

// A part of the run: one segment, or several of a long run.
struct TimeBucket {
  Range segments;
  Counts all;
  // The judged phones of each group.
  std::vector<Counts> groups;
  Duration slowest_decode{};
};

struct Totals {
  std::uint32_t segments = 0;
  Counts all;
  std::vector<GroupTally> groups;
  // Of the present phones.
  CauseCounts causes;
  AbsenceCounts absences{};
  std::vector<TimeBucket> timeline;
  // One for each of the scenario's.
  std::vector<EventCost> events;
  Measurements measurements;

  double absent_share() const { return share_of(all.absent, all.scheduled()).value_or(0); }
};

class Tally {
 public:
  // Keeps references to the first two. These hosts' unreported outcomes count as not reached.
  // A large crowd is counted on up to `threads`.
  Tally(const RunSettings& settings, const Bands& bands, std::set<std::uint32_t> written_off,
        std::size_t threads = 1);

  // Takes the segments in order, from 0. No write-off covers one that RunEnd calls unfinished.
  void add(const SegmentOutcomes& outcomes, const SentLayers& sent, bool is_unfinished = false);
  // In order too. The intervals allow for the rare misses that the plans leave open.
  void add_plan(const Plan& plan) { rare_misses_.add(plan); }

  Totals totals() const;
  const PhoneHistories& histories() const { return histories_; }

 private:
  // One band in the segment in hand.
  struct Cell {
    std::array<std::array<std::uint32_t, kCauses>, kMaxLayers + 1> present{};
    std::uint32_t crashed = 0;  // Of those that failed with no layer.
    AbsenceCounts absences{};
    std::uint32_t written_off = 0;
    std::uint32_t unreported = 0;

    void add(const Cell& other);
  };
  struct Seats {
    std::uint32_t host = 0;
    Range range;
  };
  // What one thread counts.
  struct Portion {
    std::vector<Seats> seats;
    std::vector<Cell> cells;  // By band.
  };

  static void count(const HostOutcomes& outcomes, std::size_t seat, Outcome outcome, Cell& cell);
  void share_out(std::size_t threads);
  void count_reported(Seats seats, const HostOutcomes& outcomes, std::span<Cell> cells);
  void count_partly_reported(Seats seats, const HostOutcomes& outcomes, bool written_off,
                             std::span<Cell> cells);
  Counts empty_cell(std::size_t band, const SentLayers& sent);
  TimeBucket& current_bucket();
  std::vector<Counts> close_cells(const SentLayers& sent, Counts& all);
  void complete(std::uint32_t index, GroupTally& tally) const;

  const Scenario& scenario_;
  const Bands& bands_;
  std::set<std::uint32_t> written_off_;
  std::vector<Portion> portions_;
  // By band.
  std::vector<Counts> band_counts_;
  // By group.
  std::vector<ShareSample> samples_;
  RareMisses rare_misses_{scenario_};
  PhoneHistories histories_;
  EventCosts events_;
  Totals totals_;
};

}  // namespace layercast::inline results
