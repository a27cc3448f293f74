#include "core/channel/radio/packet_quantiles.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "core/base/portable_math.h"
#include "core/channel/radio/fading_process.h"

namespace layercast::inline channel {
namespace {

// All the Gaussian numbers of one packet: the paths at each knot, and then each slot's dither.
using Draw = std::vector<Phasor<float>>;

// The BLER curve's factor, by the real part of a Gaussian number.
class Dithers {
 public:
  Dithers(double blur, double rarest) {
    std::array<double, std::size_t{2} * kSide> chances{};
    double all = 0;
    for (double steps = 0.5 - kSide; double& chance : chances) {
      all += chance = portable_exp(-steps * steps / (kStepsInOne * kStepsInOne));
      ++steps;
    }
    double below = 0;
    for (std::size_t at = 0; at < kSide; below += chances[at++]) {
      const double factor = dither_at(std::max((below + chances[at] / 2) / all, rarest), blur);
      factors_[at] = static_cast<float>(factor);
      factors_[2 * kSide - 1 - at] = static_cast<float>(1 / factor);
    }
  }

  float at(Phasor<float> number) const {
    return factors_[std::clamp(static_cast<int>(number.re * kStepsInOne + kSide), 0,
                               2 * kSide - 1)];
  }

 private:
  static constexpr int kStepsInOne = 64;
  static constexpr int kSide = 5 * kStepsInOne;

  std::array<float, std::size_t{2} * kSide> factors_{};
};

// The power is worked out at knots, which are slots so close together that it runs straight
// between.
class Packet {
 public:
  Packet(const PowerOfPaths& power, std::span<const double> periods)
      : power_(power), periods_(periods), dithers_(power.blur, power.rarest_dither) {
    constexpr double kStraightPeriods = 1.0 / 48;
    for (std::size_t slot = 1; slot < periods.size(); ++slot) {
      if (slot + 1 == periods.size() ||
          periods[slot + 1] - periods[knots_.back()] > kStraightPeriods)
        knots_.push_back(slot);
    }
  }

  void draw(Random& random, Draw& numbers) const {
    const float scale = static_cast<float>(1 / std::sqrt(kKeptByLine)) / kTapeUnit;
    numbers.resize(knots_.size() * power_.paths + periods_.size());
    const double fraction = random.uniform();
    const Random starts = random.fork(random.next());
    auto next = numbers.begin();
    for (const std::size_t slot : knots_) {
      const double points = fraction + periods_[slot] * kPointsInPeriod;
      const auto whole = static_cast<std::uint64_t>(points);
      const auto along = static_cast<float>(points - static_cast<double>(whole));
      Random start = starts;
      for (std::size_t path = 0; path < power_.paths; ++path) {
        const std::uint64_t point = start.below(kTapePoints) + whole;
        *next++ = read(point) * (scale * (1 - along)) + read(point + 1) * (scale * along);
      }
    }
    while (next != numbers.end()) *next++ = read(random.below(kTapePoints)) * (1 / kTapeUnit);
  }

  float least_power(const Draw& numbers) const {
    const std::span<const Phasor<float>> all = numbers;
    const std::span<const Phasor<float>> errors = all.last(periods_.size());
    float before = power_.power_of(all.first(power_.paths));
    float least = before * dithers_.at(errors.front());
    for (std::size_t knot = 1; knot < knots_.size(); ++knot) {
      const float now = power_.power_of(all.subspan(knot * power_.paths, power_.paths));
      const double from = periods_[knots_[knot - 1]];
      for (std::size_t slot = knots_[knot - 1] + 1; slot <= knots_[knot]; ++slot) {
        const auto along =
            static_cast<float>((periods_[slot] - from) / (periods_[knots_[knot]] - from));
        least = std::min(least, (before + along * (now - before)) * dithers_.at(errors[slot]));
      }
      before = now;
    }
    return least;
  }

 private:
  Phasor<float> read(std::uint64_t place) const {
    const TapePoint point = tape_[place % kTapePoints];
    return Phasor<float>{static_cast<float>(static_cast<std::int32_t>(point << 16)),
                         static_cast<float>(static_cast<std::int32_t>(point))} *
           0x1p-16F;
  }

  const PowerOfPaths& power_;
  std::span<const double> periods_;
  Dithers dithers_;
  std::vector<std::size_t> knots_{0};
  std::span<const TapePoint> tape_ = clarke_tape<1>();
};

// The powers of a sample, and its weakest draws.
class Stage {
 public:
  explicit Stage(std::size_t kept) : draws_(kept) {}

  void add(float power, const Draw& draw) {
    powers_.push_back(power);
    if (weakest_.size() < draws_.size()) {
      weakest_.emplace_back(power, weakest_.size());
    } else if (power < bound()) {
      std::ranges::pop_heap(weakest_);
      weakest_.back().first = power;
    } else {
      return;
    }
    draws_[weakest_.back().second] = draw;
    std::ranges::push_heap(weakest_);
  }

  // Of the tail that is kept.
  float bound() const { return weakest_.front().first; }
  double share() const {
    return static_cast<double>(draws_.size()) / static_cast<double>(powers_.size());
  }

  // A sample of that tail. The steps (Cotter and others, 2013) shrink or grow until two in five
  // stay in it.
  Stage deeper(const Packet& packet, Random& random, float& stride) const {
    constexpr int kSteps = 8;
    constexpr float kOnStaying = 1.003F;
    constexpr float kOnLeaving = 0.998F;
    std::vector<float> powers(draws_.size());
    for (const auto& [power, index] : weakest_) powers[index] = power;
    Stage next(draws_.size());
    Draw now;
    Draw tried;
    for (std::size_t index = 0; index < draws_.size(); ++index) {
      now = draws_[index];
      float power = powers[index];
      const float fresh = stride;
      const float kept = std::sqrt(1 - fresh * fresh);
      for (int step = 0; step < kSteps; ++step) {
        packet.draw(random, tried);
        for (std::size_t at = 0; at < now.size(); ++at)
          tried[at] = now[at] * kept + tried[at] * fresh;
        const float found = packet.least_power(tried);
        stride = std::min(stride * (found <= bound() ? kOnStaying : kOnLeaving), 1.0F);
        if (found <= bound()) {
          power = found;
          std::swap(now, tried);
        }
        next.add(power, now);
      }
    }
    return next;
  }

  float quantile(double share) {
    const auto at =
        powers_.begin() + static_cast<std::ptrdiff_t>(share * static_cast<double>(powers_.size()));
    std::ranges::nth_element(powers_, at);
    return *at;
  }

 private:
  std::vector<float> powers_;
  // A heap of powers, each with its place among the draws.
  std::vector<std::pair<float, std::size_t>> weakest_;
  std::vector<Draw> draws_;
};

// As a run stores it.
double rounded_db(float power) {
  constexpr double kPartsOfDb = 1000;
  constexpr double kLeast = 1e-8;
  const double db = 10 * portable_log(std::max<double>(power, kLeast)) / std::numbers::ln10;
  return std::round(kPartsOfDb * db) / kPartsOfDb;
}

}  // namespace

std::vector<double> packet_quantiles(const PowerOfPaths& power, std::span<const double> periods,
                                     QuantileSampling sampling) {
  constexpr std::size_t kPlainDraws = 1 << 15;
  constexpr std::size_t kKept = 1 << 10;
  constexpr double kHighestLogOdds = 7;
  constexpr double kStep = 0.5;
  // The last stage is read this far down before another is worth its draws.
  constexpr double kDeepEnough = 1e-5;

  const Packet packet(power, periods);
  Random random(Stream::kRadioLink, {kPlainDraws, power.paths});
  Stage stage(sampling.effort * kKept);
  Draw draw;
  for (std::size_t count = 0; count < sampling.effort * kPlainDraws; ++count) {
    packet.draw(random, draw);
    stage.add(packet.least_power(draw), draw);
  }
  std::vector<double> quantiles(kBandQuantiles);
  double chance_of_stage = 1;
  float stride = 0.5;
  double log_odds = kHighestLogOdds;
  for (auto db = quantiles.rbegin(); db != quantiles.rend(); ++db, log_odds -= kStep) {
    const double share = 1 / (1 + portable_exp(-log_odds));
    if (chance_of_stage > kDeepEnough && share < chance_of_stage * stage.share()) {
      chance_of_stage *= stage.share() * sampling.caution;
      stage = stage.deeper(packet, random, stride);
    }
    *db = rounded_db(stage.quantile(share / chance_of_stage));
  }
  return quantiles;
}

}  // namespace layercast::inline channel
