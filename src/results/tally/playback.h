// Which of its decoded layers a phone's player shows.
//
// It steps down at once. It steps up only at a key frame, to the highest layer that has come
// through in all of the last `hold_s`, this segment included. The base layer needs only the key
// frame, since no player would hold on to a blank screen.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "core/scenario/scenario.h"

namespace layercast::inline results {

// For one segment.
class Playback {
 public:
  Playback(const Scenario& scenario, std::uint32_t segment)
      : segment_(segment),
        ready_if_lost_(segment + scenario.player.hold_segments(scenario.segment_ms)),
        is_key_frame_(segment % scenario.player.key_frame_every == 0) {}

  // `ready` is the phone's own: for each layer, the first segment in which it has been held enough.
  std::uint8_t shown(std::uint8_t shown_last, std::uint8_t decoded,
                     std::span<std::uint32_t> ready) const {
    std::uint8_t held = 0;
    for (std::size_t index = 0; index < ready.size(); ++index) {
      // With no branch on the layers, which nothing could predict.
      ready[index] = std::max(ready[index], ready_if_lost_ * static_cast<int>(index >= decoded));
      held += ready[index] <= segment_ ? 1 : 0;
    }
    return std::min(decoded, is_key_frame_ ? std::max({shown_last, held, kBase}) : shown_last);
  }

 private:
  static constexpr std::uint8_t kBase = 1;

  std::uint32_t segment_;
  std::uint32_t ready_if_lost_;
  bool is_key_frame_;
};

}  // namespace layercast::inline results
