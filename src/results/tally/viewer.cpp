#include "results/tally/viewer.h"

#include <algorithm>
#include <numeric>

#include "core/base/bytes.h"

namespace layercast::inline results {
namespace {

constexpr double kMinute = 60;
constexpr double kHour = 3600;
constexpr std::uint32_t kPhonesPerWorst = 100;
constexpr std::array kFigures{&ViewerFigures::stalls_per_hour, &ViewerFigures::stalled_share,
                              &ViewerFigures::longest_stall_s, &ViewerFigures::switches_per_minute};

}  // namespace

void ViewerTally::Viewing::add(const PhoneHistory& phone) {
  present += phone.present;
  stalled += phone.stalls.segments();
  longest_stall = std::max(longest_stall, phone.stalls.longest().size());
  stalls += phone.stalls.count();
  switches += phone.switches;
}

ViewerFigures ViewerTally::Viewing::figures(double segment_s) const {
  const double present_s = static_cast<double>(present) * segment_s;
  return {static_cast<double>(stalls) * kHour / present_s,
          static_cast<double>(stalled) / static_cast<double>(present),
          static_cast<double>(longest_stall) * segment_s,
          static_cast<double>(switches) * kMinute / present_s};
}

void ViewerTally::Worst::keep(std::size_t count) {
  if (values.size() <= count) return;
  const auto first_dropped = values.begin() + static_cast<std::ptrdiff_t>(count);
  std::ranges::nth_element(values, first_dropped, std::greater{});
  floor = *first_dropped;
  values.resize(count);
}

ViewerTally::ViewerTally(const Scenario& scenario, std::uint32_t most_phones)
    : segment_s_(to_seconds(scenario.times().frame_length())),
      most_worst_(divide_up(most_phones, kPhonesPerWorst)) {}

void ViewerTally::add(const PhoneHistory& phone) {
  if (phone.present == 0) return;
  ++phones_;
  all_.add(phone);
  Viewing one;
  one.add(phone);
  const ViewerFigures figures = one.figures(segment_s_);
  for (std::size_t index = 0; index < kFigures.size(); ++index) {
    Worst& worst = worst_[index];
    if (figures.*kFigures[index] <= worst.floor) continue;
    worst.values.push_back(figures.*kFigures[index]);
    if (worst.values.size() > 2 * most_worst_) worst.keep(most_worst_);
  }
}

std::optional<Viewer> ViewerTally::viewer(double kbps) {
  if (phones_ == 0) return std::nullopt;
  Viewer viewer{.all = all_.figures(segment_s_),
                .mean_stall_s = static_cast<double>(all_.stalled) * segment_s_ /
                                std::max(static_cast<double>(all_.stalls), 1.0),
                .played_kbps = kbps / static_cast<double>(all_.present),
                .worst_phones = static_cast<std::uint32_t>(divide_up(phones_, kPhonesPerWorst))};
  for (std::size_t index = 0; index < kFigures.size(); ++index) {
    std::vector<double>& values = worst_[index].values;
    worst_[index].keep(viewer.worst_phones);
    std::ranges::sort(values);  // So that the sum is rounded alike on any hosts.
    viewer.worst.*kFigures[index] =
        std::accumulate(values.begin(), values.end(), 0.0) / viewer.worst_phones;
  }
  return viewer;
}

}  // namespace layercast::inline results
