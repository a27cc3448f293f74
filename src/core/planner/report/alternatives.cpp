#include "core/planner/report/alternatives.h"

#include <algorithm>
#include <functional>
#include <mutex>

#include "core/base/parallel.h"
#include "core/planner/run/best_packets.h"
#include "core/planner/run/bisection.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/run/prices.h"
#include "core/planner/video/cap_choice.h"
#include "core/scenario/cap.h"
#include "core/scenario/open_profile.h"

namespace layercast::inline planner {
namespace {

constexpr std::int64_t kPercent = 100;
constexpr std::int64_t kCoverageSteps = 20;

using Change = std::function<void(Scenario&, std::int64_t degree)>;

void scale_video(Scenario& scenario, std::int64_t percent) {
  for (LayerSizes& sizes : scenario.video.sizes) {
    for (std::uint32_t& bytes : sizes) bytes = divide_up(bytes * percent, kPercent);
  }
}

void limit_targets(Scenario& scenario, std::int64_t layer) {
  for (Group& group : scenario.groups)
    group.target_layer = std::min<std::uint32_t>(group.target_layer, layer);
}

void limit_coverage(Scenario& scenario, std::int64_t steps) {
  for (Group& group : scenario.groups)
    group.coverage = std::min(group.coverage, 1.0 * steps / kCoverageSteps);
}

std::optional<double> share_of(std::optional<std::uint32_t> part, std::int64_t whole) {
  return part ? std::optional(1.0 * *part / whole) : std::nullopt;
}

class OfferSearch {
 public:
  OfferSearch(const Planner& planner, const Progress& progress)
      : memory_(planner.memory().on_leanest_bearers()),
        scenario_(as_assumed(planner.given())),
        needed_(memory_.search().budgets.own()),
        has_own_packets_(!scenario_.coding.packets.empty()),
        progress_(progress) {}

  Alternatives find(std::size_t limiting, std::optional<std::uint32_t> with_events) {
    const auto lower_target = [&](Scenario& changed, std::int64_t layer) {
      changed.groups[limiting].target_layer = layer;
    };
    const std::int64_t target = scenario_.groups[limiting].target_layer;
    const std::int64_t top =
        std::ranges::max(scenario_.groups, {}, &Group::target_layer).target_layer;
    const double share =
        1.0 * scenario_.budget / (has_events() ? with_events : needed_.slots()).value_or(~0U);
    Alternatives found;
    searches_ = {
        [&] { found.video_share = share_of(highest(scale_video, 1, kPercent, share), kPercent); },
        [&] {
          found.coverage =
              share_of(highest(limit_coverage, 1, kCoverageSteps, share), kCoverageSteps);
        },
        [&] { found.limiting_target = highest(lower_target, 0, target, 1); },
        [&] { found.top_target = highest(limit_targets, 1, top, 1); },
        [&] { found.spread_ms = longest_spread(); },
        [&] { found.capped = fits_when_capped(); },
        [&] { found.no_margin = fits_in(memory_.without_margin(), scenario_.shed_peaks); },
        [&] {
          found.shed_peaks = !has_events() && scenario_.moves.empty() &&
                             needed_.policy.uses_covers() && fits_in(memory_, true);
        }};
    in_parallel(searches_.size(),
                threads_for(needed_.slots().value_or(memory_.problem().largest_budget())),
                [&](std::size_t index) {
                  searches_[index]();
                  report(1);
                });
    return found;
  }

 private:
  // Planned ones, which the memory and its tables know nothing of.
  bool has_events() const { return !scenario_.events.empty(); }

  void report(std::uint64_t more) {
    const std::lock_guard lock(mutex_);
    progress_("trying what would fit", done_ += more, searches_.size());
  }

  // By the tables, in the order of slots that the scenario as it is has.
  bool seems_to_fit(const Scenario& changed) const {
    const Problem problem(changed);
    const Tables& tables = *needed_.policy.tables;
    Policy policy = first_policy(problem, tables.order())
                        .with_allowed(tables.allowed())
                        .at_budget(changed.budget);
    policy = changed.shed_peaks ? policy.shedding() : policy.for_neediest();
    return settle_prices(policy).ratio <= 2 && seems_enough(calibrated(policy, true));
  }

  // The highest degree from `least` that fits, below `end` and likely near that share of it. The
  // tables find where to look, and only the planner decides.
  std::optional<std::uint32_t> highest(const Change& change, std::int64_t least, std::int64_t end,
                                       double share) {
    const auto least_cut = [&](std::int64_t guess, std::int64_t from, const auto& is_enough) {
      return first_enough(guess, from, end - least, [&](std::int64_t cut) {
        report(0);
        Scenario changed = scenario_;
        change(changed, end - cut);
        return is_enough(changed);
      });
    };
    std::optional<std::uint32_t> cut =
        least_cut(std::lround(end * (1 - share)), 1, [&](const Scenario& changed) {
          return has_own_packets_ || has_events() ? fits(changed)
                                                  : seems_to_fit(with_cap_tightened(changed));
        });
    if (cut && !has_own_packets_ && !has_events()) cut = least_cut(*cut, *cut, fits);
    return cut ? std::optional<std::uint32_t>(end - *cut) : std::nullopt;
  }

  std::optional<std::uint32_t> longest_spread() const {
    Scenario changed = scenario_;
    changed.spread_ms = longest_spread_ms(changed.deadline_ms, changed.segment_ms, changed.held_ms);
    const bool may_help =
        memory_.problem().has_fades() &&
        changed.spread_ms != widest_spread_ms(memory_.problem(), {scenario_.spread_ms});
    return may_help && fits(changed) ? changed.spread_ms : std::nullopt;
  }

  // With constant sizes a cap is only a smaller video, which has an offer of its own.
  bool fits_when_capped() const {
    if (scenario_.video.capped || scenario_.video.has_files() || has_own_packets_ || has_events() ||
        memory_.problem().classes().size() == 1)
      return false;
    Scenario changed = scenario_;
    changed.video.capped = true;
    return fits(changed);
  }

  // The plan that a refusal shows has already taken these searches.
  bool fits_in(Planner::Memory& memory, bool shed_peaks) const {
    if (!has_own_packets_ && !has_events() && !scenario_.video.capped && !scenario_.packet_choice)
      return memory.has_room(shed_peaks);
    Scenario changed = memory.assumed();
    changed.shed_peaks = shed_peaks;
    return fits(changed);
  }

  Planner::Memory& memory_;
  const Scenario scenario_;
  const SmallestBudget& needed_;
  const bool has_own_packets_;
  const Progress& progress_;
  std::vector<std::function<void()>> searches_;
  std::mutex mutex_;
  std::uint64_t done_ = 0;
};

}  // namespace

bool fits(const Scenario& given) {
  Scenario scenario = with_best_packets(given);
  meet_neediest_profiles(scenario);
  const bool has_own_packets = !scenario.coding.packets.empty();
  if (!has_own_packets && scenario.unplanned_events() == scenario.events.size())
    return has_room_for(with_lowest_cap(scenario));
  const Planner planner = Planner::on_leanest_bearers(scenario);
  return std::ranges::all_of(planner.memories(), [&](Planner::Memory* memory) {
    return has_own_packets ? memory->keeps_promises() : memory->has_room(/*shed_peaks=*/false);
  });
}

Alternatives what_would_fit(const Planner& planner, const Assessment& assessment,
                            const Progress& progress) {
  const std::vector<Group>& groups = planner.memory().given().groups;
  const auto limiting = std::ranges::find(groups, assessment.limiting_group, &Group::name);
  if (limiting == groups.end()) return {};
  return OfferSearch(planner, progress).find(limiting - groups.begin(), assessment.min_budget);
}

}  // namespace layercast::inline planner
