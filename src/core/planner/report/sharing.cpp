#include "core/planner/report/sharing.h"

#include <utility>

#include "core/base/parallel.h"
#include "core/planner/report/assessment.h"
#include "core/planner/run/planner_memory.h"
#include "core/scenario/source.h"

namespace layercast::inline planner {
namespace {

// Its sizes are written out, since the draws of a `variation` depend on the layers before.
Scenario with_only(const Scenario& scenario, std::size_t stream) {
  const Ladder ladder = scenario.video.ladder(stream);
  const auto own = [&]<typename List>(const List& all) {
    return all.empty() ? all : List(all.begin() + ladder.first, all.begin() + ladder.end);
  };
  Scenario alone = scenario;
  alone.video.streams.assign(1, {.renditions = ladder.renditions});
  alone.video.cap.reset();
  alone.video.sizes.clear();
  for (std::uint32_t segment = 0; segment < scenario.segments; ++segment)
    alone.video.sizes.push_back(own(uncut_sizes(scenario, segment)));
  alone.moves.clear();
  alone.coding.packets.clear();
  alone.coding.density = own(scenario.coding.density);
  alone.coding.modes = own(scenario.coding.modes);
  std::erase_if(alone.groups, [&](const Group& group) { return group.stream != stream; });
  for (std::uint32_t first = 0; Group & group : alone.groups) {
    group.stream = 0;
    group.first_phone = std::exchange(first, first + group.phones);
  }
  return alone;
}

// Adds each stream's share of the packets, for a run that is this share of all segments.
void add_shares(const PlannedRun& run, double weight, Sharing& sharing) {
  const Policy& policy = run.policy();
  for (std::size_t index = 0; index < run.classes().size(); ++index) {
    const double each = weight * run.classes()[index].share / std::max(policy.used_slots(), 1U);
    for (std::size_t layer = 0; const std::uint32_t packets : run.split(index).packets)
      sharing.streams[policy.problem().stream_of(layer++)].share += each * packets;
  }
}

}  // namespace

std::optional<std::uint32_t> Sharing::separate_budgets() const {
  std::uint32_t sum = 0;
  for (const StreamAir& stream : streams) {
    if (!stream.min_budget_alone) return std::nullopt;
    sum += *stream.min_budget_alone;
  }
  return sum;
}

std::optional<double> Sharing::saved_by(std::optional<std::uint32_t> common) const {
  const std::optional<std::uint32_t> separate = separate_budgets();
  if (!separate || !common) return std::nullopt;
  return 1 - 1.0 * *common / *separate;
}

std::optional<Sharing> sharing_of(const Planner& planner) {
  const Scenario& scenario = planner.memory().assumed();
  if (scenario.video.streams.size() == 1) return std::nullopt;
  Sharing sharing{std::vector<StreamAir>(scenario.video.streams.size())};
  add_shares(planner.memory().run(), 1, sharing);
  in_parallel(sharing.streams.size(), threads_for(scenario.budget), [&](std::size_t stream) {
    sharing.streams[stream].min_budget_alone = min_budget(with_only(scenario, stream));
  });
  return sharing;
}

}  // namespace layercast::inline planner
