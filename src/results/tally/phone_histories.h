// What each phone has been through, in a few numbers however long the run is.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "core/base/ranges.h"
#include "core/phone/outcome.h"
#include "results/tally/bands.h"

namespace layercast::inline results {

// Segments of one kind. A streak is as many of them as lie in a row.
class Streaks {
 public:
  // In rising order.
  void add(std::uint32_t segment);
  // If the other's last streak goes on here, it is no new one, and has its whole length.
  void go_on_from(const Streaks& other) {
    end_ = other.end_;
    length_ = other.length_;
  }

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

// Of one phone in one group. Its player goes with it, so a stall counts where it began.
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
  // Keeps references to the scenario and the bands.
  PhoneHistories(const Scenario& scenario, const Bands& bands, std::uint32_t hosts);

  // Each seat is added once for each segment, in order from 0. Threads may add different ones.
  void add(std::uint32_t host, std::size_t first_seat, std::span<const Outcome> outcomes);
  void end_segment() { ++segments_; }

  // Before each segment's outcomes, once the bands have turned to it.
  void follow_movers();

  // For each phone that is in the group at any time, by rising number.
  void for_each_in(
      std::size_t group,
      const std::function<void(std::uint32_t phone, const PhoneHistory&)>& visit) const;
  // What the phones of that band decoded and did not show.
  std::uint64_t unshown_bytes(std::size_t band) const { return unshown_bytes_[band]; }

 private:
  struct Troubles {
    Streaks misses;
    Streaks stalls;
    std::uint32_t away = 0;
  };
  // Of a phone in a group that it has left.
  struct LeftBehind {
    Troubles troubles;
    std::uint32_t switches = 0;
    std::uint32_t since = 0;
  };

  // By seat. An ordinary outcome touches only the 5 bytes of the first two.
  struct OfHost {
    std::vector<std::uint8_t> last_layers;
    std::vector<std::uint32_t> switches;
    std::vector<Troubles> troubles;
    // For each seat and layer, as Playback needs it. Empty if the player shows all that it has.
    std::vector<std::uint32_t> ready;
  };

  void add_shown(std::uint32_t host, std::size_t first_seat, std::span<const Outcome> outcomes,
                 const auto& show);

  const Scenario& scenario_;
  const Bands& bands_;
  std::vector<OfHost> hosts_;
  std::uint32_t segments_ = 0;
  // By group and phone.
  std::map<std::pair<std::size_t, std::uint32_t>, LeftBehind> left_;
  std::vector<std::atomic<std::uint64_t>> unshown_bytes_;
};

}  // namespace layercast::inline results
