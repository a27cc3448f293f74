#include "cluster/net/datagram_session.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace layercast::inline net {
namespace {

struct [[gnu::packed]] ShardHeader {
  std::uint32_t message_bytes = 0;
  std::uint8_t sources = 0;
  std::uint8_t index = 0;
};

constexpr std::size_t kOverhead = DatagramCipher::kOverhead + sizeof(ShardHeader);
// The rest of kMostShards is for repairs.
constexpr std::size_t kMostSources = 200;
// A message is given up once this many later ones have begun.
constexpr std::size_t kOpenMessages = 4;
// A receipt that must first prove the path is repeated, or one loss would put that off by a tick.
constexpr int kCopiesOfProbe = 3;

template <typename Value>
ByteView bytes_of(const Value& value) {
  return {reinterpret_cast<const std::uint8_t*>(&value), sizeof value};
}

// Takes a value off the front, or returns false.
template <typename Value>
bool take(ByteView& bytes, Value& value) {
  if (bytes.size() < sizeof value) return false;
  std::memcpy(&value, bytes.data(), sizeof value);
  bytes = bytes.subspan(sizeof value);
  return true;
}

}  // namespace

DatagramSession::DatagramSession(const DatagramKeys& keys, std::size_t limit, Traffic& traffic)
    : cipher_(keys),
      shard_limit_(std::clamp(limit, kSmallestDatagramLimit, kLargestDatagram) - kOverhead),
      traffic_(traffic) {}

std::optional<Burst> DatagramSession::pack(ShardedMessage& message) {
  const std::size_t bytes = message.message().size();
  const Cut cut{bytes, divide_up(bytes, shard_limit_)};
  if (!gauge_.is_usable() || cut.sources == 0 || cut.sources > kMostSources) return std::nullopt;

  const std::size_t repairs = repairs_for(cut.sources, gauge_.loss());
  const ByteView shards = message.shards(cut.sources, repairs);
  Burst burst{.length = kOverhead + cut.shard_bytes()};
  burst.bytes.reserve((cut.sources + repairs) * burst.length);
  ShardHeader header{static_cast<std::uint32_t>(cut.message_bytes),
                     static_cast<std::uint8_t>(cut.sources)};
  for (std::size_t at = 0; at < shards.size(); at += cut.shard_bytes(), ++header.index) {
    cipher_.seal({bytes_of(header), shards.subspan(at, cut.shard_bytes())}, burst.bytes);
  }
  ++traffic_.datagram_messages_sent;
  return burst;
}

std::optional<std::string_view> DatagramSession::unpack(ByteSpan datagram) {
  std::optional<DatagramCipher::Opened> opened = cipher_.open(datagram);
  ShardHeader header;
  if (!opened || !take(opened->bytes, header)) {
    ++traffic_.datagrams_refused;
    return std::nullopt;
  }
  if (cipher_.receipt().count == 1) receipt_due_ = true;
  if (header.sources > 0) {
    return gather(opened->number - header.index, {header.message_bytes, header.sources},
                  header.index, opened->bytes);
  }
  if (DatagramReceipt receipt; take(opened->bytes, receipt)) gauge_.hear(receipt);
  return std::nullopt;
}

std::optional<std::string_view> DatagramSession::gather(std::uint64_t first, Cut cut,
                                                        std::size_t index, ByteView shard) {
  const auto found = assemblies_.find(first);
  if (shard.empty() || shard.size() != cut.shard_bytes() ||
      (found != assemblies_.end() && found->second.cut() != cut)) {
    ++traffic_.datagrams_refused;
    return std::nullopt;
  }
  if (found == assemblies_.end() && assemblies_.size() == kOpenMessages) {
    if (first < assemblies_.begin()->first) return std::nullopt;
    assemblies_.erase(assemblies_.begin());
  }
  Assembly& assembly = assemblies_.try_emplace(first, cut).first->second;
  if (assembly.is_whole()) return std::nullopt;
  assembly.add(index, shard);
  if (!assembly.is_whole()) return std::nullopt;
  traffic_.datagram_messages_repaired += assembly.was_repaired() ? 1 : 0;
  return assembly.message();
}

void DatagramSession::tick() {
  gauge_.tick();
  receipt_due_ = true;
}

std::optional<Burst> DatagramSession::due_receipt() {
  if (!std::exchange(receipt_due_, false)) return std::nullopt;
  Burst burst{.length = kOverhead + shard_limit_};
  const Bytes padding(shard_limit_ - sizeof(DatagramReceipt));
  for (int copies = gauge_.is_usable() ? 1 : kCopiesOfProbe; copies > 0; --copies) {
    cipher_.seal({bytes_of(ShardHeader{}), bytes_of(cipher_.receipt()), padding}, burst.bytes);
  }
  return burst;
}

}  // namespace layercast::inline net
