#include "core/channel/channel.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "core/base/bytes.h"
#include "core/channel/slot_bits.h"

namespace layercast::inline channel {
namespace {

// Drawing a stay in one state costs as much as drawing this many slots a word at a time.
constexpr double kSlotsPerStay = 48;

using Words = std::span<std::uint64_t>;

double power(double base, std::uint32_t exponent) {
  double result = 1;
  for (; exponent != 0; exponent /= 2, base *= base) {
    if (exponent % 2 == 1) result *= base;
  }
  return result;
}

// Draws the chain one whole stay at a time. `stay(bad)` draws how long a state lasts, and
// `slot_from(time)` is the first slot at or after a time in the same unit.
void draw_stays(bool starts_bad, std::uint32_t slots, const auto& stay, const auto& slot_from,
                Words bad) {
  double time = 0;
  bool is_bad = starts_bad;
  for (std::uint32_t slot = 0; slot < slots; is_bad = !is_bad) {
    time += stay(is_bad);
    const std::uint32_t end = slot_from(time);
    if (is_bad) set_slots(bad, slot, end);
    slot = end;
  }
}

// Draws the chain 64 slots at a time, which is quicker when it changes state often.
void draw_words(const Channel& channel, const FrameTiming& timing, Random& random, Words bad) {
  const double share = channel.chain()->bad_share;
  const auto after_good = [&](double memory) { return share * (1 - memory); };
  const auto after_bad = [&](double memory) { return share + (1 - share) * memory; };
  // Any window with a second slot gives the memory between neighbours.
  std::uint32_t first = 0;
  while (first + 2 < timing.slots && timing.next_window(first) == first + 1) ++first;
  const double step = channel.memory(first, first + 1);

  bool bad_before = false;
  std::uint32_t window = 0;
  for (std::size_t word = 0; word < bad.size(); ++word) {
    std::uint64_t if_good = pick_slots(random, kAllSlots, after_good(step));
    std::uint64_t if_bad = pick_slots(random, kAllSlots, after_bad(step));
    // A window's first slot remembers less, and the segment's first slot nothing.
    for (; window < timing.slots && window / kWordSlots == word;
         window = timing.next_window(window)) {
      const double memory = window == 0 ? 0 : channel.memory(window - 1, window);
      const std::uint64_t slot = std::uint64_t{1} << (window % kWordSlots);
      if_good = (if_good & ~slot) | pick_slots(random, slot, after_good(memory));
      if_bad = (if_bad & ~slot) | pick_slots(random, slot, after_bad(memory));
    }
    bad[word] = run_chain(if_good, if_bad, bad_before);
    bad_before = bad[word] >> (kWordSlots - 1) != 0;
  }
}

// Walks the loop from `start`, a share of its length. Places in it are counted in packets, as
// fixed-point numbers, so that a slot costs an addition.
void replay_trace(const TraceReplay& replay, const FrameTiming& timing, double start, Words lost) {
  constexpr int kFractionBits = 32;
  const std::span<const std::uint8_t> trace = replay.spots.front()->lost();
  const std::uint64_t loop = std::uint64_t{trace.size()} << kFractionBits;
  const auto in_loop = [&](double share) {
    return static_cast<std::uint64_t>((share - std::floor(share)) * static_cast<double>(loop)) %
           loop;
  };
  const std::uint64_t step = in_loop(timing.slot_ms() / replay.duration_ms(*replay.spots.front()));
  for (std::uint32_t slot = 0; slot < timing.slots;) {
    std::uint64_t place =
        in_loop(start + timing.start_ms(slot) / replay.duration_ms(*replay.spots.front()));
    for (const std::uint32_t window_end = timing.next_window(slot); slot < window_end;) {
      const std::uint32_t word = slot / kWordSlots;
      std::uint64_t bits = 0;
      for (const std::uint32_t end = std::min(window_end, (word + 1) * kWordSlots); slot < end;
           ++slot) {
        bits |= std::uint64_t{trace[place >> kFractionBits]} << slot % kWordSlots;
        place += step;
        if (place >= loop) place -= loop;
      }
      lost[word] |= bits;
    }
  }
}

}  // namespace

Channel::Channel(const LossModel& model, const FrameTiming& timing, double placement)
    : model_(&model), timing_(timing), loss_(channel::mean_loss({model.process}, placement)) {}

std::optional<Chain> Channel::chain() const {
  if (std::holds_alternative<TraceReplay>(model_->process)) return std::nullopt;
  if (const auto* chain = std::get_if<GilbertElliott>(&model_->process)) {
    return Chain{chain->p / (chain->p + chain->r), chain->loss_good, chain->loss_bad};
  }
  return Chain{.bad_share = loss_};
}

double Channel::memory(std::uint32_t from, std::uint32_t to) const {
  if (from == to) return 1;
  if (const auto* bursts = std::get_if<TimedBursts>(&model_->process)) {
    const double gap_ms = timing_.start_ms(to) - timing_.start_ms(from);
    return portable_exp(-gap_ms / (bursts->burst_ms * (1 - loss_)));
  }
  // With r = 1 / burst_packets and p = r * loss / (1 - loss), L = 1 - p - r.
  if (const auto* bursts = std::get_if<SlotBursts>(&model_->process)) {
    return power(1 - 1 / (bursts->burst_packets * (1 - loss_)), to - from);
  }
  if (const auto* chain = std::get_if<GilbertElliott>(&model_->process)) {
    return power(1 - chain->p - chain->r, to - from);
  }
  return 0;
}

void Channel::draw_bad_slots(Random& random, Words bad) const {
  const double share = chain()->bad_share;
  const std::uint32_t slots = timing_.slots;
  if (share == 0 || share == 1 || std::holds_alternative<IndependentLoss>(model_->process)) {
    for (std::uint64_t& word : bad) word = pick_slots(random, kAllSlots, share);
    return;
  }
  const double most_stays = slots / kSlotsPerStay;
  if (const auto* bursts = std::get_if<TimedBursts>(&model_->process)) {
    if (2 * share * timing_.segment_ms / bursts->burst_ms > most_stays) {
      return draw_words(*this, timing_, random, bad);
    }
    const std::array mean_ms{bursts->burst_ms * (1 - share) / share, bursts->burst_ms};
    return draw_stays(
        random.uniform() < share, slots,
        [&](bool is_bad) { return exponential(random) * mean_ms[is_bad]; },
        [&](double ms) { return timing_.first_slot_from(ms); }, bad);
  }
  const double p = share * (1 - memory(0, 1));
  const double r = (1 - share) * (1 - memory(0, 1));
  if (2 * share * r * slots > most_stays) return draw_words(*this, timing_, random, bad);
  const std::array stay{Geometric(p), Geometric(r)};
  draw_stays(
      random.uniform() < share, slots, [&](bool is_bad) { return stay[is_bad].draw(random); },
      [&](double slot) { return static_cast<std::uint32_t>(std::min<double>(slot, slots)); }, bad);
}

void Channel::draw_lost_slots(Random random, Words lost) const {
  draw_bad_slots(random, lost);
  if (const auto* chain = std::get_if<GilbertElliott>(&model_->process)) {
    for (std::uint64_t& word : lost) {
      const std::uint64_t in_fades = pick_slots(random, word, chain->loss_bad);
      word = in_fades | pick_slots(random, ~word, chain->loss_good);
    }
  }
}

void Channel::replay(double start, Reception& reception) const {
  reception.receive(timing_.slots, [&](Words lost) {
    replay_trace(std::get<TraceReplay>(model_->process), timing_, start, lost);
  });
}

void Channel::draw(std::uint64_t seed, std::uint32_t phone, std::uint32_t segment,
                   Reception& reception) const {
  if (const auto* trace = std::get_if<TraceReplay>(&model_->process)) {
    // The phone's place in the loop is drawn once, and moves on with run time.
    const double loops = segment * timing_.segment_ms / trace->duration_ms(*trace->spots.front());
    replay(Random(Stream::kLosses, {seed, phone}).uniform() + (loops - std::floor(loops)),
           reception);
  } else {
    reception.receive(timing_.slots, [&](Words lost) {
      draw_lost_slots(Random(Stream::kLosses, {seed, phone, segment}), lost);
    });
  }
  if (model_->corrupt > 0) {
    reception.corrupt(Random(Stream::kCorruption, {seed, phone, segment}), model_->corrupt, 0,
                      timing_.slots);
  }
}

}  // namespace layercast::inline channel
