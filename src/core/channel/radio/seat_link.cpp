#include "core/channel/radio/seat_link.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numbers>
#include <utility>

#include "core/base/portable_math.h"
#include "core/channel/radio/fading_chain.h"
#include "core/channel/radio/fading_process.h"

namespace layercast::inline channel {
namespace {

// The uses of a phone's stream.
enum LinkFork : std::uint8_t { kDriftPhase, kSpells, kFades, kBlockErrors };

void lose_below(float level, std::span<const float> powers, std::uint32_t begin, std::uint32_t end,
                SlotWords lost) {
  for_each_word(begin, end, [&](std::size_t word, std::uint64_t mask) {
    // A byte for each slot can be vectorised, and a product gathers the low bits of eight.
    std::array<std::uint8_t, kWordSlots> is_below;
    for (std::uint32_t bit = 0; bit < kWordSlots; ++bit)
      is_below[bit] = powers[word * kWordSlots + bit] < level ? 1 : 0;
    std::uint64_t bits = 0;
    for (const std::uint64_t eight : std::bit_cast<std::array<std::uint64_t, 8>>(is_below))
      bits = bits >> 8 | (eight * 0x0102040810204080 & 0xff00000000000000);
    lost[word] |= bits & mask;
  });
}

}  // namespace

SeatLink::SeatLink(const RadioLink& link, double placement, std::size_t mode)
    : propagation_(link.propagation.get()),
      mode_(link.first_mode + std::min(mode, link.thresholds_db.size() - 1)),
      margin_db_(propagation_->received_db(link.seats->at(placement)) -
                 link.thresholds_db[mode_ - link.first_mode]),
      is_independent_(link.is_independent) {}

// The worst of n draws from the logistic BLER curve lies 1 + 1/2 + ... + 1/(n - 1) of its scale
// below the mean. Fades that begin during the packet come on top, at Rayleigh's rate for that loss.
double SeatLink::packet_loss(const PacketSpan& span) const {
  const double if_independent = span.loss_of_packet(mean_loss());
  if (span.is_single() || !propagation_->varies()) return if_independent;
  double lower_db = 0;
  for (std::uint32_t draws = 1; draws < span.subframes(); ++draws)
    lower_db += kToHalfDb / portable_log(9) / draws;
  const double loss = propagation_->mean_loss_at(margin_db_ - lower_db, mode_);
  if (loss >= if_independent) return if_independent;
  const double periods =
      propagation_->fading().value_or(Fading()).doppler_hz * span.length_ms() / 1000;
  const double onsets = periods * std::sqrt(-2 * std::numbers::pi * portable_log(1 - loss));
  return std::min(if_independent, loss + (1 - loss) * (1 - portable_exp(-onsets)));
}

RadioBlock::RadioBlock(const RadioLink& link, double start_ms, std::span<const double> slots_ms,
                       PacketSpan span)
    : link_(&link), start_ms_(start_ms), slots_ms_(slots_ms), span_(std::move(span)) {
  if (link.propagation->has_chain() || SeatLink(link, 0, 0).is_memoryless()) return;
  times_ = link.propagation->process().times_of(start_ms, span_.subframes_ms(slots_ms));
  powers_.resize(std::size_t{words_for(slots_ms.size())} * kWordSlots);
  if (!span_.is_single()) subframe_powers_.resize(times_.size());
}

void RadioBlock::turn_to(const Random& random, double placement) {
  random_ = random;
  placement_ = placement;
  if (times_.empty()) return;
  link_->propagation->process().follow<1>(
      random.fork(kFades), random.fork(kBlockErrors).fork(std::bit_cast<std::uint64_t>(start_ms_)),
      times_,
      [powers = (span_.is_single() ? powers_ : subframe_powers_).data()](
          std::uint32_t slot, const auto& power_of) { powers[slot] = power_of(0); });
  const std::size_t subframes = span_.subframes();
  for (std::size_t slot = 0; slot < slots_ms_.size() && subframes > 1; ++slot)
    powers_[slot] =
        std::ranges::min(std::span(subframe_powers_).subspan(slot * subframes, subframes));
}

std::uint32_t RadioBlock::first_past(std::uint32_t begin, std::uint32_t end,
                                     const auto& is_early) const {
  return std::partition_point(slots_ms_.begin() + begin, slots_ms_.begin() + end,
                              [&](double ms) { return is_early(start_ms_ + ms); }) -
         slots_ms_.begin();
}

void RadioBlock::draw_across_spells(std::uint32_t slot, const auto& level_at,
                                    SlotWords lost) const {
  for (std::size_t at = 0; at < span_.subframes(); ++at) {
    const double ms = start_ms_ + slots_ms_[slot] + (at == 0 ? 0 : span_.later_ms[at - 1]);
    if (subframe_powers_[std::size_t{slot} * span_.subframes() + at] < level_at(ms))
      set_slots(lost, slot, slot + 1);
  }
}

void RadioBlock::draw(std::size_t mode, SlotWords lost) const {
  const SeatLink seat(*link_, placement_, mode);
  const auto draw_spell = [&](Random spell, std::uint32_t begin, std::uint32_t end) {
    const int step = seat.drifts() ? SlowDrift::draw_step(spell) : 0;
    if (!powers_.empty()) return lose_below(seat.level(step), powers_, begin, end, lost);
    if (const auto& fading = seat.propagation().fading(); fading && !seat.is_memoryless()) {
      const auto fade = [&](double from, double to) {
        const std::uint32_t first = first_past(begin, end, [&](double ms) { return ms < from; });
        set_slots(lost, first, first_past(first, end, [&](double ms) { return ms < to; }));
      };
      return walk_fading_chain(*fading, seat.margin_db(step), random_.fork(kFades),
                               start_ms_ + slots_ms_[begin], start_ms_ + slots_ms_[end - 1],
                               std::cref(fade));
    }
    const double loss =
        seat.is_memoryless() ? seat.packet_loss(span_) : unfaded_loss(seat.margin_db(step));
    Random errors = spell.fork(kBlockErrors).fork(std::bit_cast<std::uint64_t>(start_ms_));
    for (std::uint32_t slot = begin; slot < end && loss > 0; ++slot) {
      if (errors.uniform() < loss) set_slots(lost, slot, slot + 1);
    }
  };

  const double phase = random_.fork(kDriftPhase).uniform();
  const double spells_per_ms = seat.drifts() ? 1 / seat.spell_ms() : 0;
  const auto spell_at = [&](double ms) {
    return static_cast<std::uint64_t>(ms * spells_per_ms + phase);
  };
  const auto level_at = [&](double ms) {
    Random spell = random_.fork(kSpells).fork(spell_at(ms));
    return seat.level(SlowDrift::draw_step(spell));
  };
  const auto slots = static_cast<std::uint32_t>(slots_ms_.size());
  for (std::uint32_t begin = 0; begin < slots;) {
    const std::uint64_t spell = spell_at(start_ms_ + slots_ms_[begin]);
    const std::uint32_t end = first_past(
        begin, slots, [&](double ms) { return spell_at(ms + span_.exposed_ms()) == spell; });
    if (end > begin) {
      draw_spell(random_.fork(kSpells).fork(spell), std::exchange(begin, end), end);
    } else {
      draw_across_spells(begin++, level_at, lost);
    }
  }
}

}  // namespace layercast::inline channel
