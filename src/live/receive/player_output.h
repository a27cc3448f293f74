// Writes one MPEG-TS to a player or a file.
#pragma once

#include <deque>
#include <optional>

#include "live/complaint.h"
#include "live/media/muxer.h"
#include "live/net/byte_port.h"

namespace layercast::inline live {

// A player that stops reading loses whole segments, and holds nothing else up.
class PlayerOutput {
 public:
  PlayerOutput(Loop& loop, const Descriptor& descriptor, std::string name, Duration frame,
               Complain complain);

  // Segments must come in order.
  void write(std::uint32_t segment, const Clip& clip);

  bool has_written_all() const { return unwritten_.empty(); }
  bool has_lost_its_reader() const { return has_lost_its_reader_; }

 private:
  void write_on();

  BytePort port_;
  Duration frame_;
  Complain complain_;
  Muxer muxer_;
  std::optional<std::uint32_t> last_segment_;
  std::deque<Bytes> unwritten_;
  std::size_t written_of_first_ = 0;
  bool has_lost_its_reader_ = false;
};

}  // namespace layercast::inline live
