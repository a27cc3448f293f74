#pragma once

#include "core/coding/rows/coefficients.h"
#include "core/coding/rows/xor_columns.h"

namespace layercast {

// A packet's factor for each source packet, in any code.
inline Bytes row_of(const RepairParameters& code, const PacketRole& role, std::uint32_t columns) {
  Bytes row(columns);
  if (role.kind == PacketKind::kSource) {
    row[role.index] = 1;
  } else if (role.kind == PacketKind::kXor) {
    XorColumns rows(code, columns);
    for (const std::uint32_t column : rows.of(role.index)) {
      if (column < columns) row[column] = 1;
    }
  } else {
    draw_row(code, role, row);
  }
  return row;
}

}  // namespace layercast
