// Reads one --in.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "live/net/byte_port.h"
#include "live/send/cutter.h"

namespace layercast::inline live {

struct OpenInput {
  std::string name;
  Descriptor descriptor;
  bool is_udp = false;
  bool is_file = false;
};

// "-", a file, a named pipe or udp://. A pipe need not have its writer yet. Throws BadInput.
OpenInput open_input(const std::string& given);

class EncoderInput {
 public:
  // It gets the GOPs that each read has completed.
  using OnGops = std::function<void(std::vector<Clip> gops, bool has_ended)>;

  EncoderInput(Loop& loop, const OpenInput& input, MediaTime segment, Complain complain,
               OnGops on_gops);

  // Reads once more, when there is something. It does nothing if it is waiting already.
  void read_on();

 private:
  void read();

  BytePort port_;
  bool is_udp_;
  Cutter cutter_;
  OnGops on_gops_;
  bool is_waiting_ = false;
  bool has_ended_ = false;
};

}  // namespace layercast::inline live
