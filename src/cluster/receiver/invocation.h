#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace layercast::inline receiver {

inline constexpr const char* kReceiverProgram = "layercast-receiver";

// A receiver's command line. All else that it needs is in the ring.
struct Invocation {
  std::uint32_t host = 0;
  std::uint32_t receiver = 0;
  // Inherited descriptors: the ring, and the result tables of all the host's receivers in order.
  int ring = -1;
  int tables = -1;

  std::vector<std::string> arguments() const;

  // Throws BadInput unless the words are those of arguments().
  static Invocation parse(const std::vector<std::string>& arguments);
};

}  // namespace layercast::inline receiver
