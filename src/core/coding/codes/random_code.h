// The random code: every repair packet is a random combination of the whole layer. Its law is in
// rank_odds.h.
#pragma once

#include <cstdint>

#include "core/coding/codes/parts.h"

namespace layercast::inline coding {

struct RandomRows {
  Field field = Field::kBytes;
  std::uint16_t density = Coefficients::kDense;
  bool repeated = false;  // Whether source packets are sent again. Only stored headers tell it.

  Coefficients coefficients(std::uint32_t seed) const { return {seed, field, density}; }
  bool has(PacketRole role, std::uint32_t sources) const;
  void draw(std::uint32_t seed, PacketRole role, ByteSpan row) const;
  void solve(Solvers& solvers, RepairRows& rows) const;

  bool operator==(const RandomRows&) const = default;
};

struct RandomCode {
  Field field = Field::kBytes;
  // How often the source packets are sent. 0 is plain coding, and 1 is systematic.
  std::uint8_t copies = 1;
  // The chance that a repair coefficient is not zero. 1 is dense: uniform over the whole field.
  double density = 1;

  bool fits(LayerSize size) const;
  // The packets fall into `copies` equal rounds of source packets, then repair:
  //
  //   3 source packets, 2 copies, 10 packets:   0 1 2 G G 0 1 2 G G
  PacketRole role_of(LayerSize size, std::uint32_t number) const;
  // The density is rounded up.
  RandomRows rows() const;
  DecodeCost cost(const Hearing& hearing) const;
  RandomCode as_random() const { return *this; }

  bool operator==(const RandomCode&) const = default;
};

}  // namespace layercast::inline coding
