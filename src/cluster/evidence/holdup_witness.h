// A host's process that hangs, or fails its start, may know neither the run nor the time, and may
// have no disk. So it only tells the towers for how long it has been held. They date that, and mark
// it in their reports: see slow_resumes.h and gaps.h.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/net/network.h"
#include "core/scenario/scenario.h"
#include "results/format/holdup.h"

namespace layercast::inline evidence {

// Which words of one run are worth a mark. It touches no socket or clock.
class HoldupLog {
 public:
  explicit HoldupLog(const Scenario& scenario);

  // Its part on air. Nothing if it follows close on that host's last, or the host has had many.
  std::optional<Holdup> admit(Holdup holdup);

 private:
  struct Admitted {
    std::uint32_t count = 0;
    Duration next{};
  };

  Duration end_;
  Duration spacing_;
  std::map<std::uint32_t, Admitted> hosts_;
};

// The tower's end.
class HoldupWitness {
 public:
  // Its times count from now. Returns whether the tower knows the run time.
  using Heard = std::function<bool(Holdup holdup)>;

  // Keeps a reference to the layout.
  HoldupWitness(Network& network, const Layout& layout, Heard heard);

 private:
  void accept(std::unique_ptr<Link> link);

  const Layout& layout_;
  const Heard heard_;
  std::list<std::unique_ptr<Link>> links_;
  Subscription service_;
};

// The other end, to both towers. The network has the host's keys.
class WitnessLinks {
 public:
  WitnessLinks(Network& network, const Layout& layout);
  WitnessLinks(const WitnessLinks&) = delete;
  WitnessLinks& operator=(const WitnessLinks&) = delete;

  // Only those within reach now, since a tower dates a word by its arrival.
  void tell(Duration held_for, bool has_failed, bool has_started);
  bool was_heard() const { return was_heard_; }

 private:
  bool was_heard_ = false;
  std::vector<std::unique_ptr<Link>> links_;
};

}  // namespace layercast::inline evidence
