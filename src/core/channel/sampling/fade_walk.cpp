#include "core/channel/sampling/fade_walk.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace layercast::inline channel {
namespace {

using Clock = TwoStateChain::Clock;

// A stretch is a frame, or so long that the chain forgets this many times in it.
constexpr double kFewestForgettings = 2;

// By clock: drawing a stay costs as much as drawing this many slots a word at a time.
constexpr std::array kSlotsPerStay{16.0, 32.0, 8.0};

// Longer than any run, in any unit, and far from overflow.
constexpr double kForever = 1e30;

bool is_odd(double step) { return (static_cast<std::int64_t>(step) & 1) != 0; }

// The state of an alternating chain is inverted at odd steps, so that it too stays as it is until
// it forgets.
class FadeWalk {
 public:
  FadeWalk(const TwoStateChain& chain, const FrameTiming& frame, const Random& random)
      : chain_(chain),
        random_(random),
        remembers_(std::min(1 / chain.forget_rate, kForever)),
        stretch_(std::max(chain.units_in(frame.slots, frame.segment_ms),
                          kFewestForgettings * remembers_)),
        mean_stay_{remembers_ / chain.bad_share, remembers_ / (1 - chain.bad_share)} {}

  // Calls `fade(begin, end)` for the chain's bad times, in order, until it has covered those from
  // `from` to `to`. Some may lie outside.
  void walk(double from, double to, const auto& fade) const {
    auto index = static_cast<std::int64_t>(from / stretch_);
    for (bool bad = state_before(index); start_of(index) <= to; ++index) {
      Stretch stretch = draw_stretch(index);
      double time = start_of(index);
      for (const double stop = std::min(stretch.last_forgets, to + 1); time < stop;) {
        const double stay =
            quick_exponential(stretch.random) * (chain_.alternates ? remembers_ : mean_stay_[bad]);
        const double end = std::min(time + stay, stop);
        if (bad) fade(time, end);
        time = end;
        bad = chain_.alternates ? redraw(stretch.random, time) : !bad;
      }
      if (stretch.forgets) bad = stretch.ends_bad;
      if (bad) fade(std::max(stretch.last_forgets, start_of(index)), start_of(index + 1));
    }
  }

 private:
  struct Stretch {
    Random random;
    double last_forgets = 0;
    bool forgets = false;
    bool ends_bad = false;
  };

  double start_of(std::int64_t stretch) const { return static_cast<double>(stretch) * stretch_; }

  Stretch draw_stretch(std::int64_t index) const {
    Stretch stretch{random_.fork(index)};
    stretch.last_forgets = start_of(index + 1) - quick_exponential(stretch.random) * remembers_;
    stretch.forgets = stretch.last_forgets > start_of(index);
    if (stretch.forgets) stretch.ends_bad = redraw(stretch.random, stretch.last_forgets);
    return stretch;
  }

  bool state_before(std::int64_t index) const {
    while (index > 0) {
      if (const Stretch stretch = draw_stretch(--index); stretch.forgets) return stretch.ends_bad;
    }
    return Random(random_).uniform() < chain_.bad_share;
  }

  // A step of an alternating chain leads from good to bad with chance p = s (1 + m), for the bad
  // share s and m = |L|. It changes the state with chance m, which leaves p - m to the redraws.
  bool redraw(Random& random, double time) const {
    if (!chain_.alternates) return random.uniform() < chain_.bad_share;
    const double keeps = -chain_.memory(1);
    const bool bad = random.uniform() * (1 - keeps) < chain_.bad_share * (1 + keeps) - keeps;
    return bad != (std::fmod(std::ceil(time), 2) == 1);
  }

  const TwoStateChain& chain_;
  Random random_;
  double remembers_;
  double stretch_;
  std::array<double, 2> mean_stay_;
};

}  // namespace

bool has_long_stays(const TwoStateChain& chain, const FrameTiming& frame) {
  const double changes = chain.alternates ? 1 : 2 * chain.bad_share * (1 - chain.bad_share);
  const double stays = changes * chain.forget_rate * chain.units_in(frame.slots, frame.segment_ms);
  return stays * kSlotsPerStay[static_cast<std::size_t>(chain.clock)] <= frame.slots;
}

void walk_fades(const TwoStateChain& chain, double phase, const Random& random,
                const Timeline& timeline, const BlockTimes& times, std::uint32_t segment,
                SlotWords bad) {
  const FadeWalk walk(chain, timeline.frame(), random);
  // `time_at(slot)` is the chain's time in a slot of the block. `ms_from(time)` is when the slots
  // begin in which the chain's time is at least that.
  const auto draw = [&](const auto& time_at, const auto& ms_from) {
    walk.walk(time_at(0), time_at(times.slots() - 1), [&](double begin, double end) {
      set_slots(bad, times.first_from(ms_from(begin)), times.first_from(ms_from(end)));
    });
    if (!chain.alternates) return;
    for (std::uint32_t slot = 0; slot < times.slots(); ++slot) {
      bad[slot / kWordSlots] ^= std::uint64_t{is_odd(time_at(slot))} << slot % kWordSlots;
    }
  };

  const double start_ms = segment * timeline.frame().segment_ms;
  const auto run_ms = [&](std::uint32_t slot) { return start_ms + times.starts()[slot]; };
  switch (chain.clock) {
    case Clock::kMilliseconds:
      return draw(run_ms, [&](double ms) { return ms - start_ms; });
    case Clock::kSteps:
      return draw(
          [&](std::uint32_t slot) { return std::floor(run_ms(slot) / chain.step_ms + phase); },
          [&](double step) { return (std::ceil(step) - phase) * chain.step_ms - start_ms; });
    case Clock::kSlots:
      const double first_slot = static_cast<double>(segment) * timeline.slots();
      const auto span = static_cast<double>(timeline.span_slots());
      return draw(
          [&](std::uint32_t slot) {
            return first_slot + static_cast<double>(timeline.offsets()[slot]);
          },
          [&](double slot) {
            const double offset = std::clamp(std::ceil(slot) - first_slot, 0.0, span);
            return timeline.offset_ms(static_cast<std::uint64_t>(offset));
          });
  }
}

}  // namespace layercast::inline channel
