#include "core/planner/channels/seat/seat_losses.h"

#include <algorithm>

#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

enum TurnFork : std::uint8_t { kFades, kErrors, kSpells };

}  // namespace

bool SeatLosses::strikes(const PhoneModel& phone, std::uint8_t mode) {
  const std::optional<RadioLink>& radio = phone.loss->radio;
  return radio && !SeatLink(*radio, phone.placement, mode).is_memoryless();
}

void SeatLosses::describe(const PhoneModel& phone, std::uint8_t mode, PhoneChannel& channel) {
  if (!phone.loss->radio) return;
  const SeatLink link(*phone.loss->radio, phone.placement, mode);
  if (link.is_memoryless()) {
    channel.independent_loss = either(channel.independent_loss, link.packet_loss(phone.loss->span));
  } else if (link.drifts()) {
    // Most failures lie far down the drift, and the few that a sample may miss weigh more.
    channel.sampled = {.usual_margin = 0.06, .unseen_weight = LeaningDrift::kShifts};
  } else {
    channel.sampled = {.usual_margin = 0.14};
  }
}

float SeatLosses::Seat::level_at(int drift_step) {
  float& known = levels[std::ssize(levels) / 2 + drift_step];
  return known >= 0 ? known : known = link.level(drift_step);
}

SeatLosses::SeatLosses(const UsedSlots& slots, const PathMix& mix, std::uint8_t mode)
    : slots_ms_(slots.ms) {
  for (std::size_t word = 0; word < kLaneWords && slots.size() > 0; ++word) {
    const PhoneModel& phone = mix.phones[word];
    if (!strikes(phone, mode)) continue;
    const SeatLink link(*phone.loss->radio, phone.placement, mode);
    if (seats_.empty() || !mix.is_one_phone)
      seats_.push_back(
          {link, std::vector<float>(link.drifts() ? 2 * SlowDrift::kMostSteps + 1 : 1, -1)});
    const Propagation* const its = &link.propagation();
    if (signals_.empty() || signals_.back().propagation != its)
      signals_.push_back(
          {its, its->process().times_of(0, phone.loss->span.subframes_ms(slots.ms))});
    signals_.back().seats[word] = seats_.size() - 1;
  }
  if (mix.rarity < 1 && slots.size() > 1 && seats_.front().link.drifts())
    leaning_.emplace(seats_.front().link, slots_ms_.back() - slots_ms_.front(), mix.rarity);
}

void SeatLosses::draw_spells(const Signal& signal, std::uint32_t turn, Random random) {
  spells_.clear();
  for (std::uint32_t phone = 0; phone < kManyPhones; ++phone) {
    const std::uint32_t half = phone % kHalves;
    const std::size_t lane =
        half * kWordLanes / 2 + std::size_t{turn} * kBitsInTurn + phone / kHalves;
    const std::optional<std::size_t> index = signal.seats[half / 2];
    if (!index) continue;
    Seat& seat = seats_[*index];
    if (!seat.link.drifts()) {
      spells_.push_back({0, phone, seat.level_at(0)});
      continue;
    }
    double end_ms = slots_ms_.front() - random.uniform() * seat.link.spell_ms();
    for (std::uint32_t begin = 0; begin < slots_ms_.size();) {
      end_ms += seat.link.spell_ms();
      if (end_ms <= slots_ms_[begin]) continue;
      int step = SlowDrift::draw_step(random);
      if (leaning_) step = leaning_->lower(step, lane, end_ms - slots_ms_.front());
      spells_.push_back({begin, phone, seat.level_at(step)});
      begin = end_ms > slots_ms_.back()
                  ? slots_ms_.size()
                  : std::ranges::lower_bound(slots_ms_, end_ms) - slots_ms_.begin();
    }
  }
  const auto is_first = [](const Spell& spell) { return spell.slot == 0; };
  std::sort(std::partition(spells_.begin(), spells_.end(), is_first), spells_.end());
  spells_.push_back({.slot = ~0U});
}

void SeatLosses::draw(BatchKeys& keys, PathBatch& batch) {
  static_assert(std::endian::native == std::endian::little);
  using Half [[gnu::may_alias]] = std::uint32_t;
  for (const Signal& signal : signals_) {
    for (std::uint32_t turn = 0; turn < kTurns; ++turn) {
      const Random random = keys.random.fork(keys.random.next());
      if (turn == 0 || signal.propagation->drifts())
        draw_spells(signal, turn, random.fork(kSpells));
      in_widest_vectors([&, heard = batch.heard.data(), first = spells_.data(),
                         shift = turn * kBitsInTurn](auto /*width*/) {
        // No power lies below these, for the lanes of other signals.
        std::array<float, kManyPhones> levels{};
        levels.fill(-1);
        const Spell* next = first;
        const std::uint32_t in_packet = signal.times.size() / slots_ms_.size();
        const auto lose = [&](std::uint32_t subframe, const auto& power_of) {
          const std::uint32_t slot = subframe / in_packet;
          for (; next->slot == slot; ++next) levels[next->phone] = next->level;
          Half* const halves = reinterpret_cast<Half*>(&heard[slot]);
#pragma GCC unroll 1
          for (std::uint32_t half = 0; half < kHalves; ++half) {
            std::uint32_t lost = 0;
#pragma GCC unroll 4
            for (std::uint32_t bit = 0; bit < kBitsInTurn; ++bit) {
              const std::uint32_t phone = bit * kHalves + half;
              lost |= power_of(phone) < levels[phone] ? 1U << bit : 0;
            }
            halves[half] &= ~(lost << shift);
          }
        };
        signal.propagation->process().follow<kManyPhones>(random.fork(kFades), random.fork(kErrors),
                                                          signal.times, lose);
      });
    }
  }
  if (leaning_) leaning_->weigh(batch.weight);
}

}  // namespace layercast::inline planner
