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

Report wrap(const ReportKey& key, std::string_view message, int format = kReportFormat);

// Whether the bytes are whole, and those of the key.
bool is_whole(const Report& report);

// Throws BadInput if it is whole, and a later release wrote it. That is no damage.
void refuse_if_newer(const Report& report);

// Throws BadInput unless the bytes are whole, in a known format, and those of the key.
std::string unwrap(const Report& report);

// Of a report that unwrap() accepts.
int format_of(const Report& report);

}  // namespace layercast::inline results
