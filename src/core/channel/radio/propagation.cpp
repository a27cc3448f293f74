#include "core/channel/radio/propagation.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <mutex>
#include <numbers>

#include "core/base/portable_math.h"
#include "core/channel/radio/fading_chain.h"
#include "core/channel/radio/outage.h"
#include "core/channel/radio/wideband.h"

namespace layercast::inline channel {
namespace {

// The tables' margins, on either side of 0.
constexpr double kGridDb = 0.1;
constexpr int kGridSteps = 800;

double from_db(double db) { return portable_exp(db * std::numbers::ln10 / 10); }

// The inverse of the distribution of a drift's steps.
class GaussianSteps {
 public:
  GaussianSteps() {
    double sum = 0;
    for (int step = -SlowDrift::kMostSteps; double& chance : up_to_) {
      const double deviations = 1.0 * step++ / SlowDrift::kStepsInDeviation;
      chance = sum += portable_exp(-deviations * deviations / 2);
    }
    for (double& chance : up_to_) chance /= sum;
    for (int part = 0; part < kParts; ++part) {
      first_in_[part] =
          static_cast<int>(std::ranges::upper_bound(up_to_, 1.0 * part / kParts) - up_to_.begin());
    }
  }

  int at(double share) const {
    int index = first_in_[static_cast<int>(share * kParts)];
    while (up_to_[index] <= share) ++index;
    return index - SlowDrift::kMostSteps;
  }

 private:
  static constexpr int kParts = 2048;

  std::array<double, 2 * SlowDrift::kMostSteps + 1> up_to_{};
  std::array<int, kParts> first_in_{};
};

// Takes a threshold, as a share of the mean power, to the level below which the stand-in's power
// lies just as often as the band's effective one lies below that threshold.
class LevelMap {
 public:
  LevelMap() = default;
  // From sorted samples. Beyond what they show, the ratio stays.
  LevelMap(std::span<const float> effective, std::span<const float> stand_in) {
    constexpr int kKnots = 14;
    constexpr double kStep = 0.5;
    for (int knot = -kKnots; knot <= kKnots; ++knot) {
      const double share = 1 / (1 + portable_exp(-knot * kStep));
      const auto quantile = [&](std::span<const float> sample) {
        return sample[static_cast<std::size_t>(share * static_cast<double>(sample.size()))];
      };
      thresholds_.push_back(quantile(effective));
      ratios_.push_back(quantile(stand_in) / thresholds_.back());
    }
  }

  double level_for(double threshold) const {
    // For what the stand-in and the samples get wrong. See journal/decisions/true-fading.md.
    constexpr double kAllowance = 1.015;
    if (ratios_.empty()) return threshold;
    threshold *= kAllowance;
    const std::size_t above =
        std::ranges::upper_bound(thresholds_, threshold) - thresholds_.begin();
    if (above == 0 || above == ratios_.size())
      return threshold * (above == 0 ? ratios_.front() : ratios_.back());
    const double along =
        (threshold - thresholds_[above - 1]) / (thresholds_[above] - thresholds_[above - 1]);
    return std::lerp(thresholds_[above - 1] * ratios_[above - 1],
                     thresholds_[above] * ratios_[above], along);
  }

 private:
  std::vector<double> thresholds_;
  std::vector<double> ratios_;
};

// For each of the tables' margins, the mean of `loss_at` over a Gaussian offset.
std::vector<double> over_drift(double deviation_db, const auto& loss_at) {
  constexpr double kDeviations = 5;
  const auto reach = static_cast<int>(kDeviations * deviation_db / kGridDb);
  std::vector<double> weights;
  double all = 0;
  for (int step = -reach; step <= reach; ++step) {
    const double deviations = reach > 0 ? step * kGridDb / deviation_db : 0;
    all += weights.emplace_back(portable_exp(-deviations * deviations / 2));
  }
  std::vector<double> losses;
  for (int step = -kGridSteps - reach; step <= kGridSteps + reach; ++step)
    losses.push_back(loss_at(step * kGridDb));
  std::vector<double> means;
  for (std::size_t first = 0; first + weights.size() <= losses.size(); ++first) {
    double sum = 0;
    for (std::size_t at = 0; at < weights.size(); ++at) sum += weights[at] * losses[first + at];
    means.push_back(sum / all);
  }
  return means;
}

// Many groups have the same fading, whose samples take up to a tenth of a second.
template <typename Key>
auto made_once_for(const Key& key, const auto& make) {
  static std::mutex mutex;
  static std::map<Key, std::weak_ptr<typename decltype(make())::element_type>> known;
  const std::lock_guard lock(mutex);
  std::erase_if(known, [](const auto& entry) { return entry.second.expired(); });
  auto value = known[key].lock();
  if (!value) known[key] = value = make();
  return value;
}

}  // namespace

struct Propagation::InMode {
  LevelMap levels;
  std::vector<double> mean_losses;
};

int SlowDrift::draw_step(Random& random) {
  static const GaussianSteps steps;
  return steps.at(random.uniform());
}

double unfaded_loss(double margin_db) {
  constexpr double kNever = 1e-9;
  const double loss = 1 / (1 + 9 * portable_exp(portable_log(9) * margin_db / kToHalfDb));
  return std::min(loss, 1 - loss) < kNever ? std::floor(loss + 0.5) : loss;
}

Propagation::Propagation(std::optional<Fading> fading, SlowDrift drift, Antennas antennas,
                         std::span<const double> code_rates)
    : fading_(fading), drift_(drift), antennas_(antennas) {
  constexpr std::size_t kPowers = 1 << 17;
  constexpr std::size_t kBands = 1 << 15;
  if (!fading && !drifts()) return;
  process_ = std::make_shared<const FadingProcess>(fading ? process_of(*fading, antennas)
                                                          : FadingProcess({}, 0, 1));
  const bool is_wide = fading && fading->profile != DelayProfile::kFlat;
  std::vector<float> powers;
  for (std::size_t mode = 0; mode < (is_wide ? code_rates.size() : 1); ++mode) {
    const double code_rate = is_wide ? code_rates[mode] : 0;
    Fading at_any_speed = fading.value_or(Fading{.rician_k = HUGE_VAL});
    at_any_speed.doppler_hz = 0;
    const auto make = [&] {
      InMode its;
      if (is_wide) {
        if (powers.empty()) powers = process_->sorted_sample(kPowers);
        its.levels = {effective_powers(*fading, antennas, code_rate, kBands), powers};
      }
      // The dither is nearly Gaussian in dB too.
      const double dither_db = fading ? process_->dither_db() : 0;
      const double deviation_db =
          std::sqrt(drift.deviation_db * drift.deviation_db + dither_db * dither_db);
      its.mean_losses = over_drift(deviation_db, [&](double margin_db) {
        if (!fading) return unfaded_loss(margin_db);
        return outage(process_->branches(), its.levels.level_for(from_db(-margin_db - kToHalfDb)));
      });
      return std::make_shared<const InMode>(std::move(its));
    };
    modes_.push_back(
        made_once_for(std::tuple(at_any_speed, antennas, code_rate, drift.deviation_db), make));
  }
}

Propagation Propagation::with_chain(std::optional<Fading> fading, SlowDrift drift) {
  Propagation propagation(fading, drift);
  propagation.has_chain_ = true;
  if (fading && propagation.drifts()) {
    const auto loss_at = [&](double margin_db) {
      return fading_chain(*fading, margin_db).bad_share;
    };
    propagation.modes_ = {std::make_shared<const InMode>(
        InMode{.mean_losses = over_drift(drift.deviation_db, loss_at)})};
  }
  return propagation;
}

const Propagation::InMode& Propagation::in_mode(std::size_t mode) const {
  return *modes_[std::min(mode, modes_.size() - 1)];
}

double Propagation::gain_db() const {
  return antennas_.each_has_the_sinr ? 10 * portable_log(antennas_.count) / std::numbers::ln10 : 0;
}

float Propagation::level_at(double margin_db, std::size_t mode) const {
  constexpr double kFarDb = 200;
  return static_cast<float>(
      in_mode(mode).levels.level_for(from_db(std::clamp(-margin_db - kToHalfDb, -kFarDb, kFarDb))));
}

double Propagation::mean_loss_at(double margin_db, std::size_t mode) const {
  if (!process_) return unfaded_loss(margin_db);
  if (has_chain_ && fading_ && !drifts()) return fading_chain(*fading_, margin_db).bad_share;
  const std::vector<double>& losses = in_mode(mode).mean_losses;
  const double place = std::clamp(margin_db / kGridDb + kGridSteps, 0.0, 2.0 * kGridSteps);
  const std::size_t below = std::min(static_cast<std::size_t>(place), losses.size() - 2);
  return std::lerp(losses[below], losses[below + 1], place - static_cast<double>(below));
}

}  // namespace layercast::inline channel
