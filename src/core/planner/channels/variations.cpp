#include "core/planner/channels/variations.h"

#include <algorithm>

#include "core/planner/channels/phone_channel.h"

namespace layercast::inline planner {
namespace {

template <typename... Cases>
struct OneOf : Cases... {
  using Cases::operator()...;
};
template <typename... Cases>
OneOf(Cases...) -> OneOf<Cases...>;

}  // namespace

LossModel with_bad_state_worse(LossModel model) {
  auto* chain = std::get_if<GilbertElliott>(&model.process);
  if (chain != nullptr && chain->loss_good > chain->loss_bad) {
    std::swap(chain->p, chain->r);
    std::swap(chain->loss_good, chain->loss_bad);
  }
  return model;
}

std::optional<LossModel> with_mean_loss(const LossModel& model, double loss) {
  LossModel changed = with_bad_state_worse(model);
  const auto set_range = [&](auto& process) {
    process.loss = {loss, loss};
    return loss <= 1;
  };
  const bool possible = std::visit(
      OneOf{[&](IndependentLoss& process) { return set_range(process); },
            [&](TimedBursts& process) { return set_range(process); },
            [&](SlotBursts& process) {
              return set_range(process) && loss <= process.burst_packets * (1 - loss);
            },
            [&](GilbertElliott& process) {
              process.p = process.r * (loss - process.loss_good) / (process.loss_bad - loss);
              return process.r > 0 && process.p >= 0 && process.p <= 1;
            },
            [](TraceReplay& /*process*/) { return false; }},
      changed.process);
  return possible ? std::optional(changed) : std::nullopt;
}

LossModel with_slower_process(LossModel model, double factor) {
  std::visit(OneOf{[](IndependentLoss& /*process*/) {},
                   [&](TimedBursts& process) { process.burst_ms *= factor; },
                   [&](SlotBursts& process) {
                     process.burst_packets =
                         std::max(process.burst_packets * factor,
                                  std::min(process.burst_packets, 1 / (1 - process.loss.worst)));
                   },
                   [&](GilbertElliott& process) {
                     const double slower = std::max(factor, std::min(process.p + process.r, 1.0));
                     process.p /= slower;
                     process.r /= slower;
                   },
                   [&](TraceReplay& process) { process.interval_ms *= factor; }},
             model.process);
  return model;
}

LossModel with_longer_fades(LossModel model, double factor) {
  for (ModeLoss& mode : model.modes) {
    if (mode.trace) mode.trace->interval_ms *= factor;
  }
  return with_slower_process(std::move(model), factor);
}

std::optional<double> least_mean_loss(const LossModel& model) {
  if (std::holds_alternative<TraceReplay>(model.process)) return std::nullopt;
  const auto* chain = std::get_if<GilbertElliott>(&model.process);
  return chain != nullptr ? chain->loss_good : 0;
}

bool has_own_bursts(const LossModel& model) {
  return has_mode_traces(model) || !std::holds_alternative<IndependentLoss>(model.process);
}

BurstsInTime bursts_in_time(const LossModel& model, const FrameTiming& frame) {
  constexpr double kShareOfSegment = 0.01;
  BurstsInTime found;
  if (has_mode_traces(model)) found.model = model;
  std::visit(OneOf{[&](const TimedBursts& bursts) { found.ms = bursts.burst_ms; },
                   [&](const GilbertElliott& chain) {
                     if (chain.r > 0)
                       found.ms = (chain.step_ms > 0 ? chain.step_ms
                                                     : model.span.step_ms(frame.slot_ms())) /
                                  chain.r;
                   },
                   [&](const TraceReplay& /*replay*/) { found.model.reset(); },
                   [&](const auto& counted) {
                     found.ms = kShareOfSegment * frame.segment_ms;
                     found.model.emplace(model).process = TimedBursts{counted.loss, found.ms};
                   }},
             model.process);
  return found;
}

LossModel at_sinr(LossModel model, double sinr_db) {
  if (model.radio)
    model.radio->seats = std::make_shared<const SeatMap>(SeatMap{.sinr_db = {sinr_db}});
  return as_met(std::move(model));
}

}  // namespace layercast::inline planner
