#include "cluster/receiver/result_table.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "cluster/receiver/shared_memory.h"
#include "cluster/receiver/timetable.h"
#include "core/scenario/limits.h"

namespace layercast::inline receiver {
namespace {

enum StatusWord : std::size_t { kReadyAt, kReached, kDueAt, kStatusWords };

// How late a busy host may be with its sealing before it holds up its receivers.
constexpr Duration kSealSlack = std::chrono::seconds(1);

constexpr std::int64_t kTimeUnits = std::numeric_limits<std::uint16_t>::max();

// An entry has its segment, counted from 1, above this many bits of value.
constexpr int kValueBits = 44;
static_assert(kMaxSegments < std::uint64_t{1} << (64 - kValueBits));

// The fields of a result's value.
struct Field {
  int first_bit;
  int bits;

  std::uint64_t put(std::uint64_t number) const { return number << first_bit; }
  std::int64_t get(std::uint64_t value) const {
    return static_cast<std::int64_t>(value >> first_bit) & ((std::int64_t{1} << bits) - 1);
  }
};
constexpr Field kDecodeTime{0, 16};
constexpr Field kLatency{16, 16};
constexpr Field kLayer{32, 6};
constexpr Field kCause{38, 5};
constexpr Field kRetried{43, 1};
// No result has this value.
constexpr std::uint64_t kBegun = (std::uint64_t{1} << kValueBits) - 1;

// The word of `reached` has the edition above it.
constexpr int kReachedBits = 32;

Duration unit_for(Duration longest) { return longest / kTimeUnits + Duration(1); }

std::int64_t in_units(Duration time, Duration unit) {
  return std::clamp<std::int64_t>((time + unit - Duration(1)) / unit, 0, kTimeUnits);
}

std::size_t columns_for(const RunSettings& settings) {
  return settings.assignment().most_phones_per_process();
}

}  // namespace

std::size_t ResultTable::bytes_for(const RunSettings& settings) {
  return bytes_for(settings.scenario, columns_for(settings));
}

std::size_t ResultTable::bytes_for(const Scenario& scenario, std::size_t columns) {
  const std::size_t words = kStatusWords + rows_for(scenario) * columns;
  return round_up_to_pages(words * sizeof(std::uint64_t));
}

std::uint32_t ResultTable::rows_for(const Scenario& scenario) {
  return first_block_after(scenario, scenario.deadline_of(0) + kSealDelay + kSealSlack);
}

ResultTable::ResultTable(ByteSpan memory, const RunSettings& settings)
    : ResultTable(memory, settings.scenario, columns_for(settings)) {}

ResultTable::ResultTable(ByteSpan memory, const Scenario& scenario, std::size_t columns)
    : words_(reinterpret_cast<std::atomic<std::uint64_t>*>(memory.data()),
             memory.size() / sizeof(std::uint64_t)),
      rows_(rows_for(scenario)),
      columns_(columns),
      layers_(scenario.video.most_layers()),
      earliest_decode_(scenario.times().opening(0) - scenario.start_of(1)),
      latest_decode_(last_decode_time(scenario, 0) - scenario.start_of(1)),
      decode_unit_(unit_for(latest_decode_ - earliest_decode_)),
      latency_unit_(unit_for(scenario.times().margin())) {
  for (const Ladder& ladder : scenario.video.ladders()) is_a_top_.set(ladder.layers());
}

// Each word stands alone and publishes no other memory, so relaxed order serves throughout.

std::optional<Instant> ResultTable::ready_at() const {
  const std::uint64_t word = words_[kReadyAt].load(std::memory_order_relaxed);
  return word == 0 ? std::nullopt : std::optional(std::bit_cast<Instant>(word));
}

void ResultTable::set_ready_at(std::optional<Instant> instant) {
  words_[kReadyAt].store(instant ? std::bit_cast<std::uint64_t>(*instant) : 0,
                         std::memory_order_relaxed);
}

Duration ResultTable::due_at() const {
  return std::bit_cast<Duration>(words_[kDueAt].load(std::memory_order_relaxed));
}

void ResultTable::set_due_at(Duration time) {
  words_[kDueAt].store(std::bit_cast<std::uint64_t>(time), std::memory_order_relaxed);
}

std::uint32_t ResultTable::reached(std::uint32_t edition) const {
  const std::uint64_t word = words_[kReached].load(std::memory_order_relaxed);
  return word >> kReachedBits == edition ? static_cast<std::uint32_t>(word) : 0;
}

void ResultTable::set_reached(std::uint32_t segment, std::uint32_t edition) {
  words_[kReached].store(std::uint64_t{edition} << kReachedBits | segment,
                         std::memory_order_relaxed);
}

std::optional<PhoneResult> ResultTable::result(std::uint32_t segment, std::uint32_t place) const {
  const std::uint64_t entry = value_at(segment, place).value_or(kBegun);
  if (entry == kBegun) return std::nullopt;
  const Outcome outcome{static_cast<std::uint8_t>(kLayer.get(entry)),
                        static_cast<Cause>(kCause.get(entry))};
  if (outcome.layer > layers_ || outcome.cause > Cause::kFeed ||
      (outcome.cause == Cause::kNone ? !is_a_top_[outcome.layer] : outcome.layer == layers_)) {
    return PhoneResult{.outcome = {.cause = Cause::kFailed}, .is_garbled = true};
  }
  return PhoneResult{
      outcome, std::min(earliest_decode_ + kDecodeTime.get(entry) * decode_unit_, latest_decode_),
      kLatency.get(entry) * latency_unit_, kRetried.get(entry) != 0};
}

void ResultTable::set_result(std::uint32_t segment, std::uint32_t place,
                             const PhoneResult& result) {
  const std::uint64_t value =
      kLayer.put(result.outcome.layer) |
      kCause.put(static_cast<std::uint8_t>(result.outcome.cause)) |
      kDecodeTime.put(in_units(result.decode_time - earliest_decode_, decode_unit_)) |
      kLatency.put(in_units(result.latency, latency_unit_)) |
      kRetried.put(result.was_retried ? 1 : 0);
  set_value(segment, place, value);
}

void ResultTable::prefetch(std::uint32_t segment, std::uint32_t place) const {
  __builtin_prefetch(&words_[word_of(segment, place)]);
}

bool ResultTable::was_begun(std::uint32_t segment, std::uint32_t place) const {
  return value_at(segment, place).has_value();
}

void ResultTable::set_begun(std::uint32_t segment, std::uint32_t place) {
  set_value(segment, place, kBegun);
}

std::optional<std::uint64_t> ResultTable::value_at(std::uint32_t segment,
                                                   std::uint32_t place) const {
  const std::uint64_t entry = words_[word_of(segment, place)].load(std::memory_order_relaxed);
  if (entry >> kValueBits != segment + 1) return std::nullopt;
  return entry & ((std::uint64_t{1} << kValueBits) - 1);
}

void ResultTable::set_value(std::uint32_t segment, std::uint32_t place, std::uint64_t value) {
  words_[word_of(segment, place)].store(std::uint64_t{segment + 1} << kValueBits | value,
                                        std::memory_order_relaxed);
}

std::size_t ResultTable::word_of(std::uint32_t segment, std::uint32_t place) const {
  return kStatusWords + segment % rows_ * columns_ + place;
}

}  // namespace layercast::inline receiver
