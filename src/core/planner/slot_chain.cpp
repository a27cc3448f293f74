#include "core/planner/slot_chain.h"

#include <algorithm>
#include <cmath>

#include "core/base/error.h"
#include "core/planner/wide.h"

namespace layercast::inline planner {
namespace {

// A rank less likely than this is no longer followed, and counts as a failure.
constexpr double kNegligible = 1e-22;

struct Step {
  double good_to_bad = 0;
  double bad_to_good = 0;
  double heard_good = 0;
  double heard_bad = 0;
};

// One packet. Entry i of each array belongs to one rank, and entry -1 can be read.
void advance(Step step, std::ptrdiff_t ranks, const double* __restrict useful,
             const double* __restrict good, const double* __restrict bad,
             double* __restrict next_good, double* __restrict next_bad) {
  for (std::ptrdiff_t rank = 0; rank < ranks; ++rank) {
    const double turn = good[rank] * step.good_to_bad - bad[rank] * step.bad_to_good;
    const double turn_below = good[rank - 1] * step.good_to_bad - bad[rank - 1] * step.bad_to_good;
    next_good[rank] = (good[rank] - turn) * (1 - step.heard_good * useful[rank]) +
                      (good[rank - 1] - turn_below) * (step.heard_good * useful[rank - 1]);
    next_bad[rank] = (bad[rank] + turn) * (1 - step.heard_bad * useful[rank]) +
                     (bad[rank - 1] + turn_below) * (step.heard_bad * useful[rank - 1]);
  }
}

// The joint distribution of the chain's state and the rank, over the ranks short of full that
// still matter. Rank r is at index r + 1.
class RankDistribution {
 public:
  RankDistribution(std::uint32_t full_rank, double bad_share)
      : last_(full_rank), good_(last_ + 2), bad_(good_), next_good_(good_), next_bad_(good_) {
    good_[1] = 1 - bad_share;
    bad_[1] = bad_share;
  }

  bool settled() const { return low_ > high_; }
  double one_short() const { return !settled() && high_ == last_ ? mass(last_) : 0; }
  double given_up() const { return given_up_; }

  // `useful` is, for each rank, the chance that the packet raises it when heard.
  void send(const Step& step, std::span<const double> useful) {
    good_[low_ - 1] = bad_[low_ - 1] = good_[high_ + 1] = bad_[high_ + 1] = 0;
    high_ = std::min(high_ + 1, last_);
    in_widest_vectors([&](auto /*width*/) {
      advance(step, high_ - low_ + 1, &useful[low_], &good_[low_], &bad_[low_], &next_good_[low_],
              &next_bad_[low_]);
    });
    good_.swap(next_good_);
    bad_.swap(next_bad_);
  }

  // Gives up the ranks that will stay at least two short, and the negligible ones.
  void narrow(std::size_t packets_left) {
    while (!settled() && (low_ + packets_left < last_ || mass(low_) < kNegligible)) {
      given_up_ += mass(low_++);
    }
    while (!settled() && mass(high_) < kNegligible) given_up_ += mass(high_--);
  }

 private:
  double mass(std::size_t index) const { return good_[index] + bad_[index]; }

  std::size_t last_;
  std::size_t low_ = 1;
  std::size_t high_ = 1;
  double given_up_ = 0;
  std::vector<double> good_, bad_, next_good_, next_bad_;
};

// A dense row lies in a subspace that is d short of full with chance q^-d.
std::vector<double> repair_usefulness(const LayerAllocation& layer) {
  std::vector<double> useful(layer.source_packets + 1, 1);
  double dependent = 1;
  for (std::size_t index = layer.source_packets; index > 0 && dependent > kNegligible; --index) {
    dependent /= static_cast<double>(layer.code.field);
    useful[index] = 1 - dependent;
  }
  return useful;
}

// The chance that a phone one packet short hears a packet added halfway between two others, by
// linear regression on its count: its own share in long fades, the mean share without fades.
double hears_another(const SlotChain& chain, const LayerAllocation& layer, double gap_memory) {
  const double mean = 1 - chain.mean_loss();
  if (mean * (1 - mean) <= 0) return mean;
  const double share = chain.chain.bad_share;
  const double fading = share * (1 - share) * chain.fade_depth() * chain.fade_depth();
  const double memory = std::max(gap_memory, 0.0);
  const double alike =
      2 * std::sqrt(memory) * fading / (2 * memory * fading + (1 - memory) * mean * (1 - mean));
  const double own = std::min(1.0, (layer.source_packets - 0.5) / std::max(layer.packets, 1U));
  return mean + std::min(alike, 1.0) * (own - mean);
}

}  // namespace

SlotChain::SlotChain(const Channel& channel, const FrameTiming& timing)
    : chain(*channel.chain()), memory(timing.slots) {
  for (std::uint32_t slot = 1; slot < timing.slots; ++slot) {
    memory[slot] = slot > 1 && !timing.air ? memory[1] : channel.memory(slot - 1, slot);
  }
}

bool SlotChain::independent() const {
  return chain.bad_share * (1 - chain.bad_share) * fade_depth() == 0 ||
         std::ranges::all_of(memory, [](double step) { return step == 0; });
}

ExactOdds exact_odds(const SlotChain& chain, const LayerAllocation& layer,
                     std::span<const std::uint32_t> slots) {
  ensure(has_exact_odds(layer.code));
  if (layer.source_packets == 0) return {};
  if (slots.empty()) return {.failure = 1};

  const std::vector<double> source(layer.source_packets + 1, 1);
  const std::vector<double> repair = repair_usefulness(layer);
  const std::size_t sources = std::size_t{layer.code.copies} * layer.source_packets;
  const double share = chain.chain.bad_share;
  RankDistribution ranks(layer.source_packets, share);
  double memories = 0;
  std::size_t sent = 0;
  for (; sent < slots.size() && !ranks.settled(); ++sent) {
    double memory = sent == 0 ? 0 : 1;
    for (std::uint32_t slot = slots[sent]; memory != 0 && slot > slots[sent - 1]; --slot) {
      memory = std::abs(memory) < kNegligible ? 0 : memory * chain.memory[slot];
    }
    memories += memory;
    ranks.send({.good_to_bad = share * (1 - memory),
                .bad_to_good = (1 - share) * (1 - memory),
                .heard_good = 1 - chain.chain.loss_good,
                .heard_bad = 1 - chain.chain.loss_bad},
               sent < sources ? source : repair);
    ranks.narrow(slots.size() - sent - 1);
  }
  const double gap_memory = memories / std::max<double>(sent - 1, 1);
  return {.failure = std::clamp(ranks.given_up() + ranks.one_short(), 0.0, 1.0),
          .gain = ranks.one_short() * repair.back() * hears_another(chain, layer, gap_memory)};
}

}  // namespace layercast::inline planner
