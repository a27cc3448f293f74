#include "core/planner/chain_sampler.h"

#include <algorithm>
#include <cmath>

#include "core/base/portable_math.h"

namespace layercast::inline planner {
namespace {

using Chances = ChainSampler::Chances;

std::uint64_t binary_fraction(double chance) {
  return chance >= 1 ? ~std::uint64_t{0} : static_cast<std::uint64_t>(chance * 0x1p64);
}

// Random bits for a part of the lanes, from one SFC64 generator (Doty-Humphrey) for each word.
template <typename Part>
class Coins {
 public:
  using Vector = typename Part::Vector;

  Coins(Part part, std::uint64_t seed) : part_(part) {
    for (std::size_t word = 0; word < Part::kWords; ++word) {
      Random& random =
          late_.emplace_back(Random(Stream::kPlanSearch, {seed, part.first_word + word}));
      a_[word] = random.next();
      b_[word] = random.next();
      c_[word] = random.next();
    }
  }

  // Sets each lane of `bad` with the chance that belongs to its present value. A lane takes the
  // digit of its chance at which its coin first comes up, and digit k has the chance 2^-k.
  void pick(const Chances& chances, Vector& bad) {
    constexpr int kDigits = 12;
    Vector if_good = part_.of(chances.if_good);
    Vector if_bad = part_.of(chances.if_bad);
    Vector open = ~Vector{};
    Vector picked{};
    for (int digit = 0; digit < kDigits; ++digit, if_good += if_good, if_bad += if_bad) {
      const Vector coins = a_ + b_ + (count_ += 1);
      a_ = b_ ^ (b_ >> 11);
      b_ = c_ + (c_ << 3);
      c_ = (c_ << 24 | c_ >> 40) + coins;
      picked |= open & coins & ((bad & -(if_bad >> 63)) | (~bad & -(if_good >> 63)));
      open &= ~coins;
    }

    // The one lane in thousands that is still open draws against the rest of its chance.
    std::uint64_t any_open = 0;
    for (std::size_t word = 0; word < Part::kWords; ++word) any_open |= open[word];
    if (any_open != 0) pick_late(open, bad, if_good, if_bad, picked);
    bad = picked;
  }

 private:
  void pick_late(const Vector& open, const Vector& bad, const Vector& if_good, const Vector& if_bad,
                 Vector& picked) {
#pragma GCC unroll 8
    for (std::size_t word = 0; word < Part::kWords; ++word) {
      for (std::uint64_t lanes = open[word]; lanes != 0; lanes &= lanes - 1) {
        const std::uint64_t lane = lanes & -lanes;
        const std::uint64_t chance = (bad[word] & lane) != 0 ? if_bad[word] : if_good[word];
        if (late_[word].next() < chance) picked[word] |= lane;
      }
    }
  }

  Vector a_{}, b_{}, c_{}, count_{};
  Part part_;
  std::vector<Random> late_;
};

}  // namespace

TiltedChain::TiltedChain(const SlotChain& truth, double its_tilt)
    : tilt(its_tilt), bad_after_good(truth.memory.size()), bad_after_bad(truth.memory.size()) {
  constexpr double kRescaleAbove = 1e100;
  const Chain& chain = truth.chain;
  const double favour = portable_exp(tilt);
  const double favour_good = 1 + chain.loss_good * (favour - 1);
  const double favour_bad = 1 + chain.loss_bad * (favour - 1);
  loss_good = chain.loss_good * favour / favour_good;
  loss_bad = chain.loss_bad * favour / favour_bad;

  // The expected favour of all later slots, after a good and after a bad one.
  double after_good = 1;
  double after_bad = 1;
  for (std::size_t slot = truth.memory.size(); slot-- > 0;) {
    const double good = favour_good * after_good;
    const double bad = favour_bad * after_bad;
    const double enters = chain.bad_share * (1 - truth.memory[slot]);
    const double stays = std::max(enters + truth.memory[slot], 0.0);
    after_good = (1 - enters) * good + enters * bad;
    after_bad = (1 - stays) * good + stays * bad;
    bad_after_good[slot] = after_good > 0 ? enters * bad / after_good : 0;
    bad_after_bad[slot] = after_bad > 0 ? stays * bad / after_bad : 0;
    if (after_good > kRescaleAbove || after_bad > kRescaleAbove) {
      after_good /= kRescaleAbove;
      after_bad /= kRescaleAbove;
      log_norm += portable_log(kRescaleAbove);
    }
  }
  log_norm += portable_log(after_good);
}

double TiltedChain::divergence() const {
  double bad = 0;
  double lost = 0;
  for (std::size_t slot = 0; slot < bad_after_good.size(); ++slot) {
    bad = bad_after_good[slot] + bad * (bad_after_bad[slot] - bad_after_good[slot]);
    lost += loss_good + bad * (loss_bad - loss_good);
  }
  return tilt * lost - log_norm;
}

double tilt_for(const SlotChain& chain, double divergence) {
  constexpr int kHalvings = 9;
  // Where even a segment lost whole is not that rare, stop short of drawing nothing else.
  constexpr double kShareOfMost = 0.8;
  double low = 0.1 / static_cast<double>(chain.memory.size());
  double high = 4;
  divergence = std::min(divergence, kShareOfMost * TiltedChain(chain, high).divergence());
  for (int halving = 0; halving < kHalvings; ++halving) {
    const double middle = std::sqrt(low * high);
    (TiltedChain(chain, middle).divergence() < divergence ? low : high) = middle;
  }
  return low;
}

ChainSampler::ChainSampler(std::span<const TiltedChain, kLaneWords> chains)
    : turns_bad_(chains.front().bad_after_good.size()) {
  for (std::size_t word = 0; word < kLaneWords; ++word) {
    const TiltedChain& chain = chains[word];
    for (std::size_t slot = 0; slot < turns_bad_.size(); ++slot) {
      turns_bad_[slot].if_good.words[word] = binary_fraction(chain.bad_after_good[slot]);
      turns_bad_[slot].if_bad.words[word] = binary_fraction(chain.bad_after_bad[slot]);
    }
    loses_.if_good.words[word] = binary_fraction(chain.loss_good);
    loses_.if_bad.words[word] = binary_fraction(chain.loss_bad);
    loses_only_when_bad_ = loses_only_when_bad_ && chain.loss_good == 0 && chain.loss_bad == 1;
  }
}

std::vector<Lanes> ChainSampler::draw(Random random) const {
  std::vector<Lanes> heard(turns_bad_.size());
  const std::uint64_t seed = random.next();
  for_each_lane_part([&]<typename Part>(Part part) {
    Coins coins(part, seed);
    typename Part::Vector bad{};
    for (std::size_t slot = 0; slot < heard.size(); ++slot) {
      coins.pick(turns_bad_[slot], bad);
      auto lost = bad;
      if (!loses_only_when_bad_) coins.pick(loses_, lost);
      part.of(heard[slot]) = ~lost;
    }
  });
  return heard;
}

}  // namespace layercast::inline planner
