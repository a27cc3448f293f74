#include "core/scenario/tables/sequence.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/scenario/limits.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

// RFC 3550's MAX_DROPOUT and MAX_MISORDER: a longer step may be a sender that has started again.
constexpr std::int64_t kMaxDropout = 3000;
constexpr std::int64_t kMaxMisorder = 100;
// The same is true of a number this late, and of so many repeats in a row.
constexpr std::int64_t kMaxLateness = 1000;
constexpr std::size_t kMaxRepeats = 8;
// A number this near to the one before is never a stray.
constexpr std::int64_t kNear = 10;

// How far the counter moved. A short step may cross a wrap, and a long one does not.
std::int64_t step(std::uint64_t from, std::uint64_t to) {
  const auto plain = static_cast<std::int64_t>(to - from);
  const std::int64_t wrapped =
      (from | to) >> 16 == 0 ? static_cast<std::int16_t>(plain) : static_cast<std::int32_t>(plain);
  if ((from | to) >> 32 == 0 && std::abs(wrapped) <= kMaxDropout) return wrapped;
  return std::clamp<std::int64_t>(plain, -(1LL << 36), 1LL << 36);
}

// The arrivals on a count that never wraps, from the first that is no stray.
struct Unwrapped {
  std::uint64_t origin = 0;  // The number at place 0.
  std::vector<std::int64_t> places;
  // Without the strays.
  std::int64_t lowest = 0;
  std::int64_t highest = 0;
};

Unwrapped unwrap(std::span<const Arrival> arrivals, SentRange sent, const Table& table) {
  const auto refuse = [&](std::size_t i, std::uint64_t other, std::string_view remedy) {
    table.refuse(arrivals[i].row,
                 fmt::format("number {} is far from {}; {}", arrivals[i].number, other, remedy));
  };
  const std::string_view split =
      "if the sender started again, split the file here and give `joined`";
  const bool odd_start =
      arrivals.size() > 1 && std::abs(step(arrivals[0].number, arrivals[1].number)) > kMaxMisorder;
  Unwrapped count{arrivals[odd_start ? 1 : 0].number};
  if (odd_start && !sent.count && !sent.first)
    refuse(0, count.origin, "remove a stray, or give `first`");

  std::vector<std::int64_t> apart;  // Strays, or packets far out of order.
  std::uint64_t number = count.origin;
  std::int64_t place = 0;
  for (std::size_t i = 0; i < arrivals.size(); ++i) {
    const std::int64_t moved = step(number, arrivals[i].number);
    const std::int64_t next = count.places.emplace_back(place + moved);
    const bool is_last = i + 1 == arrivals.size();
    if (is_last && moved > kMaxMisorder && !sent.count) {
      refuse(i, number, "remove a stray, or give `sent`");
    }
    const bool stands_apart =
        is_last
            ? std::abs(moved) > kMaxMisorder
            : std::abs(moved) > std::max(kNear, 2 * std::abs(step(number, arrivals[i + 1].number)));
    if (stands_apart) {
      apart.push_back(next);
      continue;
    }
    if (moved > kMaxDropout && next - count.lowest >= sent.count.value_or(0)) {
      refuse(
          i, number,
          fmt::format("if all between were lost, give a `sent` that covers them, and {}", split));
    }
    if (next < count.highest - kMaxLateness || next < count.lowest - kMaxMisorder)
      refuse(i, number, split);
    number = arrivals[i].number;
    place = next;
    count.lowest = std::min(count.lowest, place);
    count.highest = std::max(count.highest, place);
  }
  // Those that carry the count on at either end are no strays.
  std::ranges::sort(apart, {}, [](std::int64_t at) { return std::abs(at); });
  for (const std::int64_t at : apart) {
    count.highest += at == count.highest + 1;
    count.lowest -= at == count.lowest - 1;
  }
  return count;
}

// The place of the first packet sent. A count from 0 is believed where `sent` bears it out.
std::int64_t first_place(const Unwrapped& count, SentRange sent) {
  const std::int64_t zero = -static_cast<std::int64_t>(count.origin % (1ULL << 62));
  if (sent.first) return -step(*sent.first, count.origin);
  return sent.count && count.lowest >= zero && count.highest - zero < *sent.count ? zero
                                                                                  : count.lowest;
}

}  // namespace

std::vector<std::uint8_t> losses_from(std::span<const Arrival> arrivals, SentRange sent,
                                      const Table& table, std::vector<std::string>& notes) {
  if (arrivals.empty() && !sent.count)
    table.refuse("lists no packet; if all were lost, say how many with `sent`");
  if (arrivals.empty()) return std::vector<std::uint8_t>(*sent.count, 1);
  const Unwrapped count = unwrap(arrivals, sent, table);
  const std::int64_t first = first_place(count, sent);
  const std::int64_t end = sent.count ? first + *sent.count : count.highest + 1;
  if (first > count.highest || end <= count.lowest ||
      (!sent.count && count.lowest - first > kMaxDropout)) {
    table.refuse(fmt::format("its numbers start at {}, which is far from `first`", count.origin));
  }
  table.check_limit(end - first, kMaxTracePackets, "packet");

  std::vector<std::uint8_t> lost(end - first, 1);
  std::size_t reordered = 0;
  std::size_t repeated = 0;
  std::size_t outside = 0;
  std::size_t repeats_in_a_row = 0;
  std::size_t stepped_back = 0;
  for (std::size_t i = 0; i < arrivals.size(); ++i) {
    const std::int64_t place = count.places[i];
    const std::int64_t before = count.places[std::max<std::size_t>(i, 1) - 1];
    if (place < first || place >= end) {
      ++outside;
      continue;
    }
    if (place < before) {
      stepped_back = i;
      repeats_in_a_row = 0;
    }
    if (std::exchange(lost[place - first], 0) == 1) {
      reordered += place < before && before < end;
      continue;
    }
    ++repeated;
    if (place > before && ++repeats_in_a_row == kMaxRepeats) {
      table.refuse(arrivals[stepped_back].row,
                   "the numbers from here have come before; if the sender started again, split the "
                   "file here and give `joined`");
    }
  }

  if (table.width() > 1 && table.rows() > kMaxRepeats && 3 * repeated > arrivals.size()) {
    table.refuse(counted(repeated, "number") +
                 " come twice; keep the rows of one stream and one receiver");
  }
  if (!sent.count || (!sent.first && first == count.lowest && count.origin + first != 0)) {
    notes.push_back(
        fmt::format("{}: assuming that packets {} to {} were sent. Losses before and after cannot "
                    "be seen; give `first` and `sent` to count them.",
                    table.file(), static_cast<std::int64_t>(count.origin + first),
                    static_cast<std::int64_t>(count.origin + end - 1)));
  }
  if (reordered + repeated + outside > 0) {
    notes.push_back(
        fmt::format("{}: {} reordered, {} repeated and {} out of range. A reordered packet counts "
                    "as received, and the others are left out.",
                    table.file(), reordered, repeated, outside));
  }
  return lost;
}

}  // namespace layercast::inline scenario
