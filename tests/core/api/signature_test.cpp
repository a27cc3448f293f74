#include "core/api/signature.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace layercast {
namespace {

TEST(PacketSigner, LeavesNoSecretKeyInMemory) {
  constexpr std::uint8_t kEachByte = 0xab;
  SecretKey key;
  key.fill(kEachByte);
  std::array<std::uint8_t, sizeof(PacketSigner)> memory{};
  const volatile std::uint8_t* bytes = memory.data();
  const auto held = [&] { return std::count(bytes, bytes + memory.size(), kEachByte); };
  const PacketSigner* signer = new (memory.data()) PacketSigner(key);
  EXPECT_GE(held(), std::ssize(key));
  signer->~PacketSigner();
  EXPECT_LT(held(), std::ssize(key));
}

}  // namespace
}  // namespace layercast
