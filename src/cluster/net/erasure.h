// Reed-Solomon shards of a message: it can be rebuilt from any of them that together are as many
// as its source shards. The code is ISA-L's systematic Cauchy code over GF(256).
#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

#include "core/base/bytes.h"

namespace layercast::inline net {

// Source and repair shards together.
inline constexpr std::size_t kMostShards = 255;

// How a message is cut. The last source shard is padded with zeros.
struct Cut {
  std::size_t message_bytes = 0;
  std::size_t sources = 0;

  std::size_t shard_bytes() const { return divide_up(message_bytes, sources); }
  bool operator==(const Cut&) const = default;
};

// A message on its way to several links. Each shard is made once, however many of them want it.
class ShardedMessage {
 public:
  // Keeps a view of the message.
  explicit ShardedMessage(std::string_view message) : message_(message) {}

  std::string_view message() const { return message_; }

  // The source shards and then the repair shards, end to end. They live until the next call.
  ByteView shards(std::size_t sources, std::size_t repairs);

 private:
  std::string_view message_;
  Cut cut_;
  Bytes shards_;
};

// The fewest repair shards that lose at most one message in 10,000, if each shard is lost
// independently with this chance. Never more than kMostShards has room for.
std::size_t repairs_for(std::size_t sources, double loss);

// Gathers the shards of one message, in any order.
class Assembly {
 public:
  explicit Assembly(Cut cut);

  Cut cut() const { return cut_; }
  bool is_whole() const { return lacking_.empty(); }
  bool was_repaired() const { return !repairs_.empty(); }
  // Once it is whole.
  std::string_view message() const { return as_text(sources_).substr(0, cut_.message_bytes); }

  // The message must not be whole yet, and the shard must be new and of the cut's length.
  void add(std::size_t index, ByteView shard);

 private:
  struct Repair {
    std::size_t index = 0;
    Bytes shard;
  };

  void rebuild();

  Cut cut_;
  Bytes sources_;  // Zeros where one is lacking.
  std::vector<std::size_t> lacking_;
  std::vector<Repair> repairs_;
};

}  // namespace layercast::inline net
