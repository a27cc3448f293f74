// Tells of each segment that `receive` gets or misses, and counts them.
#pragma once

#include <string>
#include <vector>

#include "cli/live_console.h"
#include "live/receive/playout.h"

namespace layercast::inline cli {

class ReceptionLog {
 public:
  ReceptionLog(const LiveSession& session, std::size_t stream, LiveConsole& console);

  void add(const ReceiveReport& report);

  // The latest segment, and the totals.
  const std::string& status() const { return status_; }
  std::string totals() const;
  bool has_played() const;

 private:
  double delay_ms(const ReceiveReport& report) const;
  nlohmann::ordered_json stats_of(const ReceiveReport& report) const;

  FrameTiming frame_;
  const char* noun_;
  LiveConsole& console_;
  std::vector<std::uint64_t> segments_;  // By rendition, from none.
  std::string status_;
};

}  // namespace layercast::inline cli
