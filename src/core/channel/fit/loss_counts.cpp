#include "core/channel/fit/loss_counts.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "core/base/portable_math.h"

namespace layercast::inline channel {
namespace {

// The correlation of one packet's fate with the next one's.
double memory_of(const TimedBursts& model, Window window) {
  if (model.burst_ms == 0 || model.loss.worst == 1) return 0;
  return portable_exp(-window.ms / window.packets / (model.burst_ms * (1 - model.loss.worst)));
}

}  // namespace

// A window that slides on by one packet gains one fate and drops one. So the loop is cut into
// stretches, and a window slides along each. Their phases differ by the golden ratio, which no
// period in the trace can fall in step with.
LossCounts::LossCounts(const LossTrace& trace, double interval_ms, Window window)
    : chances_(window.packets + 1) {
  constexpr int kStretches = 256;
  constexpr double kFewestSlides = 1 << 10;
  constexpr double kMostSlides = 1 << 18;
  // Places in the loop are counted in the trace's packets, as fixed-point numbers.
  constexpr int kFractionBits = 32;
  const auto length = static_cast<double>(trace.packets());
  const std::uint64_t loop = std::uint64_t{trace.packets()} << kFractionBits;
  const auto fixed = [&](double place) {
    return static_cast<std::uint64_t>(std::ldexp(std::fmod(place, length), kFractionBits));
  };
  const double gap = window.ms / window.packets / interval_ms;
  const std::uint64_t step = fixed(gap);
  const auto take = [&](std::uint64_t& place) {
    const std::uint8_t lost = trace.lost()[place >> kFractionBits];
    place += place + step < loop ? step : step - loop;
    return lost;
  };
  const double per_stretch = length / kStretches / gap;
  const auto slides = static_cast<std::size_t>(
      std::min(std::ceil(per_stretch * std::ceil(kFewestSlides / per_stretch)), kMostSlides));

  std::vector<std::uint32_t> seen(chances_.size());
  for (int stretch = 0; stretch < kStretches; ++stretch) {
    std::uint64_t oldest =
        fixed(length * stretch / kStretches + std::fmod(stretch * std::numbers::phi, 1) * gap);
    std::uint64_t newest = oldest;
    std::uint32_t count = 0;
    for (std::uint32_t packet = 0; packet < window.packets; ++packet) count += take(newest);
    for (std::size_t slide = 0; slide < slides; ++slide) {
      ++seen[count];
      count += take(newest) - take(oldest);
    }
  }
  const auto windows = static_cast<double>(kStretches * slides);
  std::ranges::transform(seen, chances_.begin(),
                         [&](std::uint32_t times) { return times / windows; });
}

LossCounts::LossCounts(const TimedBursts& model, Window window) : chances_(window.packets + 1) {
  // Keeps the far tails out of the subnormal numbers, which are slow.
  constexpr double kFloor = 1e-100;
  const double loss = model.loss.worst;
  const double forgets = 1 - memory_of(model, window);
  const double to_bad = loss * forgets;
  const double to_good = (1 - loss) * forgets;
  // By the state that the next packet meets, and by the count so far: of packets lost in `good`,
  // and of packets received in `bad`. So a count stays in its place while the state does.
  std::vector<double> good(chances_.size());
  std::vector<double> bad(chances_.size());
  good[0] = 1 - loss;
  bad[0] = loss;
  for (std::uint32_t sent = 1; sent <= window.packets; ++sent) {
    for (std::uint32_t lost = 0; lost <= sent; ++lost) {
      const double was_good = good[lost];
      const double was_bad = bad[sent - lost];
      good[lost] = was_good * (1 - to_bad) + was_bad * to_good + kFloor;
      bad[sent - lost] = was_good * to_bad + was_bad * (1 - to_good) + kFloor;
    }
  }
  for (std::uint32_t lost = 0; lost <= window.packets; ++lost) {
    chances_[lost] = good[lost] + bad[window.packets - lost];
  }
}

double LossCounts::quantile(double share) const {
  std::size_t count = 0;
  for (double below = chances_[0]; below <= share && count + 1 < chances_.size();)
    below += chances_[++count];
  return static_cast<double>(count);
}

double LossCounts::share_above(std::uint32_t count) const {
  return std::accumulate(chances_.begin() + count + 1, chances_.end(), 0.0);
}

double LossCounts::variance() const {
  double mean = 0;
  double square = 0;
  for (std::uint32_t count = 0; count < chances_.size(); ++count) {
    mean += chances_[count] * count;
    square += chances_[count] * count * count;
  }
  return square - mean * mean;
}

std::vector<double> worst_shares_above(const LossTrace& trace, double interval_ms, Window window,
                                       double segment_ms) {
  // The offsets of a long trace differ less, so fewer of them will do.
  constexpr std::size_t kWindows = 1 << 17;
  const double frame = segment_ms / interval_ms;
  const double gap = window.ms / window.packets / interval_ms;
  const std::size_t length = trace.packets();
  const auto frames =
      std::min(static_cast<std::size_t>(static_cast<double>(length) / frame), kWindows);
  std::vector<double> worst(window.packets);
  for (std::uint32_t offset = 0; offset < kWindows / frames; ++offset) {
    const double phase = std::fmod(offset * std::numbers::phi, 1);
    std::vector<std::uint32_t> seen(window.packets + 1);
    for (std::uint32_t at = 0; at < frames; ++at) {
      std::uint32_t count = 0;
      for (std::uint32_t packet = 0; packet < window.packets; ++packet) {
        const auto place = static_cast<std::size_t>((at + phase) * frame + packet * gap);
        count += trace.lost()[place < length ? place : place % length];
      }
      ++seen[count];
    }
    double above = 0;
    for (std::uint32_t count = window.packets; count-- > 0;) {
      above += seen[count + 1];
      worst[count] = std::max(worst[count], above / static_cast<double>(frames));
    }
  }
  return worst;
}

double variance_of_losses(const TimedBursts& model, Window window) {
  const double memory = memory_of(model, window);
  double pairs = window.packets;
  double correlation = 1;
  for (std::uint32_t apart = 1; apart < window.packets; ++apart) {
    correlation *= memory;
    pairs += 2 * correlation * (window.packets - apart);
  }
  return model.loss.worst * (1 - model.loss.worst) * pairs;
}

}  // namespace layercast::inline channel
