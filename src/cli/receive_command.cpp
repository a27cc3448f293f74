#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>

#include "cli/command.h"
#include "cli/live_console.h"
#include "cli/progress_line.h"
#include "core/scenario/wording.h"
#include "live/net/udp_socket.h"
#include "live/receive/live_receiver.h"
#include "live/receive/player_output.h"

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

// Tells of each segment, and counts them.
class ReceptionLog {
 public:
  ReceptionLog(const LiveSession& session, LiveConsole& console)
      : frame_(session.frame),
        console_(console),
        segments_(session.announcement.streams.front().layers + 1) {}

  void add(const ReceiveReport& report) {
    constexpr std::uint32_t kMostLinesOfGap = 10'000;
    for (std::uint32_t back = std::min(report.unheard_before, kMostLinesOfGap); back > 0; --back)
      console_.record(stats_of({.segment = report.segment - back}));
    segments_.front() += report.unheard_before;
    ++segments_[report.rendition];
    console_.record(stats_of(report));
    console_.show(fmt::format(
        "segment {}: {:.0f}% lost, {}; so far {}", report.segment, 100 * loss_of(report),
        report.rendition == 0
            ? "no picture"
            : fmt::format("rendition {}, delay {:.0f} ms", report.rendition, delay_ms(report)),
        totals()));
  }

  std::string totals() const {
    std::string text;
    for (std::size_t rendition = segments_.size() - 1; rendition > 0; --rendition)
      text += fmt::format("{} in rendition {}, ", with_commas(segments_[rendition]), rendition);
    return text + with_commas(segments_.front()) + " missed";
  }
  bool has_played() const {
    return std::any_of(segments_.begin() + 1, segments_.end(),
                       [](std::uint64_t count) { return count > 0; });
  }

 private:
  double loss_of(const ReceiveReport& report) const {
    return static_cast<double>(frame_.slots - report.packets) / frame_.slots;
  }
  // Its first picture also waited for the rest of the segment.
  double delay_ms(const ReceiveReport& report) const {
    return in_ms(report.played + from_seconds(frame_.segment_ms / 1000));
  }

  nlohmann::ordered_json stats_of(const ReceiveReport& report) const {
    const auto if_played = [&](double ms) {
      return report.rendition > 0 ? nlohmann::ordered_json(ms) : nlohmann::ordered_json();
    };
    return {{"segment", report.segment},
            {"rendition", report.rendition},
            {"packets", report.packets},
            {"loss", loss_of(report)},
            {"decoded_ms", if_played(in_ms(report.decoded))},
            {"delay_ms", if_played(delay_ms(report))}};
  }

  FrameTiming frame_;
  LiveConsole& console_;
  std::vector<std::uint64_t> segments_;  // By rendition, from none.
};

class ReceiveCommand : public Command {
 public:
  void declare(Options& options) override {
    options.required("SESSION", session_, "The --session of `layercast send`");
    options.optional("--out", out_, "A new file or a named pipe for the MPEG-TS; standard output");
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
    const std::string name = out_ == "-" ? "standard output" : out_.string();
    // A named pipe waits here for its player, and no packet should grow stale meanwhile.
    const Descriptor written = open_output(out_, name);
    LiveConsole console(stats_);
    const Descriptor socket = listen_to(url);
    announce(fmt::format("Listening to {} on {}", in_quotes(session.name), url.text()));

    Loop loop;
    ReceptionLog log(session, console);
    PlayerOutput output(loop, written, name, from_seconds(session.frame.segment_ms / 1000),
                        console.complainer());
    LiveReceiver receiver(
        loop, session, socket, url.text(),
        {[&](std::uint32_t segment, const Clip& clip) { output.write(segment, clip); },
         [&](const ReceiveReport& report) { log.add(report); }, console.complainer()});
    bool is_interrupted = false;
    const Subscription interrupt = loop.on_signal(SIGINT, [&] { is_interrupted = true; });
    const Subscription terminate = loop.on_signal(SIGTERM, [&] { is_interrupted = true; });
    const auto has_timed_out = [&] {
      return timeout_s_ && to_seconds(receiver.silence()) >= *timeout_s_;
    };
    const auto run_until = [&](const std::function<bool()>& done) {
      while (!loop.run_until(done, 1h)) continue;
    };
    run_until([&] { return is_interrupted || output.has_lost_its_reader() || has_timed_out(); });

    const bool is_in_vain = has_timed_out();
    receiver.finish();
    run_until([&] { return is_interrupted || output.has_written_all(); });
    loop.run_until([&] { return output.has_written_all(); }, 1s);
    announce("Segments: " + log.totals());
    return is_in_vain && !log.has_played() ? ExitStatus::kNotKept : ExitStatus::kSuccess;
  }

 private:
  Path session_;
  Path out_ = "-";
  std::optional<std::string> from_;
  std::optional<std::string> interface_;
  std::optional<Path> stats_;
  std::optional<double> timeout_s_;
};

const Registration<ReceiveCommand> kReceive("receive", "Hand a live broadcast to a player");

}  // namespace
}  // namespace layercast::inline cli
