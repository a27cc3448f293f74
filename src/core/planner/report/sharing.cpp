#include "core/planner/report/sharing.h"

#include <algorithm>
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
  for (ChannelEvent& event : alone.events) {
    std::erase_if(event.groups,
                  [&](std::size_t group) { return scenario.groups[group].stream != stream; });
    for (std::size_t& group : event.groups)
      group = std::ranges::count(std::span(scenario.groups).first(group), stream, &Group::stream);
  }
  std::erase_if(alone.events, [](const ChannelEvent& event) { return event.groups.empty(); });
  std::erase_if(alone.groups, [&](const Group& group) { return group.stream != stream; });
  for (std::uint32_t first = 0; Group & group : alone.groups) {
    group.stream = 0;
    group.first_phone = std::exchange(first, first + group.phones);
  }
  return alone;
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
  const Scenario scenario = as_assumed(planner.given());
  if (scenario.video.streams.size() == 1) return std::nullopt;
  Sharing sharing{std::vector<StreamAir>(scenario.video.streams.size())};
  double all = 0;
  for (const Split* split : planner.splits()) {
    for (std::size_t layer = 0; const std::uint32_t packets : split->packets) {
      sharing.streams[scenario.video.stream_of(layer++)].share += packets;
      all += packets;
    }
  }
  for (StreamAir& stream : sharing.streams) stream.share /= std::max(all, 1.0);
  in_parallel(sharing.streams.size(), threads_for(scenario.budget), [&](std::size_t stream) {
    sharing.streams[stream].min_budget_alone =
        scenario.audience_of(stream) > 0 ? min_budget(with_only(scenario, stream)) : 0;
  });
  return sharing;
}

}  // namespace layercast::inline planner
