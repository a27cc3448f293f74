// Any code as the same few numbers, which is how plans store it and how JSON shows it.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>

#include "core/coding/code.h"

namespace layercast::inline coding {

struct CodeRecord {
  Field field = Field::kBytes;
  std::uint8_t copies = 1;
  double density = 1;
  std::uint32_t groups = 1;
  std::uint32_t weight = 0;
  std::uint32_t globals = 0;
  bool shuffled = false;
  bool sturdy = false;
};

CodeRecord record_of(const LayerCode& code);
// In a plan of this version. It passes over the numbers that the code has no use for.
LayerCode code_of(const CodeRecord& record, LayerSize size, std::uint32_t coding_version);

// The keys that describe a layer's code, to be added to its object.
nlohmann::ordered_json code_json(const LayerCode& code);

}  // namespace layercast::inline coding
