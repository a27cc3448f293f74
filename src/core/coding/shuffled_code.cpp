#include "core/coding/shuffled_code.h"

#include <algorithm>
#include <array>

namespace layercast::inline coding {
namespace {

constexpr std::uint32_t kFewestSources = 16;
constexpr std::uint32_t kMostSources = 10'000;
constexpr std::uint32_t kMostPackets = 200'000;
constexpr std::uint64_t kLeastWeight = 5;
constexpr std::uint64_t kLeastSturdyWeight = 8;
constexpr std::uint64_t kTimesAsSturdy = 16;
// By a phone that hears K packets.
constexpr std::uint64_t kFurtherDenseHeard = 6;

struct LawTerms {
  double dense;
  double per_source;
};

constexpr std::array<LawTerms, kLawSpare + 1> kLaw = [] {
  std::array<LawTerms, kLawSpare + 1> law{};
  double dense = 1.0 / 255;
  double sparse = 1.0 / 1600;
  for (std::uint32_t spare = 0; spare <= kLawSpare; ++spare, dense /= 256, sparse *= 0.75) {
    law[spare] = {dense, sparse / (spare + 2)};
  }
  return law;
}();

}  // namespace

// A phone that heard K packets lost about K R / N sources, and each is in none of its XOR rows with
// a chance near (K / N)^w. The weight makes that rare, and the dense rows cover the nullity left.
LayerCode shuffled_code(std::uint32_t source_packets, std::uint32_t packets, bool sturdy) {
  const std::uint64_t k = source_packets;
  const std::uint64_t n = packets;
  if (k < kFewestSources || k > kMostSources || n <= k || n > kMostPackets) return {};
  constexpr std::uint64_t kOne = 1 << 20;
  std::uint64_t weight = 0;
  for (std::uint64_t uncovered = (8000 + k) * (sturdy ? kTimesAsSturdy : 1) * kOne * (n - k) / n;
       weight < (sturdy ? kLeastSturdyWeight : kLeastWeight) ||
       (uncovered > kOne && weight < k / 2);
       ++weight) {
    uncovered = uncovered * k / n;
  }
  const std::uint64_t dense = 7 * n / (10 * weight) + n * (2 * k + 700) / (k * (k + 50)) + 1 +
                              (sturdy ? kFurtherDenseHeard * n / k : 0);
  if (dense >= n - k) return {};
  return {.weight = static_cast<std::uint32_t>(weight),
          .globals = static_cast<std::uint32_t>(dense),
          .shuffled = true,
          .sturdy = sturdy};
}

double shuffled_failure(std::uint32_t source_packets, std::int64_t spare, bool sturdy) {
  if (spare < 0) return 1;
  const LawTerms& terms = kLaw[std::min<std::int64_t>(spare, kLawSpare)];
  return std::min(terms.dense + source_packets * terms.per_source / (sturdy ? kTimesAsSturdy : 1),
                  1.0);
}

}  // namespace layercast::inline coding
