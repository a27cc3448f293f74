#include "live/send/encoder_input.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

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
                           OnGops on_gops)
    : port_(loop, input.descriptor, input.name),
      is_udp_(input.is_udp),
      cutter_(input.name, segment, std::move(complain)),
      on_gops_(std::move(on_gops)) {}

void EncoderInput::read_on() {
  if (has_ended_ || std::exchange(is_waiting_, true)) return;
  port_.when_readable([this] { read(); });
}

void EncoderInput::read() {
  is_waiting_ = false;
  const std::optional<ByteView> bytes = port_.read();
  has_ended_ = bytes && bytes->empty() && !is_udp_;
  on_gops_(has_ended_ ? cutter_.finish() : cutter_.push(bytes.value_or(ByteView())), has_ended_);
}

}  // namespace layercast::inline live
