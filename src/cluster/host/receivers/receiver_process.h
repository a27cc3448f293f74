// A host's watch over one receiver, through all its restarts, and the evidence of its absence.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "cluster/host/time_spans.h"
#include "cluster/host/turn.h"
#include "cluster/receiver/receiver.h"
#include "os/out_of_memory.h"
#include "os/process.h"
#include "results/format/batch.h"

namespace layercast::inline host {

class ReceiverProcess {
 public:
  // What became of it in a turn.
  enum class Fate : std::uint8_t { kPresent, kAway, kCrashed };

  // Keeps a reference to the scenario.
  ReceiverProcess(const Scenario& scenario, const PhoneShare& share, const ResultTable& table);

  const PhoneShare& share() const { return share_; }
  const ResultTable& table() const { return table_; }

  Instant next_start() const { return child_ ? Instant::max() : next_start_; }
  // Before its process is asked for.
  void prepare_start();
  // Null if the starter ended first, which counts as a start all the same.
  void adopt(std::unique_ptr<Child> child);
  // Of its process, or of the starter that was to fork it.
  void note_ending(const Ending& ending, Blame blame, Instant now);

  // Looks whether the process has been stopped, continued or ended.
  void check_signals(Instant now, OutOfMemoryWatch& memory);
  void check_ready(Instant now);
  // If it should have been running for a while, looks whether it is held with no signal, and
  // returns true. `time` is the run time, if that is known.
  bool check_hold(Instant now, std::optional<Duration> time);
  // After check_ready(). A further fault starts the count again, and must not wipe it out.
  void note_resumption(Instant now);
  // The host has stood still, which is not the receiver's delay.
  void restart_resume_clock(Instant now);

  bool is_ready() const { return ready_; }
  // It has been ready, or something has struck it.
  bool has_started() const { return has_started_; }
  // It is ready, and is neither stopped nor held.
  bool is_free() const { return ready_ && !paused_.ongoing() && !held_.ongoing(); }
  // As its table's.
  std::uint32_t reached(std::uint32_t edition = 0) const {
    return ready_ ? table_.reached(edition) : 0;
  }
  // For a turn that is over: nothing that it may yet decode would count.
  bool is_done_with(const Turn& turn, std::uint32_t edition = 0) const {
    return turn.segment < reached(edition) || failed_.touch(turn.begins, turn.ends) ||
           absence_in(turn) != Absence::kPresent;
  }
  // Since the last batch.
  std::uint32_t slowest_resume() const { return slowest_resume_; }
  // How it last ended, if that was by its own fault and it has not been ready since.
  const std::string& failure() const { return failure_; }

  // Its phones', as they stand. Returns the longest decode time.
  Duration enter_outcomes(Batch& batch, const Turn& turn) const;
  // In place of that, for a guest receiver. Enter the times of each result that is reported.
  Fate fate_in(const Turn& turn) const;
  void enter_times(Batch& batch, const PhoneResult& result) const;
  // Then its own figures. It ends the segment, so they come in order.
  void add_to(Batch& batch, const Turn& turn, Instant now);
  bool was_paused(Instant from, Instant to, Duration shortest = {}) const;
  // After add_to(), for a time in which a pause may have cost phones their segment.
  void doubt_misses_if_paused(Batch& batch, Instant from, Instant to, bool host_paused) const;

  // Of its present process.
  Duration cpu_time() const;

  void kill() const;
  bool has_ended();

 private:
  void doubt_misses(Batch& batch, Doubt doubt) const;
  Absence absence_in(const Turn& turn) const;
  std::uint32_t segments_to_resume(Instant at) const;
  Duration take_cpu_time();

  const Scenario& scenario_;
  Duration head_start_ = scenario_.start_of(1) - scenario_.times().opening(0);
  PhoneShare share_;
  ResultTable table_;
  std::unique_ptr<Child> child_;
  Instant started_;
  Instant next_start_;
  bool ready_ = false;
  bool has_started_ = false;
  std::string failure_;

  TimeSpans paused_;  // By a signal.
  TimeSpans held_;    // By a debugger or a freezer.
  Instant seen_free_at_;
  TimeSpans down_;
  TimeSpans failed_;
  TimeSpans down_or_failed_;
  std::optional<Instant> resuming_since_;

  // Since the last batch.
  std::uint32_t restarts_ = 0;
  std::uint32_t slowest_resume_ = 0;
  Duration cpu_of_the_dead_{};
  Duration cpu_reported_{};
};

}  // namespace layercast::inline host
