// What the people in a group see. A stall is a stretch of segments in which a present phone shows
// no layer. A switch is any change of the layer shown from one segment to the next, to and from
// none included.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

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

// Sums up the histories of some phones. Their order does not matter.
class ViewerTally {
 public:
  ViewerTally(const Scenario& scenario, std::uint32_t most_phones);

  void add(const PhoneHistory& phone);
  // Takes the sum of the bitrates shown. Nothing if none was ever present.
  std::optional<Viewer> viewer(double kbps);

 private:
  // Of one phone or many, with times in segments.
  struct Viewing {
    std::uint64_t present = 0;
    std::uint64_t stalled = 0;
    std::uint64_t longest_stall = 0;
    std::uint64_t stalls = 0;
    std::uint64_t switches = 0;

    void add(const PhoneHistory& phone);
    ViewerFigures figures(double segment_s) const;
  };
  // The values of one figure that may be among the worst. Enough others are at least `floor`.
  struct Worst {
    std::vector<double> values;
    double floor = 0;

    void keep(std::size_t count);
  };

  double segment_s_;
  std::size_t most_worst_;
  std::uint32_t phones_ = 0;
  Viewing all_;
  std::array<Worst, 4> worst_;
};

}  // namespace layercast::inline results
