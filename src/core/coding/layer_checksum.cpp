#include "core/coding/layer_checksum.h"

#include <sodium.h>

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "core/base/error.h"
#include "core/coding/sodium.h"
#include "core/coding/stored/xxh3_checksum.h"
#include "core/field/packet_buffer.h"

namespace layercast::inline coding {
namespace {

enum class Purpose : std::uint8_t { kPacketKeys, kPoints, kMask };

// ChaCha20's stream (RFC 8439) from block 0. The nonce is the purpose and then zeros.
void draw(Purpose purpose, const std::array<std::uint32_t, 8>& key, std::span<HashLane> drawn) {
  static_assert(sizeof key == crypto_stream_chacha20_ietf_KEYBYTES &&
                std::endian::native == std::endian::little);
  if (drawn.empty()) return;
  start_sodium();
  const std::array<std::uint8_t, crypto_stream_chacha20_ietf_NONCEBYTES> nonce{
      static_cast<std::uint8_t>(purpose)};
  crypto_stream_chacha20_ietf(reinterpret_cast<std::uint8_t*>(drawn.data()), drawn.size_bytes(),
                              nonce.data(), reinterpret_cast<const std::uint8_t*>(key.data()));
}

}  // namespace

Bytes ScatteredBytes::joined() const {
  Bytes bytes(size);
  for (std::size_t at = 0; at < size; at += packet_bytes) {
    std::copy_n(packets[at / packet_bytes], std::min(packet_bytes, size - at), &bytes[at]);
  }
  return bytes;
}

LayerChecksum::LayerChecksum(const LayerIdentity& identity) : identity_(identity) {
  const auto& [version, seed, run, segment, layer, bytes, packet_bytes] = identity;
  key_.packets.resize(divide_up(bytes, packet_bytes));
  draw(Purpose::kPacketKeys, {segment, layer, seed}, key_.packets);
  draw(Purpose::kPoints, {segment, layer, seed}, key_.points);
  const auto [run_low, run_high] = std::bit_cast<std::array<std::uint32_t, 2>>(run);
  draw(Purpose::kMask, {segment, layer, run_low, run_high, bytes, packet_bytes}, {&mask_, 1});
}

bool LayerChecksum::takes_strips() const { return identity_.header_version > kLastVersionWithXxh3; }

Checksum LayerChecksum::of(ByteView layer) const {
  ensure(layer.size() == identity_.bytes);
  if (!takes_strips())
    return xxh3_checksum(layer, identity_.packet_bytes, identity_.header_version);
  PacketBuffer sources;
  Strips strips(chosen_kernel());
  return of(sources.cut(layer, identity_.packet_bytes), chosen_kernel(), strips);
}

Checksum LayerChecksum::of(std::span<const PacketIn> sources, const Kernel& kernel,
                           Strips& strips) const {
  if (!takes_strips()) {
    const std::uint32_t version = identity_.header_version;
    const std::uint32_t each = identity_.packet_bytes;
    const ScatteredBytes checked{sources, each, xxh3_checked_bytes(identity_.bytes, each, version)};
    return xxh3_checksum(checked.joined(), each, version);
  }
  constexpr StripShape kShape;
  std::vector<Place> places(sources.size());
  for (std::size_t i = 0; i < places.size(); ++i) places[i] = kShape.of_packet(i);
  HashState state{};
  strips.for_each(kShape, sources, identity_.packet_bytes, 0,
                  [&](const Strip& strip) { add(strip, places, kernel, state); });
  return finish(kernel, state);
}

void LayerChecksum::add(const Strip& strip, std::span<const Place> sources, const Kernel& kernel,
                        HashState& state) const {
  ensure(sources.size() == key_.packets.size());
  kernel.hash->absorb(strip.base, sources, strip.lines, key_, state);
}

Checksum LayerChecksum::finish(const Kernel& kernel, const HashState& state) const {
  const HashLane value = kernel.hash->finish(key_, state);
  return {value[0] ^ mask_[0], value[1] ^ mask_[1]};
}

}  // namespace layercast::inline coding
