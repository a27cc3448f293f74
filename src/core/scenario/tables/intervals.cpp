#include "core/scenario/tables/intervals.h"

#include "core/scenario/tables/even_replay.h"
#include "core/scenario/tables/left_out.h"

namespace layercast::inline scenario {
namespace {

// How many intervals each row lasts, if the clock skips often, and the packets of every skip are in
// the row after it, or of every skip in the row before it. Empty otherwise.
std::vector<double> slower_polls(const std::vector<RowCounts>& rows,
                                 const std::vector<SkippedRows>& skipped) {
  constexpr std::size_t kOften = 4;  // Fewer stand out from their neighbours, as late counts.
  if (skipped.size() < kOften || skipped.front().row == 0 || skipped.back().row == rows.size())
    return {};
  for (const std::size_t back : {0, 1}) {
    std::vector<double> spans(rows.size(), 1), single;
    for (const SkippedRows& skip : skipped) spans[skip.row - back] += skip.count;
    for (std::size_t row = 0; row < rows.size(); ++row) {
      if (spans[row] == 1) single.push_back(rows[row].sent);
    }
    const double usual = median(single);
    const auto is_counted = [&](const SkippedRows& skip) {
      return std::abs(rows[skip.row - back].sent - usual * spans[skip.row - back]) < usual / 4;
    };
    if (std::ranges::all_of(skipped, is_counted)) return spans;
  }
  return {};
}

// The table's rows, with those that are empty or that its clock skips.
std::vector<TimedCounts> all_rows(const std::vector<RowCounts>& intervals, const Table& table,
                                  const TraceOptions& options, std::optional<RowClock>& clock) {
  const std::vector<std::uint32_t> empty = settle_empty_rows(table, options, {});
  std::vector<PlacedRow> placed;
  double place = 0;
  for (const auto& [sent, lost] : intervals) {
    place += empty[placed.size()];
    placed.push_back({place++, lost == sent});
  }
  clock = read_clock(table, placed, place + empty.back(), options);
  const RowClock none;
  const RowClock& times = clock ? *clock : none;
  const std::int64_t usual = std::llround(std::max(usual_packets(intervals), 1.0));
  const std::uint64_t most = std::ranges::max(intervals, {}, &RowCounts::sent).sent;
  std::vector<TimedCounts> rows;
  const std::vector<double> spans = slower_polls(intervals, times.skipped);
  auto skip = spans.empty() ? times.skipped.begin() : times.skipped.end();
  auto change = times.steps.begin();
  double length = 1;
  for (std::size_t row = 0; row < empty.size(); ++row) {
    rows.insert(rows.end(), empty[row],
                {usual, options.empty == EmptyRow::kLost ? usual : 0, length});
    for (; skip != times.skipped.end() && skip->row == row; ++skip) {
      // No row could hold the packets of so many.
      if (!options.skips && skip->count > 2 * most + 1)
        refuse_skip(table, times, *skip, options.interval_ms);
      table.check_limit(rows.size() + skip->count, kMaxTracePackets, "packet");
      rows.insert(rows.end(), skip->count, {0, 0, length, &*skip});
    }
    for (; change != times.steps.end() && change->first <= row; ++change) length = change->second;
    if (row == intervals.size()) break;
    const double span = spans.empty() ? 1 : spans[row];
    rows.push_back({intervals[row].sent, intervals[row].lost, length * span});
  }
  return rows;
}

// The replay's packets in an interval. Nothing if all rows have about that rate by themselves.
std::optional<double> even_rate(const std::vector<TimedCounts>& rows, double mean) {
  constexpr double kSameRate = 0.1;
  std::vector<double> rates;
  bool varies = false;
  for (const TimedCounts& row : rows) {
    if (row.sent > 0 && row.length > 0) rates.push_back(row.sent / row.length);
    varies |= std::abs(row.sent - mean * row.length) > kSameRate * mean * row.length + 1;
    varies |= row.stretch > 1;
  }
  return varies ? std::optional(std::max(median(rates), mean)) : std::nullopt;
}

// Which rows have their losses at their end, and not at their start. A row's losses can join those
// of the rows before it or after it, and the longest outage has first choice.
std::vector<bool> losses_come_last(const std::vector<TimedCounts>& intervals) {
  struct Outage {
    double lost;
    std::size_t first, last;  // Those between lose all.
  };
  std::vector<Outage> outages;
  Outage open{intervals.front().lost_time(), 0, 0};
  for (std::size_t row = 1; row < intervals.size(); ++row) {
    open = {open.lost + intervals[row].lost_time(), open.first, row};
    if (intervals[row].lost == intervals[row].sent && row + 1 < intervals.size()) continue;
    outages.push_back(std::exchange(open, {intervals[row].lost_time(), row, row}));
  }
  std::ranges::stable_sort(outages, std::greater(), &Outage::lost);
  std::vector<bool> is_taken(intervals.size()), come_last(intervals.size());
  for (const auto& [lost, first, last] : outages) {
    if (is_taken[first] || intervals[first].lost == 0) {
      if (last > first + 1) is_taken[last] = true;
    } else if (lost - intervals[first].lost_time() >
               (come_last[last] ? intervals[last].lost_time() : 0)) {
      come_last[first] = is_taken[first] = is_taken[last] = true;
    }
  }
  return come_last;
}

}  // namespace

double usual_packets(const std::vector<RowCounts>& intervals) {
  std::vector<double> packets = each_of(intervals, &RowCounts::sent);
  std::erase_if(packets, [](double sent) { return sent <= 0; });
  return median(packets);
}

TraceFile replay_of(const std::vector<RowCounts>& intervals, const Table& table,
                    const TraceOptions& options) {
  TraceFile trace;
  std::optional<RowClock> clock;
  std::vector<TimedCounts> rows = all_rows(intervals, table, options, clock);
  if (!clock) refuse_outages_left_out(table, options);
  const double usual = usual_packets(intervals);
  trace.join.packets_a_row = usual > 0 ? usual : options.after.packets_a_row;
  const Silences silences = settle_late_counts(rows, trace.join.packets_a_row, options);
  if (silences.doubtful) {
    table.refuse(fmt::format(
        "counts nothing after about {:.0f} s, where its rate varies too much to tell a late poll "
        "from an outage. If the next row holds all that was sent meanwhile, add late_polls = true "
        "(--late-polls), and if some may be lost uncounted, late_polls = false "
        "(--late-polls=false)",
        *silences.doubtful * options.interval_ms / 1000));
  }
  if (silences.skipped != nullptr && !options.skips)
    refuse_skip(table, *clock, *silences.skipped, options.interval_ms);
  constexpr auto kIsOutage = " sent nothing, which is read as an outage";
  if (silences.inside > 0) table.note(counted(silences.inside, "row") + kIsOutage);
  if (silences.at_end > 0) table.note("its last " + counted(silences.at_end, "row") + kIsOutage);
  trace.join.presumed_lost = silences.lost_at_end;
  if (clock) hand_on(table, *clock, trace);

  for (const TimedCounts& row : rows) {
    trace.counts = {trace.counts.sent + row.sent, trace.counts.lost + row.lost};
    trace.intervals += row.length;
    table.check_limit(trace.counts.sent, kMaxTracePackets, "packet");
  }
  if (trace.counts.sent == 0) table.refuse("has no packet; if all is lost, give `sent`");
  if (!options.scatters_losses)
    time_losses(rows, trace.counts.sent / trace.intervals, clock && clock->is_time, table, options);
  trace.intervals = sum_of(each_of(rows, &TimedCounts::length));
  const std::optional<double> rate = even_rate(rows, trace.counts.sent / trace.intervals);
  for (TimedCounts& row : rows) row.length = rate ? *rate * row.length : row.sent;
  const std::vector<bool> come_last = losses_come_last(rows);
  EvenReplay replay(table);
  for (std::size_t at = 0; at < rows.size(); ++at) {
    const double lost = rows[at].lost_time(), rest = rows[at].length - lost;
    const auto outages = options.scatters_losses ? std::max<std::int64_t>(rows[at].lost, 1) : 1;
    const double lead = options.scatters_losses ? rest / 2 : come_last[at] ? rest : 0;
    for (std::int64_t outage = 0; outage < outages; ++outage) {
      replay.add(lead / outages, false);
      replay.add(lost / outages, true);
      replay.add((rest - lead) / outages, false);
    }
  }
  trace.lost = replay.take();
  return trace;
}

void join_losses(std::vector<std::uint8_t>& walk, std::size_t join, std::size_t packets_a_row) {
  constexpr std::size_t kRowsAround = 4;
  const auto within = [&](std::size_t rows) {
    const std::size_t before = std::min(join, rows * packets_a_row);
    const std::size_t after = std::min(walk.size() - join, rows * packets_a_row);
    return std::span(walk).subspan(join - before, before + after);
  };
  const auto longest_outage = [&] {
    std::size_t longest = 0, run = 0;
    for (const std::uint8_t lost : within(kRowsAround))
      longest = std::max(longest, run = lost != 0 ? run + 1 : 0);
    return longest;
  };
  const std::span rows = within(1);
  const std::vector as_read(rows.begin(), rows.end());
  const std::size_t longest = longest_outage();
  const std::size_t middle = std::min(join, packets_a_row);
  std::ranges::sort(rows.first(middle));
  std::ranges::sort(rows.subspan(middle), std::greater());
  if (longest_outage() <= longest) std::ranges::copy(as_read, rows.begin());
}

}  // namespace layercast::inline scenario
