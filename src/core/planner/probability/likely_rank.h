// The bound for sparse rows is what a promise rests on, but where failure is common it overstates
// it by several points. A prediction takes these odds instead, found by eliminating random rows.
#pragma once

#include <cstdint>
#include <vector>

#include "core/coding/code.h"
#include "core/coding/codes/rank_odds.h"

namespace layercast::inline planner {

// One object serves one thread.
class LikelyRankOdds {
 public:
  explicit LikelyRankOdds(const RandomCode& code) : code_(code), bound_(RankOdds::of(code)) {}

  // This thread's object for the code.
  static LikelyRankOdds& of(const RandomCode& code);

  // The bound, where that is small and so tight, or where the matrix is too large to try often.
  double failure(std::uint32_t unknowns, std::uint32_t rows);

 private:
  std::vector<double> try_matrices(std::uint32_t unknowns) const;

  RandomCode code_;
  RankOdds& bound_;
  std::vector<std::vector<double>> known_;  // By unknowns and spare rows. Empty: not yet tried.
};

}  // namespace layercast::inline planner
