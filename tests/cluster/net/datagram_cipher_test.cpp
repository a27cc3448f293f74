#include "cluster/net/datagram_cipher.h"

#include <gmock/gmock.h>

namespace layercast {
namespace {

TEST(DatagramKey, LeavesNothingInMemory) {
  using Key = DatagramKeys::Key;
  std::array<std::uint8_t, sizeof(Key)> memory{};
  Key* key = new (memory.data()) Key;
  key->fill(0xab);
  key->~Key();
  const volatile std::uint8_t* left = memory.data();
  for (std::size_t place = 0; place < memory.size(); ++place) EXPECT_EQ(+left[place], 0);
}

}  // namespace
}  // namespace layercast
