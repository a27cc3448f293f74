#include "results/tally/share.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace layercast::inline results {
namespace {

// The normal distribution's 97.5% point.
constexpr double kZ = 1.959964;

// How many times larger than the clumps of misses that a run has met the next may be.
constexpr double kUnseenClump = 2;

// The same point of Student's t. Past the table, Abramowitz and Stegun's series 26.7.5.
double student_t(std::uint64_t degrees) {
  constexpr std::array kFirst{12.706, 4.303, 3.182, 2.776};
  if (degrees <= kFirst.size()) return kFirst[degrees - 1];
  const auto n = static_cast<double>(degrees);
  return kZ + (2.3723 + (2.8225 + 2.5559 / n) / n) / n;
}

// Wilson's limits, where `weight` is z^2 over the number of outcomes.
ShareInterval wilson(double p, double weight) {
  const double centre = (p + weight / 2) / (1 + weight);
  const double reach = std::sqrt(weight * p * (1 - p) + weight * weight / 4) / (1 + weight);
  return {std::clamp(centre - reach, 0.0, p), p == 1 ? 1 : std::clamp(centre + reach, p, 1.0)};
}

// Wilson's upper limit is too low after one, two or three independent misses (Brown, Cai and
// DasGupta, 2001). Half a miss less gives about the Poisson limit there, and is phased out by six.
double upper_limit_for_few_misses(double p, double weight) {
  constexpr double kFew = 3;
  const double one_miss = weight / (kZ * kZ);
  const double correction = std::clamp(2 - (1 - p) / one_miss / kFew, 0.0, 1.0) / 2;
  return wilson(std::min(p + correction * one_miss, 1.0), weight).high;
}

// How far the true share may lie below p if the misses beyond those seen come in clumps: the d for
// which d^2 = t^2 variance + weight d (p - d) / p, where `weight` is z^2 times a clump's share of
// the outcomes. With no miss seen, that is Wilson's limit for whole clumps.
double clumped_reach(double p, double scaled_variance, double weight) {
  const double a = 1 + weight / p;
  return (weight + std::sqrt(weight * weight + 4 * a * scaled_variance)) / (2 * a);
}

}  // namespace

std::optional<double> share_of(std::uint64_t part, std::uint64_t whole) {
  if (whole == 0) return std::nullopt;
  return static_cast<double>(part) / static_cast<double>(whole);
}

void ShareSample::Clusters::add(double its_missed, double its_present) {
  if (its_present == 0) return;
  ++count;
  present += its_present;
  missed += its_missed;
  present_squared += its_present * its_present;
  missed_squared += its_missed * its_missed;
  missed_by_present += its_missed * its_present;
}

double ShareSample::Clusters::variance() const {
  if (count < 2) return 0;
  const double q = missed / present;
  const auto n = static_cast<double>(count);
  const double scatter = missed_squared - 2 * q * missed_by_present + q * q * present_squared;
  return std::max(scatter, 0.0) * n / (n - 1);
}

void ShareSample::add_segment(std::uint64_t reached, std::uint64_t present) {
  for (Clusters* clusters : {&segments_, &batch_, &uncut_batch_}) {
    clusters->add(static_cast<double>(present - reached), static_cast<double>(present));
  }
  if (batch_.count == correlation_.batch_segments) {
    ++whole_in_period_;
    close_batch();
  }
  if (uncut_batch_.count == correlation_.batch_segments) {
    uncut_.add(uncut_batch_.missed, uncut_batch_.present);
    uncut_batch_ = {};
  }
}

void ShareSample::add_phone(std::uint64_t reached, std::uint64_t present) {
  if (!correlation_.within_phones) return;
  phones_.add(static_cast<double>(present - reached), static_cast<double>(present));
}

void ShareSample::close_batch() {
  period_.add(batch_.missed, batch_.present);
  batch_ = {};
}

void ShareSample::begin_period() {
  close_batch();
  variance_in_time_ += period_.variance();
  if (period_.count > 0) degrees_in_time_ += period_.count - 1;
  if (whole_in_period_ > 0) whole_degrees_ += whole_in_period_ - 1;
  period_ = {};
  whole_in_period_ = 0;
}

void ShareSample::close_run() {
  begin_period();
  // Every whole batch but one is a degree of freedom, if the run has one period.
  const bool is_cut_up = correlation_.batch_segments > 1 && 2 * whole_degrees_ + 1 < uncut_.count;
  uncut_.add(uncut_batch_.missed, uncut_batch_.present);
  if (!is_cut_up) return;
  variance_in_time_ = std::max(variance_in_time_, uncut_.variance());
  degrees_in_time_ = uncut_.count - 1;
}

std::optional<ShareInterval> ShareSample::interval(Unmet unmet) const {
  if (segments_.count < 2) return std::nullopt;
  ShareSample closed = *this;
  closed.close_run();
  return closed.interval_of_closed(unmet);
}

ShareInterval ShareSample::interval_of_closed(Unmet unmet) const {
  const double outcomes = segments_.present;
  const double p = (outcomes - segments_.missed) / outcomes;
  // Variances are of the number of misses. What both ways of clustering hold counts once.
  const double binomial = p * segments_.missed;
  const double in_time = std::max(variance_in_time_, binomial);
  const double in_both = correlation_.batches_hold_own_fades ? in_time : binomial;
  const double in_phones = std::max(phones_.variance() - in_both, 0.0);
  const double design_effect = binomial > 0 ? (in_time + in_phones) / binomial : 1;

  // Each part is scaled by the t of its own clusters (Cochran and Cox).
  const auto t_squared = [](std::uint64_t degrees) {
    return std::pow(student_t(std::max<std::uint64_t>(degrees, 1)), 2);
  };
  const double from_phones = in_phones > 0 ? in_phones / (in_time + in_phones) : 0;
  const auto degrees = static_cast<std::uint64_t>(correlation_.effective_share *
                                                  static_cast<double>(degrees_in_time_));
  const double scale = std::lerp(t_squared(degrees),
                                 from_phones > 0 ? t_squared(phones_.count - 1) : 0, from_phones);
  const double weight = scale * design_effect / outcomes;

  ShareInterval interval = wilson(p, weight);
  if (correlation_.within_phones) interval.high = upper_limit_for_few_misses(p, weight);
  const double segments = correlation_.effective_share * static_cast<double>(segments_.count);
  const double unshown = kZ * std::sqrt(unmet.scatter) / segments;
  if (unshown > 0) {
    interval.low = std::max(p - std::hypot(p - interval.low, unshown), 0.0);
    interval.high = std::min(p + std::hypot(interval.high - p, unshown), 1.0);
  }
  if (p == 0) return interval;
  // `clump` is a share of the outcomes.
  const auto allow_for = [&](double clump, double scaled_variance) {
    const double reach = clumped_reach(p, scaled_variance, kZ * kZ * clump);
    interval.low = std::clamp(p - reach, 0.0, interval.low);
  };
  if (correlation_.unseen_segments > 0) {
    // A brief fade can cost far more outcomes than it takes air time. The clumps seen show that.
    const double seen = binomial > 0 ? in_time / binomial / outcomes : 0;
    allow_for(std::max(correlation_.unseen_segments / segments, kUnseenClump * seen),
              weight * p * (1 - p));
  }
  if (unmet.clump > 0) allow_for(unmet.clump / segments, weight * p * (1 - p));
  if (unmet.variance > 0)
    allow_for(1 / outcomes, kZ * kZ / outcomes * (p * (1 - p) + unmet.variance));
  return interval;
}

}  // namespace layercast::inline results
