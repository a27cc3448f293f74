#include "core/phone/outcome.h"

#include <array>

namespace layercast::inline phone {

std::string_view name_of(Cause cause) {
  constexpr std::array kNames{"none",   "loss", "rank",    "failed",
                              "missed", "feed", "off_air", "in_doubt"};
  return kNames.at(static_cast<std::size_t>(cause));
}

std::string_view name_of(Absence absence) {
  constexpr std::array kNames{"", "down", "paused", "cut_off", "gone"};
  return kNames.at(static_cast<std::size_t>(absence));
}

}  // namespace layercast::inline phone
