#pragma once

#include <sodium.h>

#include <string>

#include "core/base/bytes.h"

namespace layercast::inline live {

inline std::string to_hex(ByteView bytes) {
  std::string text(2 * bytes.size(), '\0');
  sodium_bin2hex(text.data(), text.size() + 1, bytes.data(), bytes.size());
  return text;
}

// False unless the text fills `bytes` exactly.
inline bool from_hex(const std::string& text, ByteSpan bytes) {
  return text.size() == 2 * bytes.size() &&
         sodium_hex2bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr, nullptr,
                        nullptr) == 0;
}

}  // namespace layercast::inline live
