#include "results/format/histogram.h"

#include <gtest/gtest.h>

namespace layercast {
namespace {

using namespace std::chrono_literals;

TEST(Histogram, BoundsAnyTimeFromAboveToAMillisecondOrTwoPercent) {
  for (Duration time = 1ns; time < 1000h; time += time / 100 + 1ns) {
    Histogram histogram;
    histogram.add(time);
    const Duration bound = histogram.quantile(1);
    ASSERT_GE(bound, time);
    ASSERT_LE(bound, time + std::max<Duration>(1ms, time / 50));
  }
}

TEST(Histogram, FindsTheTailOfTwoThatWereAdded) {
  Histogram usual;
  usual.add(5ms, 990);
  Histogram slow;
  slow.add(40ms, 9);
  slow.add(100ms);
  usual.add(slow);

  EXPECT_EQ(usual.count(), 1000U);
  EXPECT_EQ(usual.quantile(0.5), 5ms);
  EXPECT_EQ(usual.quantile(0.99), 5ms);
  EXPECT_EQ(usual.quantile(0.999), 40ms);
  EXPECT_EQ(usual.quantile(1), 100ms);
}

TEST(Histogram, TakesTimesAtBothEndsOfTheRange) {
  Histogram histogram;
  EXPECT_EQ(histogram.quantile(0.5), 0ms);
  histogram.add(Duration::min());
  histogram.add(Duration::max());
  EXPECT_EQ(histogram.quantile(0.5), 0ms);
  EXPECT_GE(histogram.quantile(1), std::chrono::years(100));
  EXPECT_LE(histogram.buckets().size(), Histogram::kMaxBuckets);
}

}  // namespace
}  // namespace layercast
