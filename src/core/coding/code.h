// The codes that a layer can be sent in, and the order of its packets.
//
// In a random code, every repair packet is a random combination of the whole layer. In the shuffled
// code (shuffled_code.h) most are XOR rows, each the sum of w source packets, and a few stay dense.
//
// Stored runs may have two more: XOR rows in rounds, and groups, whose local rows are a Cauchy code
// of one block each.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

namespace layercast::inline coding {

enum class Field : std::uint16_t { kBinary = 2, kBytes = 256 };

// A group's source packets and local rows each take one element of GF(256).
inline constexpr std::uint32_t kMaxGroupPackets = 256;
inline constexpr std::uint32_t kMaxCodeGroups = 0xffff;

inline constexpr std::uint32_t kMaxXorWeight = 0xffff;
// It bounds the memory that one header can ask of a decoder.
inline constexpr std::uint32_t kMaxXorRounds = 256;

// A round of XOR rows has each source packet once.
constexpr std::uint32_t xor_rows_in_round(std::uint32_t source_packets, std::uint32_t weight) {
  return (source_packets + weight - 1) / weight;
}

struct LayerCode {
  Field field = Field::kBytes;
  // How often the source packets are sent. 0 is plain coding, and 1 is systematic.
  std::uint8_t copies = 1;
  // The chance that a repair coefficient is not zero. 1 is dense: uniform over the whole field.
  double density = 1;
  // Several groups need the defaults of all three above.
  std::uint32_t groups = 1;
  // The most source packets in an XOR row, or 0 in any other code. XOR rows need at least one copy,
  // and the default field, density and groups.
  std::uint32_t weight = 0;
  // With XOR rows or several groups, how many of the packets are dense rows. Otherwise it is 0.
  std::uint32_t globals = 0;
  // Whether it is shuffled_code(), from which alone such a code may come. Other XOR rows are in
  // rounds.
  bool shuffled = false;
  // Whether it is that code's sturdy grade.
  bool sturdy = false;

  bool operator==(const LayerCode&) const = default;
};

// Source packets cut into contiguous groups. The first few have one packet more than the rest.
class Grouping {
 public:
  // 1 <= groups <= source_packets, or one group of none.
  constexpr Grouping(std::uint32_t source_packets, std::uint32_t groups)
      : groups_(groups), least_(source_packets / groups), larger_(source_packets % groups) {}

  constexpr std::uint32_t groups() const { return groups_; }
  constexpr std::uint32_t size(std::uint32_t group) const { return least_ + (group < larger_); }
  constexpr std::uint32_t first(std::uint32_t group) const {
    return group * least_ + std::min(group, larger_);
  }
  constexpr std::uint32_t group_of(std::uint32_t source) const {
    return source < first(larger_) ? source / (least_ + 1) : (source - larger_) / least_;
  }

 private:
  std::uint32_t groups_;
  std::uint32_t least_;
  std::uint32_t larger_;
};

enum class PacketKind : std::uint8_t { kSource, kLocal, kGlobal, kXor };

// What one of a layer's packets carries.
struct PacketRole {
  PacketKind kind = PacketKind::kGlobal;
  std::uint32_t group = 0;  // 0 unless there are several.
  // Which of the layer's source packets or XOR rows, which of the group's local rows, or for a
  // global row the packet's number in the layer.
  std::uint32_t index = 0;

  // One number for the index, with a local row's group above its low 8 bits.
  std::uint32_t number() const { return kind == PacketKind::kLocal ? group << 8 | index : index; }
  static PacketRole numbered(PacketKind kind, std::uint32_t number) {
    return kind == PacketKind::kLocal ? PacketRole{kind, number >> 8, number & 0xff}
                                      : PacketRole{kind, 0, number};
  }

  bool operator==(const PacketRole&) const = default;
};

struct LayerAllocation {
  std::uint32_t source_packets = 0;
  std::uint32_t packets = 0;
  LayerCode code;
  // Among the scenario's transmission modes, from 0.
  std::uint8_t mode = 0;

  constexpr Grouping grouping() const { return {source_packets, code.groups}; }

  // Whether the code exists for these counts. No group may have more than kMaxGroupPackets. XOR
  // rows in rounds have a weight of at most the source packets, and at most kMaxXorRounds.
  bool is_valid() const;

  // For number < packets, in a valid code.
  //
  // The shuffled code has the source packets, the dense rows and then the XOR rows. That is before
  // its shuffle, so it says nothing of any slot.
  //
  // Rounds space the source packets evenly until half of the others are sent, so that a fade
  // takes some of each kind. Among the others the dense rows are evenly spaced. Between those come
  // the further copies, and then the XOR rows. Their rounds take turns, and each skips its first
  // row: whole rounds all sum to the same packet, so a second one would waste a row.
  //
  // In a random code, the packets fall into `copies` equal rounds of source packets, then repair:
  //
  //   3 source packets, 2 copies, 10 packets:   0 1 2 G G 0 1 2 G G
  //
  // With groups, the global rows are evenly spaced. The other packets are dealt to the groups in
  // turn, so that a fade takes as much from each, in rounds in which a group gets as many as it has
  // source packets. The first round is those.
  //
  //   groups 0 1 2 and 3 4, 2 globals, 12 packets:   0 3 G 1 4 2 a b G a b a
  PacketRole role_of(std::uint32_t number) const;

  // In the order of the layer's slots. The seed is that of its repair_parameters().
  std::vector<PacketRole> roles_on_air(std::uint32_t seed) const;

  // The source packet that packet `number` carries, or nothing if it is a repair packet.
  std::optional<std::uint32_t> source_sent_as(std::uint32_t number) const {
    const PacketRole role = role_of(number);
    return role.kind == PacketKind::kSource ? std::optional(role.index) : std::nullopt;
  }

  bool operator==(const LayerAllocation&) const = default;
};

}  // namespace layercast::inline coding
