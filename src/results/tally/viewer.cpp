#include "results/tally/viewer.h"

#include <algorithm>
#include <array>
#include <vector>

#include "core/base/bytes.h"

namespace layercast::inline results {
namespace {

constexpr double kMinute = 60;
constexpr double kHour = 3600;
constexpr std::array kFigures{&ViewerFigures::stalls_per_hour, &ViewerFigures::stalled_share,
                              &ViewerFigures::longest_stall_s, &ViewerFigures::switches_per_minute};

// Of one phone or many, with times in seconds.
struct Viewing {
  double present = 0;
  double stalled = 0;
  double longest_stall = 0;
  double stalls = 0;
  double switches = 0;

  void add(const PhoneHistory& phone, double segment_s) {
    present += phone.present * segment_s;
    stalled += phone.stalls.segments() * segment_s;
    longest_stall =
        std::max(longest_stall, static_cast<double>(phone.stalls.longest().size()) * segment_s);
    stalls += phone.stalls.count();
    switches += phone.switches;
  }

  ViewerFigures figures() const {
    return {stalls * kHour / present, stalled / present, longest_stall,
            switches * kMinute / present};
  }
};

double mean_of_worst(std::vector<ViewerFigures>& phones, std::uint32_t count,
                     double ViewerFigures::*figure) {
  std::ranges::nth_element(phones, phones.begin() + count - 1, std::greater{}, figure);
  double sum = 0;
  for (const ViewerFigures& phone : std::span(phones).first(count)) sum += phone.*figure;
  return sum / count;
}

}  // namespace

std::optional<Viewer> viewer_of(const Scenario& scenario, std::size_t group, bool judged,
                                const PhoneHistories& histories, double kbps) {
  const double segment_s = to_seconds(scenario.times().frame_length());
  Viewing all;
  std::vector<ViewerFigures> phones;
  histories.for_each_in(group, [&](std::uint32_t /*phone*/, const PhoneHistory& history) {
    if (history.band.judged != judged || history.present == 0) return;
    Viewing one;
    one.add(history, segment_s);
    all.add(history, segment_s);
    phones.push_back(one.figures());
  });
  if (phones.empty()) return std::nullopt;

  Viewer viewer{.all = all.figures(),
                .mean_stall_s = all.stalled / std::max(all.stalls, 1.0),
                .played_kbps = kbps * segment_s / all.present,
                .worst_phones = static_cast<std::uint32_t>(divide_up(phones.size(), 100))};
  for (const auto figure : kFigures) {
    viewer.worst.*figure = mean_of_worst(phones, viewer.worst_phones, figure);
  }
  return viewer;
}

}  // namespace layercast::inline results
