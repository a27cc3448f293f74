#include "core/channel/sampling/word_scan.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "core/base/error.h"

namespace layercast::inline channel {
namespace {

using Clock = TwoStateChain::Clock;

// Neighbours within a window, across n or n + 1 pauses, and across the end of a frame.
constexpr std::size_t kMostGaps = 4;

// Gaps that differ by less than this share of a frame differ by rounding alone.
constexpr double kRounding = 1e-13;

bool ends_bad(std::uint64_t word) { return word >> (kWordSlots - 1) != 0; }

// A fraction's first 64 binary digits.
std::uint64_t digits_of(double fraction) {
  return fraction >= 1 ? kAllSlots : static_cast<std::uint64_t>(std::max(fraction, 0.0) * 0x1p64);
}

// As pick_slots() for two chances at once, which compare with the same uniform numbers. After so
// many digits it is rare for a slot to be tied, so the loop's end is easy to predict.
std::array<std::uint64_t, 2> pick_twice(Random& random, std::uint64_t slots,
                                        std::array<std::uint64_t, 2> digits) {
  constexpr int kDigitsAtOnce = 9;
  std::array<std::uint64_t, 2> picked{};
  std::array tied{slots, slots};
  while ((tied[0] | tied[1]) != 0) {
    for (int digit = 0; digit < kDigitsAtOnce; ++digit) {
      const std::uint64_t uniform = random.next();
      for (std::size_t i = 0; i < 2; ++i) {
        const std::uint64_t chance = -(digits[i] >> 63);
        const std::uint64_t settled = tied[i] & (uniform ^ chance);
        picked[i] |= settled & chance;
        tied[i] ^= settled;
        digits[i] <<= 1;
      }
    }
  }
  return picked;
}

}  // namespace

// One phone's chain.
class WordScan::Draw {
 public:
  // For each slot, whether it is bad if the slot before it is good, and if that is bad.
  struct Moves {
    std::uint64_t after_good = 0;
    std::uint64_t after_bad = 0;

    std::uint64_t from(bool bad) const { return run_chain(after_good, after_bad, bad); }
  };

  Draw(const WordScan& scan, const TwoStateChain& chain, double phase, const Random& random)
      : scan_(scan), chain_(chain), phase_(phase), random_(random) {
    for (std::size_t gap = 0; gap < scan.gaps_.size(); ++gap) {
      const double units = fewest_units_in(scan.gaps_[gap]);
      chances_[gap][0] = chances_across(units);
      if (has_steps()) chances_[gap][1] = chances_across(units + 1);
    }
  }

  // Past the end of a frame the state stays, so a word's last bit is always its last slot's.
  Moves moves_in(std::uint64_t word) const {
    Random random = random_.fork(word);
    Moves moves{.after_bad = kAllSlots};
    const auto move = [&](std::uint64_t slots, const Chances& chances) {
      const auto [after_good, after_bad] = pick_twice(random, slots, chances);
      moves.after_good |= after_good;
      moves.after_bad ^= slots ^ after_bad;
    };
    for (std::size_t gap = 0; gap < scan_.gaps_.size(); ++gap) {
      const std::uint64_t slots = scan_.gaps_[gap].slots[word % words_per_frame()];
      if (slots == 0) continue;
      const std::uint64_t longer = has_steps() ? with_one_more_step(word, scan_.gaps_[gap]) : 0;
      move(slots ^ longer, chances_[gap][0]);
      move(longer, chances_[gap][1]);
    }
    return moves;
  }

  bool is_bad_before(std::uint64_t word) const {
    // What the answer is if the state that far back is good, and if it is bad.
    std::array answer{false, true};
    while (word > 0 && answer[0] != answer[1]) {
      const Moves moves = moves_in(--word);
      answer = {answer[ends_bad(moves.from(false))], answer[ends_bad(moves.from(true))]};
    }
    return answer[Random(random_).uniform() < chain_.bad_share];
  }

 private:
  // Of a bad slot after a good one, and after a bad one.
  using Chances = std::array<std::uint64_t, 2>;

  Chances chances_across(double units) const {
    const double memory = chain_.memory(units);
    const double turns_bad = chain_.bad_share * (1 - memory);
    return {digits_of(turns_bad), digits_of(turns_bad + memory)};
  }

  bool has_steps() const { return chain_.clock == Clock::kSteps; }
  std::uint32_t words_per_frame() const { return words_for(scan_.frame_.slots); }

  double fewest_units_in(const Gap& gap) const {
    if (chain_.clock == Clock::kSlots) return 1;
    return has_steps() ? std::floor(gap.ms / chain_.step_ms) : gap.ms;
  }

  // A gap holds one more step than the fewest if it ends early enough in a step.
  std::uint64_t with_one_more_step(std::uint64_t word, const Gap& gap) const {
    const FrameTiming& frame = scan_.frame_;
    const std::uint64_t frames = word / words_per_frame();
    const std::uint32_t in_frame = word % words_per_frame();
    const auto into_step = [&](double ms, double phase) {
      const double steps = ms / chain_.step_ms + phase;
      return digits_of(steps - std::floor(steps));
    };
    const std::uint64_t excess = into_step(gap.ms, 0);
    const std::uint64_t each_slot = into_step(frame.slot_ms(), 0);
    const std::uint32_t end = std::min((in_frame + 1) * kWordSlots, frame.slots);
    std::uint64_t longer = 0;
    for (std::uint32_t slot = in_frame * kWordSlots; slot < end;) {
      std::uint64_t passed =
          into_step(static_cast<double>(frames) * frame.segment_ms + frame.start_ms(slot), phase_);
      for (const std::uint32_t stop = std::min(frame.next_window(slot), end); slot < stop; ++slot) {
        longer |= std::uint64_t{passed < excess} << slot % kWordSlots;
        passed += each_slot;
      }
    }
    return longer & gap.slots[in_frame];
  }

  const WordScan& scan_;
  const TwoStateChain& chain_;
  double phase_;
  Random random_;
  // For each gap, with the fewest steps and with one more.
  std::array<std::array<Chances, 2>, kMostGaps> chances_{};
};

WordScan::WordScan(const Timeline& timeline) : frame_(timeline.frame()) {
  const std::uint32_t slots = frame_.slots;
  const std::uint32_t words = words_for(slots);
  for (std::uint32_t slot = 0; slot < slots; ++slot) {
    const std::uint32_t offset = slot == 0 ? slots : slot;
    const double ms = timeline.offset_ms(offset) - timeline.offset_ms(offset - 1);
    auto gap = std::ranges::find_if(gaps_, [&](const Gap& known) {
      return std::abs(known.ms - ms) < kRounding * frame_.segment_ms;
    });
    if (gap == gaps_.end()) gap = gaps_.insert(gap, {ms, std::vector<std::uint64_t>(words)});
    set_slots(gap->slots, slot, slot + 1);
  }
  ensure(gaps_.size() <= kMostGaps);

  const auto word_of = [&](std::uint32_t slot) {
    const std::uint64_t offset = timeline.offsets()[slot];
    return offset / slots * words + offset % slots / kWordSlots;
  };
  for (std::uint32_t slot = 0; slot < slots;) {
    const std::uint32_t first = slot;
    std::uint64_t mask = 0;
    for (; slot < slots && word_of(slot) == word_of(first); ++slot) {
      mask |= std::uint64_t{1} << timeline.offsets()[slot] % slots % kWordSlots;
    }
    parts_.push_back({word_of(first), first, BitPacker(mask)});
  }
}

void WordScan::draw(const TwoStateChain& chain, double phase, const Random& random,
                    std::uint32_t segment, SlotWords bad) const {
  const Draw draw(*this, chain, phase, random);
  const std::uint64_t first_word = std::uint64_t{segment} * words_for(frame_.slots);
  std::uint64_t states = 0;
  for (const Part& part : parts_) {
    const bool follows = &part != &parts_.front() && (&part - 1)->word + 1 == part.word;
    const std::uint64_t word = first_word + part.word;
    states = draw.moves_in(word).from(follows ? ends_bad(states) : draw.is_bad_before(word));

    const std::uint64_t packed = part.packer.pack(states);
    const std::uint32_t at = part.first_slot / kWordSlots;
    const std::uint32_t shift = part.first_slot % kWordSlots;
    bad[at] |= packed << shift;
    if (shift > 0 && at + 1 < bad.size()) bad[at + 1] |= packed >> (kWordSlots - shift);
  }
}

}  // namespace layercast::inline channel
