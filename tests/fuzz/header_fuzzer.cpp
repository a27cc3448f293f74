#include <cstring>

#include "core/base/error.h"
#include "core/coding/air.h"
#include "core/coding/packet.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  Bytes packet(data, data + size);
  if (size >= kHeaderBytes) {  // Mends the header's own check, which no fuzzer would guess.
    const std::uint32_t check = checksum({data, kCheckedHeaderBytes}).low;
    std::memcpy(&packet[kCheckedHeaderBytes], &check, kHeaderBytes - kCheckedHeaderBytes);
  }
  if (const std::optional<PacketHeader> header = parse_header(packet)) {
    Bytes again = packet;
    write_header(*header, again);
    ensure(again == packet);
  }
  return 0;
}
