#include "core/planner/search/code_choice.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <numeric>

#include "core/planner/evaluation/decode_cost.h"
#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

// The codes that are tried. The last size leaves a layer whole.
constexpr std::array kGroupSizes{1.0,  2.0,  3.0,  4.0,  6.0,  9.0,   13.0,
                                 18.0, 25.0, 35.0, 50.0, 70.0, 100.0, 0.0};
constexpr std::array kGlobalShares{0.0, 0.04, 0.09, 0.15, 0.22, 0.3, 0.39, 0.49, 0.6, 0.72};

// Multiples of the tolerance. The layers' harms overlap, so their sum overstates the whole.
constexpr std::array kAllowances{2.0, 1.4, 1.0, 0.6, 0.3, 0.1};

using CodeIndex = std::pair<std::size_t, std::size_t>;  // Of the size and the share.

struct CodeOdds {
  double ns = 0;
  double harm = 0;
};

// What one more slot is worth in bitrate. Using up all that the promises leave over counts as the
// whole tolerance, on top of what the crowd would have made of it.
double slot_price(Search& search, const Evaluation& plain) {
  const PacketBounds bounds = TrustRegion(search.problem(), Search::kWideTrust).around(plain);
  const std::vector<double> packets = plain.packets();
  const std::vector<double> lean =
      search.objective(plain, Goal::kFewestSlots, bounds).descend(bounds);
  const double spare =
      std::max(search.slots().size() - std::accumulate(lean.begin(), lean.end(), 0.0), 0.5);
  CrowdModel crowd(search.crowd(), plain.layers,
                   search.crowd().bitrate(search.problem().sizes(), plain.layers), bounds.least,
                   bounds.most);
  constexpr double kStep = 0.02;
  double best_gain = 0;
  for (std::size_t layer = 0; layer < packets.size(); ++layer) {
    std::vector<double> more = packets;
    more[layer] = std::min(std::ceil(packets[layer] * (1 + kStep)), bounds.most[layer]);
    if (more[layer] == packets[layer]) continue;
    best_gain = std::max(
        best_gain, (crowd.missed(packets) - crowd.missed(more)) / (more[layer] - packets[layer]));
  }
  return best_gain + kBitrateTolerance / spare;
}

// One layer's codes, each measured when it is first asked for.
class LayerCodes {
 public:
  LayerCodes(Search& search, const Evaluation& plain, std::size_t layer, double slot_price,
             std::span<const PathOutcomes> crowd)
      : search_(search),
        plain_(plain),
        layer_(layer),
        slot_price_(slot_price),
        at_stake_(crowd.front().failure.size()) {
    const Worth worth = search.crowd().bitrate(search.problem().sizes(), plain.layers);
    for (std::size_t path = 0; path < at_stake_.size(); ++path) {
      float& stake = at_stake_[path];
      for (std::size_t other = crowd.size(); other-- > 0;) {
        if (other >= layer) stake += worth[other][path / kWordLanes];
        if (other != layer) stake *= 1 - crowd[other].failure[path];
      }
    }
    plain_loss_ = dot(at_stake_, crowd[layer].failure);
    for (const PromiseModel& promise : plain.promises) add_stakes(promise);
  }

  // From the last one found, by steps to any neighbour that is better.
  CodeOdds climb(double price, LayerDesign& design) {
    const auto cost = [&](CodeIndex code) { return odds(code).ns + price * odds(code).harm; };
    for (std::optional<CodeIndex> from; from != at_;) {
      from = at_;
      for (std::size_t size = std::max<std::size_t>(from->first, 1) - 1;
           size <= from->first + 1 && size < kGroupSizes.size(); ++size) {
        for (std::size_t share = std::max<std::size_t>(from->second, 1) - 1;
             share <= from->second + 1 && share < kGlobalShares.size(); ++share) {
          if (cost({size, share}) < cost(at_)) at_ = {size, share};
        }
      }
    }
    const CodeIndex best = cost(kWhole) <= cost(at_) ? kWhole : at_;
    design.group_size = kGroupSizes[best.first];
    design.global_share = kGlobalShares[best.second];
    return odds(best);
  }

  double plain_ns() { return odds(kWhole).ns; }

 private:
  static constexpr CodeIndex kWhole{kGroupSizes.size() - 1, 0};

  // One phone of a promise, and what its promise can bear of this layer's failures.
  struct Stake {
    std::span<const PathBatch> paths;
    Sensitivity plain;
    double sampled = 0;
    double bearable = 0;
  };

  void add_stakes(const PromiseModel& model) {
    const Promise& promise = search_.problem().promises()[model.promise];
    if (layer_ < promise.first || layer_ >= promise.end) return;
    // Of a whole group, one that is among the worst stands for the others.
    Evaluator& evaluator = search_.evaluator(model.promise, promise.phones.size() / 3);
    const std::vector<LayerResult> results = evaluator.results(promise.wanted(plain_.layers));
    const double joint = std::max(Evaluator::odds_of(results).failure, kLeastChance);
    const double slack = std::max(model.room / std::max(model.estimate, kLeastChance) - 1, 0.0);
    Stake stake{evaluator.paths().in_mode(plain_.layers[layer_].allocation.mode),
                sensitivities(results)[layer_ - promise.first]};
    stake.sampled = failure_on(stake.paths, plain_.layers[layer_]);
    stake.bearable = stake.plain.failure + std::min(joint * slack, model.room) /
                                               static_cast<double>(promise.end - promise.first);
    stakes_.push_back(stake);
  }

  static double failure_on(std::span<const PathBatch> paths, const PlacedLayer& layer) {
    const LayerResult result{.batches = paths, .paths{paths, layer}};
    return result.mean_of(result.paths.failure);
  }

  const CodeOdds& odds(CodeIndex code) {
    Design design = plain_.design;
    design.layers[layer_].group_size = kGroupSizes[code.first];
    design.layers[layer_].global_share = kGlobalShares[code.second];
    const LayerAllocation allocation =
        allocate_layer(search_.problem(), design, layer_, plain_.layers[layer_].allocation.packets);
    const auto [known, is_new] =
        known_.try_emplace({allocation.code.groups, allocation.code.globals});
    if (is_new) known->second = measure({allocation, plain_.layers[layer_].slots});
    return known->second;
  }

  CodeOdds measure(const PlacedLayer& layer) {
    const std::uint8_t mode = layer.allocation.mode;
    const std::span<const PathBatch> crowd = search_.crowd().paths(mode);
    double more_slots = 0;
    for (const Stake& stake : stakes_) {
      const double failure = stake.plain.failure + failure_on(stake.paths, layer) - stake.sampled;
      if (failure <= stake.bearable) continue;
      more_slots = std::max(more_slots,
                            (log_hazard(failure) - log_hazard(stake.bearable)) / stake.plain.decay);
    }
    const double loss = dot(at_stake_, PathOutcomes(crowd, layer).failure) - plain_loss_;
    return {mean_decode_cost(crowd.subspan(crowd.size() / 2 - 1, 2), layer,
                             search_.problem().scenario().packet_bytes_in(mode))
                .ns,
            std::max(loss, 0.0) / static_cast<double>(at_stake_.size()) + slot_price_ * more_slots};
  }

  // About five groups, with half the repair packets global, is safe on most channels.
  CodeIndex first_code() const {
    const double size = plain_.layers[layer_].allocation.source_packets / 5.0;
    const auto sizes = std::span(kGroupSizes).first(kGroupSizes.size() - 2);
    return {std::ranges::lower_bound(sizes, size) - sizes.begin(), kGlobalShares.size() - 3};
  }

  Search& search_;
  const Evaluation& plain_;
  std::size_t layer_;
  double slot_price_;
  std::vector<float>
      at_stake_;  // For each of the crowd's paths, the bitrate that hangs on the layer.
  double plain_loss_ = 0;
  std::vector<Stake> stakes_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, CodeOdds> known_;  // By groups and global rows.
  CodeIndex at_ = first_code();
};

struct Offer {
  Design design;
  double harm = 0;
};

// By falling price, so by rising harm. The last ones save next to nothing, and are left out.
std::vector<Offer> offers_for(Search& search, const Evaluation& plain) {
  constexpr double kHighestPrice = 64;  // The tolerance for so many times the plain decoding time.
  constexpr double kLowestPrice = 1.0 / 256;
  const double price_of_slot = slot_price(search, plain);
  const std::vector<PathOutcomes> crowd = search.crowd().outcomes(plain.layers);
  std::map<std::size_t, LayerCodes> layers;
  double plain_ns = 0;
  for (std::size_t layer = 0; layer < plain.layers.size(); ++layer) {
    const LayerAllocation& allocation = plain.layers[layer].allocation;
    if (allocation.source_packets < 2 || allocation.packets <= allocation.source_packets ||
        allocation.code != LayerCode{})
      continue;
    plain_ns += layers.try_emplace(layer, search, plain, layer, price_of_slot, crowd)
                    .first->second.plain_ns();
  }

  std::vector<Offer> offers;
  for (double price = kHighestPrice; price >= kLowestPrice; price /= std::numbers::sqrt2) {
    Offer offer{plain.design};
    for (auto& [layer, codes] : layers) {
      offer.harm +=
          codes.climb(price * plain_ns / kBitrateTolerance, offer.design.layers[layer]).harm;
    }
    if (offer.harm > kAllowances.front() * kBitrateTolerance) break;
    offers.push_back(std::move(offer));
  }
  return offers;
}

}  // namespace

Evaluation with_cheaper_codes(Search& search, const Evaluation& plain) {
  constexpr std::size_t kJudgeDraws = 4;
  // Where the risk cannot be brought down to what is accepted, this much more of it goes unnoticed.
  constexpr double kRiskTolerance = 0.1;
  const Problem& problem = search.problem();
  if (problem.scenario().coding.scheme != Scheme::kAuto) return plain;
  std::vector<Offer> offers = offers_for(search, plain);

  // The codes were fitted to the search's crowd, so another judges them.
  Crowd judge(problem.scenario(), search.slots(), kJudgeDraws, 1);
  const auto bitrate = [&](const Evaluation& evaluation) {
    return Crowd::delivered(judge.bitrate(problem.sizes(), evaluation.layers),
                            judge.outcomes(evaluation.layers));
  };
  const double least_bitrate = (1 - kMeasuredTolerance) * bitrate(plain);
  const double most_log_risk =
      std::max(portable_log(kAcceptedRisk), plain.log_risk() + kRiskTolerance);
  const auto will_do = [&](const Evaluation& evaluation) {
    return evaluation.log_risk() <= most_log_risk && bitrate(evaluation) >= least_bitrate;
  };

  Design tried = plain.design;
  for (const double allowance : kAllowances) {
    std::erase_if(offers, [&](const Offer& offer) {
      return offer.harm > allowance * kBitrateTolerance || offer.design == tried;
    });
    if (offers.empty()) break;
    tried = offers.back().design;
    // Near the smallest budget one slot can be worth the whole tolerance, so the packets stay if
    // they can.
    Evaluation coded = search.evaluate(tried, Goal::kMostBitrate);
    if (coded.least_ratio() <= 1 && will_do(coded) && search.certify(coded, Effort::kUsual).kept)
      return coded;
    coded = search.balance(tried, Goal::kMostBitrate, Search::kNarrowTrust / 2);
    if (!will_do(coded)) continue;

    const std::optional<Evaluation> certified =
        search.solve(std::move(coded), Goal::kMostBitrate, Effort::kUsual);
    if (certified && will_do(*certified)) return *certified;
  }
  return plain;
}

}  // namespace layercast::inline planner
