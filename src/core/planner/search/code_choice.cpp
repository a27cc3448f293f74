#include "core/planner/search/code_choice.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>

#include "core/planner/probability/chance.h"
#include "core/planner/search/layer_codes.h"

namespace layercast::inline planner {
namespace {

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

// Adds to each of the promise's layers what the promise has at stake in it.
void add_stakes(Search& search, const Evaluation& plain, const PromiseModel& model,
                std::vector<std::vector<Stake>>& stakes) {
  // With less slack, the search's own paths are too few to show what a code may add.
  constexpr double kAmpleSlack = 0.05;
  constexpr std::size_t kBatches = 32;
  const Promise& promise = search.problem().promises()[model.promise];
  const std::span<const PlacedLayer> layers = promise.wanted(plain.layers);
  // Of a whole group, one that is among the worst stands for the others.
  Evaluator& evaluator = search.evaluator(model.promise, promise.phones.size() / 3);
  const std::vector<LayerResult> results = evaluator.results(layers);
  const std::vector<Sensitivity> sensitive = sensitivities(results);
  const double joint = std::max(Evaluator::odds_of(results).failure, kLeastChance);
  const double slack = std::max(model.room / std::max(model.estimate, kLeastChance) - 1, 0.0);
  const double bearable = std::min(joint * slack, model.room) / static_cast<double>(layers.size());

  PathSet more(search.slots(), {evaluator.paths().mix_of(0)},
               batches_for(search.slots(), kBatches, 2), ~model.promise);
  PathSet& paths = slack < kAmpleSlack && more.batches() > evaluator.paths().batches()
                       ? more
                       : evaluator.paths();
  std::vector<PathOutcomes> outcomes;
  for (const PlacedLayer& layer : layers)
    outcomes.emplace_back(paths.in_mode(layer.allocation.mode), layer);
  for (std::size_t layer = 0; layer < layers.size(); ++layer) {
    const std::span<const PathBatch> batches = paths.in_mode(layers[layer].allocation.mode);
    std::vector<float> weights;
    for (const PathBatch& batch : batches)
      weights.insert(weights.end(), batch.weight.begin(), batch.weight.end());
    for (std::size_t other = 0; other < layers.size(); ++other) {
      for (std::size_t path = 0; path < weights.size() && other != layer; ++path) {
        weights[path] *= 1 - outcomes[other].failure[path];
      }
    }
    stakes[promise.first + layer].push_back({model.promise,
                                             {batches, layers[layer], outcomes[layer], weights},
                                             sensitive[layer],
                                             bearable});
  }
}

struct Offer {
  Design design;
  double ns = 0;
  double harm = 0;
  double slots = 0;
};

// The codes of all the layers that can have groups.
class Codes {
 public:
  Codes(Search& search, const Evaluation& plain) : plain_(plain.design) {
    const double price_of_slot = slot_price(search, plain);
    std::vector<std::vector<Stake>> stakes(plain.layers.size());
    for (const PromiseModel& model : plain.promises) add_stakes(search, plain, model, stakes);
    const std::vector<PathOutcomes> crowd = search.crowd().outcomes(plain.layers);
    for (std::size_t layer = 0; layer < plain.layers.size(); ++layer) {
      if (!can_have_groups(plain.layers[layer].allocation)) continue;
      plain_ns_ += layers_
                       .try_emplace(layer, search, plain, layer, crowd, std::move(stakes[layer]),
                                    price_of_slot)
                       .first->second.plain_ns();
    }
  }

  static bool can_have_groups(const LayerAllocation& layer) {
    return layer.source_packets > 1 && layer.packets > layer.source_packets &&
           layer.code == LayerCode{};
  }

  // The fastest combination whose harms add up to no more than the allowance.
  Offer best_within(double allowance) {
    explore(allowance);
    // By rising harm and falling time.
    std::vector<Offer> front{{plain_}};
    for (auto& [layer, codes] : layers_) {
      const std::vector<CodeChoice> choices = codes.choices();
      std::vector<std::tuple<double, double, std::size_t, std::size_t>> sums;
      for (std::size_t offer = 0; offer < front.size(); ++offer) {
        for (std::size_t code = 0; code < choices.size(); ++code) {
          sums.emplace_back(front[offer].harm + choices[code].harm,
                            front[offer].ns + choices[code].ns, offer, code);
        }
      }
      std::ranges::sort(sums);
      std::vector<Offer> next;
      for (const auto& [harm, ns, offer, code] : sums) {
        if (!next.empty() && (harm > allowance || ns >= next.back().ns)) continue;
        next.push_back({front[offer].design, ns, harm, front[offer].slots + choices[code].slots});
        next.back().design.layers[layer].group_size = choices[code].group_size;
        next.back().design.layers[layer].global_share = choices[code].global_share;
      }
      front = std::move(next);
    }
    return front.back();
  }

  void scale_slot_price(double factor) {
    for (auto& [layer, codes] : layers_) codes.scale_slot_price(factor);
  }

  void learn_refusal(std::size_t promise, const Design& design) {
    for (auto& [layer, codes] : layers_) codes.learn_refusal(promise, design.layers[layer]);
  }

 private:
  // Lowers the price of harm until the layers climb past the allowance, or have next to nothing
  // left to save.
  void explore(double allowance) {
    constexpr int kPrices = 12;
    double price = 8 * plain_ns_ / kBitrateTolerance;
    double harm = 0;
    for (int step = 0; step < kPrices && harm <= allowance; ++step, price /= 2) {
      harm = 0;
      for (auto& [layer, codes] : layers_) harm += codes.climb(price);
    }
  }

  Design plain_;
  double plain_ns_ = 0;
  std::map<std::size_t, LayerCodes> layers_;
};

}  // namespace

Evaluation with_cheaper_codes(Search& search, const Evaluation& plain) {
  constexpr std::size_t kJudgeDraws = 4;
  constexpr int kMostOffers = 10;
  constexpr double kRetreat = 0.9;
  // Where the risk cannot be brought down to what is accepted, this much more of it goes unnoticed.
  constexpr double kRiskTolerance = 0.1;
  const Problem& problem = search.problem();
  if (problem.scenario().coding.scheme != Scheme::kAuto ||
      std::ranges::none_of(plain.allocation.layers, Codes::can_have_groups))
    return plain;
  Codes codes(search, plain);

  // The codes are fitted to the search's crowd, so another judges them.
  Crowd judge(problem.scenario(), search.slots(), kJudgeDraws, 1);
  const auto bitrate = [&](const Evaluation& evaluation) {
    return Crowd::delivered(judge.bitrate(problem.sizes(), evaluation.layers),
                            judge.outcomes(evaluation.layers));
  };
  const double plain_bitrate = std::max(bitrate(plain), kLeastChance);
  const double most_log_risk =
      std::max(portable_log(kAcceptedRisk), plain.log_risk() + kRiskTolerance);
  // Over 1 if it gives up too much. Too much risk counts as twice the tolerance.
  const auto excess = [&](const Evaluation& evaluation) {
    const double lost = (1 - bitrate(evaluation) / plain_bitrate) / kMeasuredTolerance;
    return evaluation.log_risk() > most_log_risk ? std::max(lost, 2.0) : lost;
  };

  double allowance = kMeasuredTolerance;
  for (int offers = 0; offers < kMostOffers; ++offers) {
    const Offer offer = codes.best_within(allowance);
    if (offer.design == plain.design) break;
    // Near the smallest budget one slot can be worth the whole tolerance, so the packets stay if
    // they can.
    Evaluation coded;
    if (offer.slots == 0) coded = search.evaluate(offer.design, Goal::kMostBitrate);
    const bool moves_packets = offer.slots > 0 || coded.log_risk() > most_log_risk;
    if (moves_packets)
      coded = search.balance(offer.design, Goal::kMostBitrate, Search::kNarrowTrust);

    if (const double over = excess(coded); over > 1) {
      if (offer.slots > 0) codes.scale_slot_price(over / kRetreat);
      allowance = kRetreat * (offer.slots > 0 ? allowance : offer.harm / over);
      continue;
    }
    // Packets that stay have the little slack that the plain design left, which takes more paths to
    // show.
    const Certificate certificate =
        search.certify(coded, moves_packets ? Effort::kUsual : Effort::kThorough);
    if (certificate.kept) return coded;
    search.learn(certificate, coded, Goal::kMostBitrate);
    for (const auto& [promise, finding] : certificate.findings) {
      if (finding.bound > problem.room(problem.promises()[promise], coded.layers)) {
        codes.learn_refusal(promise, offer.design);
      }
    }
  }
  return plain;
}

}  // namespace layercast::inline planner
