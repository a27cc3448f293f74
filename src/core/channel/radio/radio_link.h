// The part of a group's channel that follows from its seats' SINR.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

namespace layercast::inline channel {

class Propagation;
struct PacketSpan;

struct SeatMap {
  // A seat has the placements above its share's start, up to and with its end. So the seat at a
  // group's coverage is the worst that a judged phone can have.
  std::size_t index_at(double placement) const;
  double at(double placement) const;
  // The first and the last placement of the seats whose mean is nearest to this one.
  std::pair<double, double> placements_near(double mean_db) const;

  // Each seat's mean, the best first. Never empty.
  std::vector<double> sinr_db;
  // Whether the phones lie evenly in dB between the first and the last instead.
  bool is_range = false;
  // Each seat's line in its file. A run does not store them.
  std::vector<std::uint32_t> lines;
};

struct RadioLink {
  // The mode that loses least.
  std::size_t sturdiest_mode() const;
  // Under a delay profile, the levels at which packets are lost depend on their span.
  void fit_to(const PacketSpan& span);
  // About the most that a phone's losses in any mode are correlated from one stretch of this
  // length to the next, as the ratio of a geometric series.
  double memory(double placement, double ms) const;

  std::shared_ptr<const SeatMap> seats;
  std::shared_ptr<const Propagation> propagation;
  // Each mode's SINR for 10% BLER. A single one stands for all modes.
  std::vector<double> thresholds_db;
  // Only as an assumption: each slot is lost by itself, with the seat's mean loss.
  bool is_independent = false;
  // The mode that the first threshold is for.
  std::size_t first_mode = 0;
  // Empty unless the scenario leaves the delay profile open. Then it has the signal under each, in
  // the order of DelayProfile. Promises hold under all, and `propagation` is the one that phones
  // meet.
  std::vector<std::shared_ptr<const Propagation>> open_profiles;
};

}  // namespace layercast::inline channel
