#include "core/planner/run/attempts.h"

#include <algorithm>
#include <utility>

#include "core/base/parallel.h"
#include "core/planner/probability/chance.h"
#include "core/planner/run/prices.h"
#include "core/planner/run/tolerances.h"

namespace layercast::inline planner {
namespace {

using Claims = std::vector<Claim>;

constexpr double kMostCorrection = 8;

// Where an attempt that fails takes long, a wider margin is taken if it costs little.
double usual_doubt(const Policy& policy) {
  constexpr double kLittleCost = 0.03;
  const double doubt = tolerances_for(policy).doubt + policy.problem().sample_margin();
  if (policy.has_one_plan()) return doubt;
  const bool is_cheap = policy.goal == Goal::kBitrate && policy.cost_at_aims() < kLittleCost;
  // A mean over many phones is sampled less closely than one phone.
  const bool is_mean = policy.problem().scenario().protect == Protect::kGroup;
  return doubt + (is_cheap ? 0.03 : 0) + (is_mean ? 0.055 : 0);
}

// Its worst offset is dear to find, and the fades leave little to the luck of a schedule.
bool has_faded_trace(const Promise& promise) {
  const PhoneModel& phone = promise.phones.front().phone;
  return !promise.is_mean && has_trace(phone) && has_shared_fades(phone);
}

// How many times less often a run may fail if its packets fall on other slots.
double luck_of_slots(const Policy& policy) {
  constexpr std::size_t kFewSlots = 300;
  if (policy.problem().is_rough()) return 10;
  const bool are_few = policy.budget * policy.classes().size() < kFewSlots;
  return are_few && policy.problem().has_fades() ? 1.06 : 1;
}

int attempts_for(const Policy& policy) {
  // A search for the smallest budget goes on to the next, which costs a few slots at most.
  const bool is_dear = policy.goal == Goal::kPromises && !policy.has_one_plan() &&
                       std::ranges::any_of(policy.problem().promises(), has_faded_trace);
  return is_dear ? 2 : tolerances_for(policy).attempts;
}

std::uint32_t promise_of(const Claim& claim, const Problem& problem) {
  return claim.promise - problem.promises().data();
}

Claims binding_claims(const Tables& tables, bool tight) {
  Claims claims;
  while (claims.size() < tables.binding_promises().size()) {
    const Promise& promise = tables.promise(claims.size());
    claims.push_back({&promise, tables.allowed()[promise.group], tight});
  }
  return claims;
}

Claims all_claims(const Problem& problem, std::span<const double> allowed, bool tight = false) {
  Claims claims;
  for (const Promise& promise : problem.promises())
    claims.push_back({&promise, allowed[promise.group], tight});
  return claims;
}

Claims other_claims(const Tables& tables) {
  Claims claims = all_claims(tables.problem(), tables.allowed());
  std::erase_if(claims, [&](const Claim& claim) {
    return claim.allowed >= 1 ||
           std::ranges::count(tables.binding_promises(), promise_of(claim, tables.problem())) > 0;
  });
  return claims;
}

// So that the tables would have expected these failures. Returns the most that one was lowered by.
// None changes by more than the factor `most`.
double correct(Policy& policy, std::span<const double> failures, double most) {
  const PlannedRun strata(policy, policy.strata());
  const std::vector<double> expected = strata.failures();
  // Where each segment of many is held to its limit, the corrections are those of the neediest.
  const bool only_rises = policy.uses_covers();
  double lowered = 1;
  for (std::size_t binding = 0; binding < failures.size(); ++binding) {
    Terms& terms = policy.terms[binding];
    // Far below its aim, a failure is neither well measured nor of any account.
    const double floor = terms.aim / 100;
    const std::size_t target = policy.tables->promise(binding).end;
    const double found = std::max(failures[binding] - strata.shed_share(target), 0.0);
    const double foreseen = std::max(expected[binding] - strata.unserved_share(target), 0.0);
    const double factor =
        std::clamp((found + floor) / (foreseen + floor), only_rises ? 1 : 1 / most, most);
    terms.correction *= factor;
    if (expected[binding] > terms.aim / 2) lowered = std::max(lowered, 1 / factor);
  }
  return lowered;
}

// Returns whether the slack that it found may buy bitrate.
bool learn_from_one_plan(Policy& policy, const Claims& binding, std::span<const Finding> findings) {
  constexpr double kPastTheLimit = 1.004;
  constexpr double kWorthAnAttempt = 1.02;
  // What the certificate of a plan much like this one would give.
  std::vector<double> bounds;
  for (const Finding& finding : findings) {
    const double allowed = binding[bounds.size()].allowed;
    const double likely = std::min(finding.estimate * usual_doubt(policy), finding.bound);
    bounds.push_back(finding.bound > allowed ? std::max(likely, kPastTheLimit * allowed) : likely);
  }
  // On a rough channel a finding may be the luck of one schedule.
  const double lowered = correct(policy, bounds, policy.problem().is_rough() ? 2 : kMostCorrection);
  return policy.goal == Goal::kBitrate && lowered > kWorthAnAttempt;
}

// Many segments are not the strata that the prices were settled on, and their worst fail too often
// for a correction to tell. So a promise that is missed gets a lower aim. Returns false if the
// promises already have every slot, and no other aims would make up for such a miss.
bool lower_aims(Policy& policy, const Claims& binding, std::span<const Finding> findings) {
  constexpr double kNoise = 1.008;
  constexpr double kMostMiss = 2.5;
  const std::vector<double> expected = PlannedRun(policy, policy.strata()).failures();
  bool is_far_off = false;
  for (std::size_t index = 0; index < findings.size(); ++index) {
    const double ratio = kNoise * findings[index].bound / binding[index].allowed;
    double& aim = policy.terms[index].aim;
    if (ratio > 1) aim = std::clamp(expected[index] / ratio, aim / kMostCorrection, aim);
    is_far_off |= findings[index].estimate > kMostMiss * binding[index].allowed;
  }
  return !is_far_off || policy.goal != Goal::kPromises || !policy.problem().is_rough();
}

// With the few promises that are furthest past this share of what they allow, and calibrated for
// them. Nothing if none is.
std::optional<Policy> with_more_binding(const Policy& policy, const Claims& others,
                                        std::span<const Finding> findings,
                                        double Finding::*failure = &Finding::bound,
                                        double share = 1) {
  constexpr std::size_t kMostAtOnce = 4;
  std::vector<std::pair<double, std::uint32_t>> ranked;
  for (std::size_t index = 0; index < findings.size(); ++index) {
    const Claim& claim = others[index];
    if (findings[index].*failure <= share * claim.allowed) continue;
    ranked.emplace_back(-findings[index].estimate / claim.allowed,
                        promise_of(claim, policy.problem()));
  }
  if (ranked.empty()) return std::nullopt;
  std::ranges::sort(ranked);
  std::vector<std::uint32_t> binding = policy.tables->binding_promises();
  for (const auto& [ratio, promise] : std::span(ranked).first(std::min(ranked.size(), kMostAtOnce)))
    binding.push_back(promise);
  return calibrated(policy.with_tables(policy.tables->order(), std::move(binding)));
}

// If a cover misses a promise, the corrections rise, or more promises bind.
bool every_cover_keeps(Policy& policy) {
  constexpr double kLeastRise = 1.02;
  // So many misses tell the corrections enough. Only the bitrate takes every cover to its limits.
  const std::size_t most_misses = policy.goal == Goal::kBitrate ? 4 : 1;
  const Claims others = other_claims(*policy.tables);
  Claims all = binding_claims(*policy.tables, false);
  all.insert(all.end(), others.begin(), others.end());
  std::vector<double> rises(policy.terms.size(), 1);
  std::vector<Finding> missed(others.size());
  std::size_t misses = 0;
  // The neediest are the likeliest to miss, so they go first, and then ever more at once.
  std::vector<SizeClass> covers;
  for (const SizeClass& cover : policy.tables->covers().all()) covers.push_back({cover.sizes});
  if (policy.problem().sample_margin() > 0) {
    const std::uint64_t key = PlannedRun(policy, covers).key();
    for (Claim& claim : all) claim.shared_key = key;
  }
  std::span<const SizeClass> left = covers;
  for (std::size_t count = 2; !left.empty() && misses < most_misses; count *= 3) {
    std::vector<CertifiedRun> tried(std::min(count, left.size()));
    in_parallel(tried.size(), threads_for(policy.used_slots()), [&](std::size_t index) {
      const auto run = std::make_shared<PlannedRun>(policy, left.subspan(index, 1));
      tried[index] = {run, certify(*run, all, Effort::kUsual)};
    });
    left = left.subspan(tried.size());
    for (const auto& [run, findings, prediction] : tried) {
      for (std::size_t index = 0; index < all.size(); ++index) {
        if (findings[index].bound <= all[index].allowed) continue;
        ++misses;
        if (index >= rises.size()) {
          missed[index - rises.size()] = findings[index];
          continue;
        }
        const double expected = std::max(run->split(0).failures[index], kLeastChance);
        rises[index] = std::clamp(findings[index].estimate / expected,
                                  std::max(rises[index], kLeastRise), kMostCorrection);
      }
    }
  }
  for (std::size_t index = 0; index < rises.size(); ++index)
    policy.terms[index].correction *= rises[index];
  policy = with_more_binding(policy, others, missed).value_or(policy);
  return misses == 0;
}

CertifiedRun every_segment_of(const Policy& policy) {
  return {std::make_shared<PlannedRun>(policy, policy.classes()),
          std::vector<Finding>(policy.problem().promises().size())};
}

// Enters their findings, and tells whether the run keeps these claims.
bool keeps(CertifiedRun& tried, const Claims& some, Effort effort, std::vector<Finding>& findings) {
  findings = certify(*tried.run, some, effort);
  for (std::size_t index = 0; index < findings.size(); ++index)
    tried.findings[promise_of(some[index], tried.policy().problem())] = findings[index];
  return std::ranges::equal(findings, some, std::less_equal(), &Finding::bound, &Claim::allowed);
}

// The later one was to turn slack into bitrate, but a miss on the way may have cost it more.
const CertifiedRun& better_of(const CertifiedRun& first, const CertifiedRun& later) {
  return reaches_aims(first) && first.run->missed() < later.run->missed() ? first : later;
}

struct Tried {
  std::optional<CertifiedRun> kept;
  bool is_worth_another = true;
};

// Certifies the policy as it is, and leaves it the wiser.
Tried attempt(Policy& policy, Effort effort) {
  if (policy.uses_covers() && !every_cover_keeps(policy)) return {};
  CertifiedRun tried = every_segment_of(policy);
  std::vector<Finding> findings;
  const Claims binding = binding_claims(*policy.tables, true);
  const bool keeps_binding = keeps(tried, binding, effort, findings);
  const bool has_slack = policy.has_one_plan() && learn_from_one_plan(policy, binding, findings);
  if (!keeps_binding) return {{}, policy.has_one_plan() || lower_aims(policy, binding, findings)};
  const Claims others = other_claims(*policy.tables);
  if (keeps(tried, others, effort, findings)) return {tried, has_slack};
  policy = *with_more_binding(policy, others, findings);
  return {};
}

}  // namespace

std::optional<CertifiedRun> certified(Policy policy, Effort effort, bool as_it_is) {
  const double luck = luck_of_slots(policy);
  std::optional<CertifiedRun> kept;
  int attempts = attempts_for(policy) * (effort == Effort::kThorough ? 2 : 1);
  for (bool is_first = true; attempts > 0; is_first = false) {
    const double ratio = is_first && as_it_is ? 0 : settle_prices(policy).ratio;
    if (ratio > (kept ? 1 : is_first ? tolerances_for(policy).benefit_of_doubt : luck)) break;
    if (!is_first && !kept && luck > 1) ++policy.dither;
    const std::size_t binding = policy.terms.size();
    Tried tried = attempt(policy, effort);
    if (tried.kept && kept) return better_of(*kept, *tried.kept);
    if (tried.kept) kept = tried.kept;
    if ((kept && as_it_is) || !tried.is_worth_another) break;
    if (policy.terms.size() == binding) --attempts;
  }
  return kept;
}

bool reaches_aims(const CertifiedRun& kept) {
  const Policy& policy = kept.policy();
  return std::ranges::equal(
      policy.tables->binding_promises(), policy.terms, std::less_equal(),
      [&](std::uint32_t promise) { return kept.findings[promise].estimate; }, &Terms::aim);
}

std::optional<CertifiedRun> certified_once(Policy policy) {
  return attempt(policy, Effort::kUsual).kept;
}

CertifiedRun at_the_limit(const CertifiedRun& found) {
  constexpr double kRoom = 1.015;
  constexpr double kWorthALook = 0.001;
  Policy bolder = found.policy();
  for (Terms& terms : bolder.terms) terms.correction /= kRoom;
  const Forecast forecast = settle_prices(bolder);
  if (forecast.ratio > 1 || forecast.missed > found.run->missed() - kWorthALook) return found;
  const std::optional<CertifiedRun> richer = certified_once(bolder);
  return richer && reaches_aims(*richer) ? *richer : found;
}

std::optional<CertifiedRun> certified_within(const Policy& policy,
                                             std::span<const double> allowed) {
  const Claims all = all_claims(policy.problem(), allowed, true);
  CertifiedRun tried = every_segment_of(policy);
  std::vector<Finding> findings;
  return keeps(tried, all, Effort::kUsual, findings) ? std::optional(tried) : std::nullopt;
}

bool is_certified_as_sent(const Policy& policy, const LayerSizes& sizes) {
  const SizeClass alone{sizes};
  const Claims all = all_claims(policy.problem(), policy.tables->allowed());
  return std::ranges::equal(certify(PlannedRun(policy, {&alone, 1}), all, Effort::kUsual), all,
                            std::less_equal(), &Finding::bound, &Claim::allowed);
}

Policy calibrated(const Policy& policy, bool screen) {
  constexpr std::size_t kScreeningPicks = 32;
  constexpr double kNearlyBinds = 0.9;
  const PlannedRun run(policy, policy.strata());
  if (screen) {
    Claims others = other_claims(*policy.tables);
    for (Claim& claim : others) claim.is_only_screened = true;
    const std::vector<Finding> findings = sample_failures(run, others, kScreeningPicks);
    if (auto more = with_more_binding(policy, others, findings, &Finding::estimate, kNearlyBinds))
      return *std::move(more);
  }
  Claims binding = binding_claims(*policy.tables, true);
  for (Claim& claim : binding) claim.is_only_screened = has_faded_trace(*claim.promise);
  // Paths that cannot lean must still show some failures.
  constexpr double kFailures = 50;
  const double for_rare = policy.problem().sample_margin() > 0
                              ? kFailures / kLanes / (1 - policy.problem().scenario().plan_for)
                              : 0;
  const std::size_t picks = batches_for(
      run.block().slots, std::max<std::size_t>(tolerances_for(policy).picks, for_rare), 32);
  std::vector<double> failures;
  for (const Finding& finding : sample_failures(run, binding, picks))
    failures.push_back(finding.estimate * usual_doubt(policy));
  Policy corrected = policy;
  correct(corrected, failures, kMostCorrection);
  return corrected;
}

}  // namespace layercast::inline planner
