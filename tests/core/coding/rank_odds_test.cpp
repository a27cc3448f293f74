#include "core/coding/codes/rank_odds.h"

#include <gtest/gtest.h>

#include <cmath>

namespace layercast {
namespace {

TEST(Rank, DenseRowsFailAsTheProductFormulaSays) {
  RankOdds bytes(Field::kBytes, 1);
  EXPECT_NEAR(bytes.failure(38, 38), 3.92151e-3, 1e-8);
  EXPECT_NEAR(bytes.failure(38, 39), 1.53186e-5, 1e-10);
  EXPECT_NEAR(bytes.failure(38, 40), 5.98384e-8, 1e-12);
  RankOdds binary(Field::kBinary, 1);
  EXPECT_NEAR(binary.failure(250, 250), 0.711212, 1e-6);
  EXPECT_NEAR(binary.failure(250, 251), 0.422424, 1e-6);
  EXPECT_NEAR(binary.failure(250, 252), 0.229898, 1e-6);
}

TEST(Rank, TooFewRowsAlwaysFailAndNoUnknownsNever) {
  RankOdds odds(Field::kBytes, 0.1);
  EXPECT_EQ(odds.failure(10, 9), 1);
  EXPECT_EQ(odds.failure(0, 0), 0);
}

TEST(Rank, OneSparseUnknownFailsOnlyIfNoRowMeetsIt) {
  EXPECT_NEAR(RankOdds(Field::kBytes, 0.1).failure(1, 20), std::pow(0.9, 20), 1e-7);
}

// Simulation gives 3.8e-3 here, where the Stein-Chen approximation gives 1.4e-10.
TEST(Rank, TheSparseBoundKeepsTheFailuresOfASquareMatrix) {
  const double failure = RankOdds(Field::kBytes, 0.5).failure(38, 38);
  EXPECT_GT(failure, 3.8e-3);
  EXPECT_LT(failure, 4.1e-3);
}

TEST(Rank, TheSparseBoundIsCloseToTheChanceOfAnEmptyColumn) {
  const double empty_column = 1 - std::pow(1 - std::pow(0.9, 80), 50);
  const double failure = RankOdds(Field::kBytes, 0.1).failure(50, 80);
  EXPECT_GE(failure, empty_column);
  EXPECT_LT(failure, 1.05 * empty_column);
}

TEST(Rank, AnswersDoNotDependOnWhatWasAskedBefore) {
  RankOdds used(Field::kBinary, 0.2);
  for (std::uint32_t rows = 300; rows > 20; --rows) used.failure(rows / 2, rows);
  EXPECT_EQ(used.failure(30, 45), RankOdds(Field::kBinary, 0.2).failure(30, 45));
}

}  // namespace
}  // namespace layercast
