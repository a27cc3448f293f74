// The latest clips as a live playlist of HTTP Live Streaming (RFC 8216).
#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "live/media/muxer.h"

namespace layercast::inline live {

// One playlist has all renditions, since the air chooses among them and not the player. It holds
// twice as much as it lists, for a player that is slow to fetch. Any thread may use it.
class HlsWindow {
 public:
  // Shorter clips are joined. An encoder may hold sound back for 350 ms, and players stall at
  // entries whose sound is not mostly of their pictures' time.
  static constexpr MediaTime kShortestEntry = std::chrono::milliseconds(900);
  static constexpr std::size_t kListed = 12;

  explicit HlsWindow(MediaTime segment = std::chrono::seconds(1));

  // Segments must come in order.
  void add(std::uint32_t segment, const Clip& clip);

  // Nothing before the first entry.
  std::optional<std::string> playlist() const;
  // By its name in the playlist. Nothing once it has gone.
  std::optional<std::string> media(std::string_view name) const;
  // It lists the three target durations by which a player keeps behind the end.
  bool has_enough_to_start() const;
  // It changes with each new entry.
  std::uint64_t newest() const;

 private:
  struct Entry {
    std::uint64_t number = 0;
    MediaTime length{};
    // How often the tracks have changed, up to and with this one.
    std::uint64_t changes = 0;
    std::string bytes;

    std::string name() const { return std::to_string(number) + ".ts"; }
  };

  void close_entry();

  mutable std::mutex mutex_;
  Muxer muxer_;
  std::vector<MediaTrack> tracks_;
  std::deque<Entry> entries_;
  std::optional<Entry> open_;
  const std::chrono::seconds target_;  // It must never change: RFC 8216, 6.2.1.
};

}  // namespace layercast::inline live
