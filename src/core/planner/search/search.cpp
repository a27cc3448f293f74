#include "core/planner/search/search.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/planner/evaluation/reach.h"
#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

std::uint32_t slots_to_use(const Scenario& scenario, std::uint32_t budget, std::uint32_t most) {
  const Packets& own = scenario.coding.packets;
  return own.empty() ? std::min(budget, most) : std::accumulate(own.begin(), own.end(), 0U);
}

}  // namespace

std::vector<double> Evaluation::packets() const {
  std::vector<double> packets;
  for (const LayerAllocation& layer : allocation.layers) packets.push_back(layer.packets);
  return packets;
}

double Evaluation::least_ratio() const {
  double ratio = 0;
  for (const PromiseModel& promise : promises) {
    if (promise.room <= 0) return std::numeric_limits<double>::infinity();
    ratio = std::max(ratio, (promise.estimate - 2 * promise.error) / promise.room);
  }
  return ratio;
}

double Evaluation::log_risk() const {
  return Objective(Goal::kSafest, packets(), promises).log_risk(packets());
}

PacketBounds TrustRegion::around(const Evaluation& evaluation, bool promises) const {
  PacketBounds bounds;
  for (std::size_t index = 0; index < shares_.size(); ++index) {
    const LayerAllocation& layer = evaluation.allocation.layers[index];
    const bool is_needed = promises && problem_->is_promised(index);
    const double needed = is_needed ? layer.source_packets : 0;
    const double reach = std::max(shares_[index] * std::max<double>(layer.packets, needed), 1.0);
    const bool is_sent = layer.source_packets > 0 && (is_needed || layer.packets > 0);
    bounds.least.push_back(
        std::max<double>(layer.packets - reach, std::min<double>(needed, layer.packets)));
    bounds.most.push_back(layer.packets + (is_sent ? reach : 0));
  }
  return bounds;
}

void TrustRegion::note_move(std::span<const double> from, std::span<const double> to) {
  constexpr double kWidest = 0.7;
  for (std::size_t layer = 0; layer < shares_.size(); ++layer) {
    const double move = (to[layer] - from[layer]) / std::max(from[layer], 1.0);
    if (move * last_moves_[layer] < 0) {
      shares_[layer] = std::abs(move) / 2;
    } else if (std::abs(move) > shares_[layer] / 2) {
      shares_[layer] = std::min(shares_[layer] * 1.5, kWidest);
    }
    if (move != 0) last_moves_[layer] = move;
  }
}

Search::Search(const Problem& problem, std::uint32_t budget, Spread spread, Watched& watched,
               std::uint32_t most_slots, std::span<const RiskCurve> risks)
    : problem_(&problem),
      watched_(&watched),
      risks_(risks),
      timeline_({budget, 1.0 * problem.scenario().segment_ms, problem.scenario().air}, spread,
                problem.scenario().deadline_ms),
      slots_(UsedSlots::evenly(timeline_, slots_to_use(problem.scenario(), budget, most_slots))) {}

Crowd& Search::crowd() {
  if (!crowd_) crowd_.emplace(problem_->scenario(), slots_);
  return *crowd_;
}

Evaluator& Search::evaluator(std::uint32_t promise, std::size_t phone) {
  constexpr double kBatches = 8;
  // A trace's paths do not lean, so it takes enough of them to see this many failures.
  constexpr double kTraceFailures = 80;
  constexpr double kMostTraceSlots = 65'536;
  std::deque<Evaluator>& evaluators = evaluators_[promise];
  const Promise& wanted = problem_->promises()[promise];
  while (evaluators.size() <= phone) {
    const PhoneModel& model = wanted.phones[evaluators.size()].phone;
    const double rarity = std::clamp(wanted.allowed, kSmallChance, 0.5);
    double batches = kBatches;
    if (PhoneChannel(model, 0).trace) {
      batches = std::max(
          std::min({kTraceFailures / rarity / kLanes, kMostTraceSlots / (slots_.size() + 256)}),
          kBatches);
    }
    const auto each = static_cast<std::size_t>(batches / std::sqrt(wanted.phones.size()));
    evaluators.emplace_back(slots_, model,
                            Sampling{rarity, batches_for(slots_, each, 2),
                                     std::uint64_t{promise} << 32 | evaluators.size()});
  }
  return evaluators[phone];
}

PromiseModel Search::model_promise(std::uint32_t index, std::span<const PlacedLayer> layers,
                                   Goal goal) {
  // The certificate has more paths, but needs a margin too.
  constexpr double kErrorsToSpare = 1;
  const Promise& promise = problem_->promises()[index];
  PromiseModel model{
      .promise = index,
      .group = promise.group,
      .room = problem_->room(promise, layers),
      .spoiled = chance_spoiled(*promise.phones.front().phone.loss, promise.wanted(layers))};
  for (const WeightedPhone& phone : promise.phones) {
    const std::vector<LayerResult> results =
        evaluator(index, model.phones.size()).results(promise.wanted(layers));
    const Odds odds = Evaluator::odds_of(results);
    model.phones.emplace_back(phone.weight,
                              FailureModel(promise.first, sensitivities(results), odds.failure));
    model.estimate += phone.weight * odds.failure;
    model.error += phone.weight * odds.error;
  }
  if (const auto bias = bias_.find(index); bias != bias_.end()) model.caution = bias->second;
  if (goal != Goal::kMostBitrate) return model;
  model.caution *= 1 + kErrorsToSpare * model.error / std::max(model.estimate, model.room);
  if (!risks_.empty() && !risks_[promise.group].empty()) model.risk = &risks_[promise.group];
  return model;
}

Evaluation Search::evaluate(const Design& design, Goal goal) {
  Evaluation evaluation{.allocation = allocate(*problem_, design, slots_)};
  evaluation.design = with_packets(*problem_, design, evaluation.packets());
  evaluation.layers = place(evaluation.allocation);
  if (goal == Goal::kMostOnTarget) return evaluation;
  for (const std::uint32_t promise : *watched_) {
    evaluation.promises.push_back(model_promise(promise, evaluation.layers, goal));
  }
  return evaluation;
}

Worth Search::worth(const Evaluation& evaluation, Goal goal) {
  return goal == Goal::kMostOnTarget ? crowd().targets(problem_->sizes(), evaluation.layers)
                                     : crowd().bitrate(problem_->sizes(), evaluation.layers);
}

Objective Search::objective(const Evaluation& evaluation, Goal goal, const PacketBounds& bounds) {
  if (goal == Goal::kFewestSlots || goal == Goal::kSafest) {
    return {goal, evaluation.packets(), evaluation.promises};
  }
  return {
      goal, evaluation.packets(), evaluation.promises,
      CrowdModel(crowd(), evaluation.layers, worth(evaluation, goal), bounds.least, bounds.most)};
}

Evaluation Search::balance(const Design& design, Goal goal, double trust) {
  constexpr int kMostSteps = 14;
  const double enough_gain = goal == Goal::kSafest ? 2e-3 : 1e-4;
  TrustRegion region(*problem_, trust);
  std::optional<Evaluation> best;
  std::vector<std::vector<double>> seen;
  Design next = design;
  for (int step = 0; step < kMostSteps; ++step) {
    Evaluation evaluation = evaluate(next, goal);
    const PacketBounds bounds = region.around(evaluation, goal != Goal::kMostOnTarget);
    Objective model = objective(evaluation, goal, bounds);
    const std::vector<double>& packets = seen.emplace_back(evaluation.packets());
    const bool is_fixed = !problem_->scenario().coding.packets.empty();
    const std::vector<double> proposal = is_fixed ? packets : model.descend(bounds);
    const double hoped_for = model.cost(proposal);
    evaluation.cost = model.cost(packets);
    evaluation.missed = model.missed(packets);
    region.note_move(packets, proposal);
    next = with_packets(*problem_, evaluation.design, proposal);

    const bool is_best = !best || evaluation.cost < best->cost;
    const bool has_arrived = is_best ? hoped_for > evaluation.cost - enough_gain
                                     : std::abs(hoped_for - best->cost) < enough_gain;
    if (is_best) best = std::move(evaluation);
    if (has_arrived || std::ranges::count(seen, proposal) > 0) break;
  }
  return *std::move(best);
}

Certificate Search::certify(const Evaluation& evaluation, Effort effort) const {
  constexpr std::size_t kMostBroken = 4;
  std::vector<std::uint32_t> order(problem_->promises().size());
  std::iota(order.begin(), order.end(), 0);
  std::stable_partition(order.begin(), order.end(), [&](std::uint32_t promise) {
    return std::ranges::binary_search(*watched_, promise);
  });

  Certificate certificate;
  std::size_t broken = 0;
  for (const std::uint32_t index : order) {
    const Promise& promise = problem_->promises()[index];
    const double room = problem_->room(promise, evaluation.layers);
    const std::span<const PlacedLayer> wanted = promise.wanted(evaluation.layers);
    const Finding finding =
        problem_->scenario().protect == Protect::kGroup
            ? certify_mean(slots_, promise.phones, wanted, room, effort)
            : certify_worst(slots_, promise.phones.front().phone, wanted, room, effort);
    certificate.findings[index] = finding;
    if (finding.bound > room && ++broken == kMostBroken) break;
  }
  certificate.kept = broken == 0;
  return certificate;
}

bool Search::learn(const Certificate& certificate, const Evaluation& evaluation, Goal goal) {
  constexpr std::size_t kMostAdded = 4;
  const double log_small_risk =
      portable_log(kAcceptedRisk / 3 / static_cast<double>(problem_->scenario().groups.size()));
  std::vector<std::pair<double, std::uint32_t>> unwatched;
  for (const auto& [index, finding] : certificate.findings) {
    const Promise& promise = problem_->promises()[index];
    const double room = problem_->room(promise, evaluation.layers);
    const auto model = std::ranges::find(evaluation.promises, index, &PromiseModel::promise);
    if (model != evaluation.promises.end()) {
      if (finding.bound <= room) continue;
      // The next certificate may look at more paths than this one did, and need less of a margin.
      const double needed = std::max(room * 1.01, (finding.estimate + finding.bound) / 2);
      const double modelled = model->failure(std::vector<double>(problem_->layers()));
      bias_.try_emplace(index, 1).first->second *=
          std::max(needed / std::max(modelled, kLeastChance), 1.0);
    } else if (finding.bound > room) {
      unwatched.emplace_back(1000 * finding.estimate / promise.allowed, index);
    } else if (goal == Goal::kMostBitrate && !risks_.empty() && !risks_[promise.group].empty()) {
      const double log_risk =
          risks_[promise.group].log_risk_at(portable_log(std::max(finding.estimate, kLeastChance)));
      if (log_risk > log_small_risk && log_risk > evaluation.log_risk()) {
        unwatched.emplace_back(log_risk, index);
      }
    }
  }
  std::ranges::sort(unwatched, std::greater());
  unwatched.resize(std::min(unwatched.size(), kMostAdded));
  for (const auto& [urgency, index] : unwatched) watched_->push_back(index);
  std::ranges::sort(*watched_);
  return !unwatched.empty();
}

std::optional<Evaluation> Search::solve(Evaluation balanced, Goal goal, Effort effort) {
  // On rough channels a dither can change the failure by about this factor.
  constexpr double kWithinLuck = 2;
  const bool is_fixed = !problem_->scenario().coding.packets.empty();
  int attempts = effort == Effort::kThorough ? (problem_->is_rough() ? 16 : 8) : 3;
  std::optional<Evaluation> certified;
  while (true) {
    const double ratio = balanced.least_ratio();
    if (ratio > 1 && (!problem_->is_rough() || (ratio > kWithinLuck && effort == Effort::kUsual)))
      break;
    bool watches_more = false;
    if (ratio <= 1) {
      const Certificate certificate = certify(balanced, effort);
      watches_more = !is_fixed && learn(certificate, balanced, goal);
      if (certificate.kept) certified = balanced;
      if (certificate.kept && !watches_more) break;
    }
    if (is_fixed || (!watches_more && --attempts == 0)) break;
    if (!watches_more) ++balanced.design.dither;
    balanced = balance(balanced.design, goal, watches_more ? kWideTrust : kNarrowTrust);
  }
  return certified;
}

Allocation Search::whole_allocation(const Evaluation& evaluation) const {
  Allocation whole{evaluation.allocation.layers, std::vector<std::uint8_t>(timeline_.slots())};
  for (std::uint32_t slot = 0; slot < slots_.size(); ++slot) {
    whole.schedule[slots_.block_slots[slot]] = evaluation.allocation.schedule[slot];
  }
  if (problem_->sizes().front() == 0) whole.layers.front().source_packets = 0;
  return whole;
}

}  // namespace layercast::inline planner
