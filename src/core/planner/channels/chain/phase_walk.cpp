#include "core/planner/channels/chain/phase_walk.h"

#include <algorithm>
#include <cmath>

#include "core/base/random.h"

namespace layercast::inline planner {
namespace {

// Phases nearer than this differ only by rounding.
constexpr double kRounding = 1e-9;

// From this start on, a pick meets the next stretch.
struct Change {
  double start = 0;
  std::size_t round = 0;
  double failure = 0;
};

}  // namespace

double phase_drift(double frame_ms, const PhoneModel& phone) {
  if (!has_steps(phone)) return 0;
  const double steps = frame_ms / chain_of(phone.loss->process, phone.placement)->step_ms;
  return std::abs(steps - std::round(steps)) < kRounding ? 0 : steps - std::floor(steps);
}

Finding worst_start(std::span<const StretchSample> stretches,
                    std::span<const std::vector<std::uint32_t>> segments, double drift,
                    std::uint64_t key) {
  const std::span<const PickFailure> picks = stretches.front().picks;
  if (picks.empty()) return {.certainty = Certainty::kBound};
  Random random(Stream::kPlanCertificate, {key});
  Rounds rounds(stretches.front().rounds);
  std::vector<Change> changes{{.start = 1}};
  for (std::size_t pick = 0; pick < picks.size(); ++pick) {
    const std::vector<std::uint32_t>& alike = segments[picks[pick].index];
    const double moved = std::fmod(alike[random.below(alike.size())] * drift, 1);
    const std::size_t round = picks[pick].round;
    double before = stretches.back().picks[pick].failure;
    rounds.add(round, before);
    double begin = 0;
    for (const StretchSample& stretch : stretches) {
      const double change = stretch.picks[pick].failure - before;
      if (begin <= moved) rounds.add(round, change);
      changes.push_back({begin - moved + (begin <= moved ? 1 : 0), round, change});
      before = stretch.picks[pick].failure;
      begin += stretch.width;
    }
  }
  std::ranges::stable_sort(changes, {}, &Change::start);

  const double unseen = std::ranges::max(stretches, {}, &StretchSample::one_failure).one_failure;
  Finding worst{.certainty = Certainty::kBound};
  double start = 0;
  for (const Change& change : changes) {
    if (change.start - start > kRounding) {
      const Estimate found = rounds.estimate(unseen);
      worst.estimate = std::max(worst.estimate, found.mean);
      worst.bound = std::max(worst.bound, found.bound());
      start = change.start;
    }
    rounds.add(change.round, change.failure);
  }
  return worst;
}

}  // namespace layercast::inline planner
