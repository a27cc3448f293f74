// A host's receivers in one run, and the memory that it shares with them. It holds four
// descriptors, however many they are.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/host/receivers/receiver_process.h"
#include "cluster/host/receivers/starter.h"

namespace layercast::inline host {

class ReceiverPool {
 public:
  // Keeps a reference to the settings. Throws MachineFailure if the memory or the receivers'
  // program is not to be had. `hosts_here` share this machine's cores, with this one.
  ReceiverPool(const RunSettings& settings, std::uint32_t host, Path memory_counts = kMemoryCounts,
               std::uint32_t hosts_here = 1);
  ~ReceiverPool();

  RingWriter& ring() { return starter_.ring(); }

  // Has the receivers that are not running started, and does not wait for them. Returns when
  // to call it again, unless a child's news comes sooner.
  Instant start_some();

  void check_signals(Instant now);
  void check_ready(Instant now);
  // Of a few dozen overdue receivers at most, in turn, since under overload all of them are.
  void check_holds(Instant now, std::optional<Duration> time);
  void restart_resume_clocks(Instant now);

  bool is_ready() const;
  // Each as for a ReceiverProcess, of all of them.
  bool has_started() const;
  std::uint32_t reached() const;
  bool is_done_with(const Turn& turn) const;
  // And of any.
  std::uint32_t slowest_resume() const;
  // As most_to_restart(), by their first start. 0 until that is over, or if something struck it.
  std::uint32_t most_to_restart() const { return most_to_restart_; }
  // Why a receiver cannot start. Empty if nothing stands in the way.
  std::string obstacle() const;

  // As they stand. Returns the longest decode time.
  Duration enter_outcomes(Batch& batch, const Turn& turn) const;
  // The same, with all else that comes from the receivers. It ends the segment.
  Duration add_to(Batch& batch, const Turn& turn, Instant now);
  void doubt_misses_if_paused(Batch& batch, Instant from, Instant to, bool host_paused) const;

  // Kills them without waiting, and tells whether all have ended.
  bool dismiss();

 private:
  void hear_starter(Instant now);
  void note_refusal(std::uint32_t receiver, const std::string& reason, Instant now);
  void measure_start();

  const RunSettings& settings_;
  const std::uint32_t host_;
  Starter starter_;
  std::vector<ReceiverProcess> receivers_;
  OutOfMemoryWatch memory_watch_;
  std::string refusal_;
  Instant next_start_;
  std::size_t next_to_check_ = 0;
  std::uint32_t starts_ = 0;
  std::uint32_t most_to_restart_ = 0;
  Duration starters_cpu_reported_{};
};

}  // namespace layercast::inline host
