#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "cli/command.h"
#include "cli/encoder_options.h"
#include "cli/plan_output.h"
#include "cli/progress_line.h"
#include "cli/scenario_options.h"
#include "cli/table.h"
#include "core/planner/problem.h"
#include "core/planner/video/ladder.h"
#include "core/scenario/limits.h"
#include "core/scenario/wording.h"
#include "results/export/json.h"
#include "video/import.h"

namespace layercast::inline cli {
namespace {

using Json = nlohmann::ordered_json;

// A whole video that has no files yet may get them from `import`.
LayerSizes with_room_for_import(const Scenario& given, LayerSizes container) {
  for (std::size_t layer = 0; layer < container.size(); ++layer) {
    const std::size_t stream = given.video.stream_of(layer);
    const Ladder ladder = given.video.ladder(stream);
    if (given.video.streams[stream].files.empty() && (ladder.renditions || ladder.layers() == 1))
      container[layer] = ample_container_bytes(given.segment_ms);
  }
  return container;
}

void print_ladder(const Scenario& scenario, const Scenario& given) {
  const LayerSizes measured = container_bytes(given.video);
  const LayerSizes container = with_room_for_import(given, measured);
  const LayerSizes& sizes = scenario.video.sizes.front();
  const Video& video = scenario.video;
  const std::vector<double> kbps = scenario.layer_kbps();
  const auto naming = [&](const char* lead, std::size_t stream) {
    return video.streams.size() > 1 ? lead + video.streams[stream].name : "";
  };
  fmt::print("{}: a budget of {} carries up to\n\n", scenario.name,
             counted(scenario.stated_budget(), "slot"));
  for (std::size_t stream = 0; stream < video.streams.size(); ++stream) {
    fmt::print("  layer_kbps = [{}]{}\n", fmt::join(video.ladder(stream).part_of(kbps), ", "),
               naming("  # ", stream));
  }
  fmt::print("\n");
  std::vector<Row> rows{{video.has_only_renditions() ? "Rendition" : "Layer",
                         "Encoder, for its own bytes", "Bytes in a segment"}};
  for (std::size_t layer = 0; layer < sizes.size(); ++layer) {
    rows.push_back({layer_label(video, layer),
                    encoder_options(sizes[layer], container[layer], scenario.segment_ms),
                    with_commas(sizes[layer])});
  }
  print_table(rows, 2);
  fmt::print(
      "\nThese limits are for every segment, and not for the mean. They keep plan_for and no "
      "more:\n`layercast plan` gives the risk that is left.\n"
      "x264 keeps to these options. Give x265 -x265-params pools=none:frame-threads=1:info=0 too,\n"
      "or its threads overrun a small buffer, and its settings add 2,000 bytes to each segment.\n"
      "libvpx does not keep to them, so check any other encoder's sizes.\n");
  if (container != measured) {
    fmt::print("They leave {} bytes for the container that `import` adds.\n",
               fmt::join(container, " / "));
  } else if (std::ranges::max(container) > 0) {
    fmt::print("They leave {} bytes for the container, as in the first segment.\n",
               fmt::join(container, " / "));
  }
  const Problem problem(scenario);
  for (std::size_t layer = 0; layer < sizes.size(); ++layer) {
    if (problem.is_promised(layer)) continue;
    fmt::print("Nobody is promised {} {}, so these bitrates leave no slots for it.\n", video.noun(),
               layer_label(video, layer));
  }
}

// There it is not the budget that ends the ladder.
void refuse_at_the_limit(const Scenario& scenario) {
  const std::optional<std::uint8_t> mode = mode_at_its_limit(scenario);
  if (!mode) return;
  throw BadInput(fmt::format(
      "the budget still carries layer_kbps = [{}], where a layer reaches the limit of {}{}; use "
      "larger packets or shorter segments",
      fmt::join(scenario.layer_kbps(), ", "), counted(kMaxLayerPackets, "packet"),
      scenario.modes.empty() ? "" : " in the mode " + in_quotes(scenario.modes[*mode].name)));
}

class LadderCommand : public Command {
 public:
  void declare(Options& options) override {
    scenario_.declare(options);
    options.flag("--json", json_, "Print one JSON object");
  }

  ExitStatus run() override {
    if (scenario_.request().best_effort)
      throw BadInput("--best-effort does not apply: a ladder always keeps the promises");
    const Scenario given = scenario_.load();
    Scenario scenario = at_mean_sizes(given);
    LayerSizes& sizes = scenario.video.sizes.front();
    const auto wants_bytes = [&](const Group& group) {
      return std::ranges::any_of(scenario.ladder_of(group).needed_for(group.target_layer, sizes),
                                 std::identity());
    };
    if (std::ranges::none_of(scenario.groups, wants_bytes))
      throw BadInput("no group is promised any bytes, so nothing limits them; set a target_layer");

    const std::jthread heartbeat = planning_heartbeat();
    const std::optional<LayerSizes> highest = highest_ladder(scenario);
    if (highest) {
      sizes = *highest;
      refuse_at_the_limit(scenario);
    } else {
      announce(fmt::format("{}: a budget of {} keeps the promises at no bitrate.", scenario.name,
                           counted(scenario.stated_budget(), "slot")));
    }
    if (json_) {
      const Json json{{"name", scenario.name},
                      {"budget", scenario.stated_budget()},
                      {"layer_kbps", highest ? Json(scenario.layer_kbps()) : Json()},
                      {"layer_bytes", or_null(highest)}};
      fmt::print("{}\n", json_text(json));
    } else if (highest) {
      print_ladder(scenario, given);
    }
    return highest ? ExitStatus::kSuccess : ExitStatus::kBudgetTooSmall;
  }

 private:
  ScenarioOptions scenario_;
  bool json_ = false;
};

const Registration<LadderCommand> kLadder(
    "ladder", "Find the highest bitrates that the budget carries, and an encoder's options");

}  // namespace
}  // namespace layercast::inline cli
