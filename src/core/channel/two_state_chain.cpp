#include "core/channel/two_state_chain.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/base/portable_math.h"

namespace layercast::inline channel {
namespace {

using Clock = TwoStateChain::Clock;
using MaybeChain = std::optional<TwoStateChain>;

// `turns` is p + r.
TwoStateChain stepping(double bad_share, double turns) {
  const double forgets = std::clamp(std::min(turns, 2 - turns), 0.0, 1.0);
  // -ln(1 - c) is at least c, which stands in where 1 - c rounds to 1.
  const double rate = std::max(forgets, -portable_log(1 - forgets));
  return {.bad_share = bad_share,
          .forget_rate = std::min(rate, TwoStateChain::kForgetsAtOnce),
          .alternates = turns > 1};
}

MaybeChain chain_at(const IndependentLoss& process, double placement) {
  return TwoStateChain{.bad_share = process.loss.at(placement)};
}

// A fade ends at the rate b = 1 / burst_ms, and a / (a + b) of the time is lost.
MaybeChain chain_at(const TimedBursts& process, double placement) {
  const double loss = process.loss.at(placement);
  const double remembers_ms = process.burst_ms * (1 - loss);
  if (remembers_ms <= 0) return TwoStateChain{.bad_share = loss};
  return TwoStateChain{
      .clock = Clock::kMilliseconds, .bad_share = loss, .forget_rate = 1 / remembers_ms};
}

// r = 1 / burst_packets and p = r * loss / (1 - loss).
MaybeChain chain_at(const SlotBursts& process, double placement) {
  const double loss = process.loss.at(placement);
  return stepping(loss, 1 / (process.burst_packets * (1 - loss)));
}

MaybeChain chain_at(const GilbertElliott& process, double /*placement*/) {
  TwoStateChain chain = stepping(process.p / (process.p + process.r), process.p + process.r);
  chain.clock = process.step_ms > 0 ? Clock::kSteps : Clock::kSlots;
  chain.step_ms = process.step_ms;
  chain.loss_good = process.loss_good;
  chain.loss_bad = process.loss_bad;
  return chain;
}

MaybeChain chain_at(const TraceReplay& /*process*/, double /*placement*/) { return std::nullopt; }

// The chain's mean memory from one subframe to the next. Steps fall anywhere between them.
double memory_across(const TwoStateChain& chain, double ms) {
  const double units = chain.units_in(1, ms);
  if (chain.clock != Clock::kSteps) return chain.memory(units);
  const double whole = std::floor(units);
  return std::lerp(chain.memory(whole), chain.memory(whole + 1), units - whole);
}

TwoStateChain of_packets(TwoStateChain chain, const PacketSpan& span) {
  if (chain.loss_good > chain.loss_bad) {
    std::swap(chain.loss_good, chain.loss_bad);
    chain.bad_share = 1 - chain.bad_share;
  }
  chain.loss_good = span.loss_of_packet(chain.loss_good);
  chain.loss_bad = span.loss_of_packet(chain.loss_bad);
  const double of_subframe = chain.bad_share;
  if (chain.is_memoryless() && !chain.alternates) {
    chain.bad_share = span.loss_of_packet(of_subframe);
    return chain;
  }
  double before_ms = 0;
  for (const double ms : span.later_ms) {
    const double memory = memory_across(chain, ms - std::exchange(before_ms, ms));
    chain.bad_share += (1 - chain.bad_share) * std::min(of_subframe * (1 - memory), 1.0);
  }
  if (std::exchange(chain.alternates, false)) {
    chain.forget_rate = TwoStateChain::kForgetsAtOnce;
    return chain;
  }
  chain.forget_rate *= of_subframe / chain.bad_share;
  if (chain.clock == Clock::kSlots) {
    chain.forget_rate =
        std::min(chain.forget_rate * span.subframes(), TwoStateChain::kForgetsAtOnce);
  }
  return chain;
}

}  // namespace

double TwoStateChain::memory(double units) const {
  const double size = portable_exp(-forget_rate * units);
  return alternates && std::fmod(units, 2) == 1 ? -size : size;
}

double TwoStateChain::units_in(double slots, double ms) const {
  if (clock == Clock::kSlots) return slots;
  return clock == Clock::kSteps ? ms / step_ms : ms;
}

bool TwoStateChain::is_memoryless() const {
  return bad_share <= 0 || bad_share >= 1 ||
         (clock == Clock::kSlots && forget_rate >= kForgetsAtOnce);
}

MaybeChain chain_of(const LossProcess& process, double placement, const PacketSpan& span) {
  const MaybeChain chain =
      std::visit([&](const auto& kind) { return chain_at(kind, placement); }, process);
  return chain && !span.is_single() ? of_packets(*chain, span) : chain;
}

}  // namespace layercast::inline channel
