#include "cluster/receiver/result_table.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "cluster/receiver/shared_memory.h"
#include "cluster/receiver/timetable.h"

namespace layercast::inline receiver {
namespace {

enum StatusWord : std::size_t { kReadyAt, kReached, kStatusWords };
enum Column : std::size_t { kSlotsPlayed, kPaused, kFirstResult };

// How late a busy host may be with its sealing before it holds up its receivers.
constexpr Duration kSealSlack = std::chrono::seconds(1);

constexpr std::int64_t kTimeUnits = std::numeric_limits<std::uint16_t>::max();

struct Entry {
  std::uint32_t segment_from_1;
  std::uint32_t value;
};

struct PackedResult {
  std::uint8_t layer;
  Cause cause;
  std::uint16_t decode_time;
};

std::size_t columns_for(const RunSettings& settings) {
  return kFirstResult + settings.deal().most_phones_per_process();
}

}  // namespace

std::size_t ResultTable::bytes_for(const RunSettings& settings) {
  const std::size_t words = kStatusWords + rows_for(settings.scenario) * columns_for(settings);
  return round_up_to_pages(words * sizeof(std::uint64_t));
}

std::uint32_t ResultTable::rows_for(const Scenario& scenario) {
  return first_segment_after(scenario, scenario.deadline_of(0) + kSealDelay + kSealSlack);
}

ResultTable::ResultTable(ByteSpan memory, const RunSettings& settings)
    : words_(reinterpret_cast<std::atomic<std::uint64_t>*>(memory.data()),
             memory.size() / sizeof(std::uint64_t)),
      rows_(rows_for(settings.scenario)),
      columns_(columns_for(settings)),
      layers_(settings.scenario.video.layers()),
      time_unit_(Duration(std::chrono::milliseconds(settings.scenario.deadline_ms)) / kTimeUnits +
                 Duration(1)) {}

// Each word stands alone and publishes no other memory, so relaxed order serves throughout.

std::optional<Instant> ResultTable::ready_at() const {
  const std::uint64_t word = words_[kReadyAt].load(std::memory_order_relaxed);
  return word == 0 ? std::nullopt : std::optional(std::bit_cast<Instant>(word));
}

void ResultTable::set_ready_at(std::optional<Instant> instant) {
  words_[kReadyAt].store(instant ? std::bit_cast<std::uint64_t>(*instant) : 0,
                         std::memory_order_relaxed);
}

std::uint32_t ResultTable::reached() const {
  return words_[kReached].load(std::memory_order_relaxed);
}

void ResultTable::set_reached(std::uint32_t segment) {
  words_[kReached].store(segment, std::memory_order_relaxed);
}

std::optional<PhoneResult> ResultTable::result(std::uint32_t segment, std::uint32_t place) const {
  const std::optional<std::uint32_t> value = read(segment, kFirstResult + place);
  if (!value) return std::nullopt;
  const auto packed = std::bit_cast<PackedResult>(*value);
  if (packed.layer > layers_ || packed.cause > Cause::kFeed ||
      (packed.layer == layers_) != (packed.cause == Cause::kNone)) {
    return PhoneResult{{.cause = Cause::kFailed}};
  }
  return PhoneResult{{packed.layer, packed.cause}, packed.decode_time * time_unit_};
}

void ResultTable::set_result(std::uint32_t segment, std::uint32_t place,
                             const PhoneResult& result) {
  const std::int64_t units = (result.decode_time + time_unit_ - Duration(1)) / time_unit_;
  const PackedResult packed{
      result.outcome.layer, result.outcome.cause,
      static_cast<std::uint16_t>(std::clamp<std::int64_t>(units, 0, kTimeUnits))};
  write(segment, kFirstResult + place, std::bit_cast<std::uint32_t>(packed));
}

std::optional<std::uint32_t> ResultTable::slots_played(std::uint32_t segment) const {
  return read(segment, kSlotsPlayed);
}

void ResultTable::set_slots_played(std::uint32_t segment, std::uint32_t count) {
  write(segment, kSlotsPlayed, count);
}

bool ResultTable::paused(std::uint32_t segment) const { return read(segment, kPaused).has_value(); }

void ResultTable::set_paused(std::uint32_t segment) { write(segment, kPaused, 0); }

std::optional<std::uint32_t> ResultTable::read(std::uint32_t segment, std::size_t column) const {
  const auto entry =
      std::bit_cast<Entry>(words_[word_of(segment, column)].load(std::memory_order_relaxed));
  return entry.segment_from_1 == segment + 1 ? std::optional(entry.value) : std::nullopt;
}

void ResultTable::write(std::uint32_t segment, std::size_t column, std::uint32_t value) {
  words_[word_of(segment, column)].store(std::bit_cast<std::uint64_t>(Entry{segment + 1, value}),
                                         std::memory_order_relaxed);
}

std::size_t ResultTable::word_of(std::uint32_t segment, std::size_t column) const {
  return kStatusWords + segment % rows_ * columns_ + column;
}

}  // namespace layercast::inline receiver
