#include <algorithm>
#include <array>

#include "core/base/error.h"
#include "core/coding/header/packet_header.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  const std::optional<PacketHeader> header = parse_header({data, size});
  if (!header) return 0;
  std::array<std::uint8_t, kPacketHeaderBytes> again{};
  write_header(*header, again);
  ensure(std::equal(again.begin(), again.end(), data));

  // Any row that a header can name must be safe to draw.
  const RepairParameters repair{header->segment, header->rows};
  if (header->role.kind == PacketKind::kGlobal) {
    Bytes row(header->source_packets);
    repair.draw(header->role, row);
  } else if (header->role.kind == PacketKind::kXor) {
    std::vector<std::uint32_t> columns;
    repair.draw_xor(header->source_packets, {&header->role.index, 1}, columns);
    ensure(std::ranges::max(columns) < header->source_packets);
  }
  return 0;
}
