#include "core/planner/evaluation/certifier.h"

#include <algorithm>
#include <cmath>
#include <deque>

#include "core/planner/evaluation/fresh_phones.h"
#include "core/planner/evaluation/trace_cover.h"
#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

// Enough to trust the batches' variance.
constexpr std::size_t kLeastBatches = 32;

// Rare failures of a trace, whose paths cannot lean, take many more of them. They also cost less.
std::size_t most_batches(const UsedSlots& slots, const PhoneModel& phone, double limit,
                         Effort effort) {
  constexpr double kUsual = 512;
  constexpr double kMost = 32'768;
  constexpr std::size_t kThoroughFactor = 8;
  const double failures_wanted = PhoneChannel(phone, 0).trace ? 8000 : 600;
  const auto wanted =
      static_cast<std::size_t>(std::clamp(failures_wanted / limit / kLanes, kUsual, kMost));
  return batches_for(slots, wanted, kLeastBatches) *
         (effort == Effort::kThorough ? kThoroughFactor : 1);
}

// A bound on a sum of independent samples. Their variances add up, and not their margins.
class PooledBound {
 public:
  void add(double mean, double error, double unseen) {
    mean_ += mean;
    variance_ += error * error;
    unseen_ = std::max(unseen_, unseen);
  }
  double bound() const { return mean_ + confidence_margin(std::sqrt(variance_), unseen_); }

 private:
  double mean_ = 0;
  double variance_ = 0;
  double unseen_ = 0;
};

// What is known of one phone's failure so far.
class Evidence {
 public:
  Evidence(const UsedSlots& slots, const WeightedPhone& phone, std::span<const PlacedLayer> layers,
           const Sampling& sampling, std::size_t most_batches)
      : weight_(phone.weight),
        most_batches_(most_batches),
        heaviest_(has_trace(phone.phone) && has_shared_fades(phone.phone) ? kHeaviestPath : 0),
        evaluator_(slots, phone.phone, sampling),
        results_(evaluator_.exact_results(layers)),
        proven_(union_bound(results_)) {}

  std::size_t batches() const { return joint_ ? joint_->batches() : 0; }
  bool is_exact() const { return joint_ && joint_->is_exact(); }
  Certainty certainty() const {
    return is_exact() ? certainty_of_recursion(results_) : Certainty::kBound;
  }
  bool is_sampled() const { return joint_.has_value(); }
  bool can_refine() const { return !is_exact() && batches() < most_batches_; }
  // How many times as many paths it may yet take.
  double growth_left() const {
    return std::max(1.0, 1.0 * most_batches_ / std::max<std::size_t>(batches(), 1));
  }

  // Doubles the paths, of which the first are the pilot.
  void refine() {
    if (!joint_) {
      evaluator_.sample(results_);
      joint_.emplace(results_);
    }
    const std::size_t wanted = std::max(2 * batches(), kLeastBatches);
    while (!is_exact() && batches() < wanted) {
      evaluator_.paths().renew();
      evaluator_.sample(results_);
      joint_->add(results_);
    }
  }

  double estimate() const {
    return weight_ * (joint_ ? std::min(joint_->mean(), proven_) : proven_);
  }
  double error() const { return joint_ ? weight_ * joint_->error() : 0; }

  // If there were `growth` times the paths, and the estimate stayed.
  double bound(double growth = 1) const {
    if (!joint_) return weight_ * proven_;
    const double margin = confidence_margin(joint_->error() / std::sqrt(growth), unseen() / growth);
    return weight_ * std::min(proven_, joint_->mean() + margin);
  }

  // Its part in a sum that has one margin. One whose proof is as good needs none.
  void add_to(PooledBound& sum, double growth = 1) const {
    if (!joint_ || joint_->mean() >= proven_) return sum.add(weight_ * proven_, 0, 0);
    sum.add(weight_ * joint_->mean(), error() / std::sqrt(growth), weight_ * unseen() / growth);
  }

  // How much more paths could take off the bound.
  double doubt() const { return joint_ ? bound() - estimate() : bound(); }

 private:
  double unseen() const {
    return is_exact() ? 0 : std::max(joint_->one_failure(), heaviest_ / (batches() * kLanes));
  }

  double weight_;
  std::size_t most_batches_;
  // The least that a failure which no path has shown must be taken to count for.
  double heaviest_;
  Evaluator evaluator_;
  std::vector<LayerResult> results_;
  double proven_;
  std::optional<JointFailure> joint_;
};

// For the weighted sum of just these phones' failures.
Finding certify(const UsedSlots& slots, std::span<const WeightedPhone> phones,
                std::span<const PlacedLayer> layers, double limit, Effort effort, bool tight) {
  constexpr double kRarest = 1e-9;
  Sampling sampling{.rarity = std::clamp(limit, kRarest, 0.5),
                    .batches = batches_for(slots, 4, 1),
                    .key = key_of(layers)};
  // Many phones share the paths of a few.
  constexpr std::size_t kFewPhones = 4;
  const std::size_t most =
      std::max(most_batches(slots, phones.front().phone, sampling.rarity, effort) *
                   kFewPhones / std::max(phones.size(), kFewPhones),
               kLeastBatches);
  std::deque<Evidence> evidence;
  for (const WeightedPhone& phone : phones) {
    ++sampling.key;
    evidence.emplace_back(slots, phone, layers, sampling, most);
    if (tight) evidence.back().refine();
  }

  while (true) {
    Finding finding;
    PooledBound pooled;
    PooledBound with_all_paths;
    double at_best = 0;
    double variance = 0;
    Evidence* most_doubtful = nullptr;
    for (Evidence& phone : evidence) {
      finding.estimate += phone.estimate();
      finding.bound += phone.bound();
      phone.add_to(pooled);
      finding.certainty = std::max(finding.certainty, phone.certainty());
      if (phone.is_sampled()) {
        at_best += phone.bound(phone.growth_left());
        phone.add_to(with_all_paths, phone.growth_left());
        variance += phone.error() * phone.error();
      }
      if (phone.can_refine() &&
          (most_doubtful == nullptr || phone.doubt() > most_doubtful->doubt())) {
        most_doubtful = &phone;
      }
    }
    finding.bound = std::min(finding.bound, pooled.bound());
    at_best = std::min(at_best, with_all_paths.bound()) - 2 * std::sqrt(variance);
    if (finding.bound <= limit || at_best > limit || most_doubtful == nullptr) return finding;
    most_doubtful->refine();
  }
}

// In a trace, it takes the mean over all offsets.
Finding certify_each(const UsedSlots& slots, const PhoneModel& phone,
                     std::span<const PlacedLayer> layers, double limit, Effort effort, bool tight) {
  const FreshPhones fresh = worst_phones(slots, phone, key_of(layers));
  Finding worst;
  for (const PhoneModel& candidate : fresh.phones) {
    // Once one is past the limit, the others need only be shown to be no worse than that one.
    const Finding finding = certify(slots, std::array{WeightedPhone{candidate, fresh.margin}},
                                    layers, std::max(limit, worst.bound), effort, tight);
    const bool is_itself = fresh.margin == 1 && candidate.blur == 0;
    worst = {std::max(worst.estimate, std::min(finding.estimate, 1.0)),
             std::max(worst.bound, std::min(finding.bound, 1.0)),
             std::max(worst.certainty, is_itself ? finding.certainty : Certainty::kBound)};
  }
  return worst;
}

// Those that meet a trace, and the others.
std::array<std::vector<PlacedLayer>, 2> by_trace(const PhoneModel& phone,
                                                 std::span<const PlacedLayer> layers) {
  std::array<std::vector<PlacedLayer>, 2> parts;
  for (const PlacedLayer& layer : layers)
    parts[meets_trace(phone, layer.allocation.mode) ? 0 : 1].push_back(layer);
  return parts;
}

}  // namespace

Finding certify_worst(const UsedSlots& slots, const PhoneModel& phone,
                      std::span<const PlacedLayer> layers, double limit, Effort effort,
                      bool tight) {
  const auto [on_trace, others] = by_trace(phone, layers);
  if (on_trace.empty()) return certify_each(slots, phone, layers, limit, effort, tight);
  const auto [proven, is_of_mean] =
      prove_on_traces(slots, phone, on_trace, Offsets::kWorst, limit, tight || !others.empty());
  if (is_of_mean && has_shared_fades(phone) && proven > limit)
    return certify_each(slots, phone, layers, limit, effort, tight);
  Finding rest;
  if (!others.empty()) rest = certify_each(slots, phone, others, limit - proven, effort, tight);
  return {std::min(proven + rest.estimate, 1.0), std::min(proven + rest.bound, 1.0),
          proven <= kSmallChance ? rest.certainty : Certainty::kBound};
}

Finding certify_mean(const UsedSlots& slots, std::span<const WeightedPhone> phones,
                     std::span<const PlacedLayer> layers, double limit, Effort effort) {
  if (const std::vector<WeightedPhone> wide = in_wider_stretches(phones); wide.size() > 1) {
    const Finding rough =
        certify(slots, phones_above_mean(slots, wide), layers, limit, Effort::kUsual, false);
    if (rough.bound <= limit) return {rough.estimate, rough.bound, Certainty::kBound};
  }
  // A proof also reaches limits too small for any sample.
  if (by_trace(phones.front().phone, layers).back().empty()) {
    double proven = 0;
    for (std::size_t index = 0; index < phones.size() && proven <= limit; ++index) {
      proven +=
          phones[index].weight *
          prove_on_traces(slots, phones[index].phone, layers, Offsets::kMean, limit, true).bound;
    }
    if (proven <= limit) return {proven, proven, Certainty::kBound};
  }
  return certify(slots, phones_above_mean(slots, phones), layers, limit, effort, false);
}

}  // namespace layercast::inline planner
