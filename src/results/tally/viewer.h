// What the people in a group see. A stall is a stretch of segments in which a present phone shows
// no layer. A switch is any change of the layer shown from one segment to the next, to and from
// none included.
#pragma once

#include <cstdint>
#include <optional>

#include "results/tally/phone_histories.h"

namespace layercast::inline results {

// Rates are over the time for which the phones were present.
struct ViewerFigures {
  double stalls_per_hour = 0;
  double stalled_share = 0;
  double longest_stall_s = 0;
  double switches_per_minute = 0;
};

struct Viewer {
  // Of the mean phone, but the longest stall is that of any.
  ViewerFigures all;
  double mean_stall_s = 0;
  double played_kbps = 0;
  // A hundredth of the phones, rounded up.
  std::uint32_t worst_phones = 0;
  // For each figure, the mean of those that are worst at it.
  ViewerFigures worst;
};

// Of the group's judged phones, or of the others. Nothing if none was ever present.
// `kbps` is the sum of the bitrates that they showed, over all segments.
std::optional<Viewer> viewer_of(const Scenario& scenario, std::size_t group, bool judged,
                                const PhoneHistories& histories, double kbps);

}  // namespace layercast::inline results
