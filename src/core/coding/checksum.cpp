#include "core/coding/checksum.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace layercast::inline coding {
namespace {

// The library can only stream scattered stripes through a buffer, which takes twice as long. So the
// start and the end of its long hash are here too, as the xxHash specification gives them.
constexpr std::size_t kSecretBytes = 192;
constexpr std::size_t kLastStripeKey = kSecretBytes - kStripeBytes - 7;
constexpr std::size_t kKeyStep = 8;
constexpr std::size_t kLowMergeKey = 11;
constexpr std::size_t kHighMergeKey = kSecretBytes - kStripeBytes - 11;
constexpr HashLanes kFirstLanes{XXH_PRIME32_3, XXH_PRIME64_1, XXH_PRIME64_2, XXH_PRIME64_3,
                                XXH_PRIME64_4, XXH_PRIME32_2, XXH_PRIME64_5, XXH_PRIME32_1};

const std::uint8_t* secret() {
  static const auto bytes = [] {
    std::array<std::uint8_t, kSecretBytes> generated{};
    XXH3_generateSecret_fromSeed(generated.data(), 0);
    return generated;
  }();
  return bytes.data();
}

HashLanes key_at(std::size_t offset) {
  HashLanes key;
  std::memcpy(key.data(), secret() + offset, sizeof key);
  return key;
}

const HashKeys& block_keys() {
  alignas(kCacheLine) static const HashKeys keys = [] {
    HashKeys each;
    for (std::size_t i = 0; i < each.size(); ++i) each[i] = key_at(i * kKeyStep);
    return each;
  }();
  return keys;
}

std::uint64_t merge(const HashLanes& lanes, const HashLanes& key, std::uint64_t sum) {
  __extension__ using Wide = unsigned __int128;
  for (std::size_t i = 0; i < lanes.size(); i += 2) {
    const Wide product = Wide{lanes[i] ^ key[i]} * (lanes[i + 1] ^ key[i + 1]);
    sum += static_cast<std::uint64_t>(product ^ product >> 64);
  }
  sum = (sum ^ sum >> 37) * 0x165667919e3779f9;
  return sum ^ sum >> 32;
}

// After so many bytes in whole blocks. The last stripe is zeros, and has a key of its own.
Checksum after_blocks(HashLanes lanes, std::size_t bytes) {
  const HashLanes key = key_at(kLastStripeKey);
  for (std::size_t i = 0; i < lanes.size(); ++i) lanes[i] += (key[i] & 0xffffffff) * (key[i] >> 32);
  const std::size_t size = bytes + kStripeBytes;
  return {merge(lanes, key_at(kLowMergeKey), size * XXH_PRIME64_1),
          merge(lanes, key_at(kHighMergeKey), ~(size * XXH_PRIME64_2))};
}

}  // namespace

Checksum checksum(ByteView bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.low64, hash.high64};
}

Checksum layer_checksum(ByteView layer, std::uint32_t packet_bytes, std::uint32_t coding_version) {
  if (coding_version < 3) return checksum(layer);
  const std::size_t packets = round_up(divide_up(layer.size(), packet_bytes), kBlockStrips);
  Bytes ordered(packets * round_up(packet_bytes, kStripBytes) + kStripeBytes);
  for (std::size_t packet = 0; !layer.empty(); ++packet) {
    const std::size_t size = std::min<std::size_t>(packet_bytes, layer.size());
    for (std::size_t at = 0; at < size; at += kStripBytes) {
      std::copy_n(&layer[at], std::min(kStripBytes, size - at),
                  &ordered[at * packets + packet * kStripBytes]);
    }
    layer = layer.subspan(size);
  }
  return checksum(ordered);
}

Checksum layer_checksum(const ScatteredBytes& layer, std::uint32_t coding_version,
                        const Kernel& kernel) {
  if (coding_version < 3 || layer.size == 0)
    return layer_checksum(layer.joined(), layer.packet_bytes, coding_version);
  HashLanes lanes = kFirstLanes;
  for (std::size_t at = 0; at < layer.packet_bytes; at += kStripBytes) {
    const std::size_t count = std::min(kStripBytes, layer.packet_bytes - at);
    kernel.hash_packets(layer.packets, at, count, block_keys(), lanes);
  }
  return after_blocks(lanes, round_up(layer.packets.size(), kBlockStrips) *
                                 round_up(layer.packet_bytes, kStripBytes));
}

Bytes ScatteredBytes::joined() const {
  Bytes bytes(size);
  for (std::size_t at = 0; at < size; at += packet_bytes) {
    std::copy_n(packets[at / packet_bytes], std::min(packet_bytes, size - at), &bytes[at]);
  }
  return bytes;
}

StripChecksum::StripChecksum(const Kernel& kernel) : kernel_(&kernel), lanes_(kFirstLanes) {}

void StripChecksum::add(PacketOut base, std::span<const Place> sources, Sums meanwhile) {
  kernel_->hash_strips(base, sources, block_keys(), lanes_, meanwhile);
  bytes_ += sources.size() * kStripBytes;
}

Checksum StripChecksum::finish() {
  return after_blocks(std::exchange(lanes_, kFirstLanes), std::exchange(bytes_, 0));
}

}  // namespace layercast::inline coding
