#include "cluster/tower/pace.h"

#include <gtest/gtest.h>

#include <vector>

namespace layercast {
namespace {

using namespace std::chrono_literals;

const FeedSchedule kSchedule{
    Scenario{.segments = 1000, .segment_ms = 100, .budget = 10, .spread_ms = 700}};

// The share of a stage's work that is done before its segment begins, if it starts far behind and
// takes these times in turn.
double share_in_time(const std::vector<Duration>& times) {
  Pace pace;
  Duration now = 5s;
  int done = 0;
  int in_time = 0;
  for (std::uint32_t next = 0; now < 90s; ++next, ++done) {
    next = std::max(next, pace.first_in_reach(kSchedule, now));
    pace.took(times[done % times.size()]);
    now += times[done % times.size()];
    in_time += now < kSchedule.timeline().frame_start(next) ? 1 : 0;
  }
  return 1.0 * in_time / done;
}

TEST(Pace, AStageOfAnySpeedSoonWorksOnlyOnWhatItCanAir) {
  for (const std::vector<Duration>& times :
       std::vector<std::vector<Duration>>{{40ms},
                                          {60ms},
                                          {99ms},
                                          {101ms},
                                          {350ms},
                                          {3s},
                                          {1ms, 1ms, 1ms, 900ms},
                                          {200ms, 380ms}}) {
    EXPECT_GT(share_in_time(times), 0.9) << to_seconds(times.back());
  }
}

TEST(Pace, OneOutageSkipsNothingThatIsStillOnAir) {
  Pace pace;
  for (const Duration time : {4ms, 30'000ms, 4ms}) pace.took(time);
  EXPECT_EQ(pace.first_in_reach(kSchedule, 40s), kSchedule.oldest_on_air(40s));
}

TEST(Pace, CatchingUpForgetsASlowSpell) {
  Pace pace;
  for (const Duration time : {1s, 1s}) pace.took(time);
  EXPECT_GT(pace.first_in_reach(kSchedule, 40s), 410);
  pace.caught_up();
  EXPECT_EQ(pace.first_in_reach(kSchedule, 40s), kSchedule.oldest_on_air(40s));
}

}  // namespace
}  // namespace layercast
