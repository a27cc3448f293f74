// Loss traces as people record them.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/files.h"
#include "core/channel/loss_model.h"

namespace layercast::inline scenario {

enum class TraceFormat { kReceivedSeq, kOneIsLost, kZeroIsLost };

inline constexpr std::array<std::string_view, 3> kTraceFormatNames{"received-seq", "1-is-lost",
                                                                   "0-is-lost"};

struct TraceOptions {
  TraceFormat format = TraceFormat::kReceivedSeq;
  // How many packets each file covers, from 1 to kMaxTracePackets.
  std::optional<std::uint32_t> sent;
  // The sequence number of the first packet sent. Absent, it is taken to be 0.
  std::optional<std::uint64_t> first;
};

// 1 for each packet lost, and never empty. It adds to `notes` what it assumed or passed over.
// Throws BadInput that names `file` and the line.
std::vector<std::uint8_t> parse_trace(std::string_view text, const std::string& file,
                                      const TraceOptions& options, std::vector<std::string>& notes);

// One or more files, joined end to end.
LossTrace load_trace(const std::vector<Path>& files, const TraceOptions& options,
                     std::vector<std::string>& notes);

// Why the trace is too short to support the promise, if it is. To show with 95% confidence that
// at most a share f of segments fail takes 3 / f separate segments (the rule of three).
std::optional<std::string> shortfall(const TraceReplay& replay, double segment_ms, double promise);

}  // namespace layercast::inline scenario
