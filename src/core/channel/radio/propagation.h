// From a margin to losses. A margin is a seat's mean SINR less a mode's SINR for 10% BLER, in dB.
// docs/model.md has the formulas.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/base/random.h"
#include "core/channel/radio/fading.h"

namespace layercast::inline channel {

class FadingProcess;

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

// The BLER without fading: a logistic curve in dB.
double unfaded_loss(double margin_db);

// How the signal varies about a seat's mean.
class Propagation {
 public:
  // A delay profile needs each mode's code rate.
  Propagation(std::optional<Fading> fading, SlowDrift drift, Antennas antennas = {},
              std::span<const double> code_rates = {});
  // Of a stored run whose phones met fading_chain.h. Its mean losses are the chain's.
  static Propagation with_chain(std::optional<Fading> fading, SlowDrift drift);

  const std::optional<Fading>& fading() const { return fading_; }
  const SlowDrift& drift() const { return drift_; }
  const Antennas& antennas() const { return antennas_; }
  bool drifts() const { return drift_.deviation_db > 0; }
  bool has_chain() const { return has_chain_; }
  // What the antennas add to a seat's SINR.
  double gain_db() const;

  // Null if the signal neither fades nor drifts.
  const FadingProcess* process() const { return process_.get(); }
  // A slot is lost where the process has less power than this.
  float level_at(double margin_db, std::size_t mode) const;

  // Over the fading and the drift. It is read from a table, and no promise rests on it.
  double mean_loss_at(double margin_db, std::size_t mode) const;

 private:
  struct InMode;

  const InMode& in_mode(std::size_t mode) const;

  std::optional<Fading> fading_;
  SlowDrift drift_;
  Antennas antennas_;
  bool has_chain_ = false;
  std::shared_ptr<const FadingProcess> process_;
  // One for all modes, unless there is a delay profile.
  std::vector<std::shared_ptr<const InMode>> modes_;
};

}  // namespace layercast::inline channel
