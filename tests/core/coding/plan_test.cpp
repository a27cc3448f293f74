#include "core/coding/plan.h"

#include <gmock/gmock.h>

#include "core/base/error.h"
#include "support/made_up_segment.h"

namespace layercast {
namespace {

Plan some_plan(std::uint32_t version = kCodingVersion) {
  Plan plan = MadeUpSegment({{250, 6}, {0, 0}, {100, 3, RandomCode{Field::kBinary, 2, 0.25}}}, 100)
                  .in_version(version)
                  .plan;
  plan.allocation.schedule.push_back(0);
  plan.predicted = {0.995, 1};
  return plan;
}

auto is_refused_for(const char* cause) {
  return testing::ThrowsMessage<BadInput>(testing::HasSubstr(cause));
}

TEST(Plan, ComesBackAsItWasStored) { EXPECT_EQ(parse_plan(serialize(some_plan())), some_plan()); }

Plan plan_with_groups_and_modes() {
  return MadeUpSegment({{250, 12, GroupedCode{.groups = 3, .globals = 2}, 1}, {100, 3}}, {100, 40})
      .in_version(2)
      .plan;
}

TEST(Plan, KeepsItsGroupsAndModes) {
  EXPECT_EQ(parse_plan(serialize(plan_with_groups_and_modes())), plan_with_groups_and_modes());
}

TEST(Plan, IsStoredTheSameByEveryBuild) {
  EXPECT_EQ(digest(plan_with_groups_and_modes()), 13787211320332844445U);
}

TEST(Plan, KeepsItsXorRowsFromTheThirdFormat) {
  const MadeUpSegment segment =
      MadeUpSegment({{950, 30, RoundCode{.copies = 2, .weight = 3, .globals = 2}}}, 100)
          .in_version(3);
  EXPECT_EQ(parse_plan(serialize(segment.plan)), segment.plan);
  EXPECT_EQ(digest(segment.plan), 4341634656979001731U);
  EXPECT_FALSE(is_consistent(segment.in_version(2).plan));
}

TEST(Plan, KeepsItsShuffledCodeFromTheFourthFormat) {
  const MadeUpSegment segment = MadeUpSegment({{3750, 90, kAnyShuffled}}, 100).in_version(4);
  EXPECT_EQ(parse_plan(serialize(segment.plan)), segment.plan);
  EXPECT_EQ(digest(segment.plan), 14553779610542062625U);
  EXPECT_FALSE(is_consistent(segment.in_version(3).plan));
}

TEST(Plan, HasDealtRowsOnlyFromTheSixthFormatAndDrawnOnesOnlyBefore) {
  const MadeUpSegment segment({{3750, 90, kAnyShuffled}}, 100);
  ASSERT_TRUE(segment.plan.allocation.layers[0].has_count_law());
  for (Plan plan : {segment.plan, segment.in_version(5).plan}) {
    EXPECT_EQ(parse_plan(serialize(plan)), plan);
    plan.coding_version = 5 + 6 - plan.coding_version;
    EXPECT_FALSE(is_consistent(plan));
  }
}

TEST(Plan, OneOfTheFirstFormatKeepsItsBytesAndDigest) {
  const Plan plan = some_plan(1);
  EXPECT_EQ(digest(plan), 2918351233967578451U);
  EXPECT_EQ(parse_plan(serialize(plan)), plan);
}

TEST(Plan, AnyChangeGivesAnotherDigest) {
  Plan other = some_plan();
  std::swap(other.allocation.schedule.front(), other.allocation.schedule.back());
  EXPECT_NE(digest(other), digest(some_plan()));
}

TEST(Plan, AnyCutOrFlippedByteIsRefused) {
  const std::string stored = serialize(some_plan());
  for (std::size_t i = 0; i < stored.size(); ++i) {
    std::string flipped = stored;
    flipped[i] ^= 0x40;
    EXPECT_THROW(parse_plan(flipped), BadInput) << i;
    EXPECT_THROW(parse_plan(stored.substr(0, i)), BadInput) << i;
  }
  EXPECT_THROW(parse_plan(stored + '\0'), BadInput);
}

TEST(Plan, ANewerFormatOrCodingIsRefusedAsSuch) {
  std::string stored = serialize(some_plan());
  ++stored[4];
  EXPECT_THAT([&] { parse_plan(stored); }, is_refused_for("use a newer Layercast"));

  Plan plan = some_plan();
  ++plan.coding_version;
  EXPECT_THAT([&] { parse_plan(serialize(plan)); }, is_refused_for("use a newer Layercast"));
}

TEST(Plan, OneThatContradictsItselfIsRefused) {
  const std::vector<void (*)(Plan&)> mistakes{
      [](Plan& plan) { plan.packet_bytes = 0; },
      [](Plan& plan) { plan.contents.pop_back(); },
      [](Plan& plan) { plan.contents[0].bytes = 301; },
      [](Plan& plan) { plan.allocation.schedule.back() = 1; },
      [](Plan& plan) { plan.allocation.schedule.back() = 4; },
      [](Plan& plan) { plan.allocation.layers[0].code = RandomCode{.density = 0}; },
      [](Plan& plan) { plan.allocation.layers[0].code = RandomCode{Field{16}}; },
      [](Plan& plan) { plan.allocation.layers[0].code = GroupedCode{.groups = 0}; },
      [](Plan& plan) { plan.allocation.layers[0].code = GroupedCode{.groups = 4}; },
      [](Plan& plan) { plan.allocation.layers[0].code = GroupedCode{.groups = 2, .globals = 7}; },
      [](Plan& plan) { plan.allocation.layers[0].code = ShuffledCode(); },
      [](Plan& plan) { plan.allocation.layers[0].mode = 1; },
      [](Plan& plan) {
        plan.mode_bytes = {100, 101};
      },
      [](Plan& plan) { plan.mode_bytes = {0}; },
  };
  for (const auto make_mistake : mistakes) {
    for (Plan plan : {some_plan(4), some_plan()}) {
      make_mistake(plan);
      EXPECT_THAT([&] { parse_plan(serialize(plan)); }, is_refused_for("contradicts"));
    }
  }
}

TEST(Plan, OfTodayHasNoRetiredCode) {
  for (const LayerCode& code : {LayerCode(GroupedCode{2}), LayerCode(RoundCode{1, 2})}) {
    const MadeUpSegment segment({{250, 6, code}}, 100);
    EXPECT_TRUE(is_consistent(segment.in_version(4).plan));
    EXPECT_FALSE(is_consistent(segment.in_version(kCodingVersion).plan));
  }
}

TEST(Plan, WithNumbersThatItsCodeHasNoUseForIsRefused) {
  constexpr std::size_t kFirstLayersGlobals = 63;
  std::string stored = serialize(some_plan());
  stored.resize(stored.size() - sizeof(std::uint64_t));
  ++stored[kFirstLayersGlobals];
  const std::uint64_t check = checksum(as_bytes(stored)).low;
  stored.append(reinterpret_cast<const char*>(&check), sizeof check);
  EXPECT_THAT([&] { parse_plan(stored); }, is_refused_for("damaged"));
}

}  // namespace
}  // namespace layercast
