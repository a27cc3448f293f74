#include "support/verdict_test.h"

namespace layercast {
namespace {

using ViewerTest = VerdictTest;

TEST_F(ViewerTest, CountsStallsAndSwitchesOnlyWhileAPhoneIsPresent) {
  RunSettings settings = two_hosts(8, 10);
  settings.scenario.segment_ms = 500;
  begin(settings);
  // Phone 0 shows 2 0 0 0 2 2 0 2 2 2, and phone 1 shows 0 0 - 0 0 1 - 2 2 2.
  for (const std::uint32_t segment : {1, 2, 3, 6}) outcome(0, segment) = kNoLayer;
  for (const std::uint32_t segment : {0, 1, 2, 3, 4}) outcome(1, segment) = kNoLayer;
  outcome(1, 5) = kBaseOnly;
  outcome(1, 2).absent = outcome(1, 6).absent = Absence::kPaused;

  const Json groups = json()["groups"];
  const Json& viewer = groups[0]["viewer"];
  EXPECT_EQ(viewer["longest_stall_s"], 1.5);
  EXPECT_EQ(viewer["mean_stall_s"], 1.0);
  EXPECT_DOUBLE_EQ(viewer["stalls_per_hour"], 4 * 3600 / 19.0);
  EXPECT_DOUBLE_EQ(viewer["stalled_share"], 8 / 38.0);
  EXPECT_DOUBLE_EQ(viewer["switches_per_minute"], 5 * 60 / 19.0);
  EXPECT_EQ(viewer["worst_1_percent"], (Json{{"longest_stall_s", 1.5},
                                             {"stalls_per_hour", 2 * 3600 / 4.0},
                                             {"stalled_share", 0.5},
                                             {"switches_per_minute", 4 * 60 / 5.0},
                                             {"phones", 1}}));
  EXPECT_EQ(groups[1]["viewer"]["longest_stall_s"], 0.0);
}

TEST_F(ViewerTest, APlayerThatWasAbsentStartsAgainWithAllThatItHas) {
  RunSettings settings = two_hosts(2, 8);
  settings.scenario.player = {.key_frame_every = 4, .hold_s = 100};
  begin(settings);
  // Both decode 2 0 2 2 2 2 2 2. Phone 0 shows 2 0 0 0 1 1 1 1, and phone 1 shows 2 0 - 2 2 2 2 2.
  outcome(0, 1) = outcome(1, 1) = kNoLayer;
  outcome(1, 2).absent = Absence::kPaused;
  const Json groups = json()["groups"];
  EXPECT_EQ(groups[0]["viewer"]["longest_stall_s"], 3.0);
  EXPECT_DOUBLE_EQ(groups[0]["viewer"]["played_kbps"], (24 + 4 * 8) / 8.0);
  EXPECT_EQ(groups[1]["viewer"]["longest_stall_s"], 1.0);
  EXPECT_DOUBLE_EQ(groups[1]["viewer"]["played_kbps"], 6 * 24 / 7.0);
}

TEST_F(ViewerTest, TheWorstAreAHundredthOfTheGroup) {
  begin(two_hosts(600, 6));
  for (std::uint32_t phone = 1; phone <= 5; ++phone) {
    for (std::uint32_t segment = 0; segment < phone; ++segment) outcome(phone, segment) = kNoLayer;
  }
  const Json worst = json()["groups"][0]["viewer"]["worst_1_percent"];
  EXPECT_EQ(worst["phones"], 3);
  EXPECT_EQ(worst["longest_stall_s"], 4.0);
}

TEST_F(ViewerTest, AGroupThatWasNeverPresentHasNone) {
  batches.clear();
  EXPECT_TRUE(json()["groups"][0]["viewer"].is_null());
}

}  // namespace
}  // namespace layercast
