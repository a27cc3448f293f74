#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "cli/encoder_options.h"
#include "cli/progress_line.h"
#include "cli/refusal.h"
#include "cli/send.h"
#include "core/api/plan_state.h"
#include "core/scenario/wording.h"
#include "live/send/live_sender.h"

namespace layercast::inline cli {
namespace {

void check_inputs(const Video& video, const std::vector<std::string>& inputs) {
  if (video.streams.size() > 1)
    throw BadInput(
        "`send` takes one [video], and no [[stream]] beside another: give each camera a scenario, "
        "an address and a `send` of its own");
  if (video.layers() > 1 && !video.has_only_renditions()) {
    throw BadInput(
        "MPEG-TS holds whole videos, and not layers: add --set video.renditions=true, and give "
        "--in for each rendition");
  }
  if (inputs.size() != video.layers()) {
    throw BadInput(fmt::format(
        "the scenario has {}, but there are {} --in: give one for each, the lowest first",
        counted(video.layers(), "rendition"), inputs.size()));
  }
  if (std::set(inputs.begin(), inputs.end()).size() < inputs.size())
    throw BadInput("two renditions have the same --in");
}

std::vector<OpenInput> open_inputs(const std::vector<std::string>& names) {
  std::vector<OpenInput> inputs;
  inputs.reserve(names.size());
  for (const std::string& name : names) inputs.push_back(open_input(name));
  if (std::ranges::adjacent_find(inputs, std::not_equal_to(), &OpenInput::is_file) != inputs.end())
    throw BadInput(
        "a file cannot keep step with live video, so every --in must be a file, or none");
  return inputs;
}

// A network sends all of one address in one mode, and a plan for several would not hold there.
void check_modes(const Scenario& planned) {
  const std::vector<std::uint8_t>& modes = planned.coding.modes;
  if (planned.modes.size() < 2 || std::set(modes.begin(), modes.end()).size() == 1) return;
  throw BadInput(fmt::format(
      "the plan has several modes, but UDP cannot pick one for each packet: name the one in which "
      "your network sends, as in --set coding.mode={}",
      planned.modes[modes.empty() ? 0 : modes.front()].name));
}

nlohmann::ordered_json stats_of(const SendReport& report) {
  std::vector<std::uint32_t> bytes;
  std::vector<std::size_t> sent;
  std::vector<std::size_t> dropped;
  for (const RenditionReport& rendition : report.renditions) {
    bytes.push_back(rendition.bytes);
    if (rendition.is_sent) sent.push_back(bytes.size());
    if (rendition.is_dropped) dropped.push_back(bytes.size());
  }
  return {{"segment", report.segment},
          {"plan", fmt::format("{:016x}", report.plan)},
          {"bytes", bytes},
          {"sent", sent},
          {"dropped", dropped},
          {"keeps_promises", report.keeps_promises && report.packets_sent == report.packets},
          {"packets", report.packets_sent},
          {"wait_ms", in_ms(report.wait)},
          {"skipped", report.skipped}};
}

// Nothing unless the segment was too large.
std::optional<Complaint> complaint_of_size(const SendReport& report, const RenditionSizes& planned,
                                           const Scenario& scenario) {
  const auto dropped = std::ranges::find_if(report.renditions, &RenditionReport::is_dropped);
  const bool is_oversize =
      !std::ranges::equal(report.renditions, planned, std::less_equal(), &RenditionReport::bytes);
  if (dropped == report.renditions.end() && report.keeps_promises) return std::nullopt;
  if (dropped == report.renditions.end() && !is_oversize)
    return Complaint{"promises", "this plan has less FEC than its promises need"};
  if (!is_oversize && report.packets > 0) {
    return Complaint{"no slots",
                     fmt::format("the plan has no slots for rendition {} of segment {}: it is "
                                 "nobody's target, or a peak that is shed",
                                 dropped - report.renditions.begin() + 1, report.segment),
                     false, report.left_out};
  }
  const char* limit = scenario.coding.packets.empty() ? "the budget" : "coding.packets";
  std::string text = fmt::format("segment {} is too large for {}, so ", report.segment, limit);
  if (report.packets == 0) {
    text += "not even its lowest rendition can go.";
  } else if (report.keeps_promises) {
    text += fmt::format("it goes without rendition {}.", dropped - report.renditions.begin() + 1);
  } else {
    text += fmt::format("it goes in renditions {}, with less FEC than was planned.",
                        stats_of(report)["sent"].dump());
  }
  text += fmt::format(" Raise {}, or encode less:", limit);
  for (std::size_t index = 0; index < planned.size(); ++index) {
    const RenditionReport& rendition = report.renditions[index];
    if (rendition.bytes <= planned[index]) continue;
    // Sound comes in lumps, so another segment may have half as much again.
    const std::uint32_t beside_pictures = (rendition.bytes - rendition.picture_bytes) * 3 / 2;
    text += fmt::format("\n  rendition {} has {} bytes, and {} are planned: {}", index + 1,
                        with_commas(rendition.bytes), with_commas(planned[index]),
                        beside_pictures < planned[index]
                            ? encoder_options(planned[index], beside_pictures, scenario.segment_ms)
                            : "the sound takes them all, so lower -b:a");
  }
  return Complaint{"too large", text, false, report.left_out};
}

}  // namespace

ExitStatus send_encoders(const ScenarioOptions& options, const std::vector<std::string>& names,
                         const StationOptions& place) {
  const Scenario given = options.load();
  check_inputs(given.video, names);
  SendStation station(place);
  const std::vector<OpenInput> inputs = open_inputs(names);

  const Planner planner(BroadcastPlan::State::sendable(given), planning_progress());
  const Scenario& scenario = planner.scenario();
  check_modes(scenario);
  station.check_mtu(scenario);
  if (refuse_small_budget(planner, options.request(), /*json=*/false))
    return ExitStatus::kBudgetTooSmall;
  const auto planned = std::make_shared<BroadcastPlan::State>(planner);
  const BroadcastPlan plan(planned);
  const SenderState state = station.open_session(scenario);
  if (scenario.modes.size() > 1)
    announce("The network must send it in " + scenario.modes[scenario.coding.modes[0]].name);
  Fitter fitter(planned, state.key);

  LiveConsole& console = station.console();
  const auto tell = [&](const SendReport& report) {
    const nlohmann::ordered_json stats = stats_of(report);
    console.record(stats);
    if (const auto complaint = complaint_of_size(report, fitter.planned_sizes(), scenario))
      console.complain(*complaint);
    console.show(fmt::format("segment {}: renditions {} in {}, on air after {:.0f} ms",
                             report.segment, stats["sent"].dump(),
                             counted(report.packets_sent, "packet"), in_ms(report.wait)));
  };
  Loop loop;
  LiveSender sender(loop, {inputs, plan, fitter, station.state_file(), state, station.socket(),
                           console.complainer(), tell});
  run_until_interrupted(loop);
  sender.report_the_rest();
  sender.count_what_is_held();
  console.tell_what_was_left_out();
  return ExitStatus::kSuccess;
}

}  // namespace layercast::inline cli
