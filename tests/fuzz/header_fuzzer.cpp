// A label with its header, or the long header of a stored plan.
#include <cstring>

#include "core/base/error.h"
#include "core/coding/stored/long_header.h"

namespace layercast {
namespace {

// No fuzzer would guess it.
void mend_check(ByteSpan line) {
  constexpr std::size_t kCheckOfLabel = 40;
  if (has_trailer(line[0])) {
    std::memset(&line[kCheckOfLabel], 0, sizeof(std::uint64_t));
    const std::uint64_t check = checksum(line).low;
    std::memcpy(&line[kCheckOfLabel], &check, sizeof check);
  } else {
    const std::uint64_t check = checksum(line.first(kCheckedLongHeaderBytes)).low;
    std::memcpy(&line[kCheckedLongHeaderBytes], &check, line.size() - kCheckedLongHeaderBytes);
  }
}

}  // namespace
}  // namespace layercast

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  Bytes packet(data, data + size);
  if (size >= kSlotHeadBytes) mend_check(ByteSpan(packet).first(kSlotHeadBytes));
  if (const std::optional<LabelledHeader> head = parse_labelled_header(packet)) {
    Bytes again = packet;
    write_labelled_header(*head, again);
    ensure(again == packet && head->identity().packet_bytes > 0);
  }
  return 0;
}
