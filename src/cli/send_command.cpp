#include <fmt/core.h>
#include <sys/random.h>

#include <algorithm>
#include <csignal>
#include <set>

#include "cli/command.h"
#include "cli/encoder_options.h"
#include "cli/live_console.h"
#include "cli/progress_line.h"
#include "cli/refusal.h"
#include "cli/scenario_options.h"
#include "core/api/plan_state.h"
#include "core/scenario/wording.h"
#include "live/send/live_sender.h"
#include "live/session.h"

namespace layercast::inline cli {
namespace {

void check_inputs(const Video& video, const std::vector<std::string>& inputs) {
  if (video.streams.size() > 1) throw BadInput("`send` takes one [video], and not several streams");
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

// Losing any fragment loses the packet, and the plan knows nothing of that.
void check_mtu(const Scenario& scenario, const PacketEncoder& encoder, const UdpSender& socket) {
  if (encoder.largest_datagram() <= socket.largest_datagram()) return;
  const std::size_t excess = encoder.largest_datagram() - socket.largest_datagram();
  throw BadInput(fmt::format(
      "a payload of {} bytes is {} more than this network's MTU leaves for it: lower packet_bytes "
      "to {}",
      scenario.packet_bytes, excess, static_cast<std::int64_t>(scenario.packet_bytes - excess)));
}

// The stored one if that gives the same session, since receivers would misread any other.
SenderState state_for(const BroadcastPlan& plan, const Scenario& scenario, const UdpUrl& url,
                      const std::optional<SenderState>& stored) {
  const auto session_with = [&](const SecretKey& key) {
    return session_text(session_for(scenario, url.text(), PacketEncoder(plan, key).announcement()));
  };
  if (stored && stored->session == session_with(stored->key)) return *stored;
  if (stored)
    print_notes(
        {"the address or the plan has changed, so this is a new session, and receivers need its "
         "file"});
  SenderState state;
  if (getentropy(state.key.data(), state.key.size()) != 0) throw_errno("cannot draw a key");
  state.session = session_with(state.key);
  return state;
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
          {"keeps_promises", report.keeps_promises},
          {"packets", report.packets},
          {"wait_ms", in_ms(report.wait)},
          {"skipped", report.skipped}};
}

// Nothing unless the segment was too large.
std::optional<Complaint> complaint_of_size(const SendReport& report, const RenditionSizes& planned,
                                           std::uint32_t segment_ms) {
  const auto dropped = std::ranges::find_if(report.renditions, &RenditionReport::is_dropped);
  if (dropped == report.renditions.end() && report.keeps_promises) return std::nullopt;
  std::string text = fmt::format("segment {} is too large for the budget, so ", report.segment);
  if (report.keeps_promises) {
    text += fmt::format("it goes without rendition {} and up.",
                        dropped - report.renditions.begin() + 1);
  } else {
    text += report.packets > 0
                ? "only its lowest rendition goes, with less FEC than its promise needs."
                : "not even its lowest rendition can go.";
  }
  text += " Raise the budget, or encode less:";
  for (std::size_t index = 0; index < planned.size(); ++index) {
    const RenditionReport& rendition = report.renditions[index];
    if (rendition.bytes <= planned[index]) continue;
    // Sound comes in lumps, so another segment may have half as much again.
    const std::uint32_t beside_pictures = (rendition.bytes - rendition.picture_bytes) * 3 / 2;
    text += fmt::format("\n  rendition {} has {} bytes, and {} are planned: {}", index + 1,
                        with_commas(rendition.bytes), with_commas(planned[index]),
                        beside_pictures < planned[index]
                            ? encoder_options(planned[index], beside_pictures, segment_ms)
                            : "the sound takes them all, so lower -b:a");
  }
  return Complaint{"too large", text};
}

class SendCommand : public Command {
 public:
  void declare(Options& options) override {
    scenario_.declare(options);
    options.required(
        "--in", inputs_,
        "MPEG-TS from -, a file, a named pipe or udp://; once for each rendition, lowest first");
    options.required("--to", to_, "A group or a host, such as udp://239.1.1.1:5004?ttl=4");
    options.required("--session", session_, "Where to write all that a receiver needs");
    options.optional("--state", state_, "The secret key and the segments used; SESSION.state");
    options.optional("--interface", interface_, "The name or address of the interface to send on");
    options.optional("--stats", stats_, "Add a line of JSON for each segment to this file");
  }

  ExitStatus run() override {
    const Scenario given = scenario_.load();
    check_inputs(given.video, inputs_);
    const UdpUrl url = parse_udp_url(to_, interface_);
    const UdpSender socket(url);
    const Path state_path = state_.value_or(session_.string() + ".state");
    if (std::filesystem::weakly_canonical(std::filesystem::absolute(state_path)) ==
        std::filesystem::weakly_canonical(std::filesystem::absolute(session_))) {
      throw BadInput("--state is secret and --session is not, so they must be two files");
    }
    refuse_foreign_session_file(session_);
    const StateFile state_file(state_path);
    std::vector<OpenInput> inputs;
    inputs.reserve(inputs_.size());
    for (const std::string& input : inputs_) inputs.push_back(open_input(input));
    if (std::ranges::adjacent_find(inputs, std::not_equal_to(), &OpenInput::is_file) !=
        inputs.end())
      throw BadInput(
          "a file cannot keep step with live video, so every --in must be a file, or none");
    LiveConsole console(stats_);

    const Planner planner(BroadcastPlan::State::sendable(given), planning_progress());
    if (refuse_small_budget(planner, scenario_.request(), /*json=*/false))
      return ExitStatus::kBudgetTooSmall;
    const Scenario& scenario = planner.scenario();
    const BroadcastPlan plan(std::make_shared<BroadcastPlan::State>(planner));
    const SenderState state = state_for(plan, scenario, url, state_file.found());
    Fitter fitter(plan, scenario.segments, state.key);
    check_mtu(scenario, fitter.encoder(), socket);
    state_file.save(state);
    write_file(session_, state.session);
    announce(fmt::format("{} {} on {}", state.last ? "Going on with" : "Sending", session_.string(),
                         url.text()));

    const auto tell = [&](const SendReport& report) {
      const nlohmann::ordered_json stats = stats_of(report);
      console.record(stats);
      if (const auto complaint =
              complaint_of_size(report, fitter.planned_sizes(), scenario.segment_ms))
        console.complain(*complaint);
      console.show(fmt::format("segment {}: renditions {} in {}, on air after {:.0f} ms",
                               report.segment, stats["sent"].dump(),
                               counted(report.packets, "packet"), in_ms(report.wait)));
    };
    Loop loop;
    LiveSender sender(
        loop, {inputs, plan, fitter, state_file, state, socket, console.complainer(), tell});
    const Subscription interrupt = loop.on_signal(SIGINT, [&] { loop.stop(); });
    const Subscription terminate = loop.on_signal(SIGTERM, [&] { loop.stop(); });
    loop.run();
    return ExitStatus::kSuccess;
  }

 private:
  ScenarioOptions scenario_;
  std::vector<std::string> inputs_;
  std::string to_;
  Path session_;
  std::optional<Path> state_;
  std::optional<std::string> interface_;
  std::optional<Path> stats_;
};

const Registration<SendCommand> kSend("send", "Broadcast live video on a real network");

}  // namespace
}  // namespace layercast::inline cli
