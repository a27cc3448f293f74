// What a host's supervisor tells the collectors, so that neither a host that hangs nor one that
// crashed for good passes for a machine that was taken away.
#pragma once

#include <optional>

#include "cluster/collector/roll_call.h"
#include "cluster/control/supervisor/courier.h"

namespace layercast::inline control {

class HostWard {
 public:
  // The network has the host's keys. Keeps references to it and the layout.
  HostWard(Network& network, const Layout& layout, const Path& data_directory);

  // Call it when the host's process has ended. If that left a run unfinished, and may have been its
  // own fault, each collector is told until it has stored that.
  void note_death();
  bool is_telling() const;
  // Of one of any two collectors, so that nothing proves the host gone.
  bool is_on_the_roll() const { return presence_.collectors_reached() + 1 >= kCollectors; }

 private:
  Network& network_;
  const Layout& layout_;
  const Path progress_file_;
  RollLinks presence_{network_, layout_};
  std::optional<Incarnation::Previous> told_;
  std::optional<Courier> courier_;
};

}  // namespace layercast::inline control
