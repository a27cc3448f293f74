// What a mode makes of a band whose parts fade apart: exponential effective SINR mapping (EESM)
// over a tapped delay line.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "core/channel/radio/fading_process.h"
#include "core/channel/radio/phasor.h"

namespace layercast::inline channel {

inline constexpr std::size_t kTaps = 12;

// What each tap adds to evenly spaced subbands, which come in rows. The taps' powers add up to 1.
struct BandResponse {
  static constexpr std::size_t kInRow = 32;
  using Row = std::array<float, kInRow>;
  struct Gains {
    std::array<Row, kTaps> re{};
    std::array<Row, kTaps> im{};
  };

  // The profile must not be flat.
  BandResponse(const Fading& fading, std::size_t row_count);

  std::vector<Gains> rows;
};

// For one thread.
class EffectivePower {
 public:
  // It looks at the band closely enough to follow its notches. The profile must not be flat.
  EffectivePower(const Fading& fading, const Branches& antennas, double code_rate);

  // The highest threshold that the mode could have and still decode, as a share of the mean power.
  // `taps` has kTaps for each antenna, of mean power 1.
  float of(std::span<const Phasor<float>> taps);

 private:
  void combine(std::span<const Phasor<float>> taps);
  float solve();

  BandResponse response_;
  Branches antennas_;
  // The threshold over EESM's beta.
  double steepness_;
  std::vector<BandResponse::Row> powers_;
  // The last band's mean power over its effective one, from which the next search starts.
  double last_penalty_ = 1;
};

}  // namespace layercast::inline channel
