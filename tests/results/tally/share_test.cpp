#include "results/tally/share.h"

#include <gtest/gtest.h>

#include "core/base/random.h"
#include "results/verdict/words.h"

namespace layercast {
namespace {

TEST(Percent, IsNeverRoundedUpToAHundredOrToThePromise) {
  EXPECT_EQ(percent(*share_of(99'999, 100'000)), "99.99%");
  EXPECT_EQ(percent(*share_of(215'999'999, 216'000'000)), "99.99%");
  EXPECT_EQ(percent(*share_of(989'999, 1'000'000)), "98.99%");
  EXPECT_EQ(percent(1), "100%");
}

TEST(Percent, IsNeverRoundedDownFromAnExactShareOrToNothing) {
  for (int hundredths = 1; hundredths < 100; ++hundredths) {
    EXPECT_EQ(percent(*share_of(hundredths, 100)), std::to_string(hundredths) + ".00%");
  }
  EXPECT_EQ(percent(*share_of(3, 200'000)), "0.001%");
  EXPECT_EQ(percent(0), "0%");
}

TEST(Describe, ListsAFewRangesAndCountsTheRest) {
  RangeSet segments({4, 5});
  EXPECT_EQ(describe(segments, "segment"), "segment 4");
  for (std::uint64_t first = 10; first < 70; first += 10) segments.add({first, first + 3});
  EXPECT_EQ(describe(segments, "segment"),
            "segments 4, 10-12, 20-22, 30-32, 40-42, and more, 19 in all");
}

// The share of 400 runs of 30 segments whose interval holds the true 99%. Each segment's chance
// of a miss is 1% on average, and is spread by `swing` of that.
double coverage(double swing) {
  Random random(Stream::kLosses, {1});
  int covered = 0;
  for (int run = 0; run < 400; ++run) {
    ShareSample sample;
    for (int segment = 0; segment < 30; ++segment) {
      const double miss = 0.01 * (1 + swing * (2 * random.uniform() - 1));
      std::uint64_t reached = 0;
      for (int phone = 0; phone < 1000; ++phone) reached += random.uniform() >= miss;
      sample.add_segment(reached, 1000);
    }
    covered += sample.interval()->low <= 0.99 && 0.99 <= sample.interval()->high;
  }
  return covered / 400.0;
}

TEST(ShareSample, HoldsTheTruthAsOftenAsItClaimsEvenWhenPhonesMissTogether) {
  EXPECT_NEAR(coverage(0), 0.96, 0.03);
  EXPECT_NEAR(coverage(1), 0.95, 0.03);
}

TEST(ShareSample, KeepsTheScatterOfBatchesThatEachHaveAPeriodOfTheirOwn) {
  ShareSample calm({.batch_segments = 10});
  ShareSample changing = calm;
  for (const std::uint64_t reached : {700, 950, 820, 990}) {
    changing.begin_period();
    for (int segment = 0; segment < 10; ++segment) {
      calm.add_segment(reached, 1000);
      changing.add_segment(reached, 1000);
    }
  }
  EXPECT_EQ(changing.interval()->low, calm.interval()->low);
  EXPECT_EQ(changing.interval()->high, calm.interval()->high);
}

TEST(ShareSample, NeedsTwoSegmentsAndClaimsNoCertaintyWithoutAMiss) {
  ShareSample sample;
  sample.add_segment(100, 100);
  sample.add_segment(0, 0);
  EXPECT_FALSE(sample.interval());
  for (int segment = 1; segment < 30; ++segment) sample.add_segment(100, 100);
  EXPECT_NEAR(sample.interval()->low, 0.9986, 1e-4);
  EXPECT_EQ(sample.interval()->high, 1);
}

}  // namespace
}  // namespace layercast
