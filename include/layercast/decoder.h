// Turns datagrams, as they come and in any order, back into layers.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "layercast/announcement.h"

namespace layercast::inline api {

struct DecodedLayer {
  std::uint32_t segment = 0;
  std::uint32_t layer = 0;   // From 1, within its stream.
  std::uint32_t layers = 0;  // How many the stream has.
  std::vector<std::uint8_t> bytes;

  bool operator==(const DecodedLayer&) const = default;
};

// Each datagram counts in exactly one of these. A signature is checked only where the packet could
// be used, so a forgery may count as unneeded or late.
struct PacketCounts {
  std::uint64_t used = 0;
  std::uint64_t unneeded = 0;  // A repeat, another stream's, or for a layer that adds nothing.
  std::uint64_t late = 0;      // Its segment has left the window.
  std::uint64_t rejected = 0;  // Damaged, a stranger's, or at odds with the segment's first packet.

  bool operator==(const PacketCounts&) const = default;
};

// What a packet says of itself.
struct HeardPacket {
  std::uint32_t segment = 0;
  // Which 1,024th of the segment's slots it is in, from 0, in the order of time.
  std::uint32_t phase = 0;
  // Whether its signature was checked. If not, a stranger may have made it up. Where only layers
  // are signed: whether it was used, and a layer of its segment has proved true.
  bool is_verified = false;

  bool operator==(const HeardPacket&) const = default;
};

// Decodes one stream. Whatever it is given, it guarantees this:
//
// - A layer has the very bytes that the holder of the secret key encoded as that layer of that
//   segment. It comes once, and after the layers below it. A rendition needs none of those, and
//   does not come after a higher one.
// - It comes as soon as the packets so far determine it and those that it needs, unless its segment
//   has left the window.
// - A datagram that the sender did not sign changes nothing but the counts.
// - It holds no more than the sender's packets of the segments in the window.
//
// Where only layers are signed, the first always holds, and the others while nobody else sends. An
// empty layer then needs some other layer of its stream and segment.
//
// One thread at a time may use it.
class PacketDecoder {
 public:
  // `stream` counts from 0. Throws std::invalid_argument if there is no such stream, if the streams
  // have no layers or over 16, or if the window is 0.
  explicit PacketDecoder(const Announcement& announcement, std::size_t stream = 0);
  PacketDecoder(PacketDecoder&&) noexcept;
  PacketDecoder& operator=(PacketDecoder&&) noexcept;
  ~PacketDecoder();

  // The layers that this datagram completed, the lowest first. Usually there are none.
  std::vector<DecodedLayer> receive(std::span<const std::uint8_t> datagram);

  const PacketCounts& counts() const;
  // Of the latest datagram. Nothing if that was late or rejected.
  const std::optional<HeardPacket>& last_heard() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace layercast::inline api
