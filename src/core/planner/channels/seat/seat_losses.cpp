#include "core/planner/channels/seat/seat_losses.h"

#include <algorithm>
#include <limits>
#include <utility>

#include <cmath>
#include <numbers>
#include "core/base/portable_math.h"
#include "core/channel/slot_bits.h"
#include "core/planner/channels/chain/recursion.h"

namespace layercast::inline planner {
namespace {

enum LanesFork : std::uint8_t { kTickTimes, kTickNumbers, kSpellPhases, kSpellSteps };

constexpr int kDigits = 32;

// For each word, a square of bits.
using Squares = std::array<Lanes, kWordLanes>;

// Swaps ever smaller blocks across the diagonal.
template <typename Part>
void transpose(Part part, Squares& rows) {
  std::uint64_t mask = 0xffffffff;
  for (std::size_t half = kWordLanes / 2; half > 0; half /= 2, mask ^= mask << half) {
    for (std::size_t row = 0; row < kWordLanes; ++row) {
      if ((row & half) != 0) continue;
      const auto differs = (part.of(rows[row]) >> half ^ part.of(rows[row + half])) & mask;
      part.of(rows[row]) ^= differs << half;
      part.of(rows[row + half]) ^= differs;
    }
  }
}

template <typename Part>
bool has_any(const typename Part::Vector& lanes) {
  std::uint64_t any = 0;
  for (std::size_t word = 0; word < Part::kWords; ++word) any |= lanes[word];
  return any != 0;
}

// What one tick does. Each digit of its numbers is SplitMix64's output at a place of its own. So
// the numbers do not depend on how many digits, or which other ticks, are looked at. One that ties
// with a limit in all digits counts as below it, which errs towards loss.
template <typename Part>
struct LanesTick {
  using Vector = typename Part::Vector;

  LanesTick(Part part, const Squares& limits, std::uint64_t seed, std::int64_t tick) {
    constexpr std::uint64_t kStep = 0x9e3779b97f4a7c15;
    constexpr int kUsualDigits = 12;
    Vector place{};
    for (std::size_t word = 0; word < Part::kWords; ++word)
      place[word] = (part.first_word + word) * kDigits * kStep;
    place += seed + static_cast<std::uint64_t>(tick) * kLaneWords * kDigits * kStep;
    Vector ties_low = ~Vector{};
    Vector ties_high = ties_low;
    for (int digit = 1; digit <= kDigits; ++digit, place += kStep) {
      Vector bits = (place ^ place >> 30) * 0xbf58476d1ce4e5b9;
      bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
      bits ^= bits >> 31;
      const Vector& low = part.of(limits[2 * kDigits - digit]);
      const Vector& high = part.of(limits[kDigits - digit]);
      turns_bad |= ties_low & low & ~bits;
      stays_bad |= ties_high & high & ~bits;
      ties_low &= ~(low ^ bits);
      ties_high &= ~(high ^ bits);
      if (digit >= kUsualDigits && !has_any<Part>(ties_low | ties_high)) return;
    }
    turns_bad |= ties_low;
    stays_bad |= ties_high;
  }

  Vector turns_bad{};
  Vector stays_bad{};
};

// From tick `first` on, whose states follow from the last tick that settled each lane.
void run_ticks(Squares& limits, std::uint64_t seed, std::int64_t first, std::span<Lanes> states) {
  for_each_lane_part([&]<typename Part>(Part part) {
    transpose(part, limits);
    typename Part::Vector bad{};
    typename Part::Vector open = ~bad;
    for (std::int64_t back = first; has_any<Part>(open); --back) {
      const LanesTick tick(part, limits, seed, back);
      bad |= open & tick.turns_bad;
      open &= tick.stays_bad & ~tick.turns_bad;
    }
    part.of(states.front()) = bad;
    for (std::int64_t later = 1; later < std::ssize(states); ++later) {
      const LanesTick tick(part, limits, seed, first + later);
      part.of(states[later]) = bad = tick.turns_bad | (bad & tick.stays_bad);
    }
  });
}

std::optional<SeatLink> link_of(const PhoneModel& phone, std::uint8_t mode) {
  if (!phone.loss->radio) return std::nullopt;
  return SeatLink(*phone.loss->radio, phone.placement, mode);
}

std::uint64_t digits_of(double chance) {
  return static_cast<std::uint64_t>(std::clamp(chance * 0x1p32, 0.0, 0x1p32 - 1));
}

}  // namespace

// One spell of each lane's drift.
struct SeatLosses::Spells {
  Squares limits;
  PerLane<double> ends_ms{};
  PerLane<std::uint32_t> end_slots{};
  // The slots that lie in any of them.
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
};

std::uint64_t SeatLosses::Seat::limits_at(int drift_step) {
  std::optional<std::uint64_t>& known = limits[std::ssize(limits) / 2 + drift_step];
  if (!known) {
    const TickLimits its = link ? link->limits(drift_step) : TickLimits();
    known = digits_of(its.bad_below) << kDigits | digits_of(its.good_from);
  }
  return *known;
}

void SeatLosses::describe(const PhoneModel& phone, std::uint8_t mode, PhoneChannel& channel) {
  const std::optional<SeatLink> link = link_of(phone, mode);
  if (!link) return;
  if (!link->drifts()) {
    channel.chains.back() = link->chain_at();
    return;
  }
  // Most failures lie far down the drift, and the few that a sample may miss weigh more.
  channel.sampled = {.margin = 0.04, .unseen_weight = LeaningDrift::kShifts};
}

SeatLosses::SeatLosses(const UsedSlots& slots, const PathMix& mix, std::uint8_t mode)
    : slots_ms_(slots.ms), ticks_(slots.size()), edges_(slots.size() + 1) {
  for (const PhoneModel& phone : std::span(mix.phones).first(mix.is_one_phone ? 1 : kLaneWords)) {
    Seat& seat = seats_.emplace_back(Seat{link_of(phone, mode)});
    seat.limits.resize(seat.link && seat.link->drifts() ? 2 * SlowDrift::kMostSteps + 1 : 1);
  }
  // Only the drift leans, since all modes must share the weights.
  if (const auto& link = seats_.front().link;
      mix.rarity < 1 && link && link->drifts() && slots.size() > 1)
    leaning_.emplace(*link, slots_ms_.back() - slots_ms_.front(), mix.rarity);
}

void SeatLosses::count_ticks(const Random& random) {
  std::vector<double> gaps(kWordLanes);
  for (std::size_t word = 0; word < kLaneWords; ++word) {
    const std::optional<SeatLink>& link = seat_of(word).link;
    const std::optional<double> tick_ms = link ? link->tick_ms() : std::nullopt;
    if (!tick_ms) {
      for (std::uint32_t slot = 0; slot < ticks_.size(); ++slot) ticks_[slot][word] = slot;
      continue;
    }
    Random times = random.fork(word);
    std::uint32_t ticks = 0;
    // Many at a time, so that none waits for the loop below to guess its end.
    const auto next_gap = [&] {
      if (ticks % kWordLanes == 0)
        std::ranges::generate(gaps, [&] { return quick_exponential(times) * *tick_ms; });
      return gaps[ticks % kWordLanes];
    };
    double next_ms = slots_ms_.front() + next_gap();
    for (std::size_t slot = 0; slot < ticks_.size(); ++slot) {
      while (next_ms <= slots_ms_[slot]) {
        ++ticks;
        next_ms += next_gap();
      }
      ticks_[slot][word] = ticks;
    }
  }
}

// Returns whether some lane has yet another.
bool SeatLosses::turn_to_next(Spells& spells, const Random& random) {
  const auto slots = static_cast<std::uint32_t>(slots_ms_.size());
  bool has_more = false;
  spells.begin = slots;
  spells.end = 0;
  spells.limits = {};
  Random steps = random;
  for (std::size_t word = 0; word < kLaneWords; ++word) {
    Seat& seat = seat_of(word);
    if (!seat.link) continue;
    const bool drifts = seat.link->drifts();
    const double spell_ms = seat.link->spell_ms();
    for (std::size_t bit = 0, lane = word * kWordLanes; bit < kWordLanes; ++bit, ++lane) {
      const double end_ms = spells.ends_ms[lane] += spell_ms;
      const std::uint32_t end =
          drifts && end_ms <= slots_ms_.back()
              ? std::ranges::lower_bound(slots_ms_, end_ms) - slots_ms_.begin()
              : slots;
      has_more |= end < slots;
      const std::uint32_t begin = std::exchange(spells.end_slots[lane], end);
      if (begin == end) continue;
      int step = drifts ? SlowDrift::draw_step(steps) : 0;
      if (leaning_) step = leaning_->lower(step, lane, end_ms - slots_ms_.front());
      spells.limits[bit].words[word] = seat.limits_at(step);
      edges_[begin].words[word] ^= std::uint64_t{1} << bit;
      edges_[end].words[word] ^= std::uint64_t{1} << bit;
      spells.begin = std::min(spells.begin, begin);
      spells.end = std::max(spells.end, end);
    }
  }
  return has_more;
}

void SeatLosses::lose_in(Spells& spells, std::uint64_t seed, std::span<Lanes> heard) {
  if (spells.begin >= spells.end) return;
  const std::uint32_t first = std::ranges::min(ticks_[spells.begin]);
  bad_after_tick_.resize(std::ranges::max(ticks_[spells.end - 1]) - first + 1);
  run_ticks(spells.limits, seed, first, bad_after_tick_);
  const std::span<const Lanes> bad = bad_after_tick_;
  Lanes is_in;
  for (std::uint32_t slot = spells.begin; slot < spells.end; ++slot) {
    for (std::size_t word = 0; word < kLaneWords; ++word) {
      is_in.words[word] ^= std::exchange(edges_[slot].words[word], 0);
      heard[slot].words[word] &= ~(is_in.words[word] & bad[ticks_[slot][word] - first].words[word]);
    }
  }
  edges_[spells.end] = {};
}

void SeatLosses::draw(BatchKeys& keys, PathBatch& batch) {
  const Random& random = keys.random;
  if (slots_ms_.empty()) return;
  count_ticks(random.fork(kTickTimes));
  Spells spells;
  Random phases = random.fork(kSpellPhases);
  for (std::size_t word = 0; word < kLaneWords; ++word) {
    const std::optional<SeatLink>& link = seat_of(word).link;
    if (!link || !link->drifts()) continue;
    for (double& end_ms : std::span(spells.ends_ms).subspan(word * kWordLanes, kWordLanes))
      end_ms = slots_ms_.front() - phases.uniform() * link->spell_ms();
  }
  bool has_more = true;
  for (std::uint64_t spell = 0; has_more; ++spell) {
    has_more = turn_to_next(spells, random.fork(kSpellSteps).fork(spell));
    lose_in(spells, random.fork(kTickNumbers).next(), batch.heard);
  }
  if (leaning_) leaning_->weigh(batch.weight);
}

std::vector<double> counts_over_drift(const UsedSlots& slots, const PhoneModel& phone,
                                      std::uint8_t mode) {
  constexpr double kDeviations = 5;
  constexpr double kWidestStepDb = 1;
  const std::optional<SeatLink> link = link_of(phone, mode);
  if (!link || !link->drifts() || !link->tick_ms() || slots.size() == 0 ||
      link->spell_ms() < 2 * slots.ms.back())
    return {};
  PhoneChannel still(phone, mode);
  still.sampled.reset();
  const double deviation_db = link->propagation().drift().deviation_db;
  const double step = std::min(0.5, kWidestStepDb / deviation_db);
  const auto reach = static_cast<int>(kDeviations / step);
  std::vector<double> mean(slots.size() + 1);
  for (int index = -reach; index <= reach; ++index) {
    const double deviations = index * step;
    still.chains.back() = link->chain_at(deviations * deviation_db);
    const std::vector<double> counts = exact_counts(still, slots);
    if (counts.empty()) return {};
    const double weight =
        step * portable_exp(-deviations * deviations / 2) / std::sqrt(2 * std::numbers::pi);
    for (std::size_t heard = 0; heard < mean.size(); ++heard) mean[heard] += weight * counts[heard];
  }
  return mean;
}

}  // namespace layercast::inline planner
