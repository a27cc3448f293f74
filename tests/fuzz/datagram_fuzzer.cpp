// Whatever a holder of the keys seals, and whatever a stranger sends, a session survives it.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstddef>
#include <cstdint>

#include "cluster/net/datagram_session.h"
#include "core/base/error.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  FuzzedDataProvider input(data, size);
  Traffic traffic;
  DatagramCipher peer({});
  DatagramSession session({}, kSmallestDatagramLimit, traffic);
  while (input.remaining_bytes() > 0) {
    Bytes bytes = input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegral<std::uint8_t>());
    Bytes sealed;
    peer.seal({bytes}, sealed);
    ensure(!session.unpack(bytes));
    if (const auto message = session.unpack(sealed)) ensure(!message->empty());
    ShardedMessage message("a message");
    session.pack(message);
  }
  return 0;
}
