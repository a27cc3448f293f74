// Makes a seat's record of what it hears. It is given the time, and touches no socket or file.
#pragma once

#include <optional>
#include <string>

#include "core/scenario/recordings/probe_record.h"

namespace layercast::inline live {

// Times count from when the seat began to listen.
class ProbeListener {
 public:
  // A longer time between two calls may have let the socket's buffer overflow, so the record calls
  // the listener away for it.
  static constexpr Duration kLongestPause = std::chrono::milliseconds(50);

  // Call it whenever there is nothing to hear, well within kLongestPause.
  void wake(Duration now);
  void hear(ByteView datagram, Duration now);
  // What is new in the record.
  std::string take_text() { return writer_.take(now_); }

  // A record is of one probe, so it should end here.
  bool has_heard_another() const { return has_heard_another_; }
  // The probe has said when it ends, and even a late packet would have come by now.
  bool has_probe_ended() const { return probe_end_ && now_ > *probe_end_; }

  std::uint64_t heard() const { return heard_; }
  // From the first that it heard to the latest.
  std::uint64_t sent() const { return first_ ? latest_sent_ - first_->sent_before + 1 : 0; }
  Duration silence() const { return now_ - last_heard_; }

 private:
  RecordWriter writer_;
  Duration now_{};
  Duration last_heard_{};
  std::optional<ProbePacket> first_;
  std::uint64_t latest_sent_ = 0;
  std::uint64_t heard_ = 0;
  std::optional<Duration> probe_end_;
  bool has_heard_another_ = false;
};

}  // namespace layercast::inline live
