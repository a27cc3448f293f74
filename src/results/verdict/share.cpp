#include "results/verdict/share.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace layercast::inline results {
namespace {

// The normal distribution's 97.5% point.
constexpr double kZ = 1.959964;

// The same point of Student's t. Past the table, Abramowitz and Stegun's series 26.7.5.
double student_t(std::uint64_t degrees) {
  constexpr std::array kFirst{12.706, 4.303, 3.182, 2.776};
  if (degrees <= kFirst.size()) return kFirst[degrees - 1];
  const auto n = static_cast<double>(degrees);
  return kZ + (2.3723 + (2.8225 + 2.5559 / n) / n) / n;
}

}  // namespace

std::optional<double> share_of(std::uint64_t part, std::uint64_t whole) {
  if (whole == 0) return std::nullopt;
  return static_cast<double>(part) / static_cast<double>(whole);
}

void SegmentSample::add(std::uint64_t reached, std::uint64_t present) {
  if (present == 0) return;
  const auto all = static_cast<double>(present);
  const auto missed = static_cast<double>(present - reached);
  ++segments_;
  present_ += all;
  missed_ += missed;
  present_squared_ += all * all;
  missed_squared_ += missed * missed;
  missed_by_present_ += missed * all;
}

std::optional<ShareInterval> SegmentSample::interval() const {
  if (segments_ < 2) return std::nullopt;
  const double q = missed_ / present_;
  const double p = (present_ - missed_) / present_;
  const auto segments = static_cast<double>(segments_);
  const double scatter = missed_squared_ - 2 * q * missed_by_present_ + q * q * present_squared_;
  const double variance = scatter * segments / (segments - 1) / (present_ * present_);
  const double effective = variance > 0 ? std::min(p * q / variance, present_) : present_;

  // Wilson's z^2 / n, where n is the effective number times (z/t)^2.
  const double weight = std::pow(student_t(segments_ - 1), 2) / effective;
  const double centre = (p + weight / 2) / (1 + weight);
  const double reach = std::sqrt(weight * p * q + weight * weight / 4) / (1 + weight);
  return ShareInterval{std::clamp(centre - reach, 0.0, p),
                       q == 0 ? 1 : std::clamp(centre + reach, p, 1.0)};
}

}  // namespace layercast::inline results
