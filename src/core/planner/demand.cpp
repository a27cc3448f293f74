#include "core/planner/demand.h"

#include <algorithm>

#include "core/base/bytes.h"
#include "core/coding/plan.h"
#include "core/planner/chance.h"
#include "core/scenario/limits.h"

namespace layercast::inline planner {
namespace {

LayerCode code_asked_for(const Coding& coding, std::size_t layer) {
  return {.field = coding.field,
          .copies = static_cast<std::uint8_t>(coding.scheme == Scheme::kPlain ? 0 : 1),
          .density = coding.density.empty() ? 1 : coding.density[layer]};
}

}  // namespace

PerPromise scaled(PerPromise values, double factor) {
  for (double& value : values) value *= factor;
  return values;
}

Demand::Demand(const Scenario& scenario, const LayerSizes& sizes, double success, Streams streams)
    : timing(scenario.timing()),
      largest_budget(std::min<std::uint64_t>(kMaxBudget, kMaxAirBytes / scenario.packet_bytes)) {
  for (const std::uint32_t bytes : sizes) {
    layers.push_back(
        {.source_packets = static_cast<std::uint32_t>(divide_up(bytes, scenario.packet_bytes)),
         .code = code_asked_for(scenario.coding, layers.size())});
  }
  const auto wants_only_headers = [&](const Group& group) {
    return group.target_layer > 0 &&
           source_packets_in(std::span(layers).first(group.target_layer)) == 0;
  };
  if (source_packets_in(layers) == 0 || std::ranges::any_of(scenario.groups, wants_only_headers)) {
    layers.front() = {.source_packets = 1};
  }
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    const Group& group = scenario.groups[index];
    const std::size_t end = group.target_layer;
    const std::size_t first = streams == Streams::kApart && end > 0 ? end - 1 : 0;
    const auto wanted = std::span(layers).subspan(first, end - first);
    if (source_packets_in(wanted) == 0) continue;
    const double spoiled = chance_spoiled(group.loss, wanted);
    promises.push_back({.group = index,
                        .loss = &group.loss,
                        .placement = group.coverage,
                        .first = first,
                        .end = end,
                        .spoiled = spoiled,
                        .allowed = spoiled < 1 ? 1 - success / (1 - spoiled) : 0});
  }
}

FrameTiming Demand::timing_at(std::uint32_t budget) const {
  FrameTiming changed = timing;
  changed.slots = budget;
  return changed;
}

PerPromise Demand::allowed() const {
  PerPromise chances;
  for (const Promise& promise : promises) chances.push_back(promise.allowed);
  return chances;
}

std::optional<std::size_t> Demand::hopeless_promise() const {
  for (std::size_t index = 0; index < promises.size(); ++index) {
    const Promise& promise = promises[index];
    double silent = promise.mean_loss() >= 1 ? 1 : 0;
    if (const auto* bursts = std::get_if<TimedBursts>(&promise.loss->process)) {
      silent = std::max(silent,
                        promise.mean_loss() * portable_exp(-timing.segment_ms / bursts->burst_ms));
    }
    if (silent >= promise.allowed) return index;
  }
  return std::nullopt;
}

bool Demand::needs(std::size_t layer) const {
  return layers[layer].source_packets > 0 &&
         std::ranges::any_of(promises, [&](const Promise& promise) {
           return promise.first <= layer && layer < promise.end;
         });
}

double chance_spoiled(const LossModel& loss, std::span<const LayerAllocation> layers) {
  return any_of(loss.corrupt, source_packets_in(layers));
}

std::uint32_t different_segments(const Scenario& scenario) {
  if (scenario.video.variation > 0) return scenario.segments;
  return std::min<std::size_t>(scenario.video.sizes.size(), scenario.segments);
}

}  // namespace layercast::inline planner
