#include "core/planner/channels/seat/seat_losses.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <mutex>
#include <numeric>

#include "core/planner/probability/chance.h"

namespace layercast::inline planner {
namespace {

enum TurnFork : std::uint8_t { kFades, kErrors, kSpells };

// Even times from 0, of which few hold two slots. Their step and number are powers of two, so that
// many blocks have the same. More would tell nothing new of a fade.
std::vector<double> grid_for(std::span<const double> slots_ms) {
  constexpr double kMostTimes = 4096;
  const auto power_below = [](double ms) { return std::ldexp(1, std::ilogb(ms)); };
  const double length = 2 * power_below(std::max(slots_ms.back() - slots_ms.front(), 1.0));
  std::vector<double> gaps(slots_ms.size());
  std::adjacent_difference(slots_ms.begin(), slots_ms.end(), gaps.begin());
  gaps.front() = length;
  std::ranges::sort(gaps);
  const double step = power_below(std::max(gaps[gaps.size() / 4], length / kMostTimes));
  std::vector<double> grid{0};
  while (grid.back() < length) grid.push_back(grid.back() + step);
  return grid;
}

// The process's latest rows. They are a pure function of their name, so keeping them changes no
// answer.
class KeptRows {
 public:
  struct Entry {
    PathBatch rows;
    // The name has its address, which no other may get meanwhile.
    std::shared_ptr<const Propagation> propagation;
  };

  std::shared_ptr<const Entry> get(std::uint64_t name, const auto& make) {
    constexpr std::size_t kBytesInHalf = 24 << 20;
    std::unique_lock lock(mutex_);
    if (const auto known = newer_.find(name); known != newer_.end()) return known->second;
    const auto older = older_.extract(name);
    lock.unlock();
    std::shared_ptr<const Entry> entry = older ? older.mapped() : std::make_shared<Entry>(make());
    lock.lock();
    newer_[name] = entry;
    if ((bytes_ += sizeof(Entry) + entry->rows.heard.size() * sizeof(Lanes)) > kBytesInHalf) {
      older_ = std::exchange(newer_, {});
      bytes_ = 0;
    }
    return entry;
  }

 private:
  std::mutex mutex_;
  std::map<std::uint64_t, std::shared_ptr<const Entry>> newer_, older_;
  std::size_t bytes_ = 0;
};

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
    : slots_ms_(slots.ms),
      is_on_grid_(mix.only_steers),
      dither_key_(mix.asked.empty() ? 0 : 1 + mode) {
  if (slots.size() == 0) return;
  if (is_on_grid_) slots_ms_ = grid_for(slots.ms);
  for (const PlacedLayer& layer : mix.asked) {
    if (layer.allocation.mode == mode) std::ranges::copy(layer.slots, std::back_inserter(rows_));
  }
  while (mix.asked.empty() && rows_.size() < slots_ms_.size()) rows_.push_back(rows_.size());
  std::ranges::sort(rows_);
  std::vector<double> rows_ms;
  for (const std::uint32_t slot : rows_) {
    if (!is_on_grid_) fates_.emplace_back(slot, rows_ms.size());
    rows_ms.push_back(slots_ms_[slot]);
  }
  for (std::uint32_t slot = 0; is_on_grid_ && slot < slots.size(); ++slot)
    fates_.emplace_back(slot, std::lround((slots.ms[slot] - slots.ms.front()) / slots_ms_[1]));

  for (std::size_t word = 0; word < kLaneWords; ++word) {
    const PhoneModel& phone = mix.phones[word];
    if (!strikes(phone, mode)) continue;
    const SeatLink link(*phone.loss->radio, phone.placement, mode);
    if (seats_.empty() || !mix.is_one_phone)
      seats_.push_back(
          {link, std::vector<float>(link.drifts() ? 2 * SlowDrift::kMostSteps + 1 : 1, -1)});
    const std::shared_ptr<const Propagation>& its = phone.loss->radio->propagation;
    if (signals_.empty() || signals_.back().propagation != its) {
      const PacketSpan& span = phone.loss->span;
      std::vector<double> ms = span.subframes_ms(rows_ms);
      std::vector<TapeTime> times = its->process().times_of(0, ms);
      for (std::size_t at = 0; span.is_met_at_start && at < ms.size(); ++at)
        ms[at] = rows_ms[at / span.subframes()];
      signals_.push_back({its, std::move(times), std::move(ms), span.exposed_ms()});
    }
    signals_.back().seats[word] = seats_.size() - 1;
  }
  if (mix.rarity < 1 && slots.size() > 1 && seats_.front().link.drifts()) {
    leaning_.emplace(seats_.front().link,
                     slots_ms_.back() + signals_.front().exposed_ms - slots_ms_.front(),
                     mix.rarity);
  }

  if (!mix.is_one_phone) return;
  const auto bits = [](double number) { return std::bit_cast<std::uint64_t>(number); };
  const SeatLink& link = seats_.front().link;
  name_ = Random(Stream::kPlanSearch, {reinterpret_cast<std::uintptr_t>(&link.propagation()),
                                       link.mode(), bits(link.margin_db()),
                                       bits(leaning_ ? mix.rarity : 1), dither_key_, rows_.size()});
  for (const double ms : slots_ms_) name_ = name_->fork(bits(ms));
  for (const TapeTime time : signals_.front().times) name_ = name_->fork(time);
  for (const std::uint32_t slot : rows_) name_ = name_->fork(slot);
  if (!link.drifts()) return;
  for (const double ms : signals_.front().drift_ms) name_ = name_->fork(bits(ms));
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
      spells_.push_back({-HUGE_VAL, phone, seat.level_at(0)});
      continue;
    }
    double end_ms = slots_ms_.front() - random.uniform() * seat.link.spell_ms();
    Spell spell{-HUGE_VAL, phone};
    // `begin` is the first packet that the spells so far leave unfinished.
    for (std::size_t begin = 0; begin < slots_ms_.size();) {
      end_ms += seat.link.spell_ms();
      if (end_ms <= slots_ms_[begin]) continue;
      int step = SlowDrift::draw_step(random);
      if (leaning_) step = leaning_->lower(step, lane, end_ms - slots_ms_.front());
      spell.before = std::exchange(spell.level, seat.level_at(step));
      spells_.push_back(spell);
      spell.from_ms = end_ms;
      const double finished_ms = end_ms - signal.exposed_ms;
      begin = finished_ms > slots_ms_.back()
                  ? slots_ms_.size()
                  : std::ranges::lower_bound(slots_ms_, finished_ms) - slots_ms_.begin();
    }
  }
  const auto is_first = [](const Spell& spell) { return spell.from_ms == -HUGE_VAL; };
  std::sort(std::partition(spells_.begin(), spells_.end(), is_first), spells_.end());
  spells_.push_back({HUGE_VAL});
}

PathBatch SeatLosses::draw_rows(Random random) {
  static_assert(std::endian::native == std::endian::little);
  using Half [[gnu::may_alias]] = std::uint32_t;
  PathBatch batch;
  batch.reset(rows_.size());
  for (const Signal& signal : signals_) {
    for (std::uint32_t turn = 0; turn < kTurns; ++turn) {
      const Random own = random.fork(random.next());
      if (turn == 0 || signal.propagation->drifts()) draw_spells(signal, turn, own.fork(kSpells));
      in_widest_vectors([&, heard = batch.heard.data(), first = spells_.data(),
                         shift = turn * kBitsInTurn](auto /*width*/) {
        // No power lies below these, for the lanes of other signals.
        std::array<float, kManyPhones> levels{};
        levels.fill(-1);
        const Spell* next = first;
        const std::uint32_t in_packet =
            signal.times.size() / std::max<std::size_t>(rows_.size(), 1);
        const double* const drift_ms = signal.drift_ms.data();
        Half* halves = nullptr;
        Lanes* row = heard;
        std::uint32_t next_packet = 0;
        const auto lose = [&](std::uint32_t subframe, const auto& power_of) {
          const double ms = drift_ms[subframe];
          for (; next->from_ms <= ms; ++next) levels[next->phone] = next->level;
          if (subframe == next_packet) {
            // A row may begin before the last one has ended.
            for (; next[-1].from_ms > ms; --next) levels[next[-1].phone] = next[-1].before;
            halves = reinterpret_cast<Half*>(row++);
            next_packet += in_packet;
          }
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
        signal.propagation->process().follow<kManyPhones>(
            own.fork(kFades), own.fork(kErrors).fork(dither_key_), signal.times, lose);
      });
    }
  }
  if (leaning_) leaning_->weigh(batch.weight);
  return batch;
}

void SeatLosses::draw(BatchKeys& keys, PathBatch& batch) {
  // A certificate's many rows must not push the grids out.
  static auto* const kept = new std::array<KeptRows, 2>;
  const std::uint64_t key = keys.random.next();
  const auto add = [&](const PathBatch& rows) {
    for_each_lane_part([&](auto part) {
      for (const auto& [slot, row] : fates_) part.of(batch.heard[slot]) &= part.of(rows.heard[row]);
    });
    std::ranges::transform(batch.weight, rows.weight, batch.weight.begin(), std::multiplies());
  };
  const Random random(Stream::kPlanSearch, {key});
  if (!name_) return add(draw_rows(random));
  add(kept->at(is_on_grid_ ? 1 : 0)
          .get(name_->fork(key).next(),
               [&] {
                 return KeptRows::Entry{draw_rows(random), signals_.front().propagation};
               })
          ->rows);
}

}  // namespace layercast::inline planner
