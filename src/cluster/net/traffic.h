#pragma once

#include <cstdint>

namespace layercast::inline net {

// What all of a node's links have carried. The bytes include those of the datagrams.
struct Traffic {
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;
  std::uint64_t strangers_refused = 0;
  std::uint64_t other_versions_refused = 0;
  std::uint64_t keys_updated = 0;
  std::uint64_t datagrams_sent = 0;
  std::uint64_t datagrams_received = 0;
  std::uint64_t datagrams_refused = 0;
  std::uint64_t datagram_messages_sent = 0;
  std::uint64_t datagram_messages_repaired = 0;
};

}  // namespace layercast::inline net
