// From a margin to losses. A margin is a seat's mean SINR less a mode's SINR for 10% BLER, in dB.
// docs/model.md has the formulas.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/base/made_once.h"
#include "core/base/random.h"
#include "core/channel/packet_span.h"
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

// How the signal varies about a seat's mean. What takes time is made when it is first needed.
// Several threads may use it at once.
class Propagation {
 public:
  // A delay profile needs each mode's code rate. `known` is empty, or what band_quantiles() gave.
  Propagation(std::optional<Fading> fading, SlowDrift drift, Antennas antennas = {},
              std::vector<double> code_rates = {}, BandQuantiles known = {}, double spacing_khz = 0,
              PacketSpan span = {});

  // Of a stored run whose phones met fading_chain.h. Its mean losses are the chain's.
  static Propagation with_chain(std::optional<Fading> fading, SlowDrift drift);

  // The same fading and drift. It must have the code rates that the profile needs.
  std::shared_ptr<const Propagation> under(DelayProfile profile, const Antennas& antennas) const;
  // The same for packets of this span. Known quantiles are those of the first span that it is told.
  std::shared_ptr<const Propagation> in_packets_of(const PacketSpan& span) const;

  const std::optional<Fading>& fading() const { return fading_; }
  const SlowDrift& drift() const { return drift_; }
  const Antennas& antennas() const { return antennas_; }
  // Between subcarriers. With 0, Doppler leaks nothing from one into the others.
  double spacing_khz() const { return spacing_khz_; }
  bool drifts() const { return drift_.deviation_db > 0; }
  bool varies() const { return fading_ || drifts(); }
  bool has_chain() const { return has_chain_; }
  // A seat's mean SINR after combining, less what Doppler does to narrow subcarriers.
  double received_db(double seat_db) const;

  // These need a signal that varies.
  const FadingProcess& process() const;
  // Empty without a delay profile.
  const BandQuantiles& band_quantiles() const;
  // A packet is lost if the process has less power than this in any of its slots.
  float level_at(double margin_db, std::size_t mode) const;

  // Over the fading and the drift. It is read from a table, and no promise rests on it.
  double mean_loss_at(double margin_db, std::size_t mode) const;

  // Makes all that a phone needs, so that its first segment does not wait for that.
  void prepare() const;

 private:
  struct Levels;
  struct Tables;

  bool is_wide() const { return fading_ && fading_->profile != DelayProfile::kFlat; }
  const Levels& levels() const;
  std::vector<double> mean_losses(std::size_t mode) const;

  std::optional<Fading> fading_;
  SlowDrift drift_;
  Antennas antennas_;
  std::vector<double> code_rates_;
  BandQuantiles known_;
  double spacing_khz_;
  PacketSpan span_;
  bool has_chain_ = false;
  std::shared_ptr<MadeOnce<FadingProcess>> process_;
  std::shared_ptr<Tables> tables_;
};

}  // namespace layercast::inline channel
