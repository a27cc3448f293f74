// The most that a scenario may ask for. Each is far above real use, and is checked before any
// work is done.
#pragma once

#include <cstddef>
#include <cstdint>

namespace layercast::inline scenario {

inline constexpr std::uint32_t kMaxPhones = 20'000'000;
inline constexpr std::uint32_t kMaxGroups = 256;
inline constexpr std::uint32_t kMaxSegments = 1'000'000;
inline constexpr std::uint32_t kMaxSegmentMs = 60'000;
inline constexpr std::uint32_t kMaxDeadlineMs = 600'000;
inline constexpr std::uint32_t kMaxPlanAhead = 10'000;
inline constexpr std::uint32_t kMaxFaults = 10'000;
inline constexpr std::uint32_t kMaxEvents = 1'000;
// Sets of planned events that touch some segment together. Each takes a search of its own.
inline constexpr std::size_t kMaxEventPlans = 32;
// A [[move]] counts once for each stream that its phones watch.
inline constexpr std::uint32_t kMaxMoves = 1'000;
inline constexpr std::uint32_t kMaxModes = 16;
inline constexpr double kLongestHoldS = 86'400;
inline constexpr double kLongestRunS = double{kMaxSegments} * kMaxSegmentMs / 1000;
inline constexpr std::size_t kMaxNameBytes = 200;

inline constexpr std::uint32_t kMaxPacketBytes = 16'384;
// The subframes of a standard carrier that one packet may span.
inline constexpr std::uint32_t kMaxPacketSlots = 32;
inline constexpr std::uint32_t kMaxBudget = 200'000;
// The budget times the packet's bytes.
inline constexpr std::uint64_t kMaxAirBytes = 256 << 20;
// The source packets of one layer in one segment.
inline constexpr std::uint32_t kMaxLayerPackets = 10'000;

inline constexpr std::size_t kMaxSizeRows = 100'000;
inline constexpr std::size_t kMaxTraceFiles = 10'000;
// Of all traces together.
inline constexpr std::uint32_t kMaxTracePackets = 10'000'000;
// Of one group.
inline constexpr std::size_t kMaxSeats = 250'000;
// On either side of 0.
inline constexpr double kMaxSinrDb = 80;
inline constexpr double kMinIntervalMs = 0.001;
inline constexpr double kMaxIntervalMs = 60'000;

inline constexpr std::size_t kMaxScenarioFileBytes = 1 << 20;
// A trace, or a table of sizes.
inline constexpr std::size_t kMaxTableFileBytes = 256 << 20;
inline constexpr std::size_t kMaxTableRows = 20'000'000;
inline constexpr std::size_t kMaxTableColumns = 1'000;
inline constexpr std::size_t kMaxTableCells = 100'000'000;

}  // namespace layercast::inline scenario
