#include "cli/reception_log.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/scenario/wording.h"

namespace layercast::inline cli {
namespace {

double loss_of(const ReceiveReport& report) {
  if (report.packets == 0) return 1;
  return static_cast<double>(report.packets_lost) / (report.packets + report.packets_lost);
}

}  // namespace

ReceptionLog::ReceptionLog(const LiveSession& session, std::size_t stream, LiveConsole& console)
    : frame_(session.frame),
      noun_(session.announcement.streams[stream].renditions ? "rendition" : "layer"),
      console_(console),
      segments_(session.announcement.streams[stream].layers + 1) {}

bool ReceptionLog::tell(const std::function<bool(std::uint32_t)>& may_yet_go) {
  const std::size_t before = waiting_.size();
  for (; !waiting_.empty() && !may_yet_go(waiting_.front().segment); waiting_.pop_front()) {
    ReceiveReport& report = waiting_.front();
    if (const auto handed_on = handed_on_.find(report.segment); handed_on != handed_on_.end()) {
      report.played += handed_on->second;
      handed_on_.erase(handed_on);
    } else {
      report.rendition = 0;
    }
    tell_of(report);
  }
  return waiting_.size() < before;
}

void ReceptionLog::tell_of(const ReceiveReport& report) {
  constexpr std::uint32_t kMostLinesOfGap = 10'000;
  for (std::uint32_t back = std::min(report.unheard_before, kMostLinesOfGap); back > 0; --back)
    console_.record(stats_of({.segment = report.segment - back}));
  segments_.front() += report.unheard_before;
  ++segments_[report.rendition];
  console_.record(stats_of(report));
  status_ = fmt::format(
      "segment {}: {:.0f}% lost, {}; so far {}", report.segment, 100 * loss_of(report),
      report.rendition == 0
          ? "no picture"
          : fmt::format("{} {}, delay {:.0f} ms", noun_, report.rendition, delay_ms(report)),
      totals());
  console_.show(status_);
}

std::string ReceptionLog::totals() const {
  std::string text;
  for (std::size_t rendition = segments_.size() - 1; rendition > 0; --rendition)
    text += fmt::format("{} in {} {}, ", with_commas(segments_[rendition]), noun_, rendition);
  return text + with_commas(segments_.front()) + " missed";
}

bool ReceptionLog::has_played() const {
  return std::any_of(segments_.begin() + 1, segments_.end(),
                     [](std::uint64_t count) { return count > 0; });
}

// Its first picture also waited for the rest of the segment.
double ReceptionLog::delay_ms(const ReceiveReport& report) const {
  return in_ms(report.played + from_seconds(frame_.segment_ms / 1000));
}

nlohmann::ordered_json ReceptionLog::stats_of(const ReceiveReport& report) const {
  const auto if_played = [&](double ms) {
    return report.rendition > 0 ? nlohmann::ordered_json(ms) : nlohmann::ordered_json();
  };
  return {{"segment", report.segment},
          {"rendition", report.rendition},
          {"packets", report.packets},
          {"loss", loss_of(report)},
          {"decoded_ms", if_played(in_ms(report.decoded))},
          {"delay_ms", if_played(delay_ms(report))}};
}

}  // namespace layercast::inline cli
