#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace layercast::inline receiver {

inline constexpr const char* kReceiverProgram = "layercast-receiver";

// A starter's command line. All else that its receivers need is in the ring.
struct Invocation {
  std::uint32_t host = 0;
  // Inherited descriptors: the ring, the result tables of all the host's receivers in order,
  // the roster and the lanes.
  int ring = -1;
  int tables = -1;
  int roster = -1;
  int lanes = -1;
  std::uint32_t waves = 1;  // From waves_for().
  // The descriptor of the guest receivers' tables, if there are any.
  int guest_tables = -1;
  // Its receivers are only timed: see Clocks::for_a_trial().
  bool is_a_trial = false;

  std::vector<std::string> arguments() const;

  // Throws BadInput unless the words are those of arguments().
  static Invocation parse(const std::vector<std::string>& arguments);
};

}  // namespace layercast::inline receiver
