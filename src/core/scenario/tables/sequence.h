// Finds the lost packets from the sequence numbers of those that arrived.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

struct Arrival {
  std::uint64_t number = 0;
  std::size_t row = 0;
};

// Which packets were sent. What is absent is taken from the numbers that arrived.
struct SentRange {
  std::optional<std::uint32_t> count;  // From 1 to kMaxTracePackets.
  std::optional<std::uint64_t> first;
};

// 1 for each packet lost. The numbers follow RTP (RFC 3550, appendix A.1): they start anywhere,
// wrap at 16 or 32 bits, and may come late or twice. A lone stray between its neighbours is left
// out. A sender that starts again is refused, with its line in the table.
std::vector<std::uint8_t> losses_from(std::span<const Arrival> arrivals, SentRange sent,
                                      const Table& table, std::vector<std::string>& notes);

}  // namespace layercast::inline scenario
