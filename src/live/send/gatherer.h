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
  // How long a segment waits for a rendition above its leader. Encoders hold a picture for each of
  // their threads, and have more of those for larger pictures.
  static constexpr Duration kPatience = std::chrono::seconds(3);
  // One that was left out is awaited again only if it is no further behind than this.
  static constexpr Duration kMostLagToReturn = std::chrono::milliseconds(2500);
  // One that gives no byte for so long, while the leader does, has stopped. For slides it is the
  // time of two pictures.
  static constexpr Duration kLongestSilence = std::chrono::milliseconds(250);

  // Files wait for their turn, so none of their GOPs grows stale. Each GOP that goes into no
  // segment is counted in a complaint.
  Gatherer(std::size_t renditions, MediaTime segment, Complain complain, bool is_live = true);

  // Renditions count from 0 here. This one's encoder has given some bytes.
  void hear(std::size_t rendition, Instant now);
  void add(std::size_t rendition, Clip gop, Instant now);
  // Nothing will go on from its latest GOP.
  void break_off(std::size_t rendition);
  // Nor does anybody wait for it, until it is heard again.
  void end(std::size_t rendition);

  // Ask again as time passes, since it gives up on a rendition that does not come.
  std::optional<RenditionClips> take(Instant now);
  // Who led the latest segment, and when its part was whole.
  std::size_t last_leader() const { return last_leader_; }
  Instant last_whole() const { return last_whole_; }

  // False once it holds enough of that one for the next segment. A file need not be read further.
  bool wants(std::size_t rendition) const;
  bool is_finished() const;
  UnitCount held() const;

 private:
  struct Gop : Clip {
    Instant came;
  };
  struct Feed {
    MediaTime length() const;
    std::size_t memory() const;

    std::deque<Gop> gops;
    std::optional<Instant> last_heard;
    // When its latest GOP came, and where that ended.
    std::optional<Instant> last_gop;
    std::optional<MediaTime> reached;
    bool has_broken_off = false;
    bool has_ended = false;
    // It was missing from the latest segment, and has not kept up since. Nobody waits for it.
    bool is_stopped = false;
    std::uint32_t misses = 0;  // In a row.
  };
  // A feed's GOPs from `first` up to, but not including, `end`.
  struct Span {
    std::size_t first = 0;
    std::size_t end = 0;
  };

  std::optional<std::size_t> next_leader() const;
  // Whether all that it holds comes after that time.
  bool has_passed(const Feed& feed, MediaTime end) const;
  std::optional<Span> whole_segment_in(const Feed& feed) const;
  // For a leader that begins with this GOP.
  std::optional<Span> match(const Feed& feed, const Clip& first_led, MediaTime end) const;
  // The leader's segment has been whole `since` then.
  static bool is_running(const Feed& feed, const Feed& leader, Instant since);
  bool may_yet_lead(const Feed& feed, Instant now) const;
  bool may_yet_join(const Feed& feed, MediaTime start, MediaTime end) const;
  Clip cut_out(std::size_t rendition, Span span);
  void drop(std::size_t rendition, const Clip& gop) const;
  void leave_out(std::size_t rendition, MediaTime end, const MediaTrack& pictures);
  void make_alike(RenditionClips& clips, std::size_t leader);
  void count_length(MediaTime length, const MediaTrack& pictures);

  MediaTime segment_;
  // FFmpeg shifts each output's timestamps by its own codecs' delay.
  MediaTime most_shift_;
  // By how much the next segment may be short. Pictures need not divide a segment evenly.
  MediaTime most_credit_;
  MediaTime credit_;
  Complain complain_;
  bool is_live_;
  std::vector<Feed> feeds_;
  // Of the latest segment.
  std::size_t last_leader_ = 0;
  Instant last_whole_;
  MediaTime last_end_{};
};

}  // namespace layercast::inline live
