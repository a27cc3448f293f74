#include "core/coding/checksum.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace layercast::inline coding {
namespace {

// The library can only stream scattered stripes through a buffer, which takes twice as long. So the
// start and the end of its long hash are here too, as the xxHash specification gives them.
constexpr std::size_t kTrailerBytes = 256;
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

// The last stripe is zeros, and has a key of its own.
void absorb_last_stripe(HashLanes& lanes) {
  const HashLanes key = key_at(kLastStripeKey);
  for (std::size_t i = 0; i < lanes.size(); ++i) lanes[i] += (key[i] & 0xffffffff) * (key[i] >> 32);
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

Checksum layer_checksum(const ScatteredBytes& layer, std::uint32_t coding_version,
                        const Kernel& kernel, Strips& strips) {
  if (coding_version < 3) return checksum(layer.joined());
  constexpr StripShape kShape;
  std::vector<Place> places(layer.packets.size());
  for (std::size_t i = 0; i < places.size(); ++i) places[i] = kShape.of_packet(i);
  StripChecksum hash(kernel);
  strips.for_each(kShape, layer.packets, layer.packet_bytes, 0,
                  [&](const Strip& strip) { hash.add(strip.base, places, strip.lines); });
  return hash.finish();
}

Bytes ScatteredBytes::joined() const {
  Bytes bytes(size);
  for (std::size_t at = 0; at < size; at += packet_bytes) {
    std::copy_n(packets[at / packet_bytes], std::min(packet_bytes, size - at), &bytes[at]);
  }
  return bytes;
}

StripChecksum::StripChecksum(const Kernel& kernel) : kernel_(&kernel), state_{kFirstLanes} {}

void StripChecksum::add(PacketIn base, std::span<const Place> sources, std::size_t lines) {
  kernel_->hash(base, sources, lines, block_keys(), state_);
  stripes_ += lines * sources.size();
}

Checksum StripChecksum::finish() {
  static constexpr std::array<std::uint8_t, kStripeBytes> kZeros{};
  static constexpr std::array<Place, kTrailerBytes / kStripeBytes - 1> kAllButLast{};
  add(kZeros.data(), kAllButLast, 1);
  HashLanes lanes = state_.lanes;
  absorb_last_stripe(lanes);
  const std::size_t size = (stripes_ + 1) * kStripeBytes;
  *this = StripChecksum(*kernel_);
  return {merge(lanes, key_at(kLowMergeKey), size * XXH_PRIME64_1),
          merge(lanes, key_at(kHighMergeKey), ~(size * XXH_PRIME64_2))};
}

}  // namespace layercast::inline coding
