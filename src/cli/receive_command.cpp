#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <set>

#include "cli/command.h"
#include "cli/live_console.h"
#include "cli/progress_line.h"
#include "cli/reception_log.h"
#include "core/scenario/wording.h"
#include "live/net/udp_socket.h"
#include "live/receive/live_receiver.h"
#include "live/receive/player_output.h"
#include "live/receive/unpacker.h"
#include "web/player_site.h"

namespace layercast::inline cli {
namespace {

using namespace std::chrono_literals;

// A recording cannot be made again, so none is replaced.
Descriptor open_output(const Path& path, const std::string& name) {
  std::error_code unknown;
  if (path != "-" && !path.string().starts_with("/dev/") &&
      std::filesystem::is_regular_file(path, unknown) &&
      !std::filesystem::is_empty(path, unknown)) {
    throw BadInput(name + " is there already, and is left alone: name another --out");
  }
  Descriptor output(path == "-"
                        ? fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0)
                        : open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666));
  if (!output)
    throw BadInput("cannot write " + name + ": " + std::generic_category().message(errno));
  if (isatty(output.get()) != 0)
    throw BadInput(
        name + " is a terminal: pipe it into a player, as in `| mpv -`, or name a file with --out");
  return output;
}

std::size_t stream_named(const LiveSession& session, const std::optional<std::string>& name) {
  if (!name) return 0;
  std::vector<std::string_view> names;
  for (const StreamLayout& stream : session.announcement.streams) {
    if (stream.name == *name) return names.size();
    names.push_back(stream.name);
  }
  throw BadInput(
      "the session has no stream " + in_quotes(*name) + "; " +
      (names.front().empty() ? "it has one video, so leave --stream out" : suggest(*name, names)));
}

class ReceiveCommand : public Command {
 public:
  void declare(Options& options) override {
    options.required("SESSION", session_, "The --session of `layercast send`");
    options.optional("--out", out_, "A new file or a named pipe for the MPEG-TS; standard output");
    options.optional("--http", http_, "Serve HLS and a page that plays it, on [ADDRESS:]PORT");
    options.optional("--stream", stream_, "Which of a rehearsal's streams to receive; the first");
    options.optional("--from", from_, "Listen on this udp:// address, and not on the session's");
    options.optional("--interface", interface_,
                     "The name or address of the interface to listen on");
    options.optional("--stats", stats_, "Add a line of JSON for each segment to this file");
    options.optional("--timeout", timeout_s_, "End after so many seconds without a packet; never");
  }

  ExitStatus run() override {
    if (timeout_s_ && !(*timeout_s_ > 0)) throw BadInput("--timeout must be more than 0");
    const LiveSession session = read_session(session_);
    const UdpUrl url = parse_udp_url(from_.value_or(session.url), interface_);
    const std::size_t stream = stream_named(session, stream_);
    const StreamContent content = session.contents[stream];
    const Duration frame = from_seconds(session.frame.segment_ms / 1000);
    LiveConsole console(stats_);
    Loop loop;

    HlsWindow window(std::chrono::round<MediaTime>(frame));
    std::optional<PlayerSite> site;
    if (http_) site.emplace(parse_http_place(*http_), session.name, window);
    // A named pipe waits here for its player, and no packet should grow stale meanwhile.
    std::optional<PlayerOutput> output;
    if (out_ || (!site && content != StreamContent::kBytes)) {
      const Path path = out_.value_or("-");
      const std::string name = path == "-" ? "standard output" : path.string();
      output.emplace(loop, open_output(path, name), name, frame, session.timeline().deadline(0),
                     console.complainer());
    }
    const Descriptor socket = listen_to(url);
    announce(fmt::format("Listening to {} on {}", in_quotes(session.name), url.text()));
    if (site) announce("Watch it at " + site->url());
    if (content == StreamContent::kBytes)
      announce("It has no video that could be played, so its layers are only verified and counted");

    ReceptionLog log(session, stream, console);
    std::set<std::uint32_t> unwritten;
    const auto play = [&](std::uint32_t segment, const Clip& clip, bool leads_in) {
      const auto on_written = [&log, &unwritten, segment](Duration waited) {
        unwritten.erase(segment);
        log.hand_on(segment, waited);
      };
      unwritten.insert(segment);
      if (!output) {
        on_written({});
      } else if (!output->write(clip, leads_in, on_written)) {
        unwritten.erase(segment);
      }
      if (site) window.add(segment, clip);
    };
    Unpacker unpacker(loop, content, frame, play, console.complainer());
    const auto unpack = [&](PlayedSegment played) {
      if (content == StreamContent::kBytes) log.hand_on(played.segment);
      unpacker.add(std::move(played));
    };
    const auto tell = [&] {
      const bool has_told = log.tell([&](std::uint32_t segment) {
        return unpacker.holds(segment) || unwritten.contains(segment);
      });
      if (has_told && site) site->set_status("At the receiver, " + log.status());
    };
    const Subscription telling = loop.every(5ms, tell);
    const auto complain = [&](const Complaint& complaint) {
      console.complain(complaint);
      if (site) site->set_status("The broadcast has stopped: " + complaint.text);
    };
    LiveReceiver receiver(
        loop, session, stream, socket, url,
        {unpack, [&](const ReceiveReport& report) { log.add(report); }, complain});
    bool is_interrupted = false;
    const Subscription interrupt = loop.on_signal(SIGINT, [&] { is_interrupted = true; });
    const Subscription terminate = loop.on_signal(SIGTERM, [&] { is_interrupted = true; });
    const auto has_timed_out = [&] {
      return timeout_s_ && to_seconds(receiver.silence()) >= *timeout_s_;
    };
    const auto run_until = [&](const std::function<bool()>& done) {
      while (!loop.run_until(done, 1h)) continue;
    };
    run_until([&] {
      return is_interrupted || (output && output->has_lost_its_reader()) || has_timed_out();
    });

    const bool is_in_vain = has_timed_out();
    receiver.finish();
    const auto has_written_all = [&] {
      if (output) output->hurry();
      return unpacker.is_idle() && (!output || output->has_written_all());
    };
    run_until([&] { return is_interrupted || has_written_all(); });
    loop.run_until(has_written_all, 1s);
    log.tell([](std::uint32_t /*any*/) { return false; });
    announce("Segments: " + log.totals());
    return is_in_vain && !log.has_played() ? ExitStatus::kNotKept : ExitStatus::kSuccess;
  }

 private:
  Path session_;
  std::optional<Path> out_;
  std::optional<std::string> http_;
  std::optional<std::string> stream_;
  std::optional<std::string> from_;
  std::optional<std::string> interface_;
  std::optional<Path> stats_;
  std::optional<double> timeout_s_;
};

const Registration<ReceiveCommand> kReceive("receive", "Hand a live broadcast to a player");

}  // namespace
}  // namespace layercast::inline cli
