#include "core/planner/run/attempts.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/planner/evaluation/trace_cover.h"
#include "core/planner/probability/chance.h"
#include "core/planner/run/prices.h"

namespace layercast::inline planner {
namespace {

// About how far a certificate's bound lies above its estimate, once it has had all its paths. Where
// segments differ, one that fails takes long, so a wider margin is taken if it costs little.
double usual_doubt(const Policy& policy) {
  constexpr double kLittleCost = 0.03;
  if (policy.problem().is_steady()) return 1.01;
  const bool is_cheap = policy.goal == Goal::kBitrate && policy.cost_at_aims() < kLittleCost;
  // A mean over many phones is sampled less closely than one phone.
  const double for_means = policy.problem().scenario().protect == Protect::kGroup ? 0.055 : 0;
  return (is_cheap ? 1.06 : 1.03) + for_means;
}

constexpr double kMostCorrection = 8;

// Its worst offset is dear to find, and the fades leave little to the luck of a schedule.
bool has_faded_trace(const Promise& promise) {
  const PhoneModel& phone = promise.phones.front().phone;
  return !promise.is_mean && has_trace(phone) && has_shared_fades(phone);
}

struct Claims {
  std::vector<std::uint32_t> promises;
  std::vector<Claim> claims;
};

Claims claims_of(const Tables& tables, bool binding) {
  Claims found;
  found.promises = tables.binding_promises();
  if (!binding) {
    std::vector<bool> binds(tables.problem().promises().size());
    for (const std::uint32_t promise : std::exchange(found.promises, {})) binds[promise] = true;
    for (std::uint32_t promise = 0; promise < binds.size(); ++promise) {
      const bool may_always_fail =
          tables.allowed()[tables.problem().promises()[promise].group] >= 1;
      if (!binds[promise] && !may_always_fail) found.promises.push_back(promise);
    }
  }
  for (const std::uint32_t index : found.promises) {
    const Promise& promise = tables.problem().promises()[index];
    found.claims.push_back({&promise, tables.allowed()[promise.group], binding});
  }
  return found;
}

// What a certificate of a steady run much like this one would bound the failures by.
std::vector<double> likely_bounds(const Policy& policy, const Claims& some,
                                  std::span<const Finding> findings) {
  constexpr double kPastTheLimit = 1.004;
  std::vector<double> bounds;
  for (const Finding& finding : findings) {
    const double allowed = some.claims[bounds.size()].allowed;
    const double likely = std::min(finding.estimate * usual_doubt(policy), finding.bound);
    bounds.push_back(finding.bound > allowed ? std::max(likely, kPastTheLimit * allowed) : likely);
  }
  return bounds;
}

// Many segments are not the strata that the prices were settled on, and their worst fail too often
// for a correction to tell. So a promise that is missed gets a lower aim.
void lower_aims(Policy& policy, const Claims& binding, std::span<const Finding> findings) {
  constexpr double kNoise = 1.008;
  const std::vector<double> expected = PlannedRun(policy, policy.tables->strata()).failures();
  for (std::size_t index = 0; index < findings.size(); ++index) {
    const double ratio = kNoise * findings[index].bound / binding.claims[index].allowed;
    double& aim = policy.terms[index].aim;
    if (ratio > 1) aim = std::clamp(expected[index] / ratio, aim / kMostCorrection, aim);
  }
}

// Where the promises already have every slot, no other aims make up for such a miss.
bool is_far_off(const Policy& policy, const Claims& binding, std::span<const Finding> findings) {
  constexpr double kMostMiss = 2.5;
  return policy.goal == Goal::kPromises && policy.problem().is_rough() &&
         !std::ranges::equal(findings, binding.claims,
                             [](const Finding& found, const Claim& claim) {
                               return found.estimate <= kMostMiss * claim.allowed;
                             });
}

// How many times less often a run may fail if its packets fall on other slots.
double luck_of_slots(const Policy& policy) {
  constexpr std::uint32_t kFewSlots = 300;
  const Problem& problem = policy.problem();
  if (problem.is_rough()) return 10;
  return problem.is_steady() && problem.has_fades() && policy.budget < kFewSlots ? 1.06 : 1;
}

int attempts_for(const Policy& policy) {
  if (policy.problem().is_steady()) return 5;
  // A search for the smallest budget goes on to the next, which costs a few slots at most.
  const bool is_dear = std::ranges::any_of(policy.problem().promises(), has_faded_trace);
  return is_dear && policy.goal == Goal::kPromises ? 2 : 4;
}

// So that the tables would have expected these failures. Returns the most that one was lowered by.
// None changes by more than the factor `most`.
double correct(Policy& policy, std::span<const double> failures, double most) {
  const PlannedRun strata(policy, policy.tables->strata());
  const std::vector<double> expected = strata.failures();
  // Where each segment of many is held to its limit, the corrections are those of the neediest.
  const bool only_rises = policy.uses_covers();
  double lowered = 1;
  for (std::size_t binding = 0; binding < failures.size(); ++binding) {
    Terms& terms = policy.terms[binding];
    // Far below its aim, a failure is neither well measured nor of any account.
    const double floor = terms.aim / 100;
    const double shed = strata.shed_share(policy.tables->promise(binding).end);
    const double factor = std::clamp((std::max(failures[binding] - shed, 0.0) + floor) /
                                         (std::max(expected[binding] - shed, 0.0) + floor),
                                     only_rises ? 1 : 1 / most, most);
    terms.correction *= factor;
    if (expected[binding] > terms.aim / 2) lowered = std::max(lowered, 1 / factor);
  }
  return lowered;
}

// With the few promises that are furthest past this share of what they allow. Nothing if none is.
std::optional<Policy> with_more_binding(const Policy& policy, const Claims& others,
                                        std::span<const Finding> findings, double Finding::*failure,
                                        double share) {
  constexpr std::size_t kMostAtOnce = 4;
  std::vector<std::tuple<double, std::uint32_t>> ranked;
  for (std::size_t index = 0; index < findings.size(); ++index) {
    const double allowed = others.claims[index].allowed;
    if (findings[index].*failure > share * allowed)
      ranked.emplace_back(-findings[index].estimate / allowed, others.promises[index]);
  }
  if (ranked.empty()) return std::nullopt;
  std::ranges::sort(ranked);
  std::vector<std::uint32_t> binding = policy.tables->binding_promises();
  for (const auto& [ratio, promise] : std::span(ranked).first(std::min(ranked.size(), kMostAtOnce)))
    binding.push_back(promise);
  return policy.with_tables(policy.tables->order(), std::move(binding));
}

// Enters their findings, and tells whether the run keeps these claims.
bool keeps(CertifiedRun& tried, const Claims& some, Effort effort, std::vector<Finding>& findings) {
  findings = certify(*tried.run, some.claims, effort);
  for (std::size_t index = 0; index < findings.size(); ++index)
    tried.findings[some.promises[index]] = findings[index];
  return std::ranges::equal(findings, some.claims, std::less_equal(), &Finding::bound,
                            &Claim::allowed);
}

CertifiedRun every_segment_of(const Policy& policy) {
  return {std::make_shared<PlannedRun>(policy, policy.problem().classes()),
          std::vector<Finding>(policy.problem().promises().size())};
}

}  // namespace

bool keeps_each_segment(Policy& policy) {
  constexpr double kLeastRise = 1.02;
  // So many misses tell the corrections enough.
  constexpr std::size_t kMostMisses = 4;
  Claims binding = claims_of(*policy.tables, true);
  for (Claim& claim : binding.claims) claim.tight = false;
  std::vector<SizeClass> covers;
  for (const SizeClass& cover : policy.tables->covers().all()) covers.push_back({cover.sizes});

  std::vector<double> rises(policy.terms.size(), 1);
  std::size_t misses = 0;
  for (const SizeClass& cover : covers) {
    const PlannedRun run(policy, {&cover, 1});
    const std::vector<Finding> findings = certify(run, binding.claims, Effort::kUsual);
    for (std::size_t its = 0; its < rises.size(); ++its) {
      if (findings[its].bound <= binding.claims[its].allowed) continue;
      const double rise =
          findings[its].estimate / std::max(run.split(0).failures[its], kLeastChance);
      rises[its] = std::max(rises[its], std::clamp(rise, kLeastRise, kMostCorrection));
      ++misses;
    }
    if (misses >= kMostMisses) break;
  }
  for (std::size_t its = 0; its < rises.size(); ++its) policy.terms[its].correction *= rises[its];
  if (misses > 0) return false;

  const Claims others = claims_of(*policy.tables, false);
  for (std::size_t index = 0; index < covers.size() && !others.claims.empty(); ++index) {
    const std::vector<Finding> findings =
        certify({policy, {&covers[index], 1}}, others.claims, Effort::kUsual);
    if (std::optional<Policy> more =
            with_more_binding(policy, others, findings, &Finding::bound, 1)) {
      policy = *std::move(more);
      return false;
    }
  }
  return true;
}

std::optional<CertifiedRun> certified_once(const Policy& policy) {
  CertifiedRun tried = every_segment_of(policy);
  std::vector<Finding> findings;
  for (const bool binding : {true, false}) {
    if (!keeps(tried, claims_of(*policy.tables, binding), Effort::kUsual, findings))
      return std::nullopt;
  }
  return tried;
}

std::optional<CertifiedRun> certified_once(const Policy& policy, std::span<const double> allowed) {
  Claims all;
  for (const Promise& promise : policy.problem().promises()) {
    all.promises.push_back(all.claims.size());
    all.claims.push_back({&promise, allowed[promise.group], true});
  }
  CertifiedRun tried = every_segment_of(policy);
  std::vector<Finding> findings;
  return keeps(tried, all, Effort::kUsual, findings) ? std::optional(tried) : std::nullopt;
}

Policy calibrated(const Policy& policy, bool screen) {
  constexpr std::size_t kScreeningPicks = 32;
  constexpr double kNearlyBinds = 0.9;
  const std::size_t picks = policy.problem().is_steady() ? 160 : 384;
  const PlannedRun run(policy, policy.tables->strata());
  if (screen) {
    Claims others = claims_of(*policy.tables, false);
    for (Claim& claim : others.claims) claim.is_only_screened = true;
    if (const std::optional<Policy> more =
            with_more_binding(policy, others, sample_failures(run, others.claims, kScreeningPicks),
                              &Finding::estimate, kNearlyBinds)) {
      return calibrated(*more);
    }
  }
  Claims binding = claims_of(*policy.tables, true);
  for (Claim& claim : binding.claims) claim.is_only_screened = has_faded_trace(*claim.promise);
  std::vector<double> failures;
  for (const Finding& finding :
       sample_failures(run, binding.claims, batches_for(run.block().slots, picks, 32)))
    failures.push_back(finding.estimate * usual_doubt(policy));
  Policy corrected = policy;
  correct(corrected, failures, kMostCorrection);
  return corrected;
}

std::optional<CertifiedRun> certified(Policy policy, Effort effort, bool as_it_is) {
  // Slack that a certificate finds is worth one more attempt, if it can buy bitrate.
  constexpr double kWorthAnAttempt = 1.02;
  constexpr double kWithinDoubt = 1.008;
  const Problem& problem = policy.problem();
  std::optional<CertifiedRun> kept;
  int attempts = attempts_for(policy) * (effort == Effort::kThorough ? 2 : 1);
  for (bool is_first = true; attempts-- > 0; is_first = false) {
    const double ratio = is_first && as_it_is ? 0 : settle_prices(policy).ratio;
    // On a steady run's few packets the tables can be far off, and a certificate takes little.
    const double hopeless = !is_first             ? luck_of_slots(policy)
                            : problem.is_steady() ? ratio
                                                  : kWithinDoubt;
    if (ratio > (kept ? 1 : hopeless)) break;
    if (!is_first && !kept && luck_of_slots(policy) > 1) ++policy.dither;
    if (policy.uses_covers() && !keeps_each_segment(policy)) continue;
    CertifiedRun tried = every_segment_of(policy);
    std::vector<Finding> findings;
    const Claims binding = claims_of(*policy.tables, true);
    const bool keeps_binding = keeps(tried, binding, effort, findings);
    double lowered = 1;
    if (problem.is_steady()) {
      // On a rough channel a finding may be the luck of one schedule.
      lowered = correct(policy, likely_bounds(policy, binding, findings),
                        problem.is_rough() ? 2 : kMostCorrection);
    } else if (!keeps_binding) {
      if (is_far_off(policy, binding, findings)) break;
      lower_aims(policy, binding, findings);
    }
    if (!keeps_binding) continue;
    if (const Claims others = claims_of(*policy.tables, false);
        !keeps(tried, others, effort, findings)) {
      policy = calibrated(*with_more_binding(policy, others, findings, &Finding::bound, 1));
      ++attempts;
      continue;
    }
    const bool tries_again =
        !kept && !as_it_is && policy.goal == Goal::kBitrate && lowered > kWorthAnAttempt;
    kept = std::move(tried);
    if (!tries_again) break;
  }
  return kept;
}

}  // namespace layercast::inline planner
