// A batch, a tower's record or an incarnation in the form in which it is stored and sent.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <variant>

#include "results/format/batch.h"

namespace layercast::inline results {

// Stands in a key's segment for the record of the incarnation itself.
inline constexpr std::uint32_t kIncarnationRecord = 0xffffffff;
// Numbered marks stand there from these on: see Incarnation::number.
inline constexpr std::uint32_t kFirstReading = 0x80000000;
inline constexpr std::uint32_t kFirstMark = 0xc0000000;

struct ReportKey {
  RunId run = 0;
  std::uint32_t host = 0;
  IncarnationId incarnation = 0;
  std::uint32_t segment = 0;

  // A batch's, or a tower's record's.
  bool is_of_a_segment() const { return segment < kFirstReading; }

  // NOLINTNEXTLINE(modernize-use-nullptr): it mistakes the comparison with 0 that this makes.
  auto operator<=>(const ReportKey&) const = default;
};

struct Report {
  ReportKey key;
  // Versioned, compressed and checksummed.
  std::string bytes;

  bool operator==(const Report&) const = default;
};

Report seal(const Batch& batch);
Report seal(const SendRecord& record);
Report seal(const Incarnation& incarnation);

// Throws BadInput unless the bytes are whole, in a known format, and those of the key.
std::variant<Batch, SendRecord, Incarnation> unseal(const Report& report);

}  // namespace layercast::inline results
