// The formats of reports. A run is judged by the rules of its own, so a rule that would change what
// a release has stored comes with a new one.
#pragma once

namespace layercast::inline results {

inline constexpr int kReportFormat = 8;

// Those of releases 0.5, 0.6 and 0.7.
inline constexpr int kFormatOf05 = 4;
inline constexpr int kFormatOf06 = 5;
inline constexpr int kFormatOf07 = 6;
// That of the first release with stand-ins.
inline constexpr int kFormatOfFirstStandIns = 7;

// Each earlier one has a rule of its own, in evidence/format_N.
inline constexpr int kOldestFormatOfTodaysRule = kFormatOf05;

}  // namespace layercast::inline results
