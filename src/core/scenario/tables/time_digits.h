// Reads a time of day from a cell's last digits, whatever stands between or before them.
#pragma once

#include <array>
#include <vector>

#include "core/scenario/tables/table.h"

namespace layercast::inline scenario {

// Which digits follow the seconds.
enum class Fraction {
  kNone,     // 14.10.07, 3m20s or 260304141007
  kLastRun,  // 141007.25 or 14:10:07:980
  kFrames,   // 14:10:07:24, where the highest is the last of a second
  kThree,    // 141007980
  kSix,
};

inline constexpr std::array kFractions{Fraction::kNone, Fraction::kLastRun, Fraction::kFrames,
                                       Fraction::kThree, Fraction::kSix};

// Whether a column with this cell can.
bool may_end_in(Fraction fraction, std::string_view cell);

// In seconds, and NaN for a cell without digits. Nothing unless all other cells are such times.
std::vector<double> times_by_digits(const Table& table, std::size_t column, Fraction fraction);

}  // namespace layercast::inline scenario
