#include "core/planner/evaluation/phone_sample.h"

#include <algorithm>
#include <numeric>

#include "core/base/parallel.h"
#include "core/base/random.h"

namespace layercast::inline planner {

Estimate PickSample::estimate() const {
  Rounds sums(rounds);
  for (const PickFailure& pick : picks) sums.add(pick.round, pick.failure);
  return sums.estimate(one_failure);
}

PhoneSample::PhoneSample(const Cases& cases, const PhoneModel& phone, OnTraces on_traces,
                         double rarity)
    : cases_(&cases), phone_(phone), on_traces_(on_traces), rarity_(rarity) {}

PhoneSample::KnownCase PhoneSample::unsolved(std::size_t index) const {
  KnownCase its{cases_->needed(index)};
  for (const PlacedLayer& layer : its.needed.layers) {
    const bool is_proven =
        on_traces_ == OnTraces::kProven && meets_trace(phone_, layer.allocation.mode);
    if (layer.allocation.source_packets > 0 && !is_proven) its.layers.push_back({&layer});
  }
  return its;
}

double PhoneSample::solve() {
  const Evaluator evaluator(cases_->slots, phone_, {});
  double bound = 0;
  for (const double weight : cases_->weights) {
    KnownCase& its = solved_.emplace_back(unsolved(solved_.size()));
    evaluator.solve(its.layers);
    bound += weight * union_bound(its.layers);
  }
  if (solved_.size() == 1 && !cases_->shares_paths) asked_ = solved_.front().needed.layers;
  return bound;
}

Odds PhoneSample::guess(std::uint64_t key) {
  Evaluator pilot(cases_->slots, phone_, {rarity_, batches_for(cases_->slots, 4, 1), key}, asked_);
  Odds odds;
  for (std::size_t index = 0; index < solved_.size(); ++index) {
    std::vector<LayerResult> layers = solved_[index].layers;
    pilot.sample(layers);
    solved_[index].joint = JointFailure(layers);
    odds.failure += cases_->weights[index] * solved_[index].joint.guess();
    odds.certainty = std::max(odds.certainty, certainty_of(layers));
  }
  return odds;
}

PickSample PhoneSample::draw(std::span<const Pick> picks, std::size_t rounds,
                             std::uint64_t key) const {
  // Each thread makes a sampler of its own, which takes as long as a few rounds.
  constexpr std::size_t kRoundsAtOnce = 48;
  // A trace may fail any path, however the fades lean. Their weights reach this.
  constexpr double kHeaviestPath = kLaneWords;
  const bool fails_any_path = has_trace(phone_) && has_shared_fades(phone_);
  PickSample sample{rounds, std::vector<PickFailure>(picks.size())};
  std::vector<double> unseen(rounds);
  const auto take_turn = [&](std::size_t turn) {
    Evaluator evaluator(cases_->slots, phone_,
                        {rarity_, 1, Random(Stream::kPlanCertificate, {key, turn}).next()}, asked_);
    const std::size_t end = std::min((turn + 1) * kRoundsAtOnce, rounds);
    for (std::size_t round = turn * kRoundsAtOnce; round < end; ++round) {
      evaluator.paths().renew();
      for (std::size_t at = round; at < picks.size(); at += rounds) {
        const auto [index, weight] = picks[at];
        KnownCase its = solved_.empty() ? unsolved(index) : solved_[index];
        evaluator.sample(its.layers);
        const auto [correction, nearest] = its.joint.on_batch(its.layers, 0);
        sample.picks[at] = {index, round, weight * correction};
        unseen[round] += weight * (fails_any_path && nearest > 0 ? kHeaviestPath : nearest);
      }
    }
  };
  in_parallel(divide_up(rounds, kRoundsAtOnce), threads_for(cases_->slots.size()), take_turn);
  sample.one_failure =
      std::accumulate(unseen.begin(), unseen.end(), 0.0) / static_cast<double>(rounds * kLanes);
  if (const auto sampled = PhoneChannel(phone_, 0).sampled)
    sample.one_failure *= sampled->unseen_weight;
  return sample;
}

}  // namespace layercast::inline planner
