// The file of `probe record`. It is only added to, and is sound after any whole line. Times are in
// microseconds, from when the seat began to listen.
//
//     layercast-probe 1
//     probe ID INTERVAL_NS TURNS     the schedule of the packets below it
//     heard TIME TURN SENT_BEFORE
//     away FROM TO                   the listener stood still
//     until TIME                     it was still listening
#pragma once

#include <string>
#include <string_view>

#include "core/base/duration.h"
#include "core/scenario/recordings/recording.h"

namespace layercast::inline scenario {

class RecordWriter {
 public:
  RecordWriter();

  void heard(Duration at, const ProbePacket& packet);
  void away(Duration from, Duration to);
  // All that is new, up to this time.
  std::string take(Duration until);

 private:
  std::optional<ProbeSchedule> schedule_;
  std::string text_;
};

bool is_probe_record(std::string_view text);

// Throws BadInput. A last line that was cut short is left out.
Recording read_probe_record(std::string_view text);

}  // namespace layercast::inline scenario
