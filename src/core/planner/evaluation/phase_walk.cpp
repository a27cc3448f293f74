#include "core/planner/evaluation/phase_walk.h"

#include <algorithm>
#include <cmath>

#include "core/base/random.h"
#include "core/planner/evaluation/fresh_phones.h"

namespace layercast::inline planner {
namespace {

// Phases nearer than this differ only by rounding.
constexpr double kRounding = 1e-9;

// The sums of the rounds. Neighbours are alike, so their differences give the error.
class Rounds {
 public:
  explicit Rounds(std::size_t rounds) : sums_(rounds) {}

  void add(std::size_t round, double failure) {
    squares_ -= squares_beside(round);
    sums_[round] += failure;
    squares_ += squares_beside(round);
    all_ += failure;
  }

  double all() const { return all_; }
  double error() const {
    return std::sqrt(std::max(squares_, 0.0) * sums_.size() / std::max(sums_.size() - 1.0, 1.0));
  }

 private:
  double squares_beside(std::size_t round) const {
    const double before = round > 0 ? sums_[round] - sums_[round - 1] : 0;
    const double after = round + 1 < sums_.size() ? sums_[round] - sums_[round + 1] : 0;
    return (before * before + after * after) / 2;
  }

  std::vector<double> sums_;
  double all_ = 0;
  double squares_ = 0;
};

// From this start on, a pick meets the next stretch.
struct Change {
  double start = 0;
  std::size_t round = 0;
  double failure = 0;
};

}  // namespace

double phase_drift(const Scenario& scenario, const PhoneModel& phone) {
  if (!has_steps(phone)) return 0;
  const double steps =
      scenario.segment_ms / chain_of(phone.loss->process, phone.placement)->step_ms;
  return std::abs(steps - std::round(steps)) < kRounding ? 0 : steps - std::floor(steps);
}

Finding worst_start(std::span<const StretchSample> stretches,
                    std::span<const std::vector<std::uint32_t>> segments, double drift,
                    std::uint64_t key) {
  const std::span<const PickFailure> picks = stretches.front().picks;
  if (picks.empty()) return {.certainty = Certainty::kBound};
  Random random(Stream::kPlanCertificate, {key});
  Rounds rounds(picks.back().round + 1);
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
      worst.estimate = std::max(worst.estimate, rounds.all());
      worst.bound = std::max(worst.bound, rounds.all() + confidence_margin(rounds.error(), unseen));
      start = change.start;
    }
    rounds.add(change.round, change.failure);
  }
  return worst;
}

}  // namespace layercast::inline planner
