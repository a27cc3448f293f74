#include "results/verdict/live_judge.h"

#include <algorithm>
#include <optional>

namespace layercast::inline results {
namespace {

// With few phones, a look's time goes with its batches.
constexpr std::uint32_t kMaxOpenSegments = 600;
// The operator logs a silent node only after its link has timed out.
constexpr Duration kTimeToLog = std::chrono::seconds(5);

}  // namespace

LiveJudge::LiveJudge(const RunDirectory& run, std::uint32_t outcomes_per_look)
    : run_(run),
      segments_per_look_(std::max(outcomes_per_look / run.settings().scenario.phones(), 1U)),
      written_off_(run.written_off()),
      bands_(run.settings()),
      histories_(run.settings(), bands_, written_off_),
      settled_(run, bands_, written_off_, Extent::kSoFar) {}

bool LiveJudge::is_whole(const SegmentOutcomes& outcomes) const {
  for (std::uint32_t host = 0; host < outcomes.hosts.size(); ++host) {
    if (outcomes.hosts[host].seats.size() < bands_.of_host(host).size()) return false;
  }
  return true;
}

Verdict LiveJudge::look() {
  const Scenario& scenario = run_.settings().scenario;
  settled_.read_log();
  OutcomeReader reader(run_);
  const std::uint32_t reported = reader.segments_reported();
  const std::uint32_t end = std::min(reported, settled_.segments() + segments_per_look_);
  std::optional<Evidence> open;
  for (std::uint32_t segment = settled_.segments(); segment < end; ++segment) {
    const SegmentOutcomes outcomes = reader.read(segment);
    const std::optional<Plan> plan = run_.plan(segment);
    const std::uint32_t age = reported - segment;
    const bool settles = age > std::min(segments_per_look_ / 2, kMaxOpenSegments) ||
                         (plan && is_whole(outcomes) && scenario.start_of(age) > kTimeToLog);
    if (!open && !settles) open.emplace(settled_);
    (open ? *open : settled_).add(outcomes, plan);
    histories_.add(outcomes, /*reports_may_come=*/open.has_value());
  }
  return (open ? *open : settled_).verdict(histories_, reader.damage());
}

}  // namespace layercast::inline results
