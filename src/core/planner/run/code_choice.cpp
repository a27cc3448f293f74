#include "core/planner/run/code_choice.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "core/base/parallel.h"
#include "core/planner/evaluation/bad_draws.h"
#include "core/planner/evaluation/run_reach.h"
#include "core/planner/probability/run_risk.h"
#include "core/planner/report/prediction.h"
#include "core/planner/run/prices.h"

namespace layercast::inline planner {
namespace {

// Those that have room for XOR rows in some segment, by falling work with dense ones.
std::vector<std::size_t> layers_to_gain(const PlannedRun& run) {
  const Problem& problem = run.policy().problem();
  std::vector<double> work(problem.layers());
  for (std::size_t index = 0; index < run.classes().size(); ++index) {
    const SizeClass& its = run.classes()[index];
    const Split& split = run.split(index);
    for (std::size_t layer = 0; layer < work.size(); ++layer) {
      const std::uint32_t sources = problem.source_packets(its.sizes, layer, split.modes[layer]);
      if (ShuffledCode::of({sources, split.packets[layer]}))
        work[layer] += its.share * sources * sources;
    }
  }
  std::vector<std::size_t> layers(work.size());
  std::iota(layers.begin(), layers.end(), 0);
  std::erase_if(layers, [&](std::size_t layer) { return work[layer] == 0; });
  std::ranges::stable_sort(layers, std::greater(), [&](std::size_t layer) { return work[layer]; });
  return layers;
}

// All of the layers in either grade if that `holds`, and else each in turn that it still holds
// with.
SegmentCodes fastest_for_which(std::span<const std::size_t> layers, const auto& holds) {
  SegmentCodes all;
  for (const std::size_t layer : layers) all.shuffled.set(layer);
  if (holds(all)) return all;
  all.sturdy = all.shuffled;
  if (holds(all)) return all;
  SegmentCodes kept;
  for (const std::size_t layer : layers) {
    SegmentCodes more = kept;
    more.sturdy = more.shuffled.set(layer);
    if (more != all && holds(more)) kept = more;
  }
  return kept;
}

bool keeps_promises_alone(Policy policy, const LayerSizes& sizes, const SegmentCodes& codes) {
  policy.codes = {codes};
  std::vector<Claim> claims;
  for (const Promise& promise : policy.problem().promises())
    claims.push_back({&promise, policy.tables->allowed()[promise.group]});
  const SizeClass only{sizes};
  return std::ranges::equal(certify(PlannedRun(policy, {&only, 1}), claims, Effort::kUsual), claims,
                            std::less_equal(), &Finding::bound, &Claim::allowed);
}

// Not every promise is at its limit. So each layer in turn gets the usual grade if that `holds`.
SegmentCodes least_sturdy(std::span<const std::size_t> layers, SegmentCodes codes,
                          const auto& holds) {
  for (const std::size_t layer : layers) {
    SegmentCodes faster = codes;
    faster.sturdy.reset(layer);
    if (faster != codes && holds(faster)) codes = faster;
  }
  return codes;
}

// A cover that has no slot to spare keeps dense rows where it must, and costs the others nothing.
Policy with_exceptions(const Policy& policy, std::vector<std::size_t> layers) {
  std::erase_if(layers, [&](std::size_t layer) { return !policy.codes.usual.shuffled[layer]; });
  const std::span<const SizeClass> covers = policy.tables->covers().all();
  std::vector<SegmentCodes> found(covers.size());
  in_parallel(covers.size(), threads_for(policy.used_slots()), [&](std::size_t index) {
    const auto holds = [&](const SegmentCodes& codes) {
      return keeps_promises_alone(policy, covers[index].sizes, codes);
    };
    found[index] = least_sturdy(layers, fastest_for_which(layers, holds), holds);
  });
  Policy changed = policy;
  for (std::size_t index = 0; index < covers.size(); ++index) {
    if (found[index] != policy.codes.usual)
      changed.codes.exceptions[covers[index].sizes] = found[index];
  }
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
  CodeTrials(const CertifiedRun& dense, std::vector<std::size_t> layers)
      : dense_(dense), layers_(std::move(layers)), dense_kbps_(kbps_of(dense.policy())) {}

  // Nothing if it costs too much. The packets stay as they are if they can.
  std::optional<CertifiedRun> with(const SegmentCodes& codes) {
    Policy policy = dense_.policy();
    policy.codes = {codes};
    std::optional<CertifiedRun> found = certified(policy, Effort::kUsual, true);
    if (!found && policy.has_one_plan()) found = certified_off_the_limit(policy);
    if (!keeps_bitrate(found)) {
      if (!policy.uses_covers()) return std::nullopt;
      found = certified_once(with_exceptions(policy, layers_));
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

  std::optional<CertifiedRun> in_same_packets(Policy policy, const SegmentCodes& codes,
                                              std::span<const double> allowed) {
    policy.codes = {codes};
    std::optional<CertifiedRun> found = certified_within(policy, allowed);
    return keeps_bitrate(found) && riskier_groups(*found).empty() ? found : std::nullopt;
  }

  // For a single plan, which keeps its packets.
  CertifiedRun less_sturdy(const CertifiedRun& found, std::span<const double> allowed) {
    Policy policy = found.policy();
    const SegmentCodes& before = found.policy().codes.usual;
    const SegmentCodes faster = least_sturdy(layers_, before, [&](const SegmentCodes& codes) {
      policy.codes = {codes};
      return keeps_promises_alone(policy, policy.classes().front().sizes, codes) &&
             keeps_bitrate(policy);
    });
    return faster == before ? found : in_same_packets(policy, faster, allowed).value_or(found);
  }

 private:
  bool keeps_bitrate(const Policy& policy) const {
    return kbps_of(policy) >= (1 - kMeasuredTolerance) * dense_kbps_;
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
  CodeTrials trials(dense, layers);
  CertifiedRun best = dense;
  fastest_for_which(layers, [&](const SegmentCodes& codes) {
    const std::optional<CertifiedRun> found =
        allowed.empty() ? trials.with(codes)
                        : trials.in_same_packets(dense.policy(), codes, allowed);
    if (found) best = *found;
    return found.has_value();
  });
  if (!best.policy().has_one_plan()) return best;
  return trials.less_sturdy(best, allowed.empty() ? best.policy().tables->allowed() : allowed);
}

}  // namespace layercast::inline planner
