// Writes one MPEG-TS to a player or a file.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "live/complaint.h"
#include "live/media/muxer.h"
#include "live/net/byte_port.h"

namespace layercast::inline live {

// A player that stops reading loses whole segments, and holds nothing else up.
class PlayerOutput {
 public:
  // Told after a clip's last byte, with how long its first had to wait.
  using Written = std::function<void(Duration waited)>;

  // Segments come at most a `deadline` before their time.
  PlayerOutput(Loop& loop, const Descriptor& descriptor, std::string name, Duration frame,
               Duration deadline, Complain complain);

  // A clip that `is_paced` goes no sooner than a live encoder would write it, from now on. Returns
  // false if it is left out.
  bool write(const Clip& clip, bool is_paced, Written on_written = nullptr);
  // Paces none of what it holds any more.
  void hurry();

  bool has_written_all() const { return unwritten_.empty(); }
  bool has_lost_its_reader() const { return has_lost_its_reader_; }

 private:
  struct Unwritten {
    MuxedClip clip;
    std::optional<Instant> paced_from;
    Instant came;
    Written on_written;
  };

  void write_on();
  std::size_t bytes_due(const Unwritten& next) const;

  Loop& loop_;
  BytePort port_;
  Duration frame_;
  Duration deadline_;
  Complain complain_;
  Muxer muxer_;
  std::deque<Unwritten> unwritten_;
  Subscription pause_;
  std::size_t written_of_first_ = 0;
  Duration wait_of_first_{};
  bool has_lost_its_reader_ = false;
};

}  // namespace layercast::inline live
