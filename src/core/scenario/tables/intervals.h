// From rows of counts to their replay. Each row loses the time that its lost packets may have
// taken. Counts do not say when, so the losses are put where they make the longest outages.
#pragma once

#include "core/scenario/tables/clock.h"

namespace layercast::inline scenario {

struct TimedCounts {
  double lost_time() const {
    return lost == 0 ? 0 : length * std::min<double>(stretch * lost, sent) / sent;
  }

  std::int64_t sent = 0, lost = 0;
  double length = 1;                     // In intervals.
  const SkippedRows* skipped = nullptr;  // If the table has no such row.
  double stretch = 1;                    // A lost packet lasts as long as so many of its mean ones.
};

// The rows that sent nothing, and whose packets no other row holds.
struct Silences {
  std::size_t inside = 0, at_end = 0;
  std::int64_t lost_at_end = 0;
  const SkippedRows* skipped = nullptr;  // The first of them that the table lacks.
  // The first that a slow spell of the sender and a late poll would explain too.
  std::optional<std::size_t> doubtful;
};

// Many tools count a loss only when the next packet arrives, and a poll may come late. So a row may
// hold its neighbours' packets, and they get to share their time, by how many each has. The packets
// that silent rows still lack, at the rate around them, are lost.
Silences settle_late_counts(std::vector<TimedCounts>& rows, double usual_packets,
                            const TraceOptions& options);

// Sets each row's `stretch`. No counts show a key frame that every row has, nor, unless the rows
// `are_timed`, whether a larger one lasted longer. So it refuses those whose losses have no certain
// length, unless `even_rows` or `slowest_rate` gives them one. `mean` is their packets an interval.
void time_losses(std::vector<TimedCounts>& rows, double mean, bool are_timed, const Table& table,
                 const TraceOptions& options);

// Of the rows that sent any.
double usual_packets(const std::vector<RowCounts>& intervals);

// There is one interval for each of the table's rows, and none loses more than it sent.
TraceFile replay_of(const std::vector<RowCounts>& intervals, const Table& table,
                    const TraceOptions& options);

// Moves the losses of the two rows at `join` together, if that makes a longer outage.
void join_losses(std::vector<std::uint8_t>& walk, std::size_t join, std::size_t packets_a_row);

}  // namespace layercast::inline scenario
