#include "study/simulation/restarting_channel.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "core/channel/slot_bits.h"
#include "core/channel/two_state_chain.h"

namespace layercast::inline simulation {
namespace {

// Drawing a stay in one state costs as much as drawing this many slots a word at a time.
constexpr double kSlotsPerStay = 48;

double power(double base, std::uint32_t exponent) {
  double result = 1;
  for (; exponent != 0; exponent /= 2, base *= base) {
    if (exponent % 2 == 1) result *= base;
  }
  return result;
}

// One phone's chain over one segment.
struct Chain {
  const LossProcess& process;
  FrameTiming timing;
  double bad_share;

  double memory(std::uint32_t from, std::uint32_t to) const {
    if (const auto* bursts = std::get_if<TimedBursts>(&process)) {
      const double gap_ms = timing.start_ms(to) - timing.start_ms(from);
      return portable_exp(-gap_ms / (bursts->burst_ms * (1 - bad_share)));
    }
    if (const auto* bursts = std::get_if<SlotBursts>(&process)) {
      return power(1 - 1 / (bursts->burst_packets * (1 - bad_share)), to - from);
    }
    const auto& chain = std::get<GilbertElliott>(process);
    return power(1 - chain.p - chain.r, to - from);
  }
};

// Draws the chain one whole stay at a time. `stay(bad)` draws how long a state lasts, and
// `slot_from(time)` is the first slot at or after a time in the same unit.
void draw_stays(bool starts_bad, std::uint32_t slots, const auto& stay, const auto& slot_from,
                SlotWords bad) {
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
void draw_words(const Chain& chain, Random& random, SlotWords bad) {
  const FrameTiming& timing = chain.timing;
  const double share = chain.bad_share;
  const auto after_good = [&](double memory) { return share * (1 - memory); };
  const auto after_bad = [&](double memory) { return share + (1 - share) * memory; };
  // Any window with a second slot gives the memory between neighbours.
  std::uint32_t first = 0;
  while (first + 2 < timing.slots && timing.next_window(first) == first + 1) ++first;
  const double step = chain.memory(first, first + 1);

  bool bad_before = false;
  std::uint32_t window = 0;
  for (std::size_t word = 0; word < bad.size(); ++word) {
    std::uint64_t if_good = pick_slots(random, kAllSlots, after_good(step));
    std::uint64_t if_bad = pick_slots(random, kAllSlots, after_bad(step));
    // A window's first slot remembers less, and the segment's first slot nothing.
    for (; window < timing.slots && window / kWordSlots == word;
         window = timing.next_window(window)) {
      const double memory = window == 0 ? 0 : chain.memory(window - 1, window);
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
void replay_trace(const TraceReplay& replay, const FrameTiming& timing, double start,
                  SlotWords lost) {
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

void draw_bad_slots(const Chain& chain, Random& random, SlotWords bad) {
  const FrameTiming& timing = chain.timing;
  const double share = chain.bad_share;
  const std::uint32_t slots = timing.slots;
  if (share == 0 || share == 1 || std::holds_alternative<IndependentLoss>(chain.process)) {
    for (std::uint64_t& word : bad) word = pick_slots(random, kAllSlots, share);
    return;
  }
  const double most_stays = slots / kSlotsPerStay;
  if (const auto* bursts = std::get_if<TimedBursts>(&chain.process)) {
    if (2 * share * timing.segment_ms / bursts->burst_ms > most_stays) {
      return draw_words(chain, random, bad);
    }
    const std::array mean_ms{bursts->burst_ms * (1 - share) / share, bursts->burst_ms};
    return draw_stays(
        random.uniform() < share, slots,
        [&](bool is_bad) { return exponential(random) * mean_ms[is_bad]; },
        [&](double ms) { return timing.first_slot_from(ms); }, bad);
  }
  const double p = share * (1 - chain.memory(0, 1));
  const double r = (1 - share) * (1 - chain.memory(0, 1));
  if (2 * share * r * slots > most_stays) return draw_words(chain, random, bad);
  const std::array stay{Geometric(p), Geometric(r)};
  draw_stays(
      random.uniform() < share, slots, [&](bool is_bad) { return stay[is_bad].draw(random); },
      [&](double slot) { return static_cast<std::uint32_t>(std::min<double>(slot, slots)); }, bad);
}

void draw_losses(const Scenario& scenario, const LossProcess& process, std::uint32_t phone,
                 std::uint32_t segment, SlotWords lost) {
  const std::optional<TwoStateChain> states = chain_of(process, placement(scenario.seed, phone));
  if (!states) {
    // The phone's place in the loop is drawn once, and moves on with run time.
    const auto& trace = std::get<TraceReplay>(process);
    const double loops =
        segment * scenario.timing().segment_ms / trace.duration_ms(*trace.spots.front());
    const double start = Random(Stream::kLosses, {scenario.seed, phone}).uniform();
    return replay_trace(trace, scenario.timing(), start + (loops - std::floor(loops)), lost);
  }
  Random random(Stream::kLosses, {scenario.seed, phone, segment});
  draw_bad_slots({process, scenario.timing(), states->bad_share}, random, lost);
  for (std::uint64_t& word : lost) {
    const std::uint64_t in_fades = pick_slots(random, word, states->loss_bad);
    word = in_fades | pick_slots(random, ~word, states->loss_good);
  }
}

}  // namespace

Reception draw_restarting_channel(const Scenario& scenario, std::uint32_t phone,
                                  std::uint32_t segment) {
  const LossModel& model = scenario.groups[scenario.group_of(phone)].loss;
  Reception reception;
  reception.receive(scenario.budget, [&](SlotWords lost) {
    draw_losses(scenario, model.process, phone, segment, lost);
  });
  if (model.corrupt > 0) {
    reception.corrupt(Random(Stream::kCorruption, {scenario.seed, phone, segment}), model.corrupt,
                      0, scenario.budget);
  }
  return reception;
}

}  // namespace layercast::inline simulation
