// Numbers as people read them.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "core/base/duration.h"
#include "core/base/ranges.h"
#include "core/scenario/wording.h"
#include "results/tally/counts.h"

namespace layercast::inline results {

// Such as "99.97%". It is cut off, never rounded up, so no share is shown as 100% or as a promise
// that it has not reached. A share above 0 gets as many decimals as it needs to show as such.
std::string percent(double share);

inline constexpr const char* kNothing = "-";

// The same, or kNothing.
std::string shown(std::optional<double> share);

// Such as "none 1,190,000; loss 10,000", or kNothing.
std::string listed(const NamedCounts& counts);

// Such as "99.995%": a setting, with all its digits.
std::string exact_percent(double share);

// Rounded up.
std::int64_t whole_ms(Duration time);

// Such as "segment 4" or "segments 4-9, 12". A long list is cut short.
std::string describe(const RangeSet& numbers, const std::string& noun);

// Such as "hosts 1-3, 7", for hosts that are counted from 0.
std::string describe_hosts(std::span<const std::uint32_t> hosts);

}  // namespace layercast::inline results
