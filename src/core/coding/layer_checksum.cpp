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

// Even wide strips of so many take little room.
constexpr std::size_t kFewSources = 32;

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

// A packet's bytes must come in order.
void blank_out(std::vector<Blank>& blanks, std::uint32_t packet, std::uint32_t at) {
  const std::uint32_t lane = at / sizeof(HashLane);
  if (blanks.empty() || blanks.back().packet != packet || blanks.back().lane != lane)
    blanks.push_back({packet, lane});
  blanks.back().bits[at % kCacheLine] = 0xff;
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
  key_.blanks.reserve(sizeof(Checksum));
  for_each_spread_byte(kTrailerBytes, sources, packet_bytes,
                       [&](std::size_t i, std::uint32_t packet, std::uint32_t at) {
                         trailer_spots_[i] = {packet, at};
                         if (i < sizeof(Checksum)) blank_out(key_.blanks, packet, at);
                       });
  std::ranges::sort(key_.blanks, {}, &Blank::lane);
  if (takes_strips() && sources > kTrailerBytes && packet_bytes > 0 &&
      packet_bytes % kCacheLine == 0)
    split_key();
}

// Each of the first packets has one byte of the trailer.
void LayerChecksum::split_key() {
  const auto others = key_.packets.begin() + kTrailerBytes;
  const HashKey of_others{{others, key_.packets.end()}, key_.points, {}};
  alignas(kCacheLine) std::array<std::uint8_t, kCacheLine> zeros{};
  HashState state{};
  chosen_kernel().hash->absorb({zeros.data(), std::vector<Place>(of_others.packets.size()), 0, 1},
                               of_others, state, {});
  of_empty_shares_ = state[0];
  trailer_key_ = {{key_.packets.begin(), others}, key_.points, key_.blanks};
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
  const StripShape shape{sources.size() <= kFewSources ? 8U : 2U};
  std::vector<Place> places(sources.size());
  for (std::size_t i = 0; i < places.size(); ++i) places[i] = shape.of_packet(i);
  Progress progress;
  strips.for_each(shape, sources, identity_.payload_bytes(), 0,
                  [&](const Strip& strip) { add(strip, places, kernel, progress); });
  return progress;
}

void LayerChecksum::add(const Strip& strip, std::span<const Place> sources, const Kernel& kernel,
                        Progress& progress, const Sums& beside) const {
  ensure(sources.size() == key_.packets.size());
  const std::size_t bytes = strip.lines * kCacheLine;
  if (strip.at + bytes > identity_.packet_bytes && !sources.empty()) {
    for (std::size_t i = 0; i < kTrailerBytes; ++i) {
      const auto [packet, at] = trailer_spots_[i];
      if (at - strip.at < bytes)
        progress.trailer[i] = (strip.base + sources[packet])[at - strip.at];
    }
  }
  if (!trailer_key_ || strip.at + bytes <= identity_.packet_bytes)
    return absorb(strip, sources, kernel, progress.hash, beside);

  const std::size_t video = bytes - kCacheLine;
  if (video > 0)
    absorb({strip.base, strip.at, strip.lines - 1}, sources, kernel, progress.hash, beside);
  const Strip last{strip.base + video, strip.at + video, 1};
  if (!absorb_only_shares(last, sources, kernel, progress.hash))
    absorb(last, sources, kernel, progress.hash, {});
  kernel.add_strips(last.base, beside, 1);
}

// The same value for less work. It reads each packet's share, and gives up if one is not empty.
bool LayerChecksum::absorb_only_shares(const Strip& line, std::span<const Place> sources,
                                       const Kernel& kernel, HashState& hash) const {
  std::uint8_t any = 0;
#pragma GCC unroll 8
  for (const Place place : sources.subspan(kTrailerBytes)) any |= line.base[place];
  if (any != 0) return false;
  kernel.hash->absorb({line.base, sources.first(kTrailerBytes), line.at / kCacheLine, 1},
                      *trailer_key_, hash, {});
  for (HashLane& lane : hash) lane = {lane[0] ^ of_empty_shares_[0], lane[1] ^ of_empty_shares_[1]};
  return true;
}

void LayerChecksum::absorb(const Strip& strip, std::span<const Place> sources, const Kernel& kernel,
                           HashState& hash, const Sums& beside) const {
  // A hash of narrow vectors would slow the sums.
  const bool together = kernel.hash->vector_bytes == kernel.vector_bytes;
  kernel.hash->absorb({strip.base, sources, strip.at / kCacheLine, strip.lines}, key_, hash,
                      together ? beside : Sums{});
  if (!together) kernel.add_strips(strip.base, beside, strip.lines);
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
