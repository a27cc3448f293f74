#include "core/planner/promise_model.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "core/planner/bisection.h"
#include "core/planner/chance.h"
#include "core/planner/log_sum.h"

namespace layercast::inline planner {
namespace {

double log_norm(std::span<const double> log_hazards, double theta) {
  LogSum sum;
  for (const double term : log_hazards) sum.add(theta * term);
  return sum.value() / theta;
}

// The theta at which the hazards' norm is the joint hazard.
double theta_for(std::span<const double> log_hazards, double log_joint) {
  constexpr double kMostTheta = 12;
  constexpr int kHalvings = 9;
  return largest_for_which(1, kMostTheta, kHalvings, [&](double theta) {
    return log_norm(log_hazards, theta) > log_joint + kLeastChance;
  });
}

}  // namespace

PromiseModel::PromiseModel(std::span<const LayerCurve> curves, double failure) {
  std::vector<double> log_hazards;
  for (const LayerCurve& curve : curves) {
    terms_.push_back({curve});
    log_hazards.push_back(curve.log_hazard);
  }
  // A sample without any failure says less than the curves do.
  log_hazard_ = std::max(layercast::log_hazard(failure), std::ranges::max(log_hazards));
  const double common_theta = theta_for(log_hazards, log_hazard_);
  std::vector<Term*> likeliest_first;
  for (Term& term : terms_) likeliest_first.push_back(&term);
  std::ranges::stable_sort(likeliest_first, std::greater{},
                           [](const Term* term) { return term->curve.log_hazard; });

  // Each layer's share of the slope, by the chain rule through the nested norms.
  double so_far = likeliest_first.front()->curve.log_hazard;
  for (std::size_t next = 1; next < terms_.size(); ++next) {
    Term& term = *likeliest_first[next];
    const std::array pair{so_far, term.curve.log_hazard};
    const double joint = failure_for(so_far) + term.curve.alone.value_or(0) * failure_for(pair[1]);
    term.theta = term.curve.alone ? theta_for(pair, layercast::log_hazard(joint)) : common_theta;
    so_far = log_norm(pair, term.theta);
    term.log_share = term.theta * (pair[1] - so_far);
    for (std::size_t earlier = 0; earlier < next; ++earlier) {
      likeliest_first[earlier]->log_share += term.theta * (pair[0] - so_far);
    }
  }

  // The likeliest layer leans on the others as they do on it.
  LogSum others;
  for (const Term* term : std::span(likeliest_first).subspan(1)) {
    others.add(term->log_share, term->theta);
  }
  if (terms_.size() > 1) likeliest_first.front()->theta = others.mean_tag();

  LogSum shares;
  for (Term& term : terms_) shares.add(term.log_share -= portable_log(term.theta));
  for (Term& term : terms_) term.log_share -= shares.value();
  theta_ = portable_exp(-shares.value());
}

double PromiseModel::log_hazard(std::span<const double> growth) const {
  LogSum sum;
  for (const Term& term : terms_) sum.add(term.log_share - term.decay() * growth[term.curve.layer]);
  return log_hazard_ + sum.value() / theta_;
}

void PromiseModel::learn_from(const PromiseModel& earlier, std::span<const double> growth) {
  // A smaller change is mostly that of the interleaving, and a larger one leaves the curve.
  constexpr double kLeastChange = 0.08;
  constexpr double kMostChange = 1.2;
  for (std::size_t index = 0; index < terms_.size(); ++index) {
    Term& term = terms_[index];
    const Term& before = earlier.terms_[index];
    const double fall = before.curve.log_hazard - term.curve.log_hazard;
    const double grown = growth[term.curve.layer];
    if (grown == 0 || std::abs(fall) < kLeastChange) {
      term.slope_is_secant = before.slope_is_secant;
      if (before.slope_is_secant) term.curve.elasticity = before.curve.elasticity;
    } else if (std::abs(fall) < kMostChange && fall * grown > 0) {
      term.slope_is_secant = true;
      term.curve.elasticity = fall / grown;
    }
  }
}

}  // namespace layercast::inline planner
