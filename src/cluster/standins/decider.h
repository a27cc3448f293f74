// A collector's side of moving phones. It touches no socket or clock, and stores nothing, since
// beats rebuild its view. All three collectors decide, with no leader. A wrong order wastes room,
// and cannot miscount: see results/outcomes/precedence.h.
//
//   collector-1 <-- beats -- hosts -- beats --> collector-2
//        '------ vouch -----> a few ------ vouch -----^
//
// Each review:
//
// 1. Finds each home's *hole*: the places that no host which it hears carries or has been given.
// 2. Leaves a hole alone while another collector vouches that it hears all those seats carried. So
//    one that hears only some hosts moves nothing by mistake. Hosts pass the vouches on, so two
//    collectors that could give orders to the same host also hear of each other.
// 3. Leaves it a little longer to each lower-numbered collector, and then deals it to the hosts
//    that are least full. What is left over then goes to their reserves. Lapsed claims come last,
//    and get no reserves: the host that failed them still tries, and may do as well as a full one.
// 4. Releases guests that their home, or another stand-in, carries steadily. If room is short, it
//    does not wait for that.
// 5. Tells a slow home which of its seats it may skip.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/layout/layout.h"
#include "cluster/standins/host_view.h"

namespace layercast::inline standins {

struct MessageToHost {
  std::uint32_t host = 0;
  StandInMessage message;
};

class Decider {
 public:
  // Keeps a reference to the homes.
  Decider(const Homes& homes, std::uint32_t collector, Instant now, const StandInRules& rules = {});

  // It drops what is of another run. Throws BadInput for what no host of this run would send.
  void hear(std::uint32_t host, StandInMessage message, Instant now);
  // The host's link has closed.
  void lose(std::uint32_t host);

  // Once every `rules.review`. It takes time in proportion to the hosts and their stretches.
  std::vector<MessageToHost> review(Instant now);

 private:
  struct Holding {
    std::uint32_t host = 0;
    Range places;
    // An established host's beat shows it.
    bool is_sure = false;
    bool has_lapsed = false;
  };

  struct Home {
    // The steady hosts' first, and then by number, so that all collectors keep the same copy.
    std::vector<Holding> holdings;
    RangeSet hole;
    // The parts of it that no stand-in even tries, and that nobody expects to have time for.
    RangeSet without_stand_in;
    RangeSet abandoned;
    // All its seats are sure.
    bool is_covered = false;
    // Since when it has had a hole, with no vouch.
    std::optional<Instant> open_since;
    bool is_due = false;
  };

  struct Peer {
    Vouch vouch;
    Instant heard_at;
    std::uint32_t courier = 0;
  };

  void hear_beat(std::uint32_t host, HostBeat beat, Instant now);
  void hear_vouch(std::uint32_t courier, Vouch vouch, Instant now);

  void weigh_vouches(Instant now);
  void gather(Instant now);
  void find_hole(std::uint32_t number);
  // Returns their seats.
  std::uint64_t find_due_holes(Instant now);
  std::vector<std::uint32_t> stand_ins() const;
  void release(std::uint32_t number, bool is_short);
  void deal(RangeSet Home::*part, bool with_reserves);
  void spare(std::uint32_t number);
  void vouch(Instant now, std::vector<MessageToHost>& messages);

  const Homes& deal_;
  const StandInRules rules_;
  const std::uint32_t collector_;
  std::vector<HostView> hosts_;
  std::vector<Home> homes_;
  // The latest of each collector, with its own, and those of the others that it heeds.
  std::array<std::optional<Peer>, kCollectors> vouches_;
  std::array<std::optional<Peer>, kCollectors> peers_;
  Duration round_trip_{};  // The quickest of those.
  // When a home was last heard for the first time.
  Instant newcomer_at_;
  std::uint32_t last_heard_ = 0;
  std::uint64_t reviews_ = 0;
};

}  // namespace layercast::inline standins
