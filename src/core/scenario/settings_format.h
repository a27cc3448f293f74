// The format of a run's stored settings. It rises when an earlier release would misread them.
#pragma once

#include <cstdint>

namespace layercast::inline scenario {

inline constexpr std::uint32_t kSettingsFormat = 7;

}  // namespace layercast::inline scenario
