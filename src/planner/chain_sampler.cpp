#include "planner/chain_sampler.h"

#include <algorithm>
#include <cmath>

#include "base/portable_math.h"

namespace layercast {
namespace {

using Chances = ChainSampler::Chances;

std::uint64_t binary_fraction(double chance) {
  return chance >= 1 ? ~std::uint64_t{0} : static_cast<std::uint64_t>(chance * 0x1p64);
}

// A random bit for each lane, from one SFC64 generator (Doty-Humphrey) for each word.
class Coins {
 public:
  explicit Coins(Random random) {
    for (std::size_t word = 0; word < kLaneWords; ++word) {
      a_.bits[word] = random.next();
      b_.bits[word] = random.next();
      c_.bits[word] = random.next();
    }
  }

  // Sets each lane of `bad` with the chance that belongs to its present value. A lane takes the
  // digit of its chance at which its coin first comes up, and digit k has the chance 2^-k.
  [[gnu::always_inline]] void pick(Chances chances, Lanes& bad) {
    constexpr int kDigitsPerLook = 4;
    LaneBits open = ~LaneBits{};
    LaneBits picked{};
    for (std::uint64_t any_open = 1; any_open != 0;) {
      for (int digit = 0; digit < kDigitsPerLook; ++digit) {
        const LaneBits coins = a_.bits + b_.bits + ++count_;
        a_.bits = b_.bits ^ (b_.bits >> 11);
        b_.bits = c_.bits + (c_.bits << 3);
        c_.bits = (c_.bits << 24 | c_.bits >> 40) + coins;

        const LaneBits if_good = -(chances.if_good.bits >> 63);
        const LaneBits if_bad = -(chances.if_bad.bits >> 63);
        chances.if_good.bits <<= 1;
        chances.if_bad.bits <<= 1;
        picked |= open & coins & ((bad.bits & if_bad) | (~bad.bits & if_good));
        open &= ~coins;
      }
      any_open = 0;
      for (std::size_t word = 0; word < kLaneWords; ++word) any_open |= open[word];
    }
    bad.bits = picked;
  }

 private:
  Lanes a_, b_, c_;
  std::uint64_t count_ = 0;
};

// `loses` is null where the bad state loses everything and the good one nothing.
LAYERCAST_WIDE void walk(std::span<const Chances> turns_bad, const Chances* loses, Random random,
                         std::span<Lanes> heard) {
  Coins coins(random);
  Lanes bad;
  for (std::size_t slot = 0; slot < heard.size(); ++slot) {
    coins.pick(turns_bad[slot], bad);
    Lanes lost = bad;
    if (loses != nullptr) coins.pick(*loses, lost);
    heard[slot].bits = ~lost.bits;
  }
}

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
      turns_bad_[slot].if_good.bits[word] = binary_fraction(chain.bad_after_good[slot]);
      turns_bad_[slot].if_bad.bits[word] = binary_fraction(chain.bad_after_bad[slot]);
    }
    loses_.if_good.bits[word] = binary_fraction(chain.loss_good);
    loses_.if_bad.bits[word] = binary_fraction(chain.loss_bad);
    loses_only_when_bad_ = loses_only_when_bad_ && chain.loss_good == 0 && chain.loss_bad == 1;
  }
}

std::vector<Lanes> ChainSampler::draw(Random random) const {
  std::vector<Lanes> heard(turns_bad_.size());
  walk(turns_bad_, loses_only_when_bad_ ? nullptr : &loses_, random, heard);
  return heard;
}

}  // namespace layercast
