#include "core/channel/radio/propagation.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <mutex>
#include <numbers>
#include <span>

#include "core/base/error.h"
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
  // Beyond these quantiles, the ratio stays.
  LevelMap(std::span<const double> effective_db, std::span<const double> stand_in_db) {
    for (std::size_t at = 0; at < effective_db.size(); ++at) {
      thresholds_.push_back(from_db(effective_db[at]));
      ratios_.push_back(from_db(stand_in_db[at] - effective_db[at]));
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

// Many groups have the same fading, whose samples take a tenth of a second or more.
template <typename Value, typename Key>
std::shared_ptr<Value> shared_by(const Key& key, const auto&... arguments) {
  static std::mutex mutex;
  static std::map<Key, std::weak_ptr<Value>> known;
  const std::lock_guard lock(mutex);
  std::erase_if(known, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Value> value = known[key].lock();
  if (!value) known[key] = value = std::make_shared<Value>(arguments...);
  return value;
}

}  // namespace

// Each has an entry for each mode under a delay profile, and else one for all.
struct Propagation::Levels {
  explicit Levels(BandQuantiles its) : quantiles(std::move(its)) {
    for (std::size_t row = 1; row < quantiles.size(); ++row)
      maps.emplace_back(quantiles[row], quantiles.front());
    if (maps.empty()) maps.emplace_back();
  }

  double level_at(double margin_db, std::size_t mode) const {
    constexpr double kFarDb = 200;
    return maps[std::min(mode, maps.size() - 1)].level_for(
        from_db(std::clamp(-margin_db - kToHalfDb, -kFarDb, kFarDb)));
  }

  BandQuantiles quantiles;
  std::vector<LevelMap> maps;
};

struct Propagation::Tables {
  explicit Tables(std::size_t modes) : mean_losses(modes) {}

  MadeOnce<Levels> levels;
  std::vector<MadeOnce<std::vector<double>>> mean_losses;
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
                         std::vector<double> code_rates, BandQuantiles known, double spacing_khz,
                         PacketSpan span)
    : fading_(fading),
      drift_(drift),
      antennas_(antennas),
      code_rates_(std::move(code_rates)),
      known_(std::move(known)),
      spacing_khz_(spacing_khz),
      span_(std::move(span)) {
  if (!varies()) return;
  ensure(!is_wide() || !code_rates_.empty());
  Fading its = fading.value_or(Fading{.rician_k = HUGE_VAL});
  process_ = shared_by<MadeOnce<FadingProcess>>(std::tuple(its, antennas));
  const std::vector<double> later_ms = is_wide() ? span_.later_ms : std::vector<double>();
  if (later_ms.empty()) its.doppler_hz = 0;
  tables_ = shared_by<Tables>(
      std::tuple(its, antennas, code_rates_, drift.deviation_db, known_, later_ms),
      is_wide() ? code_rates_.size() : 1);
  if (!known_.empty()) tables_->levels.get([&] { return Levels(known_); });
}

Propagation Propagation::with_chain(std::optional<Fading> fading, SlowDrift drift) {
  Propagation propagation(fading, drift);
  propagation.has_chain_ = true;
  propagation.tables_ = std::make_shared<Tables>(1);
  return propagation;
}

std::shared_ptr<const Propagation> Propagation::under(DelayProfile profile,
                                                      const Antennas& antennas) const {
  std::optional<Fading> fading = fading_;
  if (fading) fading->profile = profile;
  return std::make_shared<const Propagation>(fading, drift_, antennas, code_rates_, BandQuantiles(),
                                             spacing_khz_, span_);
}

std::shared_ptr<const Propagation> Propagation::in_packets_of(const PacketSpan& span) const {
  if (span.later_ms == span_.later_ms) return std::make_shared<const Propagation>(*this);
  return std::make_shared<const Propagation>(fading_, drift_, antennas_, code_rates_,
                                             span_.is_single() ? known_ : BandQuantiles(),
                                             spacing_khz_, span);
}

// Under Clarke's spectrum a subcarrier leaks at most (pi f / spacing)^2 / 6 of its scattered power
// (Li and Cimini, 2001). That acts as more noise, which combining lowers as far as the antennas
// differ. See journal/decisions/true-fading.md.
double Propagation::received_db(double seat_db) const {
  const auto to_db = [](double factor) { return 10 * portable_log(factor) / std::numbers::ln10; };
  const double count = antennas_.count;
  const double combined_db = seat_db + (antennas_.each_has_the_sinr ? to_db(count) : 0);
  if (!fading_ || spacing_khz_ == 0) return combined_db;
  constexpr double kMostLeak = 0.99;
  const double turn = std::numbers::pi * fading_->doppler_hz / (1000 * spacing_khz_);
  const double leak = std::min(turn * turn / 6, kMostLeak) / (1 + fading_->rician_k);
  const double alike = (1 + (count - 1) * antennas_.correlation) / count;
  return combined_db + to_db((1 - leak) / (1 + leak * alike * from_db(combined_db)));
}

const FadingProcess& Propagation::process() const {
  return process_->get(
      [&] { return fading_ ? process_of(*fading_, antennas_) : FadingProcess({}, 0, 1); });
}

const Propagation::Levels& Propagation::levels() const {
  return tables_->levels.get([&] {
    return Levels(fading_ && is_wide()
                      ? channel::band_quantiles(*fading_, antennas_, code_rates_, span_)
                      : BandQuantiles());
  });
}

const BandQuantiles& Propagation::band_quantiles() const { return levels().quantiles; }

float Propagation::level_at(double margin_db, std::size_t mode) const {
  return static_cast<float>(levels().level_at(margin_db, mode));
}

std::vector<double> Propagation::mean_losses(std::size_t mode) const {
  if (!fading_) return over_drift(drift_.deviation_db, unfaded_loss);
  if (has_chain_) {
    return over_drift(drift_.deviation_db, [fading = *fading_](double margin_db) {
      return fading_chain(fading, margin_db).bad_share;
    });
  }
  // The dither is nearly Gaussian in dB too.
  const double dither_db = process().dither_db();
  return over_drift(std::sqrt(drift_.deviation_db * drift_.deviation_db + dither_db * dither_db),
                    [&](double margin_db) {
                      return outage(process().branches(), levels().level_at(margin_db, mode));
                    });
}

double Propagation::mean_loss_at(double margin_db, std::size_t mode) const {
  if (!varies()) return unfaded_loss(margin_db);
  if (has_chain_ && fading_ && !drifts()) return fading_chain(*fading_, margin_db).bad_share;
  mode = std::min(mode, tables_->mean_losses.size() - 1);
  const std::vector<double>& losses =
      tables_->mean_losses[mode].get([&] { return mean_losses(mode); });
  const double place = std::clamp(margin_db / kGridDb + kGridSteps, 0.0, 2.0 * kGridSteps);
  const std::size_t below = std::min(static_cast<std::size_t>(place), losses.size() - 2);
  return std::lerp(losses[below], losses[below + 1], place - static_cast<double>(below));
}

void Propagation::prepare() const {
  if (!varies() || has_chain_) return;
  clarke_tape<1>();
  process();
  levels();
}

}  // namespace layercast::inline channel
