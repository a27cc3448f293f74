#include "core/coding/codes/shuffled_code.h"

#include <gmock/gmock.h>

#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "core/coding/code_record.h"
#include "core/coding/decoder.h"
#include "core/coding/shuffled_bound.h"
#include "support/row_of.h"

namespace layercast {
namespace {

LayerAllocation layer_of(std::uint32_t sources, std::uint32_t packets, bool sturdy = false) {
  return {sources, packets, shuffled_code(sources, packets, sturdy)};
}

TEST(ShuffledCode, TakesItsRowsFromTheLayersOwnCounts) {
  EXPECT_EQ(shuffled_code(250, 342), LayerCode(ShuffledCode{25, 15}));
  EXPECT_TRUE(layer_of(250, 342).is_valid());
  EXPECT_FALSE((LayerAllocation{250, 290, shuffled_code(250, 342)}.is_valid()));
  EXPECT_FALSE((LayerAllocation{100, 342, shuffled_code(250, 342)}.is_valid()));
}

TEST(ShuffledCode, IsDenseWhereXorRowsHaveNoRoomOrWereNotChecked) {
  for (const auto& [sources, packets] : {std::pair{0, 9},
                                         {15, 90},
                                         {250, 9},
                                         {250, 250},
                                         {250, 256},
                                         {10'001, 20'000},
                                         {99, 200'001}})
    EXPECT_EQ(shuffled_code(sources, packets), LayerCode{}) << sources << " in " << packets;
}

TEST(Law, IsItsFormulaAndFallsNoFurtherAfter64SparePackets) {
  EXPECT_EQ(ShuffledCode().failure(250, -1), 1);
  EXPECT_EQ(ShuffledCode().failure(10'000, 0), 1);
  for (const int x : {0, 1, 7, 64}) {
    const double law = std::pow(256, -x) / 255 + 250 / 1600.0 * std::pow(0.75, x) / (x + 2);
    EXPECT_NEAR(ShuffledCode().failure(250, x) / law, 1, 1e-12);
  }
  EXPECT_EQ(ShuffledCode().failure(250, 1000), ShuffledCode().failure(250, 64));
}

// Every outcome occurred, and Pearson's statistic is within four deviations of its mean.
template <typename Key>
void expect_uniform(const std::map<Key, int>& counts, std::size_t outcomes, double draws) {
  ASSERT_EQ(counts.size(), outcomes);
  const double mean = draws / outcomes;
  double statistic = 0;
  for (const auto& [key, count] : counts) statistic += (count - mean) * (count - mean) / mean;
  EXPECT_NEAR(statistic, outcomes - 1, 4 * std::sqrt(2 * outcomes));
}

TEST(Shuffle, PutsAnyTwoPacketsInAnyTwoSlotsAlike) {
  const LayerAllocation layer = layer_of(24, 48);
  ASSERT_TRUE(layer.has_count_law());
  constexpr int kDraws = 50'000;
  std::array<std::map<std::pair<int, int>, int>, 2> counts;
  for (std::uint32_t segment = 0; segment < kDraws; ++segment) {
    const auto roles = layer.roles_on_air(repair_parameters(layer.code, 1, segment, 1).seed);
    const auto name = [&](std::size_t slot) {
      return static_cast<int>(roles[slot].index * 4) + static_cast<int>(roles[slot].kind);
    };
    ++counts[0][{name(0), name(1)}];
    ++counts[1][{name(20), name(47)}];
  }
  for (const auto& pairs : counts) expect_uniform(pairs, std::size_t{48} * 47, kDraws);
}

TEST(ShuffledRows, AreAnySetAlikeAndEachFollowsFromItsOwnHeader) {
  const RepairParameters code{7, ShuffledRows{4}};
  constexpr int kDraws = 20'000;
  std::vector<std::uint32_t> numbers(kDraws);
  std::iota(numbers.begin(), numbers.end(), 0);
  std::vector<std::uint32_t> all;
  code.draw_xor(9, numbers, all);
  std::map<std::set<std::uint32_t>, int> counts;
  for (std::uint32_t row = 0; row < kDraws; ++row) {
    const std::span<const std::uint32_t> columns = std::span(all).subspan(std::size_t{4} * row, 4);
    ASSERT_TRUE(std::ranges::equal(columns, xor_row_of(code, row, 9)));
    ++counts[{columns.begin(), columns.end()}];
  }
  expect_uniform(counts, 126, kDraws);
}

// Whether a phone that hears so many of the packets hears that in this slot.
using Pattern = bool (*)(std::uint64_t slot, std::uint64_t heard, std::uint64_t packets);

constexpr std::array<Pattern, 4> kPatterns{
    [](auto slot, auto heard, auto packets) { return slot >= packets - heard; },
    [](auto slot, auto heard, auto /*packets*/) { return slot < heard; },
    // Without the shuffle, one fade would take all the dense rows.
    [](auto slot, auto heard, auto packets) {
      return (slot + (packets - heard) / 2) % packets < heard;
    },
    [](auto slot, auto heard, auto packets) { return slot * heard % packets < heard; },
};

// By the decoder, whose rank other tests compare with that of textbook elimination.
bool has_full_rank(const LayerAllocation& layer, const RepairParameters& code,
                   std::span<const PacketRole> roles, Pattern hears, std::uint32_t spare) {
  static const AlignedBytes zeros(kCacheLine);
  static Decoder decoder(chosen_kernel());
  std::vector<PacketIn> sources(layer.source_packets);
  std::vector<PacketRole> repair_roles;
  for (std::uint32_t slot = 0; slot < layer.packets; ++slot) {
    if (!hears(slot, sources.size() + spare, layer.packets)) continue;
    if (roles[slot].kind == PacketKind::kSource) {
      sources[roles[slot].index] = zeros.data();
    } else {
      repair_roles.push_back(roles[slot]);
    }
  }
  std::ranges::sort(repair_roles);
  RepairRows rows;
  rows.reset(code, sources.size());
  for (const PacketRole& role : repair_roles) rows.add(role);
  std::vector<std::uint32_t> lost;
  for (std::uint32_t column = 0; column < sources.size(); ++column) {
    if (sources[column] == nullptr) lost.push_back(column);
  }
  EXPECT_EQ(repair_roles.size(), lost.size() + spare);
  std::vector<std::uint32_t> heard(repair_roles.size());
  std::iota(heard.begin(), heard.end(), 0);
  const std::vector<PacketIn> repairs(heard.size(), zeros.data());
  PacketBuffer recovered;
  return decoder.decode(rows, {sources, lost, heard, repairs, 1}, recovered).rank == sources.size();
}

// The law's mean, with room for the chance of a sample.
double most_failures(const LayerAllocation& layer, std::uint32_t spare, std::uint32_t draws) {
  const double law =
      ShuffledCode{.sturdy = record_of(layer.code).sturdy}.failure(layer.source_packets, spare);
  return draws * law + 3.5 * std::sqrt(draws * law * (1 - law)) + 1;
}

struct LawCase {
  std::uint32_t sources;
  std::uint32_t packets;
  std::uint32_t draws;
  std::vector<std::uint32_t> spares{0, 1, 3};
  bool sturdy = false;
};

void PrintTo(const LawCase& one, std::ostream* out) {
  *out << one.sources << "in" << one.packets << (one.sturdy ? "sturdy" : "");
}

using RealRanks = testing::TestWithParam<LawCase>;

TEST_P(RealRanks, KeepTheLawOnHostileLosses) {
  const LayerAllocation layer = layer_of(GetParam().sources, GetParam().packets, GetParam().sturdy);
  std::map<std::pair<std::size_t, std::uint32_t>, int> failures;
  for (std::uint32_t segment = 0; segment < GetParam().draws; ++segment) {
    const RepairParameters code = repair_parameters(layer.code, 1, segment, 1);
    const std::vector<PacketRole> roles = layer.roles_on_air(code.seed);
    for (std::size_t pattern = 0; pattern < kPatterns.size(); ++pattern) {
      for (const std::uint32_t spare : GetParam().spares)
        failures[{pattern, spare}] += !has_full_rank(layer, code, roles, kPatterns[pattern], spare);
    }
  }
  for (const auto& [key, count] : failures) {
    EXPECT_LE(count, most_failures(layer, key.second, GetParam().draws))
        << "pattern " << key.first << " with " << key.second << " to spare";
  }
}

INSTANTIATE_TEST_SUITE_P(
    Layers, RealRanks,
    testing::Values(LawCase{1, 9, 3000}, LawCase{2, 5, 3000}, LawCase{15, 40, 1000},
                    LawCase{16, 400, 1000}, LawCase{24, 48, 1000}, LawCase{38, 187, 1000},
                    LawCase{88, 257, 600}, LawCase{125, 2500, 200}, LawCase{250, 262, 400},
                    LawCase{250, 342, 300}, LawCase{1250, 1860, 30},
                    LawCase{4000, 4100, 20, {1, 8}}, LawCase{10'000, 11'208, 6, {8}},
                    LawCase{88, 257, 1500, {0}, true}, LawCase{250, 342, 800, {0}, true},
                    LawCase{1250, 1420, 100, {0}, true}));

TEST(Law, WouldBeBrokenWithoutTheShuffle) {
  constexpr std::uint32_t kDraws = 100;
  const LayerAllocation layer = layer_of(250, 342);
  std::vector<PacketRole> roles;
  while (roles.size() < layer.packets) roles.push_back(layer.role_of(roles.size()));
  int failures = 0;
  for (std::uint32_t segment = 0; segment < kDraws; ++segment) {
    const RepairParameters code = repair_parameters(layer.code, 1, segment, 1);
    failures += !has_full_rank(layer, code, roles, kPatterns[2], 0);
  }
  EXPECT_GT(failures, 2 * most_failures(layer, 0, kDraws));
}

// bench/rule_survey has a finer grid.
using Rule = testing::TestWithParam<std::uint32_t>;

TEST_P(Rule, KeepsTheProvenBoundWithinTheLaw) {
  const std::uint32_t sources = GetParam();
  const double step = sources < 200 ? 1.2 : sources < 1000 ? 1.4 : 2 + sources / 2500.0;
  int checked = 0;
  for (std::uint32_t repairs = 1; sources + repairs <= 200'000; repairs = repairs * step + 1) {
    for (const bool sturdy : {false, true}) {
      const LayerAllocation layer = layer_of(sources, sources + repairs, sturdy);
      if (!layer.has_count_law()) continue;
      ++checked;
      EXPECT_LE(bound_over_law(layer), 1) << layer.packets << (sturdy ? ", sturdy" : "");
    }
  }
  EXPECT_GT(checked, sources < 27 ? 5 : 10);
}

INSTANTIATE_TEST_SUITE_P(Sources, Rule,
                         testing::Values(16, 17, 20, 27, 38, 60, 88, 125, 180, 250, 400, 700, 1250,
                                         3000, 10'000));

TEST(ProvenBound, RefusesAnotherLayersRowsAndLighterOnes) {
  EXPECT_GT(bound_over_law({250, 290, shuffled_code(250, 342)}), 2);
  EXPECT_GT(bound_over_law({250, 342, ShuffledCode{15, 15}}), 2);
}

}  // namespace
}  // namespace layercast
