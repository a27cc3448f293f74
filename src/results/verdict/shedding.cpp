#include "results/verdict/shedding.h"

#include <fmt/format.h>

#include "results/export/json.h"
#include "results/verdict/words.h"

namespace layercast::inline results {
namespace {

RangeSet segments_of(const Shedding& shed) {
  RangeSet segments;
  for (const Range stretch : shed.stretches) segments.add(stretch);
  return segments;
}

}  // namespace

std::string describe(const Shedding& shed) { return describe(segments_of(shed), "segment"); }

std::optional<std::string> shedding_note(const Scenario& scenario, std::span<const Shedding> shed) {
  const auto groups = std::ranges::count_if(shed, &Shedding::segments);
  if (groups == 0) return std::nullopt;
  // Layers are shed from the top, so this group's segments take in those of all others of its
  // stream.
  const auto most = std::ranges::max_element(shed, {}, &Shedding::segments);
  return fmt::format(
      "The target of {} is shed in {} of {}: {}. Each counts as a miss for all its phones.{}",
      scenario.groups[most - shed.begin()].name, with_commas(most->segments()),
      counted(scenario.segments, "segment"), describe(*most),
      groups > 1 ? fmt::format(" The same goes for {}{}.", counted(groups - 1, "other group"),
                               scenario.video.streams.size() > 1 ? "" : ", in some or all of them")
                 : "");
}

nlohmann::ordered_json shedding_json(const Shedding& shed) {
  return {{"segments", shed.segments()},
          {"longest", shed.longest()},
          {"ranges", ranges_json(segments_of(shed))}};
}

}  // namespace layercast::inline results
