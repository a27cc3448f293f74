// The random code's law: the chance that its rows fail to determine the packets that a phone lost.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "core/coding/codes/random_code.h"

namespace layercast::inline coding {

// Exact for dense rows, and an upper bound for sparse ones. It remembers what it has worked out,
// so one object serves one thread.
class RankOdds {
 public:
  RankOdds(Field field, double density);

  // This thread's object for the code.
  static RankOdds& of(const RandomCode& code);

  // Chances below 1e-12 count as 0.
  double failure(std::uint32_t unknowns, std::uint32_t rows) {
    if (rows < unknowns) return 1;
    const std::uint32_t spare = rows - unknowns;
    if (unknowns < known_.size() && !known_[unknowns].empty()) {
      const std::vector<float>& known = known_[unknowns];
      if (const float failure = known[std::min<std::size_t>(spare, known.size() - 1)];
          failure >= 0) {
        return failure;
      }
    }
    return look_up(unknowns, spare);
  }

 private:
  // What the bound needs to know of a vector with w entries that are not zero.
  struct Weight {
    double log_factorial = 0;  // Of w.
    double log_vectors = 0;    // (q - 1)^(w - 1): those on one support, up to a factor.
    double log_killed = 0;     // The chance that a row is orthogonal to it.
    double touched = 0;        // The chance that such a row meets its support.
    double log_touched = 0;
    double log_untouched = 0;
  };

  double look_up(std::uint32_t unknowns, std::uint32_t spare);
  double work_out(std::uint32_t unknowns, std::uint32_t spare);
  double row_by_row(std::uint32_t unknowns, std::uint32_t spare) const;
  double over_circuits(std::uint32_t unknowns, std::uint32_t rows);
  void extend_weights(std::uint32_t most);
  double log_choose(std::uint32_t n, std::uint32_t k) const;

  double order_;
  double density_;
  // The most that any one value of a coefficient is likely.
  double likeliest_;
  std::vector<Weight> weights_;
  // By unknowns and spare rows, up to where more make no difference. Negative: not yet known.
  std::vector<std::vector<float>> known_;
};

}  // namespace layercast::inline coding
