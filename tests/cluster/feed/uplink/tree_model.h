// A whole feed on a scripted network. Each host is the real Uplink; links and parents are modelled.
// One slot stands for one bundle, every message takes 20 ms, and times are those of sending.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "cluster/feed/uplink/uplink.h"
#include "core/base/random.h"

namespace layercast {

class TreeModel {
 public:
  enum class Fault {
    kCrash,  // Its links close at once.
    kCut,    // Its links go silent, as after a power loss. It runs on by itself.
    kPause,  // Its links go silent, but its machine takes dials.
  };

  struct Record {
    RangeSet received;
    Duration longest_delay{};
    int switches = 0;
    int dialled = 0;
  };

  explicit TreeModel(std::uint32_t hosts);

  // Slot 0 is aired at run time 0. The model starts a little earlier.
  void run_until(Duration run_time);
  void strike(NodeId id, Fault fault);
  void heal(NodeId id);
  // The nodes that are apart reach only each other.
  void set_apart(NodeId id);
  // The host reaches every node but the towers. A firewall may refuse its dials in their name.
  void hide_towers_from(NodeId id, bool is_refused = false) {
    at(id).sees_towers = false;
    at(id).is_refused = is_refused;
  }
  void set_on_air(bool on_air) { on_air_ = on_air; }

  // The slots that were aired in this stretch of run time.
  static RangeSet slots_between(Duration from, Duration to);

  const Record& record(std::uint32_t host) { return at({RoleKind::kHost, host}).record; }
  const Record& record(NodeId id) { return at(id).record; }
  const Uplink& uplink(std::uint32_t host) { return *at({RoleKind::kHost, host}).uplink; }
  std::uint64_t bundles_sent(NodeId id) { return at(id).bundles_sent; }

 private:
  // One opening of a link. Messages of an earlier one are dropped.
  struct Connection {
    std::uint64_t number = 0;
    bool open = false;
    Instant last_sign;
  };
  struct Child {
    std::uint64_t connection = 0;
    bool streaming = false;
    std::uint64_t answered = 0;
  };
  struct Machine {
    NodeId id;
    bool crashed = false;
    bool paused = false;
    int side = 0;
    bool sees_towers = true;
    bool is_refused = false;
    std::optional<Uplink> uplink;
    Supply supply = Supply::kNone;
    bool detour = false;
    bool towers_down = false;
    std::map<NodeId, Connection> parents;
    std::map<std::uint32_t, Child> children;
    std::uint64_t bundles_sent = 0;
    Record record;
  };

  Machine& at(NodeId id) { return machines_[id.is_tower() ? id.index : kTowers + id.index]; }
  void after(Duration delay, std::function<void()> event);
  static bool reaches(const Machine& from, const Machine& to);
  void send(Machine& from, Machine& to, std::function<void()> arrival);
  void send_down(Machine& parent, std::uint32_t host, std::function<void(Machine&)> arrival);

  void air(SlotNumber slot);
  void beat(Machine& machine);
  void relink(Machine& host);
  void dial(Machine& host, Machine& parent);
  void hang_up(Machine& host, NodeId parent);
  void steer(Machine& host);
  void answer(Machine& parent, std::uint32_t host, const FeedRequest& request);
  void send_heartbeats(Machine& parent);
  void send_heartbeat(Machine& parent, std::uint32_t host);
  void send_slot(Machine& parent, std::uint32_t host, SlotNumber slot);
  void take(Machine& machine, SlotNumber slot);

  static bool seated(const Machine& parent, std::uint32_t host);
  SlotNumber slot_at(Duration ago) const;
  RangeSet held(const Machine& machine) const;

  Instant now_;
  Random random_{Stream::kSpareRelays, {}};
  std::multimap<Instant, std::function<void()>> events_;
  std::vector<Machine> machines_;
  std::uint64_t connections_ = 0;
  int sides_ = 1;
  bool on_air_ = true;
};

}  // namespace layercast
