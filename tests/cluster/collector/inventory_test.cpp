#include "cluster/collector/inventory.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include <algorithm>
#include <set>

#include "cluster/collector/messages.h"
#include "core/base/error.h"

namespace layercast {
namespace {

using testing::ElementsAre;

std::set<ReportKey> some_keys() {
  std::set<ReportKey> keys;
  for (const std::uint8_t bits : *rc::gen::arbitrary<std::vector<std::uint8_t>>()) {
    const std::uint32_t segment = bits >> 3;
    keys.insert({bits & 1U, bits >> 1 & 1U, bits >> 2 & 1U, segment - 1});
  }
  return keys;
}

Inventory inventory_with(const std::set<ReportKey>& keys) {
  Inventory inventory;
  for (const ReportKey& key : keys) inventory.add(key);
  return inventory;
}

TEST(Inventory, DrainingADifferenceYieldsEachOfItsKeysOnce) {
  EXPECT_TRUE(rc::check([] {
    const std::set<ReportKey> mine = some_keys();
    const std::set<ReportKey> theirs = some_keys();
    std::vector<ReportKey> expected;
    std::ranges::set_difference(mine, theirs, std::back_inserter(expected));

    std::vector<ReportKey> drained;
    for (Inventory owed = inventory_with(mine).without(inventory_with(theirs)); !owed.empty();) {
      const std::vector<ReportKey> keys = owed.earliest(3);
      RC_ASSERT(!keys.empty() && keys.size() <= 3U);
      for (const ReportKey& key : keys) owed.remove(drained.emplace_back(key));
    }
    std::ranges::sort(drained);
    RC_ASSERT(drained == expected);
  }));
}

TEST(Inventory, SurvivesTheWire) {
  EXPECT_TRUE(rc::check([] {
    const Inventory inventory = inventory_with(some_keys());
    RC_ASSERT(std::get<Inventory>(parse_report_message(serialize(inventory))) == inventory);
  }));
}

TEST(Inventory, GivesRecordsBeforeBatchesAndEveryWriterItsShare) {
  const Inventory inventory = inventory_with(
      {{1, 0, 5, 8}, {1, 0, 5, 9}, {1, 0, 5, kIncarnationRecord}, {1, 1, 6, 8}, {1, 1, 6, 9}});
  EXPECT_THAT(inventory.earliest(4),
              ElementsAre(ReportKey{1, 0, 5, kIncarnationRecord}, ReportKey{1, 0, 5, 8},
                          ReportKey{1, 1, 6, 8}, ReportKey{1, 1, 6, 9}));
}

TEST(Inventory, AWholeMatchOnAThousandHostsTakesAFewBytesAHost) {
  Inventory match;
  for (std::uint32_t host = 0; host < 1000; ++host) {
    match.runs[1][{host, ~IncarnationId{host}}].add({0, 5400});
    match.add({1, host, ~IncarnationId{host}, kIncarnationRecord});
  }
  EXPECT_LT(serialize(match).size(), 40'000);
}

TEST(Inventory, SegmentsPastTheLastKeyAreRefused) {
  Inventory inventory;
  inventory.runs[1][{0, 1}].add({0, std::uint64_t{1} << 33});
  EXPECT_THROW(parse_report_message(serialize(inventory)), BadInput);
}

}  // namespace
}  // namespace layercast
