// The input is tried as a probe's record or a capture, and as a probe's datagram.
#include "core/base/error.h"
#include "core/scenario/recordings/probe_packet.h"
#include "core/scenario/recordings/recorded_spots.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  if (const std::optional<ProbePacket> packet = parse_probe_datagram({data, size}))
    ensure(parse_probe_datagram(probe_datagram(*packet, size)) == packet);
  try {
    const std::string file = "fuzz";
    const auto read = [&](const std::string&) { return std::string(as_text({data, size})); };
    ensure(!read_recordings({&file, 1}, false, read).spots.front().fates.empty());
  } catch (const BadInput&) {
    return 0;
  }
  return 0;
}
