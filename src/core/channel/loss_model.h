// How a group's radio channel loses packets, as the scenario describes it.
#pragma once

#include <memory>
#include <variant>

#include "core/channel/loss_trace.h"

namespace layercast::inline channel {

// The phones' mean losses, spread uniformly from `best` to `worst`.
struct LossRange {
  double best = 0;
  double worst = 0;

  double at(double placement) const { return best + (worst - best) * placement; }
};

struct IndependentLoss {
  LossRange loss;
};

// A two-state chain in continuous time. The bad state loses everything.
struct TimedBursts {
  LossRange loss;
  double burst_ms = 0;
};

// The same, with the mean burst counted in slots.
struct SlotBursts {
  LossRange loss;
  double burst_packets = 0;
};

// Per slot, p leads from good to bad and r back.
struct GilbertElliott {
  double p = 0;
  double r = 0;
  double loss_good = 0;
  double loss_bad = 1;
};

// Measured losses. Each phone replays them in a loop from a seeded offset.
struct TraceReplay {
  std::shared_ptr<const LossTrace> trace;
  double interval_ms = 0;

  double duration_ms() const { return static_cast<double>(trace->packets()) * interval_ms; }
};

struct LossModel {
  std::variant<IndependentLoss, TimedBursts, SlotBursts, GilbertElliott, TraceReplay> process;
  // The chance that a received packet has one flipped payload bit.
  double corrupt = 0;
};

// The mean losses of the group's phones. Corruption is no loss.
LossRange loss_range(const LossModel& model);

// The same mean losses and corruption, without any bursts.
LossModel without_bursts(const LossModel& model);

}  // namespace layercast::inline channel
