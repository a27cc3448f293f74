#include "results/evidence/slow_resumes.h"

#include <algorithm>
#include <optional>
#include <set>

namespace layercast::inline results {
namespace {

RangeSet segments_without_a_batch(const Scenario& scenario, const Holdings& holdings,
                                  std::uint32_t host) {
  RangeSet lacking({0, scenario.segments});
  for (const auto& [writer, held] : holdings) {
    if (writer.first == host) lacking = lacking.without(held);
  }
  return lacking;
}

Duration longest_delay(const std::set<Holdup>& starts, Duration from, Duration to) {
  Duration longest{};
  std::optional<Duration> failing_since;
  for (const Holdup& start : starts) {
    if (start.to < from || start.from > to) continue;
    Duration since = std::max(start.from, from);
    if (start.has_failed) failing_since = since = failing_since.value_or(since);
    longest = std::max(longest, std::min(start.to, to) - since);
  }
  return longest;
}

}  // namespace

std::map<std::uint32_t, std::uint32_t> find_slow_resumes(const RunSettings& settings,
                                                         const Holdings& holdings,
                                                         std::span<const Incarnation> records) {
  std::map<std::uint32_t, std::uint32_t> slowest;
  const auto note = [&](std::uint32_t host, std::uint32_t segments) {
    slowest[host] = std::max(slowest[host], segments);
  };
  std::map<std::uint32_t, std::set<Holdup>> held;
  for (const Incarnation& record : records) {
    if (!record.mark) continue;
    if (record.mark->slow_resume > 0 && settings.assignment().seats(record.host) > 0) {
      note(record.host, record.mark->slow_resume);
    }
    if (const auto& start = record.mark->holdup; start && record.host >= kFirstTowerWriter) {
      if (!start->has_started) held[start->host].insert(*start);
    }
  }
  const Scenario& scenario = settings.scenario;
  const Duration frame = scenario.times().frame_length();
  for (const auto& [host, starts] : held) {
    if (settings.assignment().seats(host) == 0) continue;
    const RangeSet lacking = segments_without_a_batch(scenario, holdings, host);
    for (const Range gap : lacking.ranges()) {
      const Duration delay =
          longest_delay(starts, scenario.start_of(gap.begin), scenario.start_of(gap.end));
      if (delay > Duration::zero()) note(host, segments_to_resume_after(delay, frame));
    }
  }
  return slowest;
}

}  // namespace layercast::inline results
