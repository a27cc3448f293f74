// From the packets of a table of flags or sequence numbers to their replay.

#include "core/scenario/tables/clock.h"
#include "core/scenario/tables/even_replay.h"
#include "core/scenario/tables/left_out.h"
#include "core/scenario/tables/written_times.h"

namespace layercast::inline scenario {
namespace {

RowCounts counts_of(const std::vector<std::uint8_t>& lost) {
  return {std::ssize(lost), std::ranges::count(lost, 1)};
}

// So many packets before each row, and after the last.
void insert_packets(const Table& table, const auto& before, bool are_lost, TraceFile& trace) {
  std::vector<std::uint8_t> lost;
  std::uint64_t copied = 0;
  for (std::size_t row = 0; row < before.size(); ++row) {
    const bool is_end = row == trace.packets.size();
    if (before[row] > 0 || is_end) {
      const auto next = std::max(copied, is_end ? trace.lost.size() : trace.packets[row].begin);
      lost.insert(lost.end(), trace.lost.data() + copied, trace.lost.data() + next);
      copied = next;
      table.check_limit(lost.size() + before[row], kMaxTracePackets, "packet");
      lost.insert(lost.end(), before[row], are_lost);
    }
    if (is_end) break;
    trace.packets[row].begin += lost.size() - copied;
    trace.packets[row].end += lost.size() - copied;
  }
  trace.lost = std::move(lost);
}

// An outage of nearly a turn ends in numbers that seemed to come twice. They are a turn later.
void take_repeats_for_arrivals(const SkippedRows& skip, TraceFile& trace) {
  constexpr std::uint64_t kMostLate = 1000;
  const std::uint64_t end = trace.packets[skip.row].begin;
  std::vector<std::uint64_t> back =
      skip.row <= trace.overlap.size() ? trace.overlap : std::vector<std::uint64_t>();
  std::size_t from = skip.row - (skip.row > 0);
  const auto place = [&](std::size_t row) { return trace.packets[row].begin; };
  while (from > 0 && skip.row - from <= kMostLate && place(from - 1) < place(from)) --from;
  const bool steps_back = from > 0 && place(from - 1) >= place(skip.row - 1);
  for (std::size_t row = from; steps_back && row < skip.row; ++row)
    back.push_back(end - skip.count - place(row));
  for (const std::uint64_t packets : back) {
    if (packets > 0 && packets <= skip.count) trace.lost[end - packets] = 0;
  }
}

// Gives how many of them stand only for time, and were never sent.
std::int64_t insert_skipped_packets(const Table& table, const TraceOptions& options,
                                    RowClock& clock, TraceFile& trace) {
  using enum SkippedRows::SkipCause;
  if (clock.skipped.empty()) return 0;
  std::int64_t slow = 0, unnumbered = 0;
  for (const SkippedRows& skip : clock.skipped) {
    // `sent` has had its own say on turns.
    if (!options.skips && (skip.cause == kUnknown || (skip.cause == kTurns && options.sent)))
      refuse_skip(table, clock, skip, options.interval_ms);
    if (skip.cause == kSlowOutage) slow += skip.count;
    if (skip.cause == kUnknown && options.format == TraceFormat::kReceivedSeq && clock.is_time)
      unnumbered += skip.count;
  }
  insert_packets(table, clock.skipped_before(), true, trace);
  for (const SkippedRows& skip : clock.skipped) {
    if (skip.cause == kTurns) take_repeats_for_arrivals(skip, trace);
  }
  if (!options.sent) return slow;
  // A `sent` that was worked out from the walk's length covers the silences. The true one does not.
  const double tail = trace.lost.size() - trace.packets.back().end, silent = slow + unnumbered;
  const bool covers_silences = std::abs(tail - silent) <= clock.pause;
  const std::int64_t unsent = covers_silences ? std::max(silent - tail, 0.0) : silent;
  // What `sent` alone told of was put at the end, and has now found its place.
  while (std::cmp_greater(trace.lost.size() - unsent, *options.sent) && trace.lost.back() == 1) {
    trace.lost.pop_back();
    --clock.places.back();
  }
  return unsent;
}

void stretch_to_clock(const Table& table, const RowClock& clock, TraceFile& trace) {
  if (clock.steps.size() == 1) trace.intervals *= clock.steps.front().second;
  if (clock.steps.size() <= 1) return;
  std::vector<float> lengths;
  double step = 1;
  for (const auto& [row, next_step] : clock.steps) {
    lengths.resize(std::max(lengths.size(), trace.packets[row].begin), step);
    step = next_step;
  }
  lengths.resize(trace.lost.size(), step);
  const double intervals = std::accumulate(lengths.begin(), lengths.end(), 0.0);
  // No coarser than the interval, or than the mean packet.
  const double rate = std::max(1.0, lengths.size() / std::max(intervals, 1.0));
  EvenReplay replay(table);
  for (std::size_t packet = 0; packet < lengths.size(); ++packet)
    replay.add(rate * lengths[packet], trace.lost[packet]);
  trace.lost = replay.take();
  trace.intervals = trace.lost.size() / rate;
}

// Those that the clock shows to be late, and those that a column of delays does. Any other time
// that is mostly short may be a delay too, unless it is the time since the packet before.
void mark_delays(Table& table, RowClock clock, double interval_ms, TraceFile& trace) {
  std::vector<std::size_t>& late = clock.late;
  constexpr auto kAnyTime = R"(time(?!out|stamp)|zeit|temps|tiempo|\b(ping|lag|age|resp))";
  for (const std::size_t row : late) trace.lost[trace.packets[row].begin] = 1;
  std::vector<std::size_t> arrived(table.rows.size());
  std::iota(arrived.begin(), arrived.end(), 0);
  std::erase_if(arrived, [&](std::size_t row) { return !trace.arrived(row); });
  for (const std::size_t column : std::vector(table.unread)) {
    const std::string label = table.label(column);
    const bool is_delay = mentions(label, R"(\b(rtt|owd|delay|laten|round ?trip))");
    const bool is_time = stated_unit_ms(table, column) || mentions(label, kAnyTime);
    if (arrived.empty() || (!is_delay && (!is_time || mentions(label, kGapHeading)))) continue;
    const std::vector<double> delays =
        each_of(arrived, [&](auto row) { return std::fmax(time_in(table.cell(row, column)), 0); });
    const auto [rises, falls] = rises_and_falls(delays, 1);  // A clock goes one way.
    if (!is_delay && 4 * std::min(rises, falls) < rises + falls + 8) continue;
    const double usual = median(delays);
    double least = usual;
    for (const double delay : delays) least = delay > 0 ? std::min(least, delay) : least;
    const bool has_unit = mentions(table.cell(arrived[delays.size() / 2], column), R"(\d ?\S*s$)");
    const std::optional<double> unit_ms = has_unit ? 1000 : stated_unit_ms(table, column);
    if (is_delay && unit_ms) std::erase(table.unread, column);
    for (std::size_t at = 0; at < delays.size(); ++at) {
      const double ms = (delays[at] - usual) * unit_ms.value_or(usual < 0.2 ? 1000 : 1);
      const double held_ms = is_delay && unit_ms ? (delays[at] - least) * *unit_ms : 0;
      if (held_ms > kLongestDelayMs) late.push_back(arrived[at]);
      if (held_ms > 0) clock.held.push_back({arrived[at], held_ms / interval_ms});
      if ((is_delay && unit_ms) || ms <= kLongestDelayMs || delays[at] < 20 * usual) continue;
      table.refuse(table.describe(column) +
                       " may show a late packet. Head it with its unit, as in `delay_ms`, or add " +
                       vouching_for(table, column),
                   arrived[at]);
    }
  }
  for (const auto& [row, wait] : clock.held) {
    if (trace.packets[row].empty()) continue;
    std::uint8_t& fate = trace.lost[trace.packets[row].begin];
    // A longer wait is the sender's own pace, unless the row is among the late ones.
    if (fate != kLostPacket)
      fate = std::max(fate, fate_after(std::min(wait * interval_ms, kLongestDelayMs)));
  }
  for (const std::size_t row : late) trace.lost[trace.packets[row].begin] = 1;
  if (!late.empty()) table.note("counting as lost what came over half a second late");
}

// A narrow counter reads the same after an outage that is longer by a whole turn.
void refuse_unseen_turns(const Table& table, const TraceOptions& options, double pause) {
  if (options.wrap_bits.value_or(16) >= 16 || options.sent || options.short_outages) return;
  const std::int64_t turn = 1LL << *options.wrap_bits;
  if (2 * std::max(pause, 8.0) <= turn) return;
  table.refuse(fmt::format(
      "the numbers come round every {} packets, or {} s, so they hide most of a longer outage. "
      "Give `sent` (--sent), or if no outage was that long, short_outages = true (--short-outages)",
      turn, to_text(turn * options.interval_ms / 1000)));
}

// A sender that starts again a little ahead leaves the gap of an outage. Only a time or `sent`
// shows which it was. That matters where the gap is far longer than any other, and so sets the
// budget.
void refuse_lone_gap(const Table& table, const TraceFile& trace) {
  constexpr std::uint64_t kInSequence = 100;  // RFC 3550's MAX_MISORDER.
  std::uint64_t longest = 0, next = 0, reached = 0;
  std::size_t after = 0;
  for (std::size_t row = 0; row < trace.packets.size(); ++row) {
    const Range packets = trace.packets[row];
    const std::uint64_t gap = reached > 0 ? std::max(packets.begin, reached) - reached : 0;
    // Packets that come late may fill it.
    const std::uint64_t lost = std::ranges::count(std::span(trace.lost).subspan(reached, gap), 1);
    next = std::max(next, std::min(longest, lost));
    if (lost > longest) std::tie(longest, after) = std::pair(lost, row);
    reached = std::max(reached, packets.end);
  }
  if (longest <= std::max(kInSequence, 2 * next)) return;
  table.refuse(fmt::format("follows a gap of {}, far longer than any other. If that was an outage, "
                           "give `sent`, or add restarts = false (--restarts=false). If the sender "
                           "started again, split the file here and give `joined` and `restarts`",
                           counted(longest, "number")),
               after);
}

}  // namespace

void replay_by_time(Table& table, const TraceOptions& options, TraceFile& trace) {
  const bool is_numbered = options.format == TraceFormat::kReceivedSeq;
  std::optional<RowClock> clock;
  if (!trace.packets.empty()) {
    std::vector<std::uint32_t> empty(trace.packets.size() + 1);
    if (!is_numbered) empty = settle_empty_rows(table, options, counts_of(trace.lost));
    insert_packets(table, empty, options.empty == EmptyRow::kLost, trace);
    std::vector<PlacedRow> rows;
    double unflagged = 0;  // Such a row stands for no packet, but has its time.
    for (const Range packets : trace.packets) {
      rows.push_back({is_numbered && packets.empty() ? -1 : packets.begin + unflagged,
                      !trace.arrived(rows.size())});
      unflagged += !is_numbered && packets.empty();
    }
    clock = read_clock(table, rows, trace.lost.size() + unflagged, options, trace.turn);
    mark_delays(table, clock.value_or(RowClock()), options.interval_ms, trace);
  }
  const std::int64_t unsent = clock ? insert_skipped_packets(table, options, *clock, trace) : 0;
  if (!clock) refuse_outages_left_out(table, options);
  const bool shows_time = clock && (clock->is_time || !clock->counts);
  refuse_unseen_turns(table, options, shows_time ? clock->pause : INFINITY);
  if (is_numbered && !options.sent && !options.restarts && !shows_time)
    refuse_lone_gap(table, trace);
  const RowCounts replayed = counts_of(trace.lost);
  trace.counts = {replayed.sent - unsent, replayed.lost - unsent};
  trace.intervals = trace.lost.size();
  if (clock) stretch_to_clock(table, *clock, trace);
  if (clock) hand_on(table, *clock, trace);
  trace.packets = std::vector<Range>();
}

}  // namespace layercast::inline scenario
