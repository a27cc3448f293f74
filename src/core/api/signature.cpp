#include "core/api/signature.h"

#include <sodium.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "core/coding/sodium.h"

namespace layercast::inline api {
namespace {

static_assert(kSignatureBytes == crypto_sign_BYTES && sizeof(SecretKey) == crypto_sign_SEEDBYTES &&
              sizeof(PublicKey) == crypto_sign_PUBLICKEYBYTES &&
              std::endian::native == std::endian::little);

// UDP carries no more.
constexpr std::size_t kMostDatagramBytes = 0xffff;

void append(Bytes& message, const auto&... values) {
  const auto append_one = [&](const auto& value) {
    const std::size_t at = message.size();
    message.resize(at + sizeof value);
    std::memcpy(&message[at], &value, sizeof value);
  };
  (append_one(values), ...);
}

Bytes preamble(const Announcement& announcement, Signing what) {
  Bytes message;
  append(message, std::uint32_t{kHeaderVersion}, static_cast<std::uint32_t>(what),
         announcement.seed, run_of(announcement));
  return message;
}

Bytes message_of_packet(const Announcement& announcement, ByteView packet) {
  Bytes message = preamble(announcement, Signing::kPacket);
  message.insert(message.end(), packet.begin(), packet.end());
  return message;
}

Bytes message_of_layer(const Announcement& announcement, const PacketHeader& header,
                       ByteView bytes) {
  start_sodium();
  std::array<std::uint8_t, 32> hash{};
  crypto_generichash_blake2b(hash.data(), hash.size(), bytes.data(), bytes.size(), nullptr, 0);
  Bytes message = preamble(announcement, Signing::kLayer);
  append(message, header.segment, header.layer, header.layering.layers, header.layering.empty,
         header.plan_tag, hash);
  return message;
}

bool holds(const std::uint8_t* signature, ByteView message, const PublicKey& key) {
  start_sodium();
  return crypto_sign_verify_detached(signature, message.data(), message.size(), key.data()) == 0;
}

}  // namespace

RunId run_of(const PublicKey& key) {
  RunId run = 0;
  std::memcpy(&run, key.data(), sizeof run);
  return run;
}

RunId run_of(const Announcement& announcement) {
  return announcement.run != 0 ? announcement.run : run_of(announcement.public_key);
}

PacketSigner::PacketSigner(const SecretKey& key) {
  static_assert(sizeof key_pair_ == crypto_sign_SECRETKEYBYTES);
  start_sodium();
  crypto_sign_seed_keypair(public_key_.data(), key_pair_.data(), key.data());
}

PacketSigner::~PacketSigner() { sodium_memzero(key_pair_.data(), key_pair_.size()); }

Bytes PacketSigner::datagram_of(const Announcement& announcement, ByteView packet) const {
  Bytes datagram(packet.begin(), packet.end());
  if (!announcement.signs_each_packet) return datagram;
  const Bytes signature = signature_of(message_of_packet(announcement, packet));
  datagram.insert(datagram.end(), signature.begin(), signature.end());
  return datagram;
}

std::vector<Bytes> PacketSigner::signatures_of_layers(const Announcement& announcement,
                                                      const Plan& plan,
                                                      std::span<const Bytes> layers) const {
  std::vector<Bytes> signatures;
  if (announcement.signs_each_packet) return signatures;
  const PlanDigest its_digest = digest(plan);
  for (std::uint32_t layer = 1; layer <= layers.size(); ++layer) {
    const PacketHeader header = header_of(plan, its_digest, layer);
    signatures.push_back(signature_of(message_of_layer(announcement, header, layers[layer - 1])));
  }
  return signatures;
}

Bytes PacketSigner::signature_of(ByteView message) const {
  Bytes signature(kSignatureBytes);
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(), key_pair_.data());
  return signature;
}

std::optional<ParsedDatagram> parse_datagram(const Announcement& announcement, ByteView datagram) {
  const std::optional<PacketHeader> header = parse_header(datagram);
  if (!header) return std::nullopt;
  const std::size_t overhead = datagram_bytes(0, header->source_packets, signing_of(announcement));
  if (datagram.size() <= overhead || datagram.size() > kMostDatagramBytes) return std::nullopt;
  const ByteView packet = announcement.signs_each_packet ? packet_in(datagram) : datagram;
  return ParsedDatagram{*header, static_cast<std::uint32_t>(datagram.size() - overhead),
                        packet.subspan(kPacketHeaderBytes)};
}

ByteView packet_in(ByteView datagram) {
  return datagram.first(datagram.size() - std::min(datagram.size(), kSignatureBytes));
}

bool is_signed(const Announcement& announcement, ByteView datagram) {
  const ByteView packet = packet_in(datagram);
  return !packet.empty() && holds(&datagram[packet.size()], message_of_packet(announcement, packet),
                                  announcement.public_key);
}

bool is_signed_layer(const Announcement& announcement, const PacketHeader& header, ByteView bytes,
                     std::span<const std::uint8_t, kSignatureBytes> signature) {
  return holds(signature.data(), message_of_layer(announcement, header, bytes),
               announcement.public_key);
}

}  // namespace layercast::inline api
