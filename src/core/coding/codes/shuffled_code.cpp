#include "core/coding/codes/shuffled_code.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <vector>

#include "core/base/random.h"
#include "core/coding/codes/shuffled_rule.h"
#include "core/coding/solvers/solver_costs.h"
#include "core/coding/solvers/solvers.h"

namespace layercast::inline coding {
namespace {

struct LawTerms {
  double dense;
  double per_waste;
};

constexpr std::array<LawTerms, kLawSpare + 1> kLaw = [] {
  std::array<LawTerms, kLawSpare + 1> law{};
  double dense = 1.0 / 255;
  double sparse = 1;
  for (std::uint32_t spare = 0; spare <= kLawSpare; ++spare, dense /= 256, sparse *= 0.75) {
    law[spare] = {dense, sparse / (spare + 1)};
  }
  return law;
}();

}  // namespace

std::uint32_t rows_in_deck(std::uint32_t sources, std::uint32_t weight) {
  return std::max((sources - (weight + 1) / 2) / weight, 1U);
}

bool ShuffledRows::has(PacketRole role, std::uint32_t sources) const {
  return weight > 0 && weight <= sources &&
         (role.kind == PacketKind::kXor || RandomRows().has(role, sources));
}

void ShuffledRows::draw(std::uint32_t seed, PacketRole role, ByteSpan row) const {
  RandomRows().draw(seed, role, row);
}

// Fisher and Yates's shuffle, as far as the rows need it. They are dealt by rising number.
void ShuffledRows::draw_xor(std::uint32_t seed, std::uint32_t sources,
                            std::span<const std::uint32_t> numbers,
                            std::span<std::uint32_t> columns) const {
  if (numbers.empty()) return;
  std::vector<std::uint32_t> order(numbers.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t i) { return numbers[i]; });
  const std::uint32_t rows = rows_in_deck(sources, weight);
  std::vector<std::uint32_t> cards(sources);
  for (auto next = order.begin(); next != order.end();) {
    const std::uint32_t deck = numbers[*next] / rows;
    Random random(Stream::kShuffledRows, {seed, deck});
    std::iota(cards.begin(), cards.end(), 0);
    for (std::uint32_t dealt = 0; next != order.end() && numbers[*next] / rows == deck; ++next) {
      const std::uint32_t first = numbers[*next] % rows * weight;
      for (; dealt < first + weight; ++dealt)
        std::swap(cards[dealt], cards[dealt + random.below(sources - dealt)]);
      std::copy_n(&cards[first], weight, &columns[std::size_t{*next} * weight]);
    }
  }
}

void ShuffledRows::solve(Solvers& solvers, RepairRows& rows) const {
  solvers.xor_rows.decode(rows, solvers.context.heard.repair_rows);
}

PacketRole ShuffledPackets::role_of(LayerSize size, std::uint32_t number) const {
  const std::uint32_t first_xor = size.source_packets + globals;
  if (number >= first_xor) return {PacketKind::kXor, number - first_xor};
  return {number < size.source_packets ? PacketKind::kSource : PacketKind::kGlobal, number};
}

// Fisher and Yates's. That of the standard library differs from one library to the next.
void ShuffledPackets::shuffle(std::uint32_t seed, std::span<PacketRole> roles) {
  Random random(Stream::kShuffle, {seed});
  for (std::uint32_t left = roles.size(); left > 1; --left) {
    std::swap(roles[left - 1], roles[random.below(left)]);
  }
}

DecodeCost ShuffledPackets::cost(const Hearing& hearing) const {
  return cost_of_xor_rows(hearing, weight, globals);
}

std::optional<ShuffledCode> ShuffledCode::of(LayerSize size, double most_waste) {
  return lightest_code(size, most_waste);
}

bool ShuffledCode::fits(LayerSize size) const { return code_of_weight(size, weight) == *this; }

double ShuffledCode::failure(std::uint32_t /*source_packets*/, std::int64_t spare) const {
  if (spare < 0) return 1;
  const LawTerms& terms = kLaw[std::min<std::int64_t>(spare, kLawSpare)];
  const double level = std::min(terms.per_waste, kLaw[kLevelSpare].per_waste);
  return std::min(terms.dense + waste * terms.per_waste + (tail_for(waste) - waste) * level, 1.0);
}

}  // namespace layercast::inline coding
