// A datagram is a packet followed by its Ed25519 signature (RFC 8032), or by its share of its
// layer's. What is signed starts with what the announcement says of the packets, so a receiver that
// has that wrong takes none.
//
// A layer's checksum shows damage, but anybody can compute it. A shared key would not do either,
// since every phone in the crowd would hold it.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/base/bytes.h"
#include "core/coding/header/packet_header.h"
#include "layercast/encoder.h"

namespace layercast::inline api {

using PublicKey = decltype(Announcement::public_key);

// What a broadcast's checksums name as their run.
RunId run_of(const PublicKey& key);
RunId run_of(const Announcement& announcement);

inline Signing signing_of(const Announcement& announcement) {
  return announcement.signs_each_packet ? Signing::kPacket : Signing::kLayer;
}

class PacketSigner {
 public:
  explicit PacketSigner(const SecretKey& key);
  // Wipes the key from memory.
  ~PacketSigner();

  const PublicKey& public_key() const { return public_key_; }

  // The packet has no label. Where layers are signed, it has its share already, and stays as it is.
  Bytes datagram_of(const Announcement& announcement, ByteView packet) const;
  // The appendices for an EncodedSegment. None where each packet is signed.
  std::vector<Bytes> signatures_of_layers(const Announcement& announcement, const Plan& plan,
                                          std::span<const Bytes> layers) const;

 private:
  Bytes signature_of(ByteView message) const;

  PublicKey public_key_;
  std::array<std::uint8_t, 64> key_pair_;
};

// What a datagram says, true or not.
struct ParsedDatagram {
  PacketHeader header;
  std::uint32_t video_bytes = 0;
  // The payload, and after it any share of the layer's signature.
  ByteView coded;
};

std::optional<ParsedDatagram> parse_datagram(const Announcement& announcement, ByteView datagram);

// All but a signature of its own. Empty if the datagram is too short to hold one.
ByteView packet_in(ByteView datagram);

bool is_signed(const Announcement& announcement, ByteView datagram);
// Of the header it takes what tells the layer and the segment's shape.
bool is_signed_layer(const Announcement& announcement, const PacketHeader& header, ByteView bytes,
                     std::span<const std::uint8_t, kSignatureBytes> signature);

}  // namespace layercast::inline api
