// What a store, tower, host and collector have in common. A role does its work in the loop's
// callbacks from its construction to its destruction. It needs no orderly end: being killed at
// any moment is the ordinary way to stop. It throws an Error when it cannot go on.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/layout/layout.h"
#include "cluster/net/loop.h"
#include "cluster/net/network.h"
#include "cluster/node/metrics.h"
#include "core/base/files.h"
#include "core/base/ranges.h"
#include "core/coding/plan.h"

namespace layercast::inline node {

struct NodeContext {
  const Layout& layout;
  const Node& self;
  Keys keys;
  // It exists, and no other process uses it.
  Path data_directory;
  Loop& loop;
  // Already listening.
  Network& network;
  Metrics& metrics;
};

// What a tower has done with a run's slots, as the feed numbers them.
struct Airing {
  RangeSet sent;  // The oldest may be left out.
  // Every slot below it has been sent or given up.
  std::uint64_t next_slot = 0;
  // What cost it the most slots in its latest gap, in words that follow its name.
  std::string hindrance;
};

// In run time.
struct Standstill {
  Duration from{};
  Duration to{};
};

struct RunOnAir {
  std::string name;
  std::uint32_t segment = 0;
  std::uint32_t segments = 0;
  std::uint32_t segment_ms = 0;
  std::string owner;
};

struct RoleStatus {
  // The run that a tower or host is set up for, or that a member knows to be on air.
  RunId run = 0;
  // A tower has its first plans, a host its receivers and feed; a store or collector answers.
  bool ready = false;
  // Why it cannot get ready, such as a limit of the machine. No run waits for that to pass.
  std::string obstacle;
  Airing airing;
  // A tower's: the serial of its run, unless that is in doubt, and the highest that it has held.
  std::uint64_t serial = 0;
  std::uint64_t highest_serial = 0;
  // A host's latest in the run, oldest first.
  std::vector<Standstill> standstills;
  // A host's: how many receivers it could restart in the promised time. 0 if it does not know.
  std::uint32_t most_receivers = 0;
  // A tower's: its run may be on air.
  bool on_air = false;
  // Why the node could serve no run now, whichever that were. Empty if it could. `status`, the
  // metric and a new run all go by this.
  std::string trouble;
  // Its only trouble is that it does not hear a tower, if it is a host, or else enough members.
  bool is_deaf = false;
  // Once it knows that its run is on air. A member's serves while no tower can say. So does a
  // host's, which also lasts until it has sealed the last segment.
  std::optional<RunOnAir> run_on_air;
  // A tower's: its run has yet to begin, and its operator is there to begin it.
  std::optional<RunOnAir> run_to_come;
  // A tower's: its run is blank, so the one before was stopped.
  bool stopped = false;
  // A member's: the run that it knows to be past its last block.
  RunId finished_run = 0;
  // A tower's: hosts may have yet to seal the last segment of its run.
  bool awaits_seals = false;
};

// From the request to end. It is less than a supervisor waits.
inline constexpr Duration kTimeToLeave = std::chrono::milliseconds(3500);

class Role {
 public:
  virtual ~Role() = default;
  virtual RoleStatus status() const = 0;

  // The process has been asked to end. The loop runs on for a short while, until the role has left.
  virtual void leave() {}
  virtual bool has_left() const { return true; }

  // For a change of status that cannot wait until somebody asks.
  void on_urgent_status(std::function<void()> listener) { listener_ = std::move(listener); }

 protected:
  void tell_status() const { listener_(); }

 private:
  std::function<void()> listener_ = [] {};
};

}  // namespace layercast::inline node
