#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <csignal>
#include <functional>

#include "cli/command.h"
#include "cli/live_console.h"
#include "cli/progress_line.h"
#include "cluster/net/worker.h"
#include "core/scenario/wording.h"
#include "live/net/byte_port.h"
#include "live/probe/probe_listener.h"
#include "live/probe/probe_sender.h"
#include "os/random_id.h"

namespace layercast::inline cli {
namespace {

using namespace std::chrono_literals;

constexpr double kMostSeconds = 1e7;

// Returns once it would survive a power loss.
void append(const Descriptor& file, const Path& name, std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = write(file.get(), text.data(), text.size());
    if (count < 0 && errno != EINTR) throw_errno("cannot write " + name.string());
    text.remove_prefix(std::max<ssize_t>(count, 0));
  }
  if (fdatasync(file.get()) != 0) throw_errno("cannot write " + name.string());
}

std::string tally_of(const ProbeListener& listener) {
  const std::uint64_t lost = listener.sent() - std::min(listener.heard(), listener.sent());
  return fmt::format("{} heard, and {} lost between them", counted(listener.heard(), "packet"),
                     with_commas(lost));
}

class ProbeCommand : public Command {
 public:
  void declare(Options& options) override {
    options.required("ACTION", action_, "send, or record");
    options.required("URL", url_, "A group or a host, such as udp://239.1.1.1:5004");
    options.optional("--out", out_, "For record: a new file, such as seat-12.probe");
    options.optional("--interval-ms", interval_ms_, "For send: the time between two packets; 5");
    options.optional("--bytes", bytes_, "For send: the size of each datagram; 1100");
    options.optional("--seconds", seconds_, "End after so long; at Ctrl-C");
    options.optional("--interface", interface_, "The name or address of the interface");
  }

  ExitStatus run() override {
    if (seconds_ && !(*seconds_ > 0 && *seconds_ <= kMostSeconds))
      throw BadInput("--seconds must be more than 0, and at most 10,000,000");
    if (action_ != "send" && action_ != "record")
      throw BadInput("`probe` can send or record, and not " + in_quotes(action_));
    const UdpUrl url = parse_udp_url(url_, interface_);
    return action_ == "send" ? send(url) : record(url);
  }

 private:
  ExitStatus send(const UdpUrl& url) const {
    if (out_) throw BadInput("--out is for `probe record`");
    const double interval_ms = interval_ms_.value_or(5);
    if (!(interval_ms >= 0.1 && interval_ms <= 1000))
      throw BadInput("--interval-ms must be from 0.1 to 1000");
    const UdpSender socket(url);
    const std::size_t bytes = bytes_.value_or(1100);
    if (bytes < kProbeHeaderBytes || bytes > socket.largest_datagram()) {
      throw BadInput(fmt::format("--bytes must be from {} to the {} that this network's MTU leaves",
                                 kProbeHeaderBytes, socket.largest_datagram()));
    }
    const ProbeSchedule schedule{
        random_id(), static_cast<std::uint64_t>(std::llround(interval_ms * 1e6)),
        static_cast<std::uint64_t>(std::ceil(1000 * seconds_.value_or(0) / interval_ms))};
    LiveConsole console(std::nullopt);
    Loop loop;
    ProbeSender sender(loop, socket, schedule, bytes, console.complainer());
    const Subscription interrupt = loop.on_signal(SIGINT, [&] { sender.end_soon(); });
    const Subscription terminate = loop.on_signal(SIGTERM, [&] { sender.end_soon(); });
    announce(
        fmt::format("Sending {} bytes every {} ms to {}", bytes, to_text(interval_ms), url.text()));
    loop.run();
    announce("Sent " + counted(sender.sent(), "packet"));
    return ExitStatus::kSuccess;
  }

  ExitStatus record(const UdpUrl& url) const {
    if (!out_) throw BadInput("`probe record` needs --out, such as seat-12.probe");
    if (interval_ms_ || bytes_)
      throw BadInput("--interval-ms and --bytes are for `probe send`, whose packets tell them");
    const Descriptor socket = listen_to(url);
    const Instant start = BootClock::now();
    // A walk cannot be made again, so none is replaced.
    const Descriptor file(open(out_->c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
    if (!file) {
      throw BadInput(
          errno == EEXIST
              ? out_->string() + " is there already, and is left alone: name another --out"
              : "cannot write " + out_->string() + ": " + std::generic_category().message(errno));
    }
    ProbeListener listener;
    listen(socket, start, listener, [&](std::string_view text) { append(file, *out_, text); });
    announce(tally_of(listener));
    if (listener.has_heard_another()) {
      throw MachineFailure("another probe sends to " + url.text() + ", so " + out_->string() +
                           " ends here: stop one of the two, and record again");
    }
    if (listener.heard() > 0) return ExitStatus::kSuccess;
    announce("Nothing came, so " + out_->string() +
             " counts as a seat with no signal. Delete it if the probe was not on air, or the "
             "address or --interface was wrong.");
    return ExitStatus::kNotKept;
  }

  // The record is saved each second, on a worker, so that a slow disk loses no packet.
  void listen(const Descriptor& socket, Instant start, ProbeListener& listener,
              const std::function<void(std::string_view)>& save) const {
    LiveConsole console(std::nullopt);
    Loop loop;
    BytePort port(loop, socket, url_);
    port.keep_listening(loop, parse_udp_url(url_, interface_));
    Worker disk(loop);
    int unsaved = 0;
    bool is_over = false;
    const auto save_news = [&] {
      ++unsaved;
      disk.submit([&save, text = listener.take_text()] { save(text); }, [&] { --unsaved; });
    };
    Subscription saving = loop.every(1s, [&] {
      save_news();
      if (listener.silence() < 3s) return console.show(tally_of(listener));
      console.complain({"silence", fmt::format("no probe has been heard for {} s. If this seat has "
                                               "a signal, name the interface with --interface, and "
                                               "check the sender's ttl",
                                               listener.silence() / 1s)});
    });
    Subscription reading = loop.every(2ms, [&] {
      constexpr int kMostAtOnce = 256;
      listener.wake(BootClock::now() - start);
      std::optional<ByteView> datagram;
      for (int count = 0; count < kMostAtOnce && (datagram = port.read()); ++count)
        listener.hear(*datagram, BootClock::now() - start);
      if (listener.has_heard_another() || listener.has_probe_ended() ||
          to_seconds(BootClock::now() - start) >= seconds_.value_or(kMostSeconds))
        is_over = true;
    });
    const Subscription interrupt = loop.on_signal(SIGINT, [&] { is_over = true; });
    const Subscription terminate = loop.on_signal(SIGTERM, [&] { is_over = true; });
    announce("Recording " + url_);
    while (!loop.run_until([&] { return is_over; }, 1h)) continue;
    saving.reset();
    reading.reset();
    save_news();
    while (!loop.run_until([&] { return unsaved == 0; }, 1h)) continue;
  }

  std::string action_;
  std::string url_;
  std::optional<Path> out_;
  std::optional<double> interval_ms_;
  std::optional<std::uint32_t> bytes_;
  std::optional<double> seconds_;
  std::optional<std::string> interface_;
};

const Registration<ProbeCommand> kProbe("probe", "Measure a venue's losses with a steady stream");

}  // namespace
}  // namespace layercast::inline cli
