#include "core/planner/run/bearers_for_budget.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "core/base/parallel.h"
#include "core/planner/probability/run_risk.h"
#include "core/planner/report/prediction.h"
#include "core/planner/run/planner_memory.h"
#include "core/planner/run/prices.h"
#include "core/planner/sampling/path_set.h"

namespace layercast::inline planner {
namespace {

// Of the bitrate. Less is lost in the tables' errors.
constexpr double kWorthATry = 5e-4;

// GCC 12 warns falsely of the usual order of vectors of bytes.
struct ByModes {
  bool operator()(const BearerModes& one, const BearerModes& other) const {
    return std::ranges::lexicographical_compare(one, other);
  }
};
using Choices = std::set<BearerModes, ByModes>;

double share_of_run(const Planner::Memory& part) {
  return static_cast<double>(part.served_segments().count()) / part.given().segments;
}

// The share of a run's outcomes whose target is not sent.
double shed_by(const PlannedRun& run) {
  const Scenario& scenario = run.policy().problem().scenario();
  double shed = 0;
  for (const Group& group : scenario.groups) {
    if (group.target_layer > 0)
      shed += group.phones * run.shed_share(scenario.target_in_plan(group));
  }
  return shed / scenario.phones();
}

// What a run delivers, in the order of the planner's priorities.
struct Merit {
  explicit Merit(const Planner& planner) {
    for (Planner::Memory* part : planner.memories()) {
      const Scenario& scenario = part->assumed();
      const Prediction& prediction = part->prediction();
      const double share = share_of_run(*part);
      is_certified &= part->keeps_promises();
      risk = std::max(risk, prediction.risk);
      shed += share * shed_by(part->run());
      kbps += share * prediction.mean_kbps;
      for (std::size_t index = 0; const GroupPrediction& group : prediction.groups) {
        broken += group.worst_success < scenario.promise ? 1 : 0;
        off_target +=
            share * (1 - group.mean_success) * scenario.groups[index++].phones / scenario.phones();
      }
    }
  }

  bool beats(const Merit& other) const {
    // Risks and shares are estimates, so only a clear difference goes before the bitrate.
    constexpr double kClearlyRiskier = 1.5;
    constexpr double kClearShare = 0.001;
    if (is_certified != other.is_certified) return is_certified;
    if (is_certified) {
      if (std::max(risk / other.risk, other.risk / risk) > kClearlyRiskier)
        return risk < other.risk;
      if (std::abs(shed - other.shed) > kSmallChance) return shed < other.shed;
    } else {
      if (broken != other.broken) return broken < other.broken;
      if (std::abs(off_target - other.off_target) > kClearShare)
        return off_target < other.off_target;
    }
    return kbps > other.kbps;
  }

  bool is_certified = true;
  double risk = kAcceptedRisk;
  double shed = 0;
  // These two count for a best effort: the groups that miss the promise in a part of the run, and
  // the share of all outcomes that miss their target.
  std::size_t broken = 0;
  double off_target = 0;
  double kbps = 0;
};

// A planned run's policies, with tables that have every mode.
class ModeSearch {
 public:
  explicit ModeSearch(const Planner& planner) : present_(planner.scenario().coding.modes) {
    for (Planner::Memory* part : planner.memories()) {
      Scenario& open = scenarios_.emplace_back(part->assumed());
      open.coding.modes.clear();
      open.coding.bearers = Bearers::kFree;
      Policy policy = part->policy();
      // In the spread that needs least, since another mode may have use for it.
      SlotOrder order = policy.tables->order();
      order.spread = part->search().budgets.own().policy.tables->order().spread;
      policy.tables = std::make_shared<Tables>(
          problems_.emplace_back(open).under(policy.problem().restriction()), order,
          policy.tables->allowed(), policy.tables->binding_promises());
      parts_.push_back({policy, share_of_run(*part)});
    }
  }

  // The modes that the tables expect to do better than the present ones, the best first: at the
  // present aims, or else in how far below those the failures can be brought.
  std::vector<BearerModes> rivals(bool for_risk) const {
    Scores scores;
    add_scores({present_}, for_risk, scores);
    const auto least = [&] {
      return std::ranges::min_element(scores, {}, &Scores::value_type::second)->first;
    };
    for (BearerModes from; from != least();) add_scores(near(from = least()), for_risk, scores);

    std::vector<BearerModes> better;
    for (const auto& [modes, score] : scores) {
      if (score < scores[present_] - kWorthATry) better.push_back(modes);
    }
    std::ranges::stable_sort(better, {}, [&](const BearerModes& modes) { return scores[modes]; });
    return better;
  }

 private:
  using Scores = std::map<BearerModes, double, ByModes>;

  struct Part {
    Policy policy;
    double share = 0;
  };

  // With one layer in another mode, or two in neighbouring ones: a sturdier layer may fit only
  // beside a faster one. Or with all that can in one mode, since a layer needs those below it.
  Choices near(const BearerModes& modes) const {
    const Problem& problem = problems_.front();
    Choices found;
    std::vector<BearerModes> alike(problem.scenario().modes.size(), modes);
    std::vector<std::pair<std::size_t, std::uint8_t>> steps;
    for (std::size_t layer = 0; layer < modes.size(); ++layer) {
      const std::span<const std::uint8_t> open = problem.modes(layer);
      for (auto mode = open.begin(); mode != open.end(); ++mode) {
        BearerModes changed = modes;
        changed[layer] = alike[*mode][layer] = *mode;
        found.insert(changed);
        if (std::abs(mode - std::ranges::find(open, modes[layer])) != 1) continue;
        for (const auto& [other, its_mode] : steps) {
          BearerModes both = changed;
          both[other] = its_mode;
          found.insert(both);
        }
        steps.emplace_back(layer, *mode);
      }
    }
    found.insert(alike.begin(), alike.end());
    return found;
  }

  // Lower is better. It is about the share of the bitrate that is missed, unless more is at stake.
  double score(const BearerModes& modes, bool for_risk) const {
    constexpr double kMoreThanAnyBitrate = 1000;
    double worst = 0;
    double missed = 0;
    for (auto [policy, share] : parts_) {
      policy.bearers = modes;
      if (for_risk) policy.goal = Goal::kPromises;
      const Forecast forecast = settle_prices(policy);
      if (policy.goal != Goal::kTargets) worst = std::max(worst, forecast.ratio);
      missed += share * forecast.missed;
      if (policy.each_segment || policy.goal != Goal::kBitrate) continue;
      missed += share * kMoreThanAnyBitrate * shed_by(PlannedRun(policy, policy.strata()));
    }
    // A third fewer failures are worth a try.
    if (for_risk) return 2.5 * kWorthATry * portable_log(std::max(worst, kLeastChance));
    return missed + kMoreThanAnyBitrate * std::max(worst - 1, 0.0);
  }

  void add_scores(const Choices& some, bool for_risk, Scores& scores) const {
    std::vector<Scores::value_type*> fresh;
    for (const BearerModes& modes : some) {
      if (const auto [entry, is_new] = scores.try_emplace(modes); is_new) fresh.push_back(&*entry);
    }
    in_parallel(
        fresh.size(), threads_for(parts_.front().policy.used_slots()),
        [&](std::size_t index) { fresh[index]->second = score(fresh[index]->first, for_risk); });
  }

  BearerModes present_;
  std::deque<Scenario> scenarios_;
  std::deque<Problem> problems_;
  std::vector<Part> parts_;
};

}  // namespace

Planner on_bearers_for_budget(const Planner& leanest, const PlanOnBearers& plan_on) {
  constexpr std::size_t kMostTries = 3;
  Planner best = leanest;
  Merit merit(best);
  Choices tried{best.scenario().coding.modes};
  std::optional<ModeSearch> search(best);
  for (const bool for_risk : {true, false}) {
    if (for_risk && (!merit.is_certified || merit.risk <= kAcceptedRisk)) continue;
    std::size_t tries = 0;
    for (const BearerModes& modes : search->rivals(for_risk)) {
      if (!tried.insert(modes).second) continue;
      const Planner rival = plan_on(modes);
      if (const Merit its(rival); its.beats(merit)) {
        merit = its;
        best = rival;
        if (for_risk) search.emplace(best);
        break;
      }
      if (++tries == kMostTries) break;
    }
  }
  return best;
}

}  // namespace layercast::inline planner
