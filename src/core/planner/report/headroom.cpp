#include "core/planner/report/headroom.h"

#include <algorithm>
#include <functional>

#include "core/base/parallel.h"
#include "core/planner/evaluation/run_reach.h"
#include "core/planner/run/bisection.h"
#include "core/planner/run/planner_memory.h"

namespace layercast::inline planner {
namespace {

template <typename... Cases>
struct OneOf : Cases... {
  using Cases::operator()...;
};
template <typename... Cases>
OneOf(Cases...) -> OneOf<Cases...>;

// The same kind of channel, with fades as long, at this mean loss of its own. Nothing for a trace,
// or where the model cannot have that mean.
std::optional<LossModel> with_mean_loss(const LossModel& model, double loss) {
  LossModel changed = model;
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

// The same mean loss, in fades that last `factor` times as long, or as short as its steps allow.
LossModel with_longer_fades(LossModel model, double factor) {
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

// `keeps(group, loss)` tells whether the group would keep its promise on that channel.
Headroom headroom_of(const Scenario& scenario, const Group& group, const auto& keeps) {
  constexpr std::size_t kFewGroups = 16;
  // 0 if not even `least` will do.
  const auto largest = [&](double least, double most, const auto& changed_by) {
    const int halvings = scenario.groups.size() > kFewGroups ? 7 : 10;
    const double found = largest_for_which(least, most, halvings, [&](double value) {
      const std::optional<LossModel> changed = changed_by(value);
      return changed && keeps(group, *changed);
    });
    return found > least ? found : 0;
  };
  const auto longest_fades = [&](const LossModel& model) {
    constexpr double kShortest = 1.0 / 16;
    return largest(kShortest, kLongestFadesTried, std::bind_front(with_longer_fades, model));
  };

  constexpr double kLeastLoss = 0.001;
  const LossProcess& process = group.loss.process;
  const auto* chain = std::get_if<GilbertElliott>(&process);
  Headroom room;
  if (!std::holds_alternative<TraceReplay>(process)) {
    room.loss = largest(std::max(kLeastLoss, chain != nullptr ? chain->loss_good : 0), 1,
                        std::bind_front(with_mean_loss, group.loss));
  }
  if (!std::holds_alternative<IndependentLoss>(process)) room.fades = longest_fades(group.loss);

  const auto set_burst = [&](double ms, double factor) {
    if (factor < kLongestFadesTried) room.burst_ms = ms * factor;
  };
  std::visit(OneOf{[&](const TimedBursts& bursts) { set_burst(bursts.burst_ms, *room.fades); },
                   [&](const GilbertElliott& its) {
                     const double step_ms =
                         its.step_ms > 0 ? its.step_ms : scenario.timing().slot_ms();
                     if (its.r > 0) set_burst(step_ms / its.r, *room.fades);
                   },
                   [](const TraceReplay& /*replay*/) {},
                   [&](const auto& counted) {
                     constexpr double kShareOfSegment = 0.01;
                     const double ms = kShareOfSegment * scenario.segment_ms;
                     LossModel timed = group.loss;
                     timed.process = TimedBursts{counted.loss, ms};
                     set_burst(ms, longest_fades(timed));
                   }},
             process);
  return room;
}

std::vector<Headroom> headroom_by(const Scenario& scenario, std::size_t slots, const auto& keeps) {
  std::vector<Headroom> headrooms(scenario.groups.size());
  in_parallel(headrooms.size(), threads_for(slots), [&](std::size_t index) {
    const Group& group = scenario.groups[index];
    if (group.target_layer > 0) headrooms[index] = headroom_of(scenario, group, keeps);
  });
  return headrooms;
}

}  // namespace

std::vector<Headroom> headroom(const Scenario& scenario, const Allocation& allocation) {
  const Broadcast broadcast(scenario.timeline(), allocation);
  const Precision precision = Precision::for_groups_of(scenario, 4);
  return headroom_by(
      scenario, broadcast.slots.size(), [&](const Group& group, const LossModel& loss) {
        return reach_over(broadcast, loss, 0, group.coverage, group.target_layer, precision)
                   .chance.back() >= scenario.promise;
      });
}

std::vector<Headroom> headroom(const Planner& planner) {
  constexpr std::size_t kPicks = 64;
  const Scenario& scenario = planner.scenario();
  const PlannedRun& run = planner.memory().run();
  if (run.is_steady())
    return headroom(scenario, planner.memory().allocation(run.classes().front().sizes));
  const PlannedRun strata(run.policy(), run.policy().tables->strata());
  const std::vector<PlacedPick> picks =
      strata.placed_picks(picks_for_each_group(scenario, run, kPicks));
  return headroom_by(scenario, run.block().size(), [&](const Group& group, const LossModel& loss) {
    return sample_reach(strata, picks, loss, group.coverage, group.target_layer, scenario.promise)
               .on_target >= scenario.promise;
  });
}

std::vector<QualityAtLoss> quality_by_loss(const Scenario& scenario, const LossModel& model,
                                           const Allocation& allocation,
                                           std::span<const double> losses) {
  const Broadcast broadcast(scenario.timeline(), allocation);
  Sampling sampling = Precision::for_groups_of(scenario, 4).sampling;
  sampling.rarity = 0.1;
  std::vector<QualityAtLoss> curve;
  for (const double loss : losses) {
    if (const std::optional<LossModel> changed = with_mean_loss(model, loss)) {
      curve.push_back(
          {loss, reach_at(broadcast, {&*changed, 0.5}, broadcast.layers.size(), sampling)});
    }
  }
  return curve;
}

}  // namespace layercast::inline planner
