// Turns looks at a machine into the phones that a host there has time for. It touches no clock.
//
// That is the dealer's room for the host, scaled by the cores that its receivers can get and by the
// speed of those. What the receivers use counts as theirs to get, just as idle time does. So their
// load, which depends on the phones' losses, cancels out. See journal/decisions/speed-probe.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "core/scenario/run_settings.h"
#include "os/clock.h"

namespace layercast::inline host {

struct MachineLook {
  Instant at;
  double cores = 1;  // As in Machine.
  // The time on the CPUs so far that was idle or went to hosts and receivers, if the kernel tells.
  std::optional<Duration> open;
  Duration yardstick{};  // From Yardstick::time().
  Duration idle{};       // The part of `open` that was.
  Duration stolen{};     // By a hypervisor, so far.
};

class SpeedGauge {
 public:
  SpeedGauge(const RunSettings& settings, std::uint32_t host);

  // All of the run's hosts are on these cores, so no move could mend a slowdown. It needs no looks.
  bool is_fixed() const { return is_fixed_; }
  bool shares_cores() const { return hosts_here_ > 1; }

  void note(const MachineLook& look);
  // In a frame's time. Before any look it is the dealer's figure.
  std::uint32_t phones() const;
  // What its StandIn goes by. That is less only where it leaves time for guests.
  std::uint32_t trusted_phones() const;

  // Others use the cores, and only a contest shows how many of those a receiver would win.
  bool needs_a_contest(Instant now) const;
  // Before any look that is later than the one which called for it.
  void note_contest(double cores_won, Instant now);

 private:
  void note_yardstick(Duration time);

  HostRoom room_;
  std::uint32_t seats_;
  std::uint32_t hosts_here_;
  bool is_fixed_;

  std::optional<MachineLook> last_;
  double open_cores_;
  double stolen_cores_ = 0;
  bool has_rivals_ = false;
  double cores_won_ = 0;
  double open_at_contest_ = 0;
  std::optional<Instant> contested_at_;
  Duration yardstick_;                    // A running mean.
  std::array<Duration, 4> yardsticks_{};  // The latest first.
};

}  // namespace layercast::inline host
