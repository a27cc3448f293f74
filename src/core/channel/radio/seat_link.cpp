#include "core/channel/radio/seat_link.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <optional>

#include "core/channel/slot_bits.h"

namespace layercast::inline channel {
namespace {

// The uses of a phone's stream.
enum LinkFork : std::uint8_t { kDriftPhase, kSpells, kTicks, kBlockErrors };

// Time is cut into cells with a stream each, also before the run. So the state at any moment needs
// only the few cells back to the last tick that settled it.
class FadeClock {
 public:
  FadeClock(TickLimits limits, double tick_ms, const Random& random)
      : random_(random), tick_ms_(tick_ms), limits_(limits) {}

  // Calls `fade(begin, end)` until it has covered the bad times from `from` to `to`, both included.
  // Some may lie outside.
  void walk(double from, double to, const auto& fade) const {
    auto cell = static_cast<std::int64_t>(from / start_of(1));
    if (start_of(cell) > from) --cell;
    bool bad = is_bad_before(cell);
    double since = from - 1;
    for (; start_of(cell) <= to; ++cell) {
      for_each_tick(cell, [&](double time, bool turns_bad) {
        if (turns_bad == bad) return;
        if (bad) fade(since, time);
        bad = turns_bad;
        since = time;
      });
    }
    if (bad) fade(since, to + 1);
  }

 private:
  static constexpr double kTicksInCell = 8;

  double start_of(std::int64_t cell) const {
    return static_cast<double>(cell) * kTicksInCell * tick_ms_;
  }

  // Only those that settle the state.
  void for_each_tick(std::int64_t cell, const auto& settle) const {
    Random random = random_.fork(static_cast<std::uint64_t>(cell));
    const double end = start_of(cell + 1);
    double time = start_of(cell) + quick_exponential(random) * tick_ms_;
    while (time < end) {
      const double number = random.uniform();
      if (number < limits_.bad_below || number >= limits_.good_from)
        settle(time, number < limits_.bad_below);
      time += quick_exponential(random) * tick_ms_;
    }
  }

  bool is_bad_before(std::int64_t cell) const {
    bool bad = false;
    bool is_settled = false;
    const auto settle = [&](double /*time*/, bool turns_bad) {
      bad = turns_bad;
      is_settled = true;
    };
    while (!is_settled) for_each_tick(--cell, settle);
    return bad;
  }

  Random random_;
  double tick_ms_;
  TickLimits limits_;
};

}  // namespace

SeatLink::SeatLink(const RadioLink& link, double placement, std::size_t mode)
    : propagation_(link.propagation.get()),
      margin_db_(link.seats->at(placement) -
                 link.thresholds_db[std::min(mode, link.thresholds_db.size() - 1)]),
      is_independent_(link.is_independent) {}

TwoStateChain SeatLink::chain(int drift_step) const {
  if (is_independent_) return {.bad_share = mean_loss()};
  const double margin_db = margin_db_ + propagation_->drift().offset_db(drift_step);
  if (const std::optional<Fading>& fading = propagation_->fading())
    return fading->chain_at(margin_db);
  return {.bad_share = propagation_->loss_at(margin_db)};
}

TickLimits SeatLink::limits(int drift_step) const {
  const TwoStateChain states = chain(drift_step);
  const std::optional<double> ms = tick_ms();
  const double settles = ms && !states.is_memoryless() ? states.forget_rate * *ms : 1;
  const double bad_below = settles * states.bad_share;
  return {bad_below, bad_below + std::max(1 - settles, 0.0)};
}

std::optional<double> SeatLink::tick_ms() const {
  const std::optional<Fading>& fading = propagation_->fading();
  if (!fading || is_independent_) return std::nullopt;
  return 1 / fading->ticks_per_ms();
}

void SeatLink::draw(const Random& random, double start_ms, std::span<const double> slots_ms,
                    const Lose& lose) const {
  // The first slot from `begin` up to `end` whose time in the run is not `is_early`.
  const auto first_past = [&](std::uint32_t begin, std::uint32_t end, const auto& is_early) {
    const auto found = std::partition_point(slots_ms.begin() + begin, slots_ms.begin() + end,
                                            [&](double ms) { return is_early(start_ms + ms); });
    return static_cast<std::uint32_t>(found - slots_ms.begin());
  };

  const auto draw_spell = [&](Random spell, std::uint32_t begin, std::uint32_t end) {
    const TickLimits its = limits(drifts() ? SlowDrift::draw_step(spell) : 0);
    if (its.good_from <= 0) return;
    if (its.bad_below >= 1) {
      lose(begin, end);
    } else if (const std::optional<double> mean_ms = tick_ms()) {
      const FadeClock ticks(its, *mean_ms, random.fork(kTicks));
      const auto fade = [&](double from, double to) {
        const std::uint32_t first = first_past(begin, end, [&](double ms) { return ms < from; });
        lose(first, first_past(first, end, [&](double ms) { return ms < to; }));
      };
      ticks.walk(start_ms + slots_ms[begin], start_ms + slots_ms[end - 1], fade);
    } else {
      Random errors = spell.fork(kBlockErrors).fork(std::bit_cast<std::uint64_t>(start_ms));
      for (std::uint32_t slot = begin; slot < end; ++slot) {
        if (errors.uniform() < its.bad_below) lose(slot, slot + 1);
      }
    }
  };

  const double phase = random.fork(kDriftPhase).uniform();
  const double spells_per_ms = drifts() ? 1 / spell_ms() : 0;
  const auto spell_at = [&](double ms) {
    return static_cast<std::uint64_t>(ms * spells_per_ms + phase);
  };
  const auto slots = static_cast<std::uint32_t>(slots_ms.size());
  for (std::uint32_t begin = 0; begin < slots;) {
    const std::uint64_t spell = spell_at(start_ms + slots_ms[begin]);
    const std::uint32_t end =
        first_past(begin + 1, slots, [&](double ms) { return spell_at(ms) == spell; });
    draw_spell(random.fork(kSpells).fork(spell), begin, end);
    begin = end;
  }
}

}  // namespace layercast::inline channel
