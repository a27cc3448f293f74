#pragma once

#include "core/coding/code.h"

namespace layercast {

inline std::vector<std::uint32_t> xor_row_of(const RepairParameters& code, std::uint32_t number,
                                             std::uint32_t sources) {
  std::vector<std::uint32_t> columns;
  code.draw_xor(sources, {&number, 1}, columns);
  return columns;
}

// A packet's factor for each source packet, in any code.
inline Bytes row_of(const RepairParameters& code, const PacketRole& role, std::uint32_t columns) {
  Bytes row(columns);
  if (role.kind == PacketKind::kSource) {
    row[role.index] = 1;
  } else if (role.kind == PacketKind::kXor) {
    for (const std::uint32_t column : xor_row_of(code, role.index, columns)) {
      if (column < columns) row[column] = 1;
    }
  } else {
    code.draw(role, row);
  }
  return row;
}

}  // namespace layercast
