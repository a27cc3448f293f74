#include "core/planner/evaluation/certifier.h"

#include <algorithm>
#include <cmath>
#include <deque>

#include "core/base/random.h"
#include "core/planner/evaluation/fresh_phones.h"
#include "core/planner/evaluation/trace_cover.h"

namespace layercast::inline planner {
namespace {

// Enough to trust the batches' variance.
constexpr std::size_t kLeastBatches = 32;

std::uint64_t key_of(std::span<const PlacedLayer> layers) {
  std::uint64_t key = 0;
  const auto take = [&](std::uint64_t value) {
    key = Random(Stream::kPlanCertificate, {key, value}).next();
  };
  for (const PlacedLayer& layer : layers) {
    take(layer.allocation.source_packets);
    take(layer.allocation.mode);
    std::uint64_t slots = 0;
    for (const std::uint32_t slot : layer.other_slots) slots = slots * 0x9e3779b97f4a7c15 + slot;
    take(slots);
    take(layer.global_slots.size());
    const LayerCode& code = layer.allocation.code;
    if (code.weight > 0) take(code.weight * 256 + code.copies);
  }
  return key;
}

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

// What is known of one phone's failure so far.
class Evidence {
 public:
  Evidence(const UsedSlots& slots, const WeightedPhone& phone, std::span<const PlacedLayer> layers,
           const Sampling& sampling, std::size_t most_batches)
      : weight_(phone.weight),
        most_batches_(most_batches),
        evaluator_(slots, phone.phone, sampling),
        results_(evaluator_.exact_results(layers)),
        proven_(union_bound(results_)) {}

  bool is_exact() const { return joint_ && joint_->is_exact(); }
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
    const double margin =
        confidence_margin(joint_->error() / std::sqrt(growth), joint_->one_failure() / growth);
    return weight_ * std::min(proven_, joint_->mean() + margin);
  }

  // How much more paths could take off the bound.
  double doubt() const { return joint_ ? bound() - estimate() : bound(); }

 private:
  std::size_t batches() const { return joint_ ? joint_->batches() : 0; }

  double weight_;
  std::size_t most_batches_;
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
  const std::size_t most = most_batches(slots, phones.front().phone, sampling.rarity, effort);
  std::deque<Evidence> evidence;
  for (const WeightedPhone& phone : phones) {
    ++sampling.key;
    evidence.emplace_back(slots, phone, layers, sampling, most);
    if (tight) evidence.back().refine();
  }

  while (true) {
    Finding finding;
    double at_best = 0;
    Evidence* most_doubtful = nullptr;
    for (Evidence& phone : evidence) {
      finding.estimate += phone.estimate();
      finding.bound += phone.bound();
      if (!phone.is_exact()) finding.certainty = Certainty::kBound;
      if (phone.is_sampled()) at_best += phone.bound(phone.growth_left()) - 2 * phone.error();
      if (phone.can_refine() &&
          (most_doubtful == nullptr || phone.doubt() > most_doubtful->doubt())) {
        most_doubtful = &phone;
      }
    }
    if (finding.bound <= limit || at_best > limit || most_doubtful == nullptr) return finding;
    most_doubtful->refine();
  }
}

// For those a trace's proof is only a rule of thumb, so they are also sampled.
bool has_xor_rows(std::span<const PlacedLayer> layers) {
  return std::ranges::any_of(
      layers, [](const PlacedLayer& layer) { return layer.allocation.code.weight > 0; });
}

}  // namespace

Finding certify_worst(const UsedSlots& slots, const PhoneModel& phone,
                      std::span<const PlacedLayer> layers, double limit, Effort effort,
                      bool tight) {
  const std::optional<Finding> proof = prove_on_trace(slots, phone, layers, limit, tight);
  if (proof && (!has_xor_rows(layers) || proof->bound > limit)) return *proof;
  const FreshPhones fresh = worst_phones(slots, phone, layers, limit, key_of(layers));
  Finding worst{.bound = proof ? proof->bound : 0,
                .certainty = fresh.margin > 1 ? Certainty::kBound : Certainty::kExact};
  for (const PhoneModel& candidate : fresh.phones) {
    const Finding finding = certify(slots, std::array{WeightedPhone{candidate, fresh.margin}},
                                    layers, limit, effort, tight);
    worst = {std::max(worst.estimate, std::min(finding.estimate, 1.0)),
             std::max(worst.bound, std::min(finding.bound, 1.0)),
             std::max(worst.certainty, finding.certainty)};
    if (worst.bound > limit && !tight) break;
  }
  return worst;
}

Finding certify_mean(const UsedSlots& slots, std::span<const WeightedPhone> phones,
                     std::span<const PlacedLayer> layers, double limit, Effort effort) {
  // A proof for each phone's worst offset also reaches limits too small for any sample.
  Finding proven{.certainty = Certainty::kBound};
  for (const WeightedPhone& phone : phones) {
    const std::optional<Finding> proof = prove_on_trace(slots, phone.phone, layers, limit, false);
    proven.estimate += phone.weight * (proof ? proof->estimate : 1);
    proven.bound += phone.weight * (proof ? proof->bound : 1);
  }
  if (proven.bound <= limit && !has_xor_rows(layers)) return proven;
  return certify(slots, phones_above_mean(slots, phones, layers, key_of(layers)), layers, limit,
                 effort, false);
}

}  // namespace layercast::inline planner
