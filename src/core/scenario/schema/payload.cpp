// What the headers leave of transport blocks.
#include <algorithm>

#include "core/coding/header/sizes.h"
#include "core/scenario/schema/schema.h"
#include "core/scenario/wire.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

// The most that a datagram has beside its video, which is in a layer of one packet.
constexpr std::uint32_t kBesideVideo = datagram_bytes(0, 1, Signing::kPacket);

// Of a packet in one block and one IP fragment.
std::uint32_t header_bytes(const Setting& document, const LinkHeaders& link = {}) {
  if (const Setting overhead = document["overhead_bytes"])
    return kBesideVideo - kSignatureBytes + overhead.whole(0, kMaxPacketBytes);
  return wire_bytes(kBesideVideo) + link.in_each_block + link.of_datagram;
}

}  // namespace

std::uint32_t payload_of_blocks(std::uint32_t block_bytes, std::uint32_t blocks,
                                const LinkHeaders& link, const Setting& document) {
  std::int64_t room = std::int64_t{block_bytes} * blocks - header_bytes(document, link) -
                      std::int64_t{link.in_each_block} * (blocks - 1);
  auto in_fragments = static_cast<std::int64_t>(kBytesInFragment - kUdpBytes - kBesideVideo);
  std::int64_t most = 0;
  while (room > most) {
    most = std::min(room, in_fragments);
    room -= static_cast<std::int64_t>(kIpv4Bytes + link.of_fragment);
    in_fragments += static_cast<std::int64_t>(kBytesInFragment);
  }
  return most;
}

std::uint32_t read_payload(const Setting& mode, const Setting& document) {
  if (mode.at_most_one_of(kPayloadSources) != "block_bytes") {
    return mode["packet_bytes"].whole(1, kMaxPacketBytes);
  }
  const Setting block = mode["block_bytes"];
  const std::uint32_t headers = header_bytes(document);
  const std::uint32_t bytes = block.whole(1, kMaxPacketBytes + headers);
  if (bytes <= headers) {
    block.refuse("a block of " + counted(bytes, "byte") +
                 " has no room for video, since the packet header and overhead_bytes take " +
                 with_commas(headers));
  }
  return bytes - headers;
}

void refuse_idle_overhead(const Setting& document) {
  if (!document["overhead_bytes"] || document["carrier"]["standard"]) return;
  if (const Setting modes = document["mode"]) {
    for (const Setting& mode : modes.list(kMaxModes)) {
      if (mode["block_bytes"]) return;
    }
  }
  document["overhead_bytes"].refuse("has no effect without block_bytes or carrier.standard");
}

}  // namespace layercast::inline scenario
