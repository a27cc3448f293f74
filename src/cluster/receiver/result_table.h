// The only shared memory that a receiver can write: its phones' results, for the host to read. It
// outlasts the process, so a restarted receiver goes on where the last one stopped.
//
//   | status | row 0 | row 1 | ...                          segment s lies in row s % rows
//
// Every entry is one word that names its segment. So rows need no clearing, a crash cannot leave
// half an entry, and whatever else the memory may hold reads as no entry.
#pragma once

#include <atomic>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "core/base/bytes.h"
#include "core/phone/outcome.h"
#include "core/scenario/run_settings.h"
#include "os/clock.h"

namespace layercast::inline receiver {

struct PhoneResult {
  Outcome outcome;
  // Until its highest layer was verified: from the end of the segment's frame, which a head start
  // can make negative, and from the start of its cohort. Each is kept rounded up to a 65,535th of
  // its range.
  Duration decode_time{};
  Duration latency{};
  bool was_retried = false;
  // No sound process wrote it. It reads as kFailed.
  bool is_garbled = false;
};

class ResultTable {
 public:
  // In whole pages. It is the same for all hosts' own receivers, whose settings tell the columns.
  static std::size_t bytes_for(const RunSettings& settings);
  static std::size_t bytes_for(const Scenario& scenario, std::size_t columns);
  // A receiver may write of this many segments, from the first that is unsealed.
  static std::uint32_t rows_for(const Scenario& scenario);

  // `memory` starts out zeroed.
  ResultTable(ByteSpan memory, const RunSettings& settings);
  ResultTable(ByteSpan memory, const Scenario& scenario, std::size_t columns);

  // When the present process was ready to decode. The host clears it before starting one.
  std::optional<Instant> ready_at() const;
  void set_ready_at(std::optional<Instant> instant);

  // The receiver has finished with, or abandoned, every segment before this one. A guest receiver
  // says so of one edition of the Seating, and it reads as 0 for any other.
  std::uint32_t reached(std::uint32_t edition = 0) const;
  void set_reached(std::uint32_t segment, std::uint32_t edition = 0);

  // The receiver means to be running from this run time on, until it sets another.
  Duration due_at() const;
  void set_due_at(Duration time);

  // `place` counts the receiver's own phones from 0.
  std::optional<PhoneResult> result(std::uint32_t segment, std::uint32_t place) const;
  void set_result(std::uint32_t segment, std::uint32_t place, const PhoneResult& result);
  void prefetch(std::uint32_t segment, std::uint32_t place) const;
  // It has a result, or has been marked. Only a place with no result may be.
  bool was_begun(std::uint32_t segment, std::uint32_t place) const;
  void set_begun(std::uint32_t segment, std::uint32_t place);

 private:
  std::optional<std::uint64_t> value_at(std::uint32_t segment, std::uint32_t place) const;
  void set_value(std::uint32_t segment, std::uint32_t place, std::uint64_t value);
  std::size_t word_of(std::uint32_t segment, std::uint32_t place) const;

  std::span<std::atomic<std::uint64_t>> words_;
  std::uint32_t rows_;
  std::size_t columns_;
  std::uint32_t layers_;
  std::bitset<kMaxLayers + 1> is_a_top_;  // Of some stream.
  Duration earliest_decode_;
  Duration latest_decode_;
  Duration decode_unit_;
  Duration latency_unit_;
};

}  // namespace layercast::inline receiver
