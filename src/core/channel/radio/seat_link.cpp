#include "core/channel/radio/seat_link.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <optional>
#include <utility>
#include <vector>

#include "core/channel/slot_bits.h"

namespace layercast::inline channel {
namespace {

// The uses of a phone's stream.
enum LinkFork : std::uint8_t { kDriftPhase, kSpells, kTicks, kBlockErrors };

// Time is cut into cells with a stream each, also before the run. So the state at any moment needs
// only the few cells back to the last tick that settled it. A cell gives its ticks by rising
// number, so the first mostly shows that no fade begins there.
class FadeClock {
 public:
  FadeClock(TickLimits limits, double tick_ms, const Random& random)
      : random_(random), cell_ms_(kTicksInCell * tick_ms), limits_(limits) {}

  // Calls `fade(begin, end)` until it has covered the bad times from `from` to `to`, both included.
  // Some may lie outside.
  void walk(double from, double to, const auto& fade) {
    auto cell = static_cast<std::int64_t>(from / cell_ms_);
    if (time_in(cell, 0) > from) --cell;
    bool bad = is_bad_before(cell);
    double since = from - 1;
    for (; time_in(cell, 0) <= to; ++cell) {
      if (Random first = stream_of(cell); !bad && step_up(first) >= limits_.bad_below) continue;
      find_ticks(cell);
      for (const auto [time, turns_bad] : ticks_) {
        if (turns_bad == bad) continue;
        if (bad) fade(since, time);
        bad = turns_bad;
        since = time;
      }
    }
    if (bad) fade(since, to + 1);
  }

 private:
  static constexpr double kTicksInCell = 4;

  struct SettlingTick {
    double ms;
    bool turns_bad;
  };

  static double step_up(Random& random) { return quick_exponential(random) / kTicksInCell; }
  Random stream_of(std::int64_t cell) const {
    return random_.fork(static_cast<std::uint64_t>(cell));
  }
  double time_in(std::int64_t cell, double share) const {
    return (static_cast<double>(cell) + share) * cell_ms_;
  }

  // Those that settle the state, in the order of time.
  void find_ticks(std::int64_t cell) {
    constexpr std::size_t kAmple = 16;
    ticks_.clear();
    ticks_.reserve(kAmple);
    Random random = stream_of(cell);
    double number = step_up(random);
    while (number < 1) {
      const SettlingTick tick{time_in(cell, random.uniform()), number < limits_.bad_below};
      if (tick.turns_bad || number >= limits_.good_from) ticks_.push_back(tick);
      number += step_up(random);
    }
    std::ranges::sort(ticks_, {},
                      [](const SettlingTick& tick) { return std::pair(tick.ms, tick.turns_bad); });
  }

  bool is_bad_before(std::int64_t cell) {
    for (ticks_.clear(); ticks_.empty();) find_ticks(--cell);
    return ticks_.back().turns_bad;
  }

  Random random_;
  double cell_ms_;
  TickLimits limits_;
  std::vector<SettlingTick> ticks_;
};

}  // namespace

SeatLink::SeatLink(const RadioLink& link, double placement, std::size_t mode)
    : propagation_(link.propagation.get()),
      margin_db_(link.seats->at(placement) -
                 link.thresholds_db[std::min(mode, link.thresholds_db.size() - 1)]),
      is_independent_(link.is_independent) {}

TwoStateChain SeatLink::chain_at(double offset_db) const {
  if (is_independent_) return {.bad_share = mean_loss()};
  const double margin_db = margin_db_ + offset_db;
  if (const std::optional<Fading>& fading = propagation_->fading())
    return fading->chain_at(margin_db);
  return {.bad_share = propagation_->loss_at(margin_db)};
}

TickLimits SeatLink::limits(int drift_step) const {
  const TwoStateChain states = chain_at(propagation_->drift().offset_db(drift_step));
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
      FadeClock ticks(its, *mean_ms, random.fork(kTicks));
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
