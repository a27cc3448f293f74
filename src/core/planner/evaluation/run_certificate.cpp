#include "core/planner/evaluation/run_certificate.h"

#include <algorithm>
#include <deque>

#include "core/base/made_once.h"
#include "core/base/parallel.h"
#include "core/base/random.h"
#include "core/planner/channels/trace/trace_cover.h"

namespace layercast::inline planner {
namespace {

bool is_shed(const PlacedLayer& layer) {
  return layer.allocation.packets < layer.allocation.source_packets;
}

// A phone has a start of its own in each event's trace, and all may be the worst. So those events
// share the run's margin between `plan_for` and `promise`, each by its length.
double start_weight(const Scenario& scenario, const Claim& claim) {
  if (claim.is_within_part) return 1;
  const double allowed = claim.allowed * scenario.groups[claim.promise->group].event_trace_segments;
  const double margin = std::max(scenario.plan_for - scenario.promise, 0.0) * scenario.segments;
  return allowed > 0 ? allowed / (allowed + margin) : 0;
}

// A run's segments are placed once for all of its claims, as far as they fit in memory.
class PlacedRun {
 public:
  explicit PlacedRun(const PlannedRun& run)
      : run_(run),
        key_(run.key()),
        kept_(std::min(run.classes().size(), kMostSlotsKept / (run.block().size() + 1))) {}

  Finding find(const Claim& claim, Inquiry inquiry) const {
    const Promise& promise = *claim.promise;
    const std::vector<double> lost = lost_anyway(promise);
    Cases cases = cases_of(promise, lost);
    put_in_order(cases, claim);
    cases.shares_paths =
        claim.shared_key != 0 && PhoneChannel(promise.phones.front().phone, 0).sampled;
    if (cases.shares_paths) cases.key = claim.shared_key + promise.group;
    double known = 0;
    for (std::size_t index = 0; index < lost.size(); ++index)
      known += run_.classes()[index].share * lost[index];
    inquiry.limit = claim.allowed - known;
    inquiry.rarity = inquiry.limit > 0 ? inquiry.limit : claim.allowed;
    inquiry.tight |= claim.tight;
    PhoneModel worst = promise.phones.front().phone;
    // With no weight on the bitrate, only the few neediest covers come near their limits.
    constexpr std::size_t kNeediestCovers = 16;
    if (cases.size() == 1 && run_.policy().goal == Goal::kPromises)
      worst.sizes = std::min(worst.sizes, kNeediestCovers);
    Finding found = claim.is_only_screened ? certify_as_given(cases, promise.phones, inquiry)
                    : promise.is_mean      ? certify_mean(cases, promise.phones, inquiry)
                                           : certify_worst(cases, worst, inquiry);

    // Headers in the other modes were not counted.
    for (std::size_t index = 0; index < cases.size() && found.certainty == Certainty::kExact;
         ++index) {
      if (placed(index)->has_other_headers(cases.needed(index).layers))
        found.certainty = Certainty::kBound;
    }
    return found.plus(known);
  }

 private:
  friend struct PlacedPart;

  static constexpr std::size_t kMostSlotsKept = 20'000'000;

  std::shared_ptr<const PlacedSegment> placed(std::size_t index) const {
    const auto make = [&] { return std::make_shared<const PlacedSegment>(run_.allocation(index)); };
    return index < kept_.size() ? kept_[index].get(make) : make();
  }

  // For each class, the chance that the target is shed or corrupted.
  std::vector<double> lost_anyway(const Promise& promise) const {
    const LossModel& loss = *promise.phones.front().phone.loss;
    std::vector<double> lost(run_.classes().size());
    for (std::size_t index = 0; index < lost.size(); ++index) {
      if (run_.split(index).sends(promise.end) && loss.corrupt == 0) continue;
      const std::shared_ptr<const PlacedSegment> segment = placed(index);
      const std::span<const PlacedLayer> needed = needed_by(promise, *segment);
      lost[index] = std::ranges::any_of(needed, is_shed) ? 1 : chance_spoiled(loss, needed);
    }
    return lost;
  }

  // Only a phone that keeps its place in a trace or a step minds the order. Strata have none.
  void put_in_order(Cases& cases, const Claim& claim) const {
    const Problem& problem = run_.policy().problem();
    const PhoneModel& phone = claim.promise->phones.front().phone;
    if (claim.promise->is_mean || run_.classes().data() != problem.classes().data()) return;
    if (problem.scenario().part && has_trace(phone))
      cases.start_weight = start_weight(problem.scenario(), claim);
    if (cases.start_weight > 0 || (cases.size() > 1 && (has_trace(phone) || has_steps(phone))))
      cases.segments = problem.segments_by_class();
  }

  // They refer to both arguments.
  Cases cases_of(const Promise& promise, std::span<const double> lost) const {
    Cases cases{.slots = run_.block().slots,
                .key = Random(Stream::kPlanCertificate, {key_, promise.group}).next()};
    for (const SizeClass& each : run_.classes())
      cases.weights.push_back(each.share * (1 - lost[cases.size()]));
    cases.needed = [this, &promise, lost](std::size_t index) {
      if (lost[index] == 1) return NeededLayers();
      const std::shared_ptr<const PlacedSegment> segment = placed(index);
      return NeededLayers{needed_by(promise, *segment), segment};
    };
    cases.picks = [this, lost](std::size_t count, std::uint64_t key) {
      std::vector<Pick> picks = run_.picks(count, key);
      for (Pick& pick : picks) pick.weight *= 1 - lost[pick.index];
      return picks;
    };
    return cases;
  }

  const PlannedRun& run_;
  std::uint64_t key_;
  mutable std::vector<MadeOnce<std::shared_ptr<const PlacedSegment>>> kept_;
};

// What a part's cases refer to.
struct PlacedPart {
  explicit PlacedPart(const MetPart& its)
      : part(its), placed(*its.run), lost(placed.lost_anyway(*its.promise)) {
    for (const std::vector<std::uint32_t>& all : its.run->policy().problem().segments_by_class())
      std::erase_if(segments.emplace_back(all),
                    [&](auto one) { return !its.segments.contains(one); });
  }

  double share_of(std::size_t index) const {
    return static_cast<double>(segments[index].size()) / static_cast<double>(part.segments.count());
  }

  Cases cases() const {
    Cases found = placed.cases_of(*part.promise, lost);
    found.segments = segments;
    for (std::size_t index = 0; index < lost.size(); ++index)
      found.weights[index] = share_of(index) * (1 - lost[index]);
    return found;
  }

  const MetPart& part;
  PlacedRun placed;
  std::vector<double> lost;
  std::vector<std::vector<std::uint32_t>> segments;
};

std::vector<Finding> find_all(const PlannedRun& run, std::span<const Claim> claims,
                              const Inquiry& inquiry) {
  if (claims.empty()) return {};
  const PlacedRun placed(run);
  std::vector<Finding> findings(claims.size());
  in_parallel(claims.size(), threads_for(run.block().size()),
              [&](std::size_t index) { findings[index] = placed.find(claims[index], inquiry); });
  return findings;
}

}  // namespace

std::vector<Finding> certify(const PlannedRun& run, std::span<const Claim> claims, Effort effort) {
  return find_all(run, claims, {.effort = effort});
}

std::vector<Finding> sample_failures(const PlannedRun& run, std::span<const Claim> claims,
                                     std::size_t picks) {
  return find_all(run, claims, {.tight = true, .steering_picks = picks});
}

double failure_from_one_start(std::span<const MetPart> parts, double allowed) {
  std::deque<PlacedPart> placed;
  std::vector<PartOnTrace> on_trace;
  double lost = 0;
  for (const MetPart& part : parts) {
    if (part.segments.empty()) continue;
    const PlacedPart& its = placed.emplace_back(part);
    on_trace.push_back({its.cases(), part.promise->phones.front().phone, part.share});
    for (std::size_t index = 0; index < its.lost.size(); ++index)
      lost += part.share * its.share_of(index) * its.lost[index];
  }
  return std::min(lost + prove_over_parts(on_trace, allowed), 1.0);
}

}  // namespace layercast::inline planner
