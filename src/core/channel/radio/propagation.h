// From a margin to losses. A margin is a seat's mean SINR less a mode's SINR for 10% BLER, in dB.
// docs/model.md has the formulas, and journal/decisions/sinr.md how they compare with true fading.
#pragma once

#include <optional>
#include <vector>

#include "core/base/random.h"
#include "core/channel/two_state_chain.h"

namespace layercast::inline channel {

// Flat Rice fading with Clarke's spectrum.
struct Fading {
  // Above this the chain asks for fewer packets than true fading does, so faster fading counts as
  // this fast.
  static constexpr double kFastestHz = 10;

  // How often a chain can forget its state at most. It lengthens only fades that are shorter than
  // a 32nd of the Doppler period, and leaves their share of the time as it is.
  double ticks_per_ms() const;

  // It has the true share of time below the mode's threshold, and the true rate of crossings, but
  // more where fades are rare. With a lower margin it turns bad no later, and good no sooner.
  TwoStateChain chain_at(double margin_db) const;

  double doppler_hz = 0;
  double rician_k = 0;  // Linear, up to 100.
};

// A Gaussian offset to a seat's mean SINR, which each phone draws anew at even intervals.
struct SlowDrift {
  // An offset is a whole number of steps.
  static constexpr int kStepsInDeviation = 32;
  static constexpr int kMostSteps = 7 * kStepsInDeviation;

  static int draw_step(Random& random);
  double offset_db(int step) const { return step * deviation_db / kStepsInDeviation; }

  double deviation_db = 0;
  double every_s = 10;
};

// How the signal varies about a seat's mean.
class Propagation {
 public:
  Propagation(std::optional<Fading> fading, SlowDrift drift);

  const std::optional<Fading>& fading() const { return fading_; }
  const SlowDrift& drift() const { return drift_; }
  bool drifts() const { return drift_.deviation_db > 0; }

  // While the drift stands still.
  double loss_at(double margin_db) const;
  // Over the drift. That is read from a table, and no promise rests on it.
  double mean_loss_at(double margin_db) const;

 private:
  std::optional<Fading> fading_;
  SlowDrift drift_;
  std::vector<double> mean_losses_;
};

}  // namespace layercast::inline channel
