// The wrapping of a report's message:
//
//   checksum (8 bytes) | format (1) | packing (1) | the message, as it is or as a zstd frame
//
// The checksum covers the key and all that follows it, so the key itself takes no room here.
#pragma once

#include <string>
#include <string_view>

#include "results/format/report.h"

namespace layercast::inline results {

inline constexpr char kReportFormat = 5;
// From this one on, a format only adds claims, and one rule weighs them all.
inline constexpr char kOldestFormatOfTodaysRule = 4;

Report wrap(const ReportKey& key, std::string_view message);

// Whether the bytes are whole, and those of the key.
bool is_whole(const Report& report);

// Throws BadInput unless the bytes are whole, in a known format, and those of the key.
std::string unwrap(const Report& report);

// Of a report that unwrap() accepts.
int format_of(const Report& report);

}  // namespace layercast::inline results
