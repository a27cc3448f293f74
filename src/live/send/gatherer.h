// Makes segments of the GOPs of all renditions.
//
// The lowest rendition that is running leads. Its key frames say where a segment ends, and the
// others join with their GOPs of the same time. All get the leader's timestamps and one input's
// sound, so that a receiver can change between them with no seam.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "live/complaint.h"
#include "live/media/clip.h"
#include "os/clock.h"

namespace layercast::inline live {

// For each rendition, from the lowest. At least one is there.
using RenditionClips = std::vector<std::optional<Clip>>;

class Gatherer {
 public:
  // How long a segment waits for a rendition above its leader.
  static constexpr Duration kPatience = std::chrono::milliseconds(500);

  Gatherer(std::size_t renditions, MediaTime segment, Complain complain);

  // Renditions count from 0 here.
  void add(std::size_t rendition, Clip gop, Instant now);
  void end(std::size_t rendition);

  // Ask again as time passes, since it gives up on a rendition that does not come.
  std::optional<RenditionClips> take(Instant now);

  // False once it holds enough of that one for the next segment. A file need not be read further.
  bool wants(std::size_t rendition) const;
  bool is_finished() const;

 private:
  struct Feed {
    std::deque<Clip> gops;
    std::optional<Instant> last_gop;
    bool has_ended = false;
    // It was missing from the latest segment, and has given nothing since. Nobody waits for it.
    bool is_stopped = false;
    std::uint32_t misses = 0;  // In a row.
  };
  // A feed's GOPs from `first` up to, but not including, `end`.
  struct Span {
    std::size_t first = 0;
    std::size_t end = 0;
  };

  std::optional<Span> whole_segment_in(const Feed& feed) const;
  // For a leader with these times, and this time between two pictures.
  std::optional<Span> match(const Feed& feed, MediaTime start, MediaTime end,
                            MediaTime picture) const;
  bool may_yet_lead(const Feed& feed, Instant now, Instant since) const;
  bool may_yet_join(const Feed& feed, MediaTime end) const;
  static Clip cut_out(Feed& feed, Span span);
  void leave_out(std::size_t rendition, MediaTime end);
  void make_alike(RenditionClips& clips, std::size_t leader);
  void count_length(MediaTime length);

  MediaTime segment_;
  // FFmpeg shifts each output's timestamps by its own codecs' delay.
  MediaTime most_shift_;
  // By how much the next segment may be short. Pictures need not divide a segment evenly.
  MediaTime most_credit_;
  MediaTime credit_;
  Complain complain_;
  std::vector<Feed> feeds_;
  std::optional<Instant> waiting_since_;
  std::size_t waiting_leader_ = 0;
  MediaTime last_end_{};
};

}  // namespace layercast::inline live
