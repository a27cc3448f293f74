#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace layercast::inline api {

// One camera.
struct StreamLayout {
  // Empty for the only stream of a [video].
  std::string name;
  std::uint32_t layers = 0;
  // Each layer is a whole video, which needs none below it.
  bool renditions = false;

  bool operator==(const StreamLayout&) const = default;
};

// All that a receiver must know before it listens. It is no secret, but it must reach the receiver
// by a way that strangers cannot alter, such as HTTPS.
struct Announcement {
  // The Ed25519 key that this broadcast is signed with.
  std::array<std::uint8_t, 32> public_key{};
  // A decoder holds the newest segment and those before it, this many in all. The encoder's figure
  // is enough for packets that come two seconds after their deadline. A receiver may raise it.
  std::uint32_t window = 1;
  // In the scenario's order. A receiver may leave it empty for one stream of layers.
  std::vector<StreamLayout> streams{};
  // The run of a cluster whose packets these are. 0 for those of a PacketEncoder.
  std::uint64_t run = 0;
  // The scenario's, from which the coefficients follow.
  std::uint64_t seed = 1;
  // False if the scenario has `coding.sign = "layer"`.
  bool signs_each_packet = true;

  bool operator==(const Announcement&) const = default;
};

}  // namespace layercast::inline api
