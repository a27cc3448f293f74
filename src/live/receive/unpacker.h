// Makes a clip of each segment's bytes, whatever the session says that they hold.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/net/worker.h"
#include "live/complaint.h"
#include "live/media/clip.h"
#include "live/receive/playout.h"

namespace layercast::inline live {

// Imported video goes through FFmpeg, on a worker. Its H.264 stays as it is, and all else is
// encoded as that, since players cannot change between codecs and MPEG-TS holds few.
class Unpacker {
 public:
  using Play = std::function<void(std::uint32_t segment, const Clip& clip, bool leads_in)>;

  Unpacker(Loop& loop, StreamContent content, Duration frame, Play play, Complain complain);

  // Clips come in the same order. The loop throws MachineFailure if FFmpeg cannot be run.
  void add(PlayedSegment played);
  bool is_idle() const { return in_hand_.empty(); }
  // Whether it may yet give that segment's clip.
  bool holds(std::uint32_t segment) const { return in_hand_.contains(segment); }

 private:
  void convert_later(PlayedSegment played);
  // On the worker. Throws BadInput if it is no video.
  Clip converted(const PlayedSegment& played);

  StreamContent content_;
  Duration frame_;
  Play play_;
  Complain complain_;
  std::multiset<std::uint32_t> in_hand_;
  // These three are the worker's.
  std::map<std::uint32_t, bool> is_kept_as_it_is_;  // By rendition.
  std::size_t av1_frames_ = 0;                      // In a whole segment.
  MediaTime overrun_{};  // By how much the latest clip ended after its frame.
  Worker worker_;
};

}  // namespace layercast::inline live
