#include <cstring>

#include "core/base/error.h"
#include "core/coding/air.h"
#include "core/coding/packet.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  constexpr std::uint32_t kPacketBytes = 3;
  Bytes packet(data, data + size);
  if (size >= kHeaderBytes) {  // Mends the header's own check, which no fuzzer would guess.
    constexpr std::size_t kChecked = kHeaderBytes - sizeof(std::uint32_t);
    const std::uint32_t check = checksum({data, kChecked}).low;
    std::memcpy(&packet[kChecked], &check, sizeof check);
  }
  if (const std::optional<PacketHeader> header = parse_header(packet, kPacketBytes)) {
    Bytes again = packet;
    write_header(*header, again);
    ensure(again == packet);
  }
  return 0;
}
