#include "core/planner/headroom.h"

#include "core/planner/bisection.h"

namespace layercast::inline planner {
namespace {

template <typename... Cases>
struct OneOf : Cases... {
  using Cases::operator()...;
};
template <typename... Cases>
OneOf(Cases...) -> OneOf<Cases...>;

}  // namespace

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

std::optional<LossModel> with_longer_fades(const LossModel& model, double factor) {
  if (std::holds_alternative<IndependentLoss>(model.process)) return std::nullopt;
  LossModel changed = model;
  std::visit(OneOf{[](IndependentLoss& /*process*/) {},
                   [&](TimedBursts& process) { process.burst_ms *= factor; },
                   [&](SlotBursts& process) { process.burst_packets *= factor; },
                   [&](GilbertElliott& process) {
                     process.p /= factor;
                     process.r /= factor;
                   },
                   [&](TraceReplay& process) { process.interval_ms *= factor; }},
             changed.process);
  return changed;
}

std::vector<Headroom> headroom(const Scenario& scenario, const Allocation& allocation) {
  constexpr double kLeastLoss = 0.001;
  constexpr int kHalvings = 7;
  const std::vector<PlacedLayer> layers = place_as_heard(allocation);
  std::vector<Headroom> headrooms;
  for (const Group& group : scenario.groups) {
    Headroom& room = headrooms.emplace_back();
    if (group.target_layer == 0) continue;
    const auto survives = [&](const std::optional<LossModel>& model) {
      const auto wanted = std::span(layers).first(group.target_layer);
      return model &&
             reach_at(scenario, *model, group.coverage, wanted).chance.back() >= scenario.promise;
    };
    const bool kept = survives(group.loss);
    const double worst = loss_range(group.loss).at(group.coverage);
    if (with_mean_loss(group.loss, worst)) {
      const double more =
          !kept ? 0 : largest_for_which(kLeastLoss, 1, kHalvings, [&](double added) {
            return survives(with_mean_loss(group.loss, worst + added));
          });
      room.loss = more > kLeastLoss ? more : 0;
    }
    if (with_longer_fades(group.loss, 1)) {
      room.fades =
          !kept ? 1 : largest_for_which(1, kLongestFadesTried, kHalvings - 1, [&](double factor) {
            return survives(with_longer_fades(group.loss, factor));
          });
    }
  }
  return headrooms;
}

std::vector<QualityAtLoss> quality_by_loss(const Scenario& scenario, const LossModel& model,
                                           const Allocation& allocation,
                                           std::span<const double> losses) {
  const std::vector<PlacedLayer> layers = place_as_heard(allocation);
  std::vector<QualityAtLoss> curve;
  for (const double loss : losses) {
    if (const std::optional<LossModel> changed = with_mean_loss(model, loss)) {
      curve.push_back({loss, reach_at(scenario, *changed, 1, layers)});
    }
  }
  return curve;
}

}  // namespace layercast::inline planner
