// Reads one --in.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "live/net/byte_port.h"
#include "live/send/cutter.h"
#include "os/clock.h"

namespace layercast::inline live {

struct OpenInput {
  std::string name;
  Descriptor descriptor;
  bool is_udp = false;
  bool is_file = false;
};

// "-", a file, a named pipe or udp://. A pipe need not have its writer yet. Throws BadInput.
OpenInput open_input(const std::string& given);

struct InputNews {
  std::vector<Clip> gops;
  bool breaks_off = false;  // Nothing will go on from the last of them.
  // The input has ended or stalled, and that was all that it held. If not, bytes came.
  bool has_stopped = false;
  bool is_padding = false;  // Those bytes had no pictures or sound.
};

class EncoderInput {
 public:
  EncoderInput(Loop& loop, const OpenInput& input, MediaTime segment, Complain complain,
               std::function<void(InputNews)> on_news);

  // Reads once more, when there is something. It does nothing if it is waiting already.
  void read_on();
  // Call it often, for what no read announces: a stall, or a new writer of a named pipe.
  void look(Instant now);
  bool has_ended() const { return has_ended_; }
  // What it still holds, once it is read no more.
  std::vector<Clip> take_rest() { return cutter_.finish(); }

 private:
  bool has_stalled(Instant now) const;
  void read(Instant now);

  BytePort port_;
  bool is_udp_;
  bool is_file_;
  // A stall can cost the rest of its GOP, so it is one only when that is far too late.
  Duration shortest_stall_;
  Cutter cutter_;
  std::function<void(InputNews)> on_news_;
  std::optional<Instant> last_bytes_;  // Unless it has stopped since.
  bool is_waiting_ = false;
  bool has_ended_ = false;
};

}  // namespace layercast::inline live
