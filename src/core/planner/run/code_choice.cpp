#include "core/planner/run/code_choice.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "core/base/parallel.h"
#include "core/coding/codes/shuffled_rule.h"
#include "core/planner/evaluation/bad_draws.h"
#include "core/planner/evaluation/run_reach.h"
#include "core/planner/probability/run_risk.h"
#include "core/planner/report/prediction.h"
#include "core/planner/run/prices.h"
#include "core/planner/run/tolerances.h"
#include "core/planner/segment/grades.h"

namespace layercast::inline planner {
namespace {

// A measurement has an error too, though it goes by the law, which overstates the cost.
constexpr double kMeasured = 0.92 * kCodeTolerance;

// Those that have room for XOR rows in some segment, by falling work with dense ones.
std::vector<std::size_t> layers_to_gain(const PlannedRun& run) {
  const Problem& problem = run.policy().problem();
  std::vector<double> work(problem.layers());
  for (std::size_t index = 0; index < run.classes().size(); ++index) {
    const SizeClass& its = run.classes()[index];
    const Split& split = run.split(index);
    for (std::size_t layer = 0; layer < work.size(); ++layer) {
      const std::uint32_t sources = problem.source_packets(its.sizes, layer, split.modes[layer]);
      if (ShuffledCode::of({sources, split.packets[layer]}, kMostWaste))
        work[layer] += its.share * sources * sources;
    }
  }
  std::vector<std::size_t> layers(work.size());
  std::iota(layers.begin(), layers.end(), 0);
  std::erase_if(layers, [&](std::size_t layer) { return work[layer] == 0; });
  std::ranges::stable_sort(layers, std::greater(), [&](std::size_t layer) { return work[layer]; });
  return layers;
}

Grades sturdy_in(std::span<const std::size_t> layers) {
  Grades grades{};
  for (const std::size_t layer : layers) grades[layer] = kSturdyGrade;
  return grades;
}

// All of the layers if that `holds`, and else each in turn that it still holds with.
Grades sturdy_for_which(std::span<const std::size_t> layers, const auto& holds) {
  const Grades all = sturdy_in(layers);
  if (holds(all)) return all;
  Grades kept{};
  for (const std::size_t layer : layers) {
    Grades more = kept;
    more[layer] = kSturdyGrade;
    if (more != all && holds(more)) kept = more;
  }
  return kept;
}

// A share of what the promises leave, by the findings if there are any. A promise that is far from
// its limit stays so: a little time is not worth many times the failures.
Room room_in(const PlannedRun& run, std::span<const Finding> findings,
             std::span<const double> allowed, double missed, double share) {
  // Tables are corrected until every cover passes, so they are too wary of most.
  constexpr double kLikeliest = 0.95;
  const Policy& policy = run.policy();
  Room room{run.failures(), share * missed * (1 - run.missed())};
  for (std::size_t binding = 0; binding < room.failures.size(); ++binding) {
    const double expected = room.failures[binding];
    double limit = allowed[policy.tables->promise(binding).group];
    double likely = std::min(expected, kLikeliest * limit);
    if (!findings.empty()) {
      const Finding& found = findings[policy.tables->binding_promises()[binding]];
      likely = std::min(found.estimate * tolerances_for(policy).doubt, found.bound);
    }
    if (policy.has_one_plan()) limit = std::min(limit, std::max(policy.terms[binding].aim, likely));
    const double little = limit / 50;
    room.failures[binding] =
        share *
        std::min((limit - likely) * (expected + little) / (likely + little), expected / 2 + little);
  }
  return room;
}

// Each cover gets the lightest grades that it has a certificate with, and costs the others nothing.
Policy by_cover(const Policy& policy, std::vector<std::size_t> layers, double missed,
                double share) {
  std::erase_if(layers, [&](std::size_t layer) { return policy.codes.usual[layer] == 0; });
  const std::span<const SizeClass> covers = policy.tables->covers().all();
  std::vector<Grades> found(covers.size());
  in_parallel(covers.size(), threads_for(policy.used_slots()), [&](std::size_t index) {
    const SizeClass cover{covers[index].sizes};
    const auto holds = [&](const Grades& grades) {
      Policy with_them = policy;
      with_them.codes = {grades};
      return is_certified_as_sent(with_them, cover.sizes);
    };
    const PlannedRun run(policy, {&cover, 1});
    for (const double part : {share, share / 4}) {
      found[index] = lighter_grades(run, sturdy_in(layers),
                                    room_in(run, {}, policy.tables->allowed(), missed, part));
      if (found[index] != sturdy_in(layers) && holds(found[index])) return;
    }
    found[index] = sturdy_for_which(layers, holds);
  });
  Policy changed = policy;
  for (std::size_t index = 0; index < covers.size(); ++index)
    changed.codes.exceptions[covers[index].sizes] = found[index];
  return changed;
}

// On the same paths for any policy.
double kbps_of(const Policy& policy) {
  const std::size_t picks = policy.only ? 32 : 96;
  return sample_kbps(policy.problem().scenario(), PlannedRun(policy, policy.strata()), picks);
}

Prediction prediction_of(const CertifiedRun& certified) {
  return predict(certified.policy().problem().scenario(), *certified.run, certified.findings);
}

// Whether bad draws alone would seldom break a run of nothing but its first segment.
bool are_draws_harmless(const PlannedRun& run) {
  const Scenario& scenario = run.policy().problem().scenario();
  std::vector<Broadcast> streams;
  while (streams.size() < scenario.video.streams.size())
    streams.push_back(run.broadcast(0, streams.size()));
  double risk = 0;
  for (const Group& group : scenario.groups) {
    const Broadcast& broadcast = streams[group.stream];
    const Clump draws =
        bad_draws(broadcast.slots, broadcast.needed_for(group.target_layer, group.loss), group, {});
    risk += run_risk(scenario, group,
                     {.mean = draws.fraction, .worst = draws.fraction, .clumps{{1, draws.share}}});
  }
  return risk <= kAcceptedRisk;
}

// A risk that the budget cannot bring down is an estimate, and may differ by its error.
bool is_as_safe(double risk, double with_dense_rows) {
  const double error = std::min(with_dense_rows / 4, 0.02);
  return risk <= (with_dense_rows > kAcceptedRisk ? with_dense_rows + error : kAcceptedRisk);
}

// A large block's certificate has few paths, and so a wide margin. Attempts that each go to the
// limit then mend one promise at the cost of another. Here all get ever more room together.
std::optional<CertifiedRun> certified_off_the_limit(Policy policy) {
  for (const double more : {1.015, 1.015, 1.03}) {
    for (Terms& terms : policy.terms) terms.correction *= more;
    if (settle_prices(policy).ratio > 1) break;
    if (std::optional<CertifiedRun> found = certified_once(policy)) return found;
  }
  return std::nullopt;
}

class CodeTrials {
 public:
  CodeTrials(const CertifiedRun& dense, std::vector<std::size_t> layers,
             std::span<const double> allowed)
      : dense_(dense),
        layers_(std::move(layers)),
        allowed_(allowed),
        dense_kbps_(kbps_of(dense.policy())) {}

  // Nothing if it costs too much. The packets stay as they are if they can, or must.
  std::optional<CertifiedRun> with(const Grades& grades) {
    Policy policy = dense_.policy();
    policy.codes = {grades};
    if (!allowed_.empty()) return in_same_packets(policy);
    std::optional<CertifiedRun> found = certified(policy, Effort::kUsual, true);
    if (!found && policy.has_one_plan()) found = certified_off_the_limit(policy);
    if (!keeps_bitrate(found)) {
      if (!policy.uses_covers()) return std::nullopt;
      found = certified_once(by_cover(policy, layers_, 0, 0));
      if (!keeps_bitrate(found)) return std::nullopt;
    }
    // A group whose risk has risen gets ever more packets.
    constexpr double kMostAtOnce = 30;
    for (double more = 1.2;; more *= more) {
      const std::vector<bool> is_riskier = riskier_groups(*found);
      if (is_riskier.empty()) return found;
      if (more > kMostAtOnce || policy.has_own_packets) return std::nullopt;
      policy = found->policy();
      for (std::size_t binding = 0; binding < policy.terms.size(); ++binding) {
        if (is_riskier[policy.tables->promise(binding).group]) policy.terms[binding].aim /= more;
      }
      found = certified(policy, Effort::kUsual);
      if (!keeps_bitrate(found)) return std::nullopt;
    }
  }

  // In the packets of `from`, for a share of the room that it leaves. No grade is below these.
  std::optional<CertifiedRun> lighter(const CertifiedRun& from, const Grades& least, double share) {
    constexpr double kForTablesError = 0.9;
    Policy policy = from.policy();
    const double spent = &from == &dense_ ? 0 : 1 - kbps_of(policy) / dense_kbps_;
    const double missed = kForTablesError * (kMeasured - spent);
    if (policy.uses_covers() && allowed_.empty()) {
      policy.codes = {least};
      return in_same_packets(by_cover(policy, layers_, missed, share));
    }
    const PlannedRun run(policy, policy.strata());
    policy.codes = {
        lighter_grades(run, least, room_in(run, from.findings, allowed_in(policy), missed, share))};
    return policy.codes.usual == from.policy().codes.usual ? from : in_same_packets(policy);
  }

 private:
  std::span<const double> allowed_in(const Policy& policy) const {
    return allowed_.empty() ? policy.tables->allowed() : allowed_;
  }

  std::optional<CertifiedRun> in_same_packets(const Policy& policy) {
    if (!keeps_bitrate(policy)) return std::nullopt;
    std::optional<CertifiedRun> found = certified_within(policy, allowed_in(policy));
    return found && riskier_groups(*found).empty() ? found : std::nullopt;
  }

  bool keeps_bitrate(const Policy& policy) const {
    return kbps_of(policy) >= (1 - kMeasured) * dense_kbps_;
  }
  bool keeps_bitrate(const std::optional<CertifiedRun>& found) const {
    return found && keeps_bitrate(found->policy());
  }

  // Empty if the run and each group are as safe as with dense rows. The run keeps its prediction.
  std::vector<bool> riskier_groups(CertifiedRun& found) {
    // A live sender waits for a segment that nobody foresaw, which aims at no risk of its own.
    if (found.policy().only && are_draws_harmless(*found.run)) return {};
    found.prediction = std::make_shared<const Prediction>(prediction_of(found));
    const Prediction& now = *found.prediction;
    if (now.risk <= kAcceptedRisk) return {};
    if (!before_) before_ = prediction_of(dense_);
    bool is_safe = is_as_safe(now.risk, before_->risk);
    std::vector<bool> is_riskier;
    for (const GroupPrediction& group : now.groups) {
      const double before = before_->groups[is_riskier.size()].risk;
      is_safe &= is_as_safe(group.risk, before);
      is_riskier.push_back(group.risk > before + kAcceptedRisk / 100);
    }
    return is_safe ? std::vector<bool>() : is_riskier;
  }

  const CertifiedRun& dense_;
  std::vector<std::size_t> layers_;
  std::span<const double> allowed_;
  double dense_kbps_;
  std::optional<Prediction> before_;
};

}  // namespace

CertifiedRun with_faster_codes(const CertifiedRun& dense, std::span<const double> allowed) {
  const Problem& problem = dense.policy().problem();
  if (problem.scenario().coding.scheme != Scheme::kAuto) return dense;
  std::vector<std::size_t> layers = layers_to_gain(*dense.run);
  std::erase_if(layers,
                [&](std::size_t layer) { return problem.plain_code(layer) != RandomCode{}; });
  if (layers.empty()) return dense;
  CodeTrials trials(dense, layers, allowed);
  if (std::optional<CertifiedRun> found = trials.lighter(dense, sturdy_in(layers), 1)) {
    // A single plan's certificate tells what is really left, where the tables found too little.
    const Grades& grades = found->policy().codes.usual;
    const bool is_held_back = std::ranges::count(grades, kSturdyGrade) > 0;
    if (!is_held_back || !dense.policy().has_one_plan() || dense.policy().only) return *found;
    return trials.lighter(*found, grades, 1).value_or(*found);
  }
  CertifiedRun sturdy = dense;
  const Grades least = sturdy_for_which(layers, [&](const Grades& grades) {
    const std::optional<CertifiedRun> found = trials.with(grades);
    if (found) sturdy = *found;
    return found.has_value();
  });
  for (const double share : {0.9, 0.3, 0.05}) {
    if (std::ranges::max(least) == 0) break;
    if (std::optional<CertifiedRun> found = trials.lighter(sturdy, least, share))
      return *std::move(found);
  }
  return sturdy;
}

}  // namespace layercast::inline planner
