#pragma once

#include <array>
#include <cstdint>

namespace layercast::inline api {

// All that a receiver must know before it listens. It is no secret, but it must reach the receiver
// by a way that strangers cannot alter, such as HTTPS.
struct Announcement {
  // The Ed25519 key that every packet of this broadcast is signed with.
  std::array<std::uint8_t, 32> public_key{};
  // A decoder holds the newest segment and those before it, this many in all. The encoder's figure
  // is enough for packets that come two seconds after their deadline. A receiver may raise it.
  std::uint32_t window = 1;

  bool operator==(const Announcement&) const = default;
};

}  // namespace layercast::inline api
