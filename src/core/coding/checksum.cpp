#include "core/coding/checksum.h"

#include <algorithm>
#include <array>
#include <cstring>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace layercast::inline coding {
namespace {

// The library can only stream scattered packets through a buffer, which takes twice as long. So
// the start and the end of its long hash are here too, as the xxHash specification gives them.
constexpr std::size_t kLongestShortInput = 240;
constexpr std::size_t kTrailerBytes = 256;
constexpr std::size_t kSecretBytes = 192;
constexpr std::size_t kLastStripeKey = kSecretBytes - kStripeBytes - 7;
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

void absorb_last_stripe(const ScatteredBytes& bytes, HashLanes& lanes) {
  HashLanes words;
  bytes.copy(bytes.size - kStripeBytes,
             {reinterpret_cast<std::uint8_t*>(words.data()), kStripeBytes});
  const HashLanes key = key_at(kLastStripeKey);
  for (std::size_t i = 0; i < lanes.size(); ++i) {
    const std::uint64_t keyed = words[i] ^ key[i];
    lanes[i] += words[i ^ 1] + (keyed & 0xffffffff) * (keyed >> 32);
  }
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

}  // namespace

Checksum checksum(ByteView bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.low64, hash.high64};
}

Checksum layer_checksum(ByteView layer, std::uint32_t packet_bytes, std::uint32_t coding_version) {
  if (coding_version < 3) return checksum(layer);
  const std::size_t packets = divide_up(layer.size(), packet_bytes);
  Bytes ordered(packets * round_up(packet_bytes, kStripeBytes) + kTrailerBytes);
  for (std::size_t packet = 0; packet < packets; ++packet) {
    const std::size_t size = std::min<std::size_t>(packet_bytes, layer.size());
    for (std::size_t at = 0; at < size; at += kStripeBytes) {
      std::copy_n(&layer[at], std::min(kStripeBytes, size - at),
                  &ordered[at * packets + packet * kStripeBytes]);
    }
    layer = layer.subspan(size);
  }
  return checksum(ordered);
}

void ScatteredBytes::copy(std::size_t from, ByteSpan out) const {
  while (!out.empty()) {
    const std::size_t at = from % packet_bytes;
    const std::size_t count = std::min(packet_bytes - at, out.size());
    std::copy_n(packets[from / packet_bytes] + at, count, out.data());
    from += count;
    out = out.subspan(count);
  }
}

Bytes ScatteredBytes::joined() const {
  Bytes bytes(size);
  copy(0, bytes);
  return bytes;
}

ScatteredChecksum::ScatteredChecksum(const ScatteredBytes& bytes, const Kernel& kernel)
    : bytes_(bytes),
      kernel_(&kernel),
      stripes_(suits_kernel() ? (bytes.size - 1) / kStripeBytes : 0),
      lanes_(kFirstLanes) {}

bool ScatteredChecksum::suits_kernel() const {
  return bytes_.size > kLongestShortInput && bytes_.packet_bytes >= kStripeBytes;
}

bool ScatteredChecksum::advance(std::size_t blocks) {
  const std::size_t stripes = std::min(blocks * kBlockStripes, stripes_ - stripes_done_);
  if (stripes > 0) {
    const std::size_t from = stripes_done_ * kStripeBytes;
    kernel_->hash({.packets = bytes_.packets.subspan(from / bytes_.packet_bytes),
                   .packet_bytes = bytes_.packet_bytes,
                   .offset = from % bytes_.packet_bytes,
                   .stripes = stripes,
                   .secret = secret()},
                  lanes_);
    stripes_done_ += stripes;
  }
  return stripes_done_ < stripes_;
}

Checksum ScatteredChecksum::finish() {
  if (!suits_kernel()) return checksum(bytes_.joined());
  advance(divide_up(stripes_, kBlockStripes));
  HashLanes lanes = lanes_;
  absorb_last_stripe(bytes_, lanes);
  return {merge(lanes, key_at(kLowMergeKey), bytes_.size * XXH_PRIME64_1),
          merge(lanes, key_at(kHighMergeKey), ~(bytes_.size * XXH_PRIME64_2))};
}

}  // namespace layercast::inline coding
