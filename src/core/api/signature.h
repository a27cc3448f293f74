// A datagram is a packet followed by its Ed25519 signature (RFC 8032).
//
// The checksums in a header show damage, but anybody can compute them. A shared key would not do
// either, since every phone in the crowd would hold it.
#pragma once

#include <array>
#include <cstdint>

#include "core/base/bytes.h"
#include "core/coding/header/sizes.h"
#include "core/coding/plan.h"
#include "layercast/encoder.h"

namespace layercast::inline api {

using PublicKey = decltype(Announcement::public_key);

class PacketSigner {
 public:
  explicit PacketSigner(const SecretKey& key);
  // Wipes the key from memory.
  ~PacketSigner();

  const PublicKey& public_key() const { return public_key_; }
  Bytes datagram_of(ByteView packet) const;

 private:
  PublicKey public_key_;
  std::array<std::uint8_t, 64> key_pair_;
};

// Empty if the datagram is too short to hold one.
ByteView packet_in(ByteView datagram);

bool is_signed_by(const PublicKey& key, ByteView datagram);

// What a broadcast's headers name as their run, so that most strangers cost no signature check.
RunId run_of(const PublicKey& key);

}  // namespace layercast::inline api
