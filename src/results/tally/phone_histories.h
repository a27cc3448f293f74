// What each phone has been through, in a few numbers however long the run is.
#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <vector>

#include "core/base/ranges.h"
#include "results/outcomes/merge.h"
#include "results/tally/bands.h"

namespace layercast::inline results {

// Segments of one kind. A streak is as many of them as lie in a row.
class Streaks {
 public:
  // In rising order.
  void add(std::uint32_t segment);

  std::uint32_t segments() const { return segments_; }
  std::uint32_t count() const { return count_; }
  // The first of the longest.
  Range longest() const { return {longest_end_ - longest_length_, longest_end_}; }

 private:
  std::uint32_t segments_ = 0;
  std::uint32_t count_ = 0;
  std::uint32_t end_ = 0;
  std::uint32_t length_ = 0;
  std::uint32_t longest_end_ = 0;
  std::uint32_t longest_length_ = 0;
};

// A segment for which the phone was absent or unreported ends a streak, and is no switch.
struct PhoneHistory {
  const Band& band;
  std::uint32_t present;
  // Present, and below the band's `needs`.
  const Streaks& misses;
  // Present, with no layer shown.
  const Streaks& stalls;
  // Segments in which the layer shown was not that of the one before.
  std::uint32_t switches;
};

class PhoneHistories {
 public:
  // Keeps references to all. The unreported outcomes of hosts that are written off have no layer.
  PhoneHistories(const RunSettings& settings, const Bands& bands,
                 const std::set<std::uint32_t>& written_off);

  // Each host's phones take a segment once, when they have had all before it. So it may be given
  // again: with `reports_may_come`, a host that lacks its report waits for that.
  void add(const SegmentOutcomes& outcomes, bool reports_may_come = false);

  // For each band, the bytes that were decoded and not shown.
  std::span<const std::uint64_t> unshown_bytes() const { return unshown_bytes_; }

  // Calls visit(host, seat, history) for every phone.
  void visit_all(const auto& visit) const {
    for (std::uint32_t host = 0; host < hosts_.size(); ++host) {
      const OfHost& phones = hosts_[host];
      for (std::uint32_t seat = 0; seat < phones.troubles.size(); ++seat) {
        const Troubles& troubles = phones.troubles[seat];
        visit(host, seat,
              PhoneHistory{bands_.of_seat(host, seat), phones.segments - troubles.away,
                           troubles.misses, troubles.stalls, phones.switches[seat]});
      }
    }
  }

 private:
  struct Troubles {
    Streaks misses;
    Streaks stalls;
    std::uint32_t away = 0;
  };
  // By seat. An ordinary outcome touches only the 5 bytes of the first two.
  struct OfHost {
    std::vector<std::uint8_t> last_layers;
    std::vector<std::uint32_t> switches;
    std::vector<Troubles> troubles;
    // For each seat and layer, as Playback needs it. Empty if the player shows all that it has.
    std::vector<std::uint32_t> ready;
    std::uint32_t segments = 0;
  };

  void add(std::uint32_t host, std::span<const Outcome> seats);
  void add(std::uint32_t host, std::span<const Outcome> seats, const auto& show);

  const Scenario& scenario_;
  const Bands& bands_;
  const std::set<std::uint32_t>& written_off_;
  std::vector<OfHost> hosts_;
  std::vector<std::uint64_t> unshown_bytes_;
};

}  // namespace layercast::inline results
