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
  const auto& [version, seed, run, segment, layer, sources, packet_bytes, stored] = identity;
  key_.packets.resize(sources);
  draw(Purpose::kPacketKeys, {segment, layer, seed}, key_.packets);
  draw(Purpose::kPoints, {segment, layer, seed}, key_.points);
  const auto [run_low, run_high] = std::bit_cast<std::array<std::uint32_t, 2>>(run);
  draw(Purpose::kMask, {segment, layer, run_low, run_high, sources, packet_bytes}, {&mask_, 1});
}

Checksum LayerChecksum::of(ByteView layer) const {
  const std::uint32_t each = identity_.packet_bytes;
  if (!takes_strips()) return xxh3_checksum(layer, each, identity_.header_version);
  PacketBuffer sources;
  sources.cut(layer, each, identity_.payload_bytes());
  write_shares(trailer_of({static_cast<std::uint32_t>(layer.size())}), sources.packets(), each);
  const Kernel& kernel = chosen_kernel();
  Strips strips(kernel);
  return finish(kernel, take_in(sources.packets(), kernel, strips).hash);
}

std::optional<std::uint32_t> LayerChecksum::verify(std::span<const PacketIn> sources,
                                                   const Kernel& kernel, Strips& strips) const {
  if (takes_strips()) return verify(kernel, take_in(sources, kernel, strips));
  const std::uint32_t version = identity_.header_version;
  const std::uint32_t each = identity_.packet_bytes;
  const auto [bytes, stated] = identity_.stored_content;
  const ScatteredBytes checked{sources, each, xxh3_checked_bytes(bytes, each, version)};
  if (xxh3_checksum(checked.joined(), each, version) != stated) return std::nullopt;
  return bytes;
}

LayerChecksum::Progress LayerChecksum::take_in(std::span<const PacketIn> sources,
                                               const Kernel& kernel, Strips& strips) const {
  constexpr StripShape kShape;
  std::vector<Place> places(sources.size());
  for (std::size_t i = 0; i < places.size(); ++i) places[i] = kShape.of_packet(i);
  Progress progress;
  strips.for_each(kShape, sources, identity_.payload_bytes(), 0,
                  [&](const Strip& strip) { add(strip, places, kernel, progress); });
  return progress;
}

void LayerChecksum::add(const Strip& strip, std::span<const Place> sources, const Kernel& kernel,
                        Progress& progress) const {
  ensure(sources.size() == key_.packets.size());
  const std::size_t begin = strip.at;
  const std::size_t end = begin + strip.lines * kCacheLine;
  const auto for_each_trailer_byte = [&, base = strip.base](const auto& use) {
    if (end <= identity_.packet_bytes) return;
    for_each_spread_byte(kTrailerBytes, sources.size(), identity_.packet_bytes,
                         [&](std::size_t i, std::size_t packet, std::size_t at) {
                           if (at >= begin && at < end)
                             use(i, (base + sources[packet])[at - begin]);
                         });
  };
  for_each_trailer_byte([&](std::size_t i, std::uint8_t& byte) {
    progress.trailer[i] = byte;
    if (i < sizeof(Checksum)) byte = 0;
  });
  kernel.hash->absorb(strip.base, sources, strip.lines, key_, progress.hash);
  // The next phone of a batch reads the same strips of the packets that it heard.
  for_each_trailer_byte([&](std::size_t i, std::uint8_t& byte) { byte = progress.trailer[i]; });
}

std::optional<std::uint32_t> LayerChecksum::verify(const Kernel& kernel,
                                                   const Progress& progress) const {
  const auto [bytes, stated] = content_in(progress.trailer);
  // Anybody can give a false length a true checksum.
  const bool fits = divide_up(bytes, identity_.packet_bytes) == identity_.source_packets;
  if (!fits || finish(kernel, progress.hash) != stated) return std::nullopt;
  return bytes;
}

Checksum LayerChecksum::finish(const Kernel& kernel, const HashState& state) const {
  const HashLane value = kernel.hash->finish(key_, state);
  return {value[0] ^ mask_[0], value[1] ^ mask_[1]};
}

}  // namespace layercast::inline coding
