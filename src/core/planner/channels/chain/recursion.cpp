#include "core/planner/channels/chain/recursion.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "core/base/bytes.h"
#include "core/base/wide.h"

namespace layercast::inline planner {
namespace {

constexpr double kMostCells = 4e6;
constexpr double kSharedFadeMemory = 0.2;
// A chance that is dropped from the ends of the distribution.
constexpr double kNegligible = 1e-18;
// The loops run over whole vectors of this size, with zeros around the distribution.
constexpr std::size_t kVectorBytes = 64;

// The joint distribution of the chains' states and the rank that is still lacking. It is held
// between `low_` and `high_`, and what has passed through a lack of 0 is gone.
template <typename Real>
class Distribution {
 public:
  Distribution(const PhoneChannel& channel, const UsedSlots& slots, std::uint32_t lacking)
      : stride_(round_up(lacking + 1, kChunk) + kChunk),
        low_(lacking),
        high_(lacking),
        passes_{1 - channel.independent_loss} {
    std::vector<double> shares{1};
    for (const std::optional<TwoStateChain>& chain : channel.chains) {
      if (chain) add(*chain, ChainMemory(*chain, channel.phase, slots), shares);
    }

    cells_.resize(stride_ * passes_.size());
    for (std::size_t state = 0; state < passes_.size(); ++state)
      row(state)[lacking] = shares[state];
  }

  // At the start. The layer needs K + J packets, where the law is the chance that J exceeds each
  // number. It fails if that is more than it lacks now.
  void lack_by_law(const LayerAllocation& layer) {
    low_ = layer.source_packets;
    for (std::size_t state = 0; state < states(); ++state) {
      const double share = row(state)[high_];
      failure_ = 1;
      for (std::size_t lack = low_; lack <= high_; ++lack) {
        const double more = layer.failure_by_count(static_cast<std::int64_t>(lack - low_));
        row(state)[lack] = share * (std::exchange(failure_, more) - more);
      }
    }
  }

  std::size_t states() const { return passes_.size(); }
  bool is_settled() const { return low_ > high_; }
  double failure() const { return failure_; }

  double memory(std::uint32_t from, std::uint32_t to) {
    double most = 0;
    for (Chain& chain : chains_) most = std::max(most, chain.memory.between(from, to));
    return most;
  }

  void wait(std::uint32_t from, std::uint32_t to) {
    for (std::size_t index = 0; index < chains_.size(); ++index) {
      const double memory = chains_[index].memory.between(from, to);
      const double turns_bad = (1 - memory) * chains_[index].bad_share;
      const double turns_good = (1 - memory) * (1 - chains_[index].bad_share);
      const std::size_t bit = std::size_t{1} << index;
      for (std::size_t state = 0; state < states(); ++state) {
        if ((state & bit) == 0) mix(row(state), row(state | bit), turns_bad, turns_good);
      }
    }
  }

  // useless[d] is the chance that the packet adds nothing to a rank that is d short.
  void send(std::span<const double> useless) {
    if (low_ > 0) --low_;
    for (std::size_t state = 0; state < states(); ++state) {
      const auto pass = static_cast<Real>(passes_[state]);
      if (pass == 0) continue;
      Real* const cells = row(state);
      std::size_t lack = low_ / kChunk * kChunk;
      for (; lack + 1 < useless.size() && lack <= high_; ++lack) {
        cells[lack] = cells[lack] * (1 - pass + pass * useless[lack]) +
                      cells[lack + 1] * pass * (1 - useless[lack + 1]);
      }
      for (; lack <= high_; lack += kChunk) {
        std::array<Real, kChunk> next;
        for (std::size_t i = 0; i < kChunk; ++i) {
          next[i] = cells[lack + i] * (1 - pass) + cells[lack + i + 1] * pass;
        }
        std::ranges::copy(next, cells + lack);
      }
    }
  }

  // What lacks more than there are packets to come has failed.
  void trim(std::size_t to_come) {
    while (!is_settled() && high_ > 0 && (high_ > to_come || at(high_) < kNegligible)) {
      failure_ += take(high_--);
    }
    while (!is_settled() && at(low_) < kNegligible) take(low_++);
  }

  double at(std::size_t lack) {
    double chance = 0;
    for (std::size_t state = 0; state < states(); ++state) chance += row(state)[lack];
    return chance;
  }

 private:
  static constexpr std::size_t kChunk = kVectorBytes / sizeof(Real);

  struct Chain {
    double bad_share;
    ChainMemory memory;
  };

  // A chain with memory doubles the states, and its bad state is the new highest bit.
  void add(const TwoStateChain& chain, const ChainMemory& memory, std::vector<double>& shares) {
    const std::size_t before = states();
    for (std::size_t state = 0; state < before; ++state) {
      if (chain.is_memoryless()) {
        passes_[state] *=
            (1 - chain.bad_share) * (1 - chain.loss_good) + chain.bad_share * (1 - chain.loss_bad);
        continue;
      }
      passes_.push_back(passes_[state] * (1 - chain.loss_bad));
      shares.push_back(shares[state] * chain.bad_share);
      passes_[state] *= 1 - chain.loss_good;
      shares[state] *= 1 - chain.bad_share;
    }
    if (!chain.is_memoryless()) chains_.push_back({chain.bad_share, memory});
  }

  void mix(Real* __restrict good, Real* __restrict bad, Real turns_bad, Real turns_good) const {
    for (std::size_t lack = low_ / kChunk * kChunk; lack <= high_; lack += kChunk) {
      for (std::size_t i = lack; i < lack + kChunk; ++i) {
        const Real was_good = good[i];
        good[i] = was_good * (1 - turns_bad) + bad[i] * turns_good;
        bad[i] = was_good * turns_bad + bad[i] * (1 - turns_good);
      }
    }
  }

  double take(std::size_t lack) {
    double chance = 0;
    for (std::size_t state = 0; state < states(); ++state) {
      chance += std::exchange(row(state)[lack], 0);
    }
    return chance;
  }

  Real* row(std::size_t state) { return &cells_[state * stride_]; }

  std::size_t stride_;
  std::size_t low_;
  std::size_t high_;
  std::vector<double> passes_;  // For each state, the chance that a packet gets through.
  std::vector<Chain> chains_;
  std::vector<Real> cells_;
  double failure_ = 0;
};

// A uniform row over GF(q) lies in a span that is d short with chance q^-d. The table ends where a
// double no longer shows that, just past a whole chunk.
std::vector<double> useless_rows(Field field) {
  const double order = static_cast<double>(field);
  std::vector<double> useless{0, 1 / order};
  while (useless.back() > kNegligible || useless.size() % (kVectorBytes / sizeof(double)) != 1) {
    useless.push_back(useless.back() / order);
  }
  return useless;
}

}  // namespace

std::optional<double> exact_failure(const PhoneChannel& channel, const UsedSlots& slots,
                                    const PlacedLayer& layer) {
  const std::uint32_t sources = layer.allocation.source_packets;
  const std::size_t packets = layer.slots.size();
  if (sources == 0) return 0;
  if (packets < sources) return 1;
  if (channel.is_only_sampled()) return std::nullopt;

  const bool by_law = layer.allocation.has_count_law();
  Distribution<double> distribution(channel, slots, by_law ? sources + kLawSpare : sources);
  if (by_law) distribution.lack_by_law(layer.allocation);
  const std::size_t widest = std::min<std::size_t>(sources, packets - sources + 1);
  if (static_cast<double>(packets * widest * distribution.states()) > kMostCells &&
      distribution.memory(layer.slots[packets / 3], layer.slots[packets / 3 + 1]) >
          kSharedFadeMemory) {
    return std::nullopt;
  }

  // So many of the first packets are sure to count.
  const std::size_t sure = by_law || layer.is_sparse() ? packets : layer.sources;
  const std::vector<double> useless = useless_rows(layer.allocation.as_random().field);
  in_widest_vectors([&](auto /*width*/) {
    for (std::size_t packet = 0; packet < packets && !distribution.is_settled(); ++packet) {
      if (packet > 0) distribution.wait(layer.slots[packet - 1], layer.slots[packet]);
      distribution.send(packet < sure ? std::span<const double>() : useless);
      distribution.trim(packets - packet - 1);
    }
  });
  return std::min(distribution.failure(), 1.0);
}

std::vector<double> exact_counts(const PhoneChannel& channel, const UsedSlots& slots,
                                 bool however_slow) {
  constexpr std::uint32_t kMostInFades = 4096;
  constexpr std::uint32_t kMost = 20'000;
  const std::uint32_t packets = slots.size();
  if (channel.is_only_sampled() || (packets > kMost && !however_slow)) return {};
  Distribution<float> distribution(channel, slots, packets + 1);
  if (packets > kMostInFades && !however_slow &&
      distribution.memory(packets / 3, packets / 3 + 1) > kSharedFadeMemory)
    return {};
  in_widest_vectors([&](auto /*width*/) {
    for (std::uint32_t packet = 0; packet < packets; ++packet) {
      if (packet > 0) distribution.wait(packet - 1, packet);
      distribution.send({});
      distribution.trim(packets + 1);
    }
  });
  std::vector<double> counts;
  for (std::uint32_t heard = 0; heard <= packets; ++heard)
    counts.push_back(distribution.at(packets + 1 - heard));
  // Rounding lets the sum drift.
  const double all = std::accumulate(counts.begin(), counts.end(), 0.0);
  for (double& chance : counts) chance /= all;
  return counts;
}

}  // namespace layercast::inline planner
