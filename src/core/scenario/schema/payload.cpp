// What the headers leave of a transport block.
#include "core/coding/header/sizes.h"
#include "core/scenario/lte_broadcast.h"
#include "core/scenario/schema/schema.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

std::uint32_t header_bytes(const Setting& document) {
  constexpr std::uint32_t kSignatureUdpAndIpv4 = kSignatureBytes + 8 + 20;
  constexpr std::uint32_t kOwnBytes = 64;
  static_assert(kOwnBytes >= kPacketHeaderBytes + kTrailerBytes);
  if (const Setting overhead = document["overhead_bytes"])
    return kOwnBytes + overhead.whole(0, kMaxPacketBytes);
  return kOwnBytes + kSignatureUdpAndIpv4 +
         (document["carrier"]["standard"] ? kLteRlcAndMacBytes : 0);
}

}  // namespace

std::uint32_t payload_of_block(const Setting& asking, std::uint32_t block_bytes,
                               const Setting& document) {
  const std::uint32_t headers = header_bytes(document);
  if (block_bytes <= headers) {
    asking.refuse("a block of " + counted(block_bytes, "byte") +
                  " has no room for video, since the packet header and overhead_bytes take " +
                  with_commas(headers));
  }
  return block_bytes - headers;
}

std::uint32_t read_payload(const Setting& mode, const Setting& document) {
  if (mode.at_most_one_of(kPayloadSources) != "block_bytes") {
    return mode["packet_bytes"].whole(1, kMaxPacketBytes);
  }
  const Setting block = mode["block_bytes"];
  const std::uint32_t largest = kMaxPacketBytes + header_bytes(document);
  return payload_of_block(block, block.whole(1, largest), document);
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
