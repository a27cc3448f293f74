#include "core/coding/stored/drawn_code.h"

#include <algorithm>
#include <array>
#include <vector>

#include "core/base/random.h"
#include "core/coding/solvers/solvers.h"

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

// Floyd's sampling (Bentley and Floyd, "A sample of brilliance", 1987).
void DrawnRows::draw_xor(std::uint32_t seed, std::uint32_t sources,
                         std::span<const std::uint32_t> numbers,
                         std::span<std::uint32_t> columns) const {
  std::vector<std::uint8_t> marks(sources);
  std::uint8_t* const is_drawn = marks.data();
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    const std::span<std::uint32_t> row = columns.subspan(i * weight, weight);
    Random random(Stream::kShuffledRows, {seed, numbers[i]});
    std::uint32_t newest = sources - weight;
    for (std::uint32_t& column : row) {
      const std::uint32_t tried = random.below(newest + 1);
      column = is_drawn[tried] != 0 ? newest : tried;
      is_drawn[column] = 1;
      ++newest;
    }
    for (const std::uint32_t column : row) is_drawn[column] = 0;
  }
}

void DrawnRows::solve(Solvers& solvers, RepairRows& rows) const {
  solvers.xor_rows.decode(rows, solvers.context.heard.repair_rows);
}

// A phone that heard K packets lost about K R / N sources, and each is in none of its XOR rows with
// a chance near (K / N)^w. The weight makes that rare, and the dense rows cover the nullity left.
std::optional<DrawnCode> DrawnCode::of(LayerSize size, bool sturdy) {
  const std::uint64_t k = size.source_packets;
  const std::uint64_t n = size.packets;
  if (k < kFewestSources || k > kMostSources || n <= k || n > kMostPackets) return std::nullopt;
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
  if (dense >= n - k) return std::nullopt;
  return DrawnCode{{static_cast<std::uint32_t>(weight), static_cast<std::uint32_t>(dense)}, sturdy};
}

double DrawnCode::failure(std::uint32_t source_packets, std::int64_t spare) const {
  if (spare < 0) return 1;
  const LawTerms& terms = kLaw[std::min<std::int64_t>(spare, kLawSpare)];
  return std::min(terms.dense + source_packets * terms.per_source / (sturdy ? kTimesAsSturdy : 1),
                  1.0);
}

}  // namespace layercast::inline coding
