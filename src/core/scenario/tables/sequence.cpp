// Finds the lost packets from the sequence numbers of those that arrived (RFC 3550, appendix A.1).
#include <bit>
#include <set>

#include "core/scenario/tables/left_out.h"

namespace layercast::inline scenario {

// The RFC's MAX_DROPOUT and MAX_MISORDER, the lateness of a retransmission, and what chance may do.
constexpr std::int64_t kMaxDropout = 3000, kNear = 100, kMaxLateness = 1000, kFew = 8;

// How far these distances lead on from 0, with steps of less than `most`.
static std::int64_t run_through(const std::set<std::int64_t>& distances, std::int64_t most = kFew) {
  std::int64_t reach = 0;
  for (const std::int64_t distance : distances) reach = distance - reach < most ? distance : reach;
  return reach;
}

struct Sequence {
  const Table& table;
  const TraceOptions& options;
  std::vector<std::int64_t> numbers, places;  // A row's place is on a count that never wraps.
  std::int64_t lowest = 0, highest = 0, latest = 0;  // Places, and the highest's number.

  std::int64_t modulus(std::int64_t number) const {
    return 1LL << options.wrap_bits.value_or(number >> 16 == 0 ? 16 : 32);
  }

  std::int64_t step(std::int64_t from, std::int64_t to) const {
    const std::int64_t wrap = modulus(from | to);
    return ((to - from + wrap / 2) & (wrap - 1)) - wrap / 2;
  }

  void refuse_narrow_wrap(std::int64_t from, std::size_t row) const {
    const std::int64_t bits = std::bit_width<std::uint64_t>(from), wrap = 1LL << bits;
    const std::int64_t most = numbers[row] < kFew ? 2 * kFew : wrap / 4;  // Restarts are from 0.
    if (options.wrap_bits || step(from, numbers[row]) > -kFew) return;
    if (numbers[row] + wrap - from > most || std::ranges::max(numbers) >= wrap) return;
    const std::string key = fmt::format("wrap_bits = {0} (--wrap-bits {0})", bits);
    const char* length = bits >= 16 || options.sent
                             ? ""
                             : ". Give `sent` too, or short_outages = true (--short-outages) if no "
                               "outage lasted a turn";
    table.refuse("the numbers wrap; add " + key + ", or 16 if the sender started again" + length,
                 row);
  }

  // A second stream hands back to the first, and a sender that starts again does not.
  [[noreturn]] void refuse_jump(std::int64_t from, std::size_t row) const {
    for (std::size_t i = row + 1; i < std::min(row + 4 * kFew, numbers.size()); ++i) {
      if (const std::int64_t moved = step(from, numbers[i]); moved > 0 && moved < kFew)
        table.ask("holds two streams",
                  "Record one alone, or pick it by a column with `where`. If its first packets "
                  "came late, give `first`.");
    }
    const std::int64_t bits = std::bit_width<std::uint64_t>(std::ranges::max(numbers));
    const std::string outage =
        options.wrap_bits
            ? fmt::format("For an outage of {}, give a `sent` that covers it (--sent)",
                          counted((numbers[row] - from - 1) & (modulus(from) - 1), "packet"))
        : bits > 2 && bits < 16
            ? fmt::format(
                  "For an outage, give a `sent` that covers it, and wrap_bits = {} if the numbers "
                  "come round at {}",
                  bits, with_commas(1LL << bits))
            : "For an outage, give a `sent` that covers it, and `wrap_bits` unless 16 or 32";
    table.refuse(fmt::format("{} is far from {}. Remove a stray. {}. If the sender started again, "
                             "split the file here and give `joined` and `restarts`",
                             numbers[row], from, outage),
                 row);
  }

  // The first packets may come late too. Then their numbers lead up to the first row's.
  std::int64_t earliest(std::int64_t front) const {
    const std::int64_t most = std::min(kMaxLateness, modulus(front) / 16);
    std::set<std::int64_t> late;
    for (const std::int64_t number :
         std::span(numbers).first(std::min(2 * most, std::ssize(numbers)))) {
      const bool is_new = !options.after.number || step(*options.after.number, number) > 0;
      if (is_new && step(number, front) > 0 && step(number, front) <= most)
        late.insert(step(number, front));
    }
    const std::int64_t number = front - run_through(late, kNear);
    return number < 0 ? number + modulus(std::ranges::max(numbers)) : number;
  }

  void unwrap() {
    std::optional<std::pair<std::int64_t, std::size_t>> jump;
    for (std::int64_t row = 0, strays = 0; row < std::ssize(numbers); ++row) {
      const std::int64_t moved = step(latest, numbers[row]), wrap = modulus(latest | numbers[row]);
      std::int64_t& place = places.emplace_back(highest + moved);
      const bool is_last = row + 1 == std::ssize(numbers);
      const std::int64_t next = is_last ? 0 : step(latest, numbers[row + 1]);
      if (std::abs(moved) > std::max(kNear, 2 * std::abs(next))) {
        strays += std::abs(moved) > kMaxLateness;
        const bool may_be_outage = is_last && moved > 0 && !options.sent;
        if (may_be_outage || strays > kFew + row / kNear) refuse_jump(latest, row);
        continue;
      }
      if (row > 0) refuse_narrow_wrap(std::min(latest, numbers[row - 1]), row);
      const bool goes_back = moved < -std::min(kMaxLateness, wrap / 16) || place < lowest - kNear;
      if (goes_back) place += wrap;
      if (!jump && (goes_back || moved > kMaxDropout)) jump = {latest, row};
      if (place > highest) latest = numbers[row];
      std::tie(lowest, highest) = std::minmax({lowest, highest, place});
      if (jump && options.sent <= highest - lowest) refuse_jump(jump->first, jump->second);
    }
  }

  // An outage of nearly a turn steps back, and runs on through numbers that have come already.
  // Nothing else fills a `sent` that is a turn longer than the numbers. But a few may truly have
  // come twice. Those are the turn only if nothing else lacks, and no other place has a claim.
  void take_turns_that_sent_covers() {
    const std::int64_t wrap = modulus(latest);
    if (options.sent <= highest - lowest + wrap || options.replies) return;
    std::vector<std::pair<std::int64_t, std::size_t>> reruns;  // Their lengths, and first rows.
    std::set<std::int64_t> seen;
    for (std::size_t row = 0; row < places.size(); seen.insert(places[row++])) {
      if (row > 0 && places[row] < places[row - 1]) reruns.emplace_back(0, row);
      if (!reruns.empty() && places[row] != places[row - 1])
        reruns.back().first += seen.contains(places[row]);
    }
    std::erase_if(reruns, [](const auto& rerun) { return rerun.first < 2; });
    std::stable_partition(reruns.begin(), reruns.end(),
                          [](const auto& rerun) { return rerun.first > 4 * kFew; });
    for (const auto& [length, from] : reruns) {
      const std::int64_t lacking = *options.sent - (highest - lowest + 1);
      if (lacking < wrap) return;
      const std::int64_t back = places[from - 1] - places[from] + 1;
      if (length <= 4 * kFew && (from != reruns.back().second || lacking % wrap >= kFew ||
                                 longest_gap().second >= back)) {
        if (options.skips) return;
        table.refuse(
            fmt::format(
                "steps back by {}, as after an outage of {}. If it may be one, name a column "
                "of times as `skips`, or number the rows without a wrap. For mere "
                "duplicates, add replies = false (--replies=false)",
                back - 1, counted(wrap - back, "packet")),
            from);
      }
      for (std::size_t row = from; row < places.size(); ++row) places[row] += wrap;
      highest += wrap;
    }
  }

  // The packets lost between the walk's previous file and this one, or less than none where the
  // two overlap. Nothing if the count starts anew.
  std::optional<std::int64_t> lost_at_join(std::int64_t front) const {
    const Join& after = options.after;
    if (!after.number) return std::nullopt;
    if (!options.sent && options.restarts != true) refuse_narrow_wrap(*after.number, 0);
    const std::int64_t wrap = modulus(*after.number | front);
    const std::int64_t near = std::min(kNear, wrap / 16);
    const std::int64_t gap =
        ((front - *after.number - 1 - after.beyond + near) & (wrap - 1)) - near;
    if (options.restarts == false) return gap;
    const std::int64_t since_start = front - options.first.value_or(0);
    // A narrow counter is that low after many an outage.
    const bool starts_again = since_start >= 0 && since_start < kFew && wrap >= 1 << 16;
    const std::int64_t most =
        options.restarts ? near : std::max<std::int64_t>(kMaxDropout, options.sent.value_or(0));
    if (gap < 0 ? !starts_again : gap < std::min(most, wrap / 2)) return gap;
    // An outage may take any part of a narrow turn. No more of it counts than `sent` has room for.
    if (wrap < 1 << 16 && options.sent && !options.first && !options.restarts) {
      if (after.beyond % wrap == 0 || step(*after.number, front) != 1) return gap;
      table.refuse(
          fmt::format("counts on from the previous file, which lacks {} of `sent`. Give `first` "
                      "(--first), which tells whether those were lost before the walk's first row",
                      counted(after.beyond, "packet")),
          0);
    }
    if (starts_again || options.restarts || (options.sent && !options.first)) return std::nullopt;
    table.refuse(
        fmt::format("{} is far from {}, where the previous file ends. Check the files' order. If "
                    "the {} between were lost, add restarts = false (--restarts=false), and if the "
                    "sender started again, restarts = true",
                    front, *after.number, counted(gap, "packet")),
        0);
  }

  // A counter that turns at 250 would lose six packets in every turn of 256.
  void refuse_short_turns() const {
    constexpr double kChance = 1e-4;
    const std::int64_t wrap = modulus(0), span = highest - lowest + 1, turns = span / wrap;
    if (!options.wrap_bits || turns < 2 || options.sent >= span) return;
    const auto [least, most] = std::ranges::minmax(numbers);
    const std::int64_t unseen = wrap - (most - least + 1);
    const double loss = 1 - static_cast<double>(numbers.size()) / (span - turns * unseen);
    if (unseen == 0 || std::pow(std::max(loss, 0.01), turns) > kChance) return;
    table.refuse(fmt::format(
        "counts only from {} to {}, in all its {} turns, so it is no counter "
        "of {} bits. Number the rows without a wrap, or if the rest were lost, give `sent`",
        least, most, turns, *options.wrap_bits));
  }

  // The row after the longest gap, and the packets in that.
  std::pair<std::size_t, std::int64_t> longest_gap() const {
    std::pair<std::size_t, std::int64_t> longest{0, 0};
    std::int64_t reached = lowest;
    for (std::size_t row = 0; row < places.size(); ++row) {
      if (places[row] > highest) continue;
      if (places[row] - reached - 1 > longest.second) longest = {row, places[row] - reached - 1};
      reached = std::max(reached, places[row]);
    }
    return longest;
  }

  // `sent` may show that the longest gap is not what the numbers say. Whole turns that it adds make
  // the longest outage there, unless the end lacks more.
  void weigh_against_sent(std::int64_t end, std::int64_t gap_at_join) {
    auto [row, gap] = longest_gap();
    const std::int64_t lacking = end - 1 - highest, wrap = modulus(latest);
    if (gap > 2 * kNear && std::abs(gap + lacking) < kNear) {
      table.refuse(
          fmt::format("skips {}, which `sent` has no room for. If the sender started again, "
                      "split the file here and give `joined` and `restarts`",
                      counted(gap, "number")),
          row);
    }
    if (gap_at_join > gap) std::tie(row, gap) = std::pair(std::size_t{0}, gap_at_join);
    if (lacking < wrap || lacking % wrap >= gap) return;
    const std::int64_t hidden = lacking - lacking % wrap, from = places[row] - gap;
    for (std::int64_t& place : places) place += place >= from ? hidden : 0;
    highest += hidden;
    table.note(fmt::format("`sent` shows {} more, taken to be lost in the gap before line {}",
                           counted(hidden, "packet"), table.rows[row].line));
  }

  std::vector<std::uint8_t> losses(std::int64_t first, std::int64_t end) const {
    std::vector<std::uint8_t> rows_due(end - first, options.replies == true ? 2 : 1);
    std::int64_t outside = 0, repeats = 0, beyond = 0, reruns = 0;
    for (std::size_t row = 0, went_back = 0, run = 0; row < places.size(); ++row) {
      const std::int64_t place = places[row], before = places[row - (row > 0)];
      const bool is_inside = place >= first && place < end;
      const bool is_repeat = is_inside && rows_due[place - first] == 0;
      if (is_inside && !is_repeat) --rows_due[place - first];
      outside += !is_inside;
      repeats += is_repeat;
      beyond += place >= end && place <= highest;
      // However often packets come twice, their numbers move on.
      reruns += place < before && place <= lowest + 1 && before >= highest - 1;
      if (place < before) went_back = row;
      run = place < before ? 0 : run + (is_repeat && place > before);
      if (run == 4 * kFew && went_back > 0) refuse_jump(numbers[went_back - 1], went_back);
    }
    const bool skips = std::search_n(rows_due.begin(), rows_due.end(), 2, 0) == rows_due.end();
    if (numbers.size() > 2 * kFew && ((skips && !options.sent) || highest - lowest < 2))
      table.refuse("does not count up by ones; check `format`, or if that is loss, give `sent`");
    if (reruns > 1) {
      table.refuse(
          "runs through the same numbers again and again, as the symbols of blocks do. "
          "Number the packets across all blocks");
    }
    // A recording may outlast the time that it was set for by a moment. A `first` that leaves rows
    // out too picks a part on purpose.
    if (first <= lowest && beyond > kFew + (end - first) / kNear) {
      table.refuse(fmt::format(
          "counts on for {} beyond `sent`. Give sent = {} or more (--sent), or remove them",
          counted(beyond, "row"), highest + 1 - first));
    }
    const bool too_many = 5 * repeats > std::ssize(places) || std::ranges::max(rows_due) == 0;
    if (repeats > kFew && too_many && !options.replies) {
      table.ask(counted(repeats, "number") + " come twice, as those of two streams do",
                "Pick one with `where`. For requests and their replies, add replies = true\n"
                "(--replies), and for mere duplicates, replies = false (--replies=false).");
    }
    if (repeats + outside > 0)
      table.note(fmt::format("leaving out {} repeated and {} out of range", repeats, outside));
    std::ranges::replace(rows_due, 2, 1);
    return rows_due;
  }

  // The rows that `where` left out for one reason. They are lost packets if their numbers fill
  // gaps, and another stream's if they are those of arrivals.
  struct Reason {
    std::int64_t lead = 0;
    std::map<std::int64_t, std::int64_t> filled;
    std::map<std::int64_t, std::ptrdiff_t> rest;  // By its number, the next row that is read.
  };

  // They may count on from the first row back (-1), or from the last (1), wherever they are listed.
  void take_in_rows_left_out(std::size_t column, int direction) {
    constexpr auto kRequest = R"(^\W*(tx|sen[dt]|req\w*)\W*$)";  // Arrivals have such rows too.
    const std::int64_t mask = modulus(std::ranges::max(numbers)) - 1, origin = latest - highest;
    const std::int64_t end = direction > 0 ? std::ssize(numbers) : 0;
    table.check_limit(highest - lowest, kMaxTracePackets, "packet");
    std::vector<bool> heard(highest - lowest + 1);
    for (const std::int64_t place : places) {
      if (place >= lowest && place <= highest) heard[place - lowest] = true;
    }
    std::map<std::string, Reason> reasons;
    std::int64_t bare_inside = 0, bare_beyond = 0;
    for (const Table::Row& row : table.left_out) {
      const auto next = std::ranges::upper_bound(table.rows, row.number, {}, &Table::Row::number) -
                        table.rows.begin();
      const auto number = to_number<std::uint64_t>(table.cell(row, column));
      if (!number) {
        bare_beyond += next == end;
        if (next > 0 && next < std::ssize(numbers))
          bare_inside += step(numbers[next - 1], numbers[next]) > 1 ? 1 : -1;
        continue;
      }
      const std::string cells = why_left_out(table, row, options);
      Reason& reason = reasons[cells];
      // In each turn, the number may have one gap to fill.
      std::int64_t& at =
          reason.filled.try_emplace(*number, (*number - origin - lowest) & mask).first->second;
      const bool is_inside = at < std::ssize(heard);
      while (at < std::ssize(heard) && heard[at]) at += mask + 1;
      const bool fills = at < std::ssize(heard);
      if (!fills) reason.rest[*number & mask] = next;
      reason.lead += fills ? 1 : -(is_inside && !mentions(cells, kRequest));
      at += mask + 1;
    }
    std::int64_t& edge = direction > 0 ? highest : lowest;
    std::set<std::int64_t> lost, doubtful;
    for (const auto& [cells, reason] : reasons) {
      for (const auto& [number, next] : reason.rest) {
        const std::int64_t distance = (direction * (number - origin - edge)) & mask;
        if (reason.lead > 0) lost.insert(distance);
        if (reason.lead > 0 || next == end || (reason.lead == 0 && reason.rest.size() > kFew))
          doubtful.insert(distance);
      }
    }
    std::int64_t reach = run_through(lost);
    if (const std::int64_t most = run_through(doubtful); most > reach) {
      table.refuse(fmt::format("`where` leaves out {} {} this line. Give `first` and `sent`, with "
                               "them if they were lost, and without if they are another stream's",
                               counted(most, "packet"), direction > 0 ? "after" : "before"),
                   end - (direction > 0));
    }
    // Rows without a number stand for packets if there is one wherever a number is missing.
    const std::int64_t missing = std::ranges::max(places) - places.front() + 1 - std::ssize(places);
    if (reach == 0 && bare_inside > 2 && 10 * std::abs(bare_inside - missing) <= missing)
      reach = bare_beyond;
    edge += direction * reach;
    latest = origin + highest;
  }
};

TraceFile read_sequence(const Table& table, std::size_t column, const TraceOptions& options) {
  Sequence count{table, options};
  for (std::size_t row = 0; row < table.rows.size(); ++row) {
    const std::int64_t number = count.numbers.emplace_back(table.whole(row, column));
    if (options.wrap_bits && number >= count.modulus(number))
      table.refuse(fmt::format("{} has more bits than `wrap_bits` says", number), row);
  }
  const auto number = [&](std::size_t row) { return count.numbers[row % table.rows.size()]; };
  const auto is_far = [&](std::size_t row) {
    return std::abs(count.step(number(0), number(row))) > kNear;
  };
  auto origin = count.earliest(options.sent && is_far(1) ? number(1) : number(0));
  const std::optional<std::int64_t> lead = count.lost_at_join(origin);
  const bool has_first = options.first && !lead;
  if (!options.sent && !options.first && !lead && origin == number(0) && is_far(1) &&
      (is_far(2) || table.rows.size() == 2))
    count.refuse_jump(number(0), 1);
  const std::int64_t ahead = has_first ? count.step(origin, *options.first) : 0;
  const bool is_later = ahead > 0 && ahead <= kMaxDropout && origin + ahead == options.first;
  if (has_first && !is_later) origin = *options.first;
  count.latest = origin;
  count.unwrap();
  count.take_turns_that_sent_covers();
  count.refuse_short_turns();
  if (!options.sent && !table.left_out.empty()) {
    count.take_in_rows_left_out(column, 1);
    if (!has_first && !lead) count.take_in_rows_left_out(column, -1);
  }
  // A count from 0 is believed where `sent` bears it out, which one that hides turns cannot.
  const std::int64_t turn = count.modulus(std::ranges::max(count.numbers));
  const bool hides_turns = options.sent > count.highest - count.lowest + turn;
  const bool from_zero =
      !hides_turns && origin + count.lowest >= 0 && origin + count.highest < options.sent;
  auto first = has_first ? *options.first - origin : from_zero ? -origin : count.lowest;
  // What `sent` put at the previous piece's end has arrived here, so it was lost before the walk.
  const bool refutes_end = lead < 0 && options.sent && !options.first && !hides_turns &&
                           options.sent < count.highest + turn / 2;
  const std::int64_t lost_at_start =
      lead && refutes_end ? std::max<std::int64_t>(std::min(-*lead, options.after.beyond), 0) : 0;
  if (lead) first = -*lead - lost_at_start;
  const std::int64_t presumed = lead        ? options.after.presumed_at_start
                                : has_first ? 0
                                            : count.lowest - first;
  std::int64_t lost_before = 0;
  if (lead > 0 && options.sent && count.highest - first >= *options.sent) {
    // Either the recording paused, or `sent` leaves out the gap.
    const std::int64_t room = std::max<std::int64_t>(*options.sent - count.highest - 1, 0);
    lost_before = std::min(presumed, std::max<std::int64_t>(*lead - room, 0));
    if (options.restarts == false && *lead > room + lost_before + kNear)
      table.refuse("follows " + counted(*lead, "lost packet") + ", which `sent` has no room for",
                   0);
    first = -std::min(*lead, room);
  } else if (lead && options.sent && !options.skips && options.after.beyond > 0) {
    // The piece may lack whole turns but for what was presumed at the start.
    const std::int64_t lacking = first + *options.sent - 1 - count.highest;
    const std::int64_t rest = -lacking & (turn - 1);
    if (lacking > 0 && rest <= presumed && rest > presumed - kFew) lost_before = rest;
    first += lost_before;
  }
  const auto end = options.sent ? first + *options.sent : std::max(first, count.highest) + 1;
  table.check_limit(end - first, kMaxTracePackets, "packet");
  if (options.sent && !options.skips)
    count.weigh_against_sent(end, lead ? options.after.beyond + lost_before - first : 0);
  if (origin + first < 0 && lead) origin += count.modulus(origin);
  const std::string range = fmt::format("packets {} to {}", origin + first, origin + end - 1);
  if (!options.sent || !(options.first || from_zero))
    table.note("assuming that " + range + " were sent; `first` and `sent` count losses beyond");
  TraceFile trace{.lost = count.losses(first, end),
                  .column = table.describe(column),
                  .join = {.number = count.latest,
                           .beyond = end - 1 - count.highest,
                           .presumed_at_start = presumed - lost_before},
                  .begins_count = !lead,
                  .lost_before = lost_before,
                  .lost_at_start = lost_at_start,
                  .turn = turn,
                  .numbers = {1.0 * origin + count.lowest, 1.0 * count.latest}};
  for (const std::int64_t place : count.places) {
    if (lead.value_or(0) < 0 && place < first) trace.overlap.push_back(first - place);
    const auto packet = static_cast<std::uint64_t>(place - first);
    trace.packets.push_back(place >= first && place < end ? Range{packet, packet + 1} : Range{});
  }
  return trace;
}

}  // namespace layercast::inline scenario
