// Seeded randomness whose output is pinned: no compiler or standard library can change it.
#pragma once

#include <cstdint>
#include <initializer_list>

namespace layercast::inline base {

// What a stream is for, so that two uses of one seed never see the same numbers.
enum class Stream : std::uint64_t {
  kPlacement = 1,
  kLosses,
  kCorruption,
  kLayerSizes,
  kLayerBytes,
  kCoefficients,
  kPlanSearch,
  kPlanCertificate,
  kSpareRelays,
  kPlayingOrder,
  kSharedFades,
  kModeLosses,
  kXorRows,
  kShuffle,
  kShuffledRows,
  kRadioLink,
  kMoves,
};

// SplitMix64 (Steele, Lea and Flood, 2014). Its multiplications make it non-linear over GF(2),
// which matters: a linear generator caps the rank of a coefficient matrix at its state size.
class Random {
 public:
  // The stream is a pure function of its purpose and keys, such as {seed, phone, segment}.
  constexpr Random(Stream stream, std::initializer_list<std::uint64_t> keys)
      : state_(static_cast<std::uint64_t>(stream)) {
    for (const std::uint64_t key : keys) state_ = next() ^ key;
    state_ = next();
  }

  constexpr std::uint64_t next() {
    std::uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

  // Another stream for each key, which is a pure function of this one's state.
  constexpr Random fork(std::uint64_t key) const {
    Random forked = *this;
    forked.state_ ^= (key + 1) * 0xd1342543de82ef95;
    forked.state_ = forked.next();
    return forked;
  }

  // Uniform in [0, 1).
  constexpr double uniform() { return static_cast<double>(next() >> 11) * 0x1p-53; }

  // Uniform in [0, bound), with a bias below 2^-32.
  constexpr std::uint32_t below(std::uint32_t bound) {
    __extension__ using Wide = unsigned __int128;
    return static_cast<std::uint32_t>(static_cast<Wide>(next()) * bound >> 64);
  }

 private:
  std::uint64_t state_;
};

}  // namespace layercast::inline base
