// Tells of each segment that `receive` gets or misses, and counts them.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cli/live_console.h"
#include "live/receive/playout.h"

namespace layercast::inline cli {

class ReceptionLog {
 public:
  ReceptionLog(const LiveSession& session, std::size_t stream, LiveConsole& console);

  // A segment is a miss unless the output has written it. Its wait there adds to its delay.
  void hand_on(std::uint32_t segment, Duration waited = {}) { handed_on_[segment] = waited; }
  void add(const ReceiveReport& report) { waiting_.push_back(report); }
  // Tells of those that were added, up to the first that `may_yet_go`. Returns whether it told any.
  bool tell(const std::function<bool(std::uint32_t segment)>& may_yet_go);

  // The latest segment, and the totals.
  const std::string& status() const { return status_; }
  std::string totals() const;
  bool has_played() const;

 private:
  void tell_of(const ReceiveReport& report);
  double delay_ms(const ReceiveReport& report) const;
  nlohmann::ordered_json stats_of(const ReceiveReport& report) const;

  FrameTiming frame_;
  const char* noun_;
  LiveConsole& console_;
  std::vector<std::uint64_t> segments_;  // By rendition, from none.
  std::deque<ReceiveReport> waiting_;
  std::map<std::uint32_t, Duration> handed_on_;
  std::string status_;
};

}  // namespace layercast::inline cli
