// Turns messages into sealed datagrams with enough repair shards for the path, and back. Nothing is
// sent twice, so a lost datagram delays nobody. It touches no socket or clock.
//
// Inside the seal, a datagram is a header and a shard. The header is the message's length (4 bytes,
// little-endian), its number of source shards and this shard's index (a byte each). A message's
// datagrams are numbered in a row. With no source shards it is a receipt, padded to the largest
// size, so that its arrival proves the path for all the others.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string_view>

#include "cluster/net/datagram_cipher.h"
#include "cluster/net/erasure.h"
#include "cluster/net/path_gauge.h"
#include "cluster/net/traffic.h"

namespace layercast::inline net {

// The least that every IPv4 path carries, and the most that fits in a packet of 1,500 bytes. Jumbo
// frames would make each repair shard a large part of its message.
inline constexpr std::size_t kSmallestDatagramLimit = 512;
inline constexpr std::size_t kLargestDatagram = 1452;

// Datagrams of one length, end to end.
struct Burst {
  Bytes bytes;
  std::size_t length = 0;
};

class DatagramSession {
 public:
  // No datagram will be longer than `limit`.
  DatagramSession(const DatagramKeys& keys, std::size_t limit, Traffic& traffic);

  // Nothing if the message must go another way: the path is not usable, or it does not fit.
  std::optional<Burst> pack(ShardedMessage& message);

  // The message that this datagram completes, if any. It lives until the next call.
  std::optional<std::string_view> unpack(ByteSpan datagram);

  // Call it at the same steady pace on both ends.
  bool is_usable() const { return gauge_.is_usable(); }
  void tick();

  // One is due at the start, after each tick, and when the other end is first heard.
  std::optional<Burst> due_receipt();

 private:
  std::optional<std::string_view> gather(std::uint64_t first, Cut cut, std::size_t index,
                                         ByteView shard);

  DatagramCipher cipher_;
  PathGauge gauge_;
  std::size_t shard_limit_;
  Traffic& traffic_;
  bool receipt_due_ = true;
  // The latest messages, by the number of their first datagram.
  std::map<std::uint64_t, Assembly> assemblies_;
};

}  // namespace layercast::inline net
