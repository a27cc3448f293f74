// The code of groups, which 0.3.0 sent. A group's local rows are a Cauchy code of its own source
// packets, and dense rows cover the whole layer.
#pragma once

#include <cstdint>
#include <optional>

#include "core/coding/codes/random_code.h"

namespace layercast::inline coding {

// A group's source packets and local rows each take one element of GF(256).
inline constexpr std::uint32_t kMaxGroupPackets = 256;

// The index of a local row is kMaxGroupPackets times its group, plus its number there.
struct GroupedRows {
  std::uint16_t groups = 0;

  bool has(PacketRole role, std::uint32_t sources) const;
  void draw(std::uint32_t seed, PacketRole role, ByteSpan row) const;
  void solve(Solvers& solvers, RepairRows& rows) const;
  // The local rows of a lone source packet are copies of it.
  std::optional<std::uint32_t> source_copied_by(PacketRole role, std::uint32_t sources) const;

  bool operator==(const GroupedRows&) const = default;
};

struct GroupedCode {
  std::uint32_t groups = 0;
  std::uint32_t globals = 0;

  // There are several groups, and none has more than kMaxGroupPackets.
  bool fits(LayerSize size) const;
  // The global rows are evenly spaced. The other packets are dealt to the groups in turn, so that a
  // fade takes as much from each, in rounds in which a group gets as many as it has source packets.
  // The first round is those.
  //
  //   groups 0 1 2 and 3 4, 2 globals, 12 packets:   0 3 G 1 4 2 a b G a b a
  PacketRole role_of(LayerSize size, std::uint32_t number) const;
  GroupedRows rows() const { return {static_cast<std::uint16_t>(groups)}; }
  DecodeCost cost(const Hearing& hearing) const;
  RandomCode as_random() const { return {}; }

  bool operator==(const GroupedCode&) const = default;
};

}  // namespace layercast::inline coding
