// The codes that a layer can be sent in.
#pragma once

#include <cstdint>

namespace layercast {

enum class Field : std::uint16_t { kBinary = 2, kBytes = 256 };

// A layer of K source packets sends `copies` rounds of them, and random combinations as repair.
struct LayerCode {
  Field field = Field::kBytes;
  // 0 is plain coding, 1 is systematic, and more repeats each source packet.
  std::uint8_t copies = 1;
  // The chance that a repair coefficient is not zero. 1 is dense: uniform over the whole field.
  double density = 1;

  bool operator==(const LayerCode&) const = default;
};

}  // namespace layercast
