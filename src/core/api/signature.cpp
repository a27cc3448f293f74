#include "core/api/signature.h"

#include <sodium.h>

#include <algorithm>
#include <cstring>

#include "core/coding/sodium.h"

namespace layercast::inline api {
namespace {

static_assert(kSignatureBytes == crypto_sign_BYTES && sizeof(SecretKey) == crypto_sign_SEEDBYTES &&
              sizeof(PublicKey) == crypto_sign_PUBLICKEYBYTES);

}  // namespace

PacketSigner::PacketSigner(const SecretKey& key) {
  static_assert(sizeof key_pair_ == crypto_sign_SECRETKEYBYTES);
  start_sodium();
  crypto_sign_seed_keypair(public_key_.data(), key_pair_.data(), key.data());
}

PacketSigner::~PacketSigner() { sodium_memzero(key_pair_.data(), key_pair_.size()); }

Bytes PacketSigner::datagram_of(ByteView packet) const {
  Bytes datagram(packet.size() + kSignatureBytes);
  std::ranges::copy(packet, datagram.begin());
  crypto_sign_detached(&datagram[packet.size()], nullptr, packet.data(), packet.size(),
                       key_pair_.data());
  return datagram;
}

ByteView packet_in(ByteView datagram) {
  return datagram.first(datagram.size() - std::min(datagram.size(), kSignatureBytes));
}

bool is_signed_by(const PublicKey& key, ByteView datagram) {
  start_sodium();
  const ByteView packet = packet_in(datagram);
  return !packet.empty() && crypto_sign_verify_detached(&datagram[packet.size()], packet.data(),
                                                        packet.size(), key.data()) == 0;
}

RunId run_of(const PublicKey& key) {
  RunId run = 0;
  std::memcpy(&run, key.data(), sizeof run);
  return run;
}

}  // namespace layercast::inline api
