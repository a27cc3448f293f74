#pragma once

#include <limits>

#include "core/base/portable_math.h"

namespace layercast::inline planner {

// ln(sum of exp(term)), without overflow.
class LogSum {
 public:
  // `tag` is averaged with exp(term) as its weight.
  void add(double term, double tag = 0) {
    if (term > top_) {
      const double shrink = portable_exp(top_ - term);
      sum_ = sum_ * shrink + 1;
      tags_ = tags_ * shrink + tag;
      top_ = term;
    } else if (term > top_ - kIgnoredBelow) {
      const double weight = portable_exp(term - top_);
      sum_ += weight;
      tags_ += weight * tag;
    }
  }

  double value() const { return sum_ == 1 ? top_ : top_ + portable_log(sum_); }
  double mean_tag() const { return tags_ / sum_; }

 private:
  static constexpr double kIgnoredBelow = 20;

  double top_ = -std::numeric_limits<double>::infinity();
  double sum_ = 0;
  double tags_ = 0;
};

}  // namespace layercast::inline planner
