#include "core/channel/radio/seat_link.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <optional>

#include "core/channel/slot_bits.h"

namespace layercast::inline channel {
namespace {

// The uses of a phone's stream, and of each spell's.
enum LinkFork : std::uint8_t { kDriftPhase, kSpells, kDriftOffset, kTicks, kBlockErrors };

// Marsaglia's polar method.
double gaussian(Random random) {
  while (true) {
    const double x = 2 * random.uniform() - 1;
    const double y = 2 * random.uniform() - 1;
    const double square = x * x + y * y;
    if (square > 0 && square < 1) return x * std::sqrt(-2 * portable_log(square) / square);
  }
}

// Time is cut into cells with a stream each, also before the run. So the state at any moment needs
// only the few cells back to the last tick that settled it.
class FadeClock {
 public:
  FadeClock(const TwoStateChain& chain, double ticks_per_ms, const Random& random)
      : random_(random),
        tick_ms_(1 / ticks_per_ms),
        bad_below_(chain.forget_rate * tick_ms_ * chain.bad_share),
        good_from_(1 - chain.forget_rate * tick_ms_ * (1 - chain.bad_share)) {}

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
      if (number < bad_below_ || number >= good_from_) settle(time, number < bad_below_);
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
  double bad_below_;
  double good_from_;
};

}  // namespace

SeatLink::SeatLink(const RadioLink& link, double placement, std::size_t mode)
    : propagation_(link.propagation.get()),
      margin_db_(link.seats->at(placement) -
                 link.thresholds_db[std::min(mode, link.thresholds_db.size() - 1)]),
      is_independent_(link.is_independent) {}

TwoStateChain SeatLink::chain_at(double margin_db) const {
  if (is_independent_) return {.bad_share = mean_loss()};
  if (const std::optional<Fading>& fading = propagation_->fading())
    return fading->chain_at(margin_db);
  return {.bad_share = propagation_->loss_at(margin_db)};
}

void SeatLink::draw(const Random& random, double start_ms, std::span<const double> slots_ms,
                    const Lose& lose) const {
  // The first slot from `begin` up to `end` whose time in the run is not `is_early`.
  const auto first_past = [&](std::uint32_t begin, std::uint32_t end, const auto& is_early) {
    const auto found = std::partition_point(slots_ms.begin() + begin, slots_ms.begin() + end,
                                            [&](double ms) { return is_early(start_ms + ms); });
    return static_cast<std::uint32_t>(found - slots_ms.begin());
  };

  const auto draw_spell = [&](const Random& spell, std::uint32_t begin, std::uint32_t end) {
    const double offset_db =
        drifts() ? propagation_->drift().deviation_db * gaussian(spell.fork(kDriftOffset)) : 0;
    const TwoStateChain states = chain_at(margin_db_ + offset_db);
    const std::optional<Fading>& fading = propagation_->fading();
    if (states.bad_share <= 0) return;
    if (states.bad_share >= 1) {
      lose(begin, end);
    } else if (fading && !is_independent_) {
      const FadeClock ticks(states, fading->ticks_per_ms(), spell.fork(kTicks));
      const auto fade = [&](double from, double to) {
        const std::uint32_t first = first_past(begin, end, [&](double ms) { return ms < from; });
        lose(first, first_past(first, end, [&](double ms) { return ms < to; }));
      };
      ticks.walk(start_ms + slots_ms[begin], start_ms + slots_ms[end - 1], fade);
    } else {
      Random errors = spell.fork(kBlockErrors).fork(std::bit_cast<std::uint64_t>(start_ms));
      for (std::uint32_t slot = begin; slot < end; ++slot) {
        if (errors.uniform() < states.bad_share) lose(slot, slot + 1);
      }
    }
  };

  const double phase = random.fork(kDriftPhase).uniform();
  const double spells_per_ms = drifts() ? 1 / (1000 * propagation_->drift().every_s) : 0;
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
