#include "core/channel/word_scan.h"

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
      memory_[gap] = {chain.memory(units), has_steps() ? chain.memory(units + 1) : 0};
    }
  }

  // Past the end of a frame the state stays, so a word's last bit is always its last slot's.
  Moves moves_in(std::uint64_t word) const {
    Random random = random_.fork(word);
    Moves moves{.after_bad = kAllSlots};
    const auto move = [&](std::uint64_t slots, double memory) {
      const double turns_bad = chain_.bad_share * (1 - memory);
      moves.after_good |= pick_slots(random, slots, turns_bad);
      moves.after_bad ^= slots ^ pick_slots(random, slots, turns_bad + memory);
    };
    for (std::size_t gap = 0; gap < scan_.gaps_.size(); ++gap) {
      const std::uint64_t slots = scan_.gaps_[gap].slots[word % words_per_frame()];
      if (slots == 0) continue;
      const std::uint64_t longer = has_steps() ? with_one_more_step(word, scan_.gaps_[gap]) : 0;
      move(slots ^ longer, memory_[gap][0]);
      if (longer != 0) move(longer, memory_[gap][1]);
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
    const double excess = gap.ms / chain_.step_ms - fewest_units_in(gap);
    const double steps_per_slot = frame.slot_ms() / chain_.step_ms;
    std::uint64_t longer = 0;
    double steps = 0;
    for (std::uint32_t bit = 0; bit < kWordSlots; ++bit) {
      const std::uint32_t slot = in_frame * kWordSlots + bit;
      if (bit > 0 && !frame.air) {
        steps += steps_per_slot;
      } else {
        const double ms = static_cast<double>(frames) * frame.segment_ms + frame.start_ms(slot);
        steps = ms / chain_.step_ms + phase_;
      }
      const auto whole = static_cast<double>(static_cast<std::int64_t>(steps));
      longer |= std::uint64_t{steps - whole < excess} << bit;
    }
    return longer & gap.slots[in_frame];
  }

  const WordScan& scan_;
  const TwoStateChain& chain_;
  double phase_;
  Random random_;
  std::array<std::array<double, 2>, kMostGaps> memory_{};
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
