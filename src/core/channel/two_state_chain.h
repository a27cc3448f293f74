// Every loss process but a trace, in one form.
#pragma once

#include <optional>

#include "core/channel/loss_model.h"

namespace layercast::inline channel {

// A good and a bad state, in their stationary law from the start of the run. The chain forgets its
// state at the times of a Poisson process, and draws it anew. A chain of steps is the same, seen
// only at whole steps.
struct TwoStateChain {
  // What the chain counts as one unit of its time.
  enum class Clock {
    kMilliseconds,
    kSlots,  // Of the run, whoever owns them. Pauses in the air time do not count.
    kSteps,  // Of `step_ms`. Each phone's steps have a phase of their own.
  };

  Clock clock = Clock::kSlots;
  double step_ms = 0;
  double bad_share = 0;
  // How many times it forgets in a unit: a + b for rates a and b, and -ln |1 - p - r| for steps.
  double forget_rate = kForgetsAtOnce;
  // With p + r above 1, a step that does not forget changes the state.
  bool alternates = false;
  double loss_good = 0;
  double loss_bad = 1;

  // A rate that leaves less memory after one unit than a double can show.
  static constexpr double kForgetsAtOnce = 40;

  // The memory L across so many units. Across them the chain turns from good to bad with chance
  // bad_share * (1 - L), and back with chance (1 - bad_share) * (1 - L).
  double memory(double units) const;

  // Its units in a time of so many slots and milliseconds.
  double units_in(double slots, double ms) const;

  // Whether the state in one slot says nothing of any other.
  bool is_memoryless() const;

  double mean_loss() const { return loss_good + bad_share * (loss_bad - loss_good); }
};

// The chain of the phone at this placement. Nothing for a trace.
//
// A packet of several subframes meets the bad state as often as any of them does. Its fades begin
// at the rate of a subframe's, and last longer. A worse chain of subframes gives a worse one.
std::optional<TwoStateChain> chain_of(const LossProcess& process, double placement,
                                      const PacketSpan& span = {});

}  // namespace layercast::inline channel
