// Loss traces as people record them.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/scenario/tables/sequence.h"

namespace layercast::inline scenario {

enum class TraceFormat { kReceivedSeq, kOneIsLost, kZeroIsLost, kCounts };

inline constexpr std::array<std::string_view, 4> kTraceFormatNames{"received-seq", "1-is-lost",
                                                                   "0-is-lost", "counts"};

struct TraceOptions {
  TraceFormat format = TraceFormat::kReceivedSeq;
  SentRange sent;
  // A heading, or a number from 1.
  std::optional<std::string> column;
};

struct TraceFile {
  std::vector<std::uint8_t> lost;       // 1 for each packet lost. Never empty.
  std::string column;                   // What was read, in words.
  std::size_t intervals = lost.size();  // Or the rows of counts.
};

// Reads the column that the options name, or the only one that can be meant, and adds to `notes`
// what it assumed or passed over. Throws BadInput that names `file` and the line.
TraceFile parse_trace(std::string text, const std::string& file, const TraceOptions& options,
                      std::vector<std::string>& notes);

}  // namespace layercast::inline scenario
