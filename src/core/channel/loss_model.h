// How a group's radio channel loses packets, as the scenario describes it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "core/channel/loss_trace.h"
#include "core/channel/packet_span.h"
#include "core/channel/radio/fading.h"
#include "core/channel/radio/radio_link.h"

namespace layercast::inline channel {

// The phones' mean losses, spread uniformly from `best` to `worst`.
struct LossRange {
  double best = 0;
  double worst = 0;

  double at(double placement) const { return best + (worst - best) * placement; }
  void narrow(double from, double to) { *this = {at(from), at(to)}; }
};

// Independent losses on top of each other. A phone has one placement in all of their ranges, and
// what it loses to them together is no straight line between the best phone and the worst.
class StackedLoss {
 public:
  StackedLoss() = default;
  StackedLoss(double best, double worst) { add(LossRange{best, worst}); }

  void add(LossRange range);
  void add(const StackedLoss& more);
  void narrow(double from, double to);
  double at(double placement) const;
  // Of the best phone and the worst. A single range comes back to the last bit.
  LossRange ends() const;

 private:
  std::vector<LossRange> ranges_;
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

// In each step, p leads from good to bad and r back.
struct GilbertElliott {
  double p = 0;
  double r = 0;
  double loss_good = 0;
  double loss_bad = 1;
  // 0 makes a step of each slot.
  double step_ms = 0;
};

// Measured losses. Each phone replays one spot's in a loop, from a seeded offset.
struct TraceReplay {
  // At least one, the best first. Equal shares of the placements fall to each.
  std::vector<std::shared_ptr<const LossTrace>> spots;
  double interval_ms = 0;

  std::size_t index_at(double placement) const;
  const LossTrace& spot_at(double placement) const { return *spots[index_at(placement)]; }
  double duration_ms(const LossTrace& spot) const {
    return static_cast<double>(spot.packets()) * interval_ms;
  }
};

using LossProcess =
    std::variant<IndependentLoss, TimedBursts, SlotBursts, GilbertElliott, TraceReplay>;

// Fades that strike many phones at once: one chain like TimedBursts for all of them.
struct SharedFades {
  TimedBursts process() const { return {{loss, loss}, burst_ms}; }

  double loss = 0;
  double burst_ms = 0;
};

// What a transmission mode changes in a group's channel.
struct ModeLoss {
  StackedLoss extra;
  // Stands in for the group's own process.
  std::optional<TraceReplay> trace;
};

// A packet is lost if any of the parts loses it.
struct LossModel {
  LossProcess process;
  // The chance that a received packet has one flipped payload bit.
  double corrupt = 0;
  std::optional<SharedFades> group_fades;
  std::optional<SharedFades> cell_fades;
  // Independent loss on top.
  StackedLoss extra;
  // Empty, or one for each of the scenario's modes. They take effect through in_mode().
  std::vector<ModeLoss> modes;
  // Never beside a trace.
  std::optional<RadioLink> radio;
  // All of the above but `corrupt` and the traces are for one subframe of it.
  PacketSpan span;
};

// The channel that packets of one mode go through. It has no `modes` of its own.
LossModel in_mode(const LossModel& model, std::size_t mode);

// Whether its promises hold under more than the delay profile that its phones meet.
inline bool has_open_profile(const LossModel& model) {
  return model.radio && !model.radio->open_profiles.empty();
}
// The channels that its promises hold under, and the one of them that its phones meet. None has an
// open profile.
std::vector<LossModel> under_each_profile(const LossModel& model);
LossModel as_met(LossModel model);
// Nothing without fading.
std::optional<DelayProfile> profile_met(const LossModel& model);

// The placements at which the spot of any of the model's traces ends, rising to 1. Between two of
// them, phones replay the same spots in every mode.
std::vector<double> spot_edges(const LossModel& model);

// Where a phone stands in its group's loss ranges: uniform in [0, 1), with 0 the best seat.
double placement(std::uint64_t seed, std::uint32_t phone);

// Of all the parts together, but for `modes`, and with `radio` in its sturdiest mode. Corruption is
// no loss.
double mean_loss(const LossModel& model, double placement);
// The same for whole packets, where those span several subframes.
double packet_loss(const LossModel& model, double placement);

// The mean losses of the group's best and worst phones.
LossRange loss_range(const LossModel& model);

// With each range of losses cut down to what it has between these placements.
LossModel with_ranges_between(LossModel model, double from, double to);

// The same mean losses and corruption, without any bursts.
LossModel without_bursts(const LossModel& model);

}  // namespace layercast::inline channel
