#include "live/send/encoder_input.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "live/net/udp_socket.h"

namespace layercast::inline live {

OpenInput open_input(const std::string& given) {
  if (is_udp_url(given)) return {given, listen_to(parse_udp_url(given)), true};
  if (given.find("://") != std::string::npos)
    throw BadInput(given + " is not udp://, so pass it through ffmpeg -i URL -c copy -f mpegts -");
  const bool is_standard = given == "-";
  OpenInput input{is_standard ? "standard input" : given,
                  Descriptor(is_standard ? fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)
                                         : open(given.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC))};
  if (!input.descriptor)
    throw BadInput("cannot read " + input.name + ": " + std::generic_category().message(errno));
  struct stat status {};
  if (fstat(input.descriptor.get(), &status) != 0) throw_errno("cannot read " + input.name);
  if (S_ISDIR(status.st_mode)) throw BadInput(input.name + " is a directory");
  input.is_file = S_ISREG(status.st_mode);
  if (isatty(input.descriptor.get()) != 0)
    throw BadInput(input.name + " is a terminal: pipe ffmpeg ... -f mpegts - into it");
  return input;
}

EncoderInput::EncoderInput(Loop& loop, const OpenInput& input, MediaTime segment, Complain complain,
                           std::function<void(InputNews)> on_news)
    : port_(loop, input.descriptor, input.name),
      is_udp_(input.is_udp),
      is_file_(input.is_file),
      shortest_stall_(std::max<Duration>(std::chrono::ceil<Duration>(segment * 3 / 2),
                                         std::chrono::seconds(1))),
      cutter_(input.name, segment, std::move(complain)),
      on_news_(std::move(on_news)) {
  if (is_udp_) port_.keep_listening(loop, parse_udp_url(input.name));
}

void EncoderInput::read_on() {
  if (has_ended_ || std::exchange(is_waiting_, true)) return;
  port_.when_readable([this] {
    is_waiting_ = false;
    read(BootClock::now());
  });
}

// It reads first, since it may be this process that stood still.
void EncoderInput::look(Instant now) {
  if (!is_file_ && (has_ended_ || has_stalled(now))) read(now);
}

bool EncoderInput::has_stalled(Instant now) const {
  return last_bytes_ && now - *last_bytes_ >= shortest_stall_;
}

void EncoderInput::read(Instant now) {
  const std::optional<ByteView> bytes = port_.read();
  const bool had_ended = std::exchange(has_ended_, bytes && bytes->empty() && !is_udp_);
  if (bytes && !bytes->empty()) {
    const std::uint64_t before = cutter_.media_packets();
    std::vector<Clip> gops = cutter_.push(*bytes);
    const bool is_padding = cutter_.media_packets() == before;
    if (!is_padding) last_bytes_ = now;
    on_news_({std::move(gops), cutter_.has_broken_off(), false, is_padding});
  } else if (has_ended_ && !had_ended) {
    last_bytes_.reset();
    on_news_({cutter_.finish(), true, true});
  } else if (has_stalled(now)) {
    last_bytes_.reset();
    // UDP tells of no end, so a stall must stand for one.
    std::vector<Clip> gops = is_udp_ ? cutter_.abandon() : cutter_.pause();
    if (!cutter_.holds_gop()) on_news_({std::move(gops), true, true});
  }
}

}  // namespace layercast::inline live
