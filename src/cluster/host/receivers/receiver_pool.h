// A host's receivers in one run, and the memory that it shares with them. It holds four
// descriptors, however many they are, and a fifth for guest receivers.
//
// Those are started and watched like its own, but nothing that befalls them counts against it.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/host/receivers/guest_book.h"
#include "cluster/host/receivers/receiver_process.h"
#include "cluster/host/receivers/starter.h"
#include "cluster/standins/track_record.h"

namespace layercast::inline host {

class ReceiverPool {
 public:
  // Keeps a reference to the settings. Throws MachineFailure if the memory or the receivers'
  // program is not to be had. `hosts_here` share this machine's cores, with this one.
  ReceiverPool(const RunSettings& settings, std::uint32_t host, Path memory_counts = kMemoryCounts,
               std::uint32_t hosts_here = 1);
  ~ReceiverPool();

  RingWriter& ring() { return starter_.ring(); }

  // Each as the GuestBook's. The second is only for a run with stand-ins.
  void begin_with(std::uint32_t segment);
  void seat(std::uint32_t own_places, const GuestSeats& guests, GuestBook::Progress progress);
  // How many guests its lists hold. 0 while some guest receiver cannot play.
  std::uint32_t most_guests() const;

  // Has the receivers that are not running started, and does not wait for them. Returns when
  // to call it again, unless a child's news comes sooner.
  Instant start_some();

  void check_signals(Instant now);
  void check_ready(Instant now);
  // Of a few dozen overdue receivers at most, in turn, since under overload all of them are.
  void check_holds(Instant now, std::optional<Duration> time);
  void restart_resume_clocks(Instant now);

  bool is_ready() const;
  // The machine has refused to start one of its own.
  bool is_refused() const { return !refusal_.empty(); }
  // Each as for a ReceiverProcess, of all of them. Guest receivers count for the last two, in the
  // segments that have guests.
  bool has_started() const;
  std::uint32_t reached() const;
  bool is_done_with(const Turn& turn) const;
  // And of any.
  std::uint32_t slowest_resume() const;
  // As most_to_restart(), by their first start. 0 until that is over, or if something struck it.
  std::uint32_t most_to_restart() const { return most_to_restart_; }
  // Why a receiver cannot start. Empty if nothing stands in the way.
  std::string obstacle() const;

  // Its own phones', as they stand. Returns the longest decode time.
  Duration enter_outcomes(Batch& batch, const Turn& turn) const;
  // The same for its guests, in a run with stand-ins.
  Duration enter_guests(Batch& batch, const Turn& turn) const;
  // Likewise only there: which seats were finished in time, as things stand.
  PlayedTurn review(const Turn& turn) const;
  // Its own and its guests, with all else that comes from the receivers. It ends the segment.
  Duration add_to(Batch& batch, const Turn& turn, Instant now);
  // Late guests are left out instead.
  void doubt_misses_if_paused(Batch& batch, Instant from, Instant to, bool host_paused) const;

  // Kills them without waiting, and tells whether all have ended.
  bool dismiss();

 private:
  std::span<const ReceiverProcess> own() const { return std::span(receivers_).first(own_count_); }
  std::span<const ReceiverProcess> for_guests() const {
    return std::span(receivers_).subspan(own_count_);
  }
  std::uint32_t position_of(std::uint32_t receiver) const;
  void list_unplayed(Batch& batch, std::uint32_t segment) const;
  void hear_starter(Instant now);
  void note_refusal(std::uint32_t receiver, const std::string& reason, Instant now);
  void measure_start();

  const RunSettings& settings_;
  const std::uint32_t host_;
  const std::uint32_t own_count_;
  Starter starter_;
  const Seating seating_ = starter_.ring().seating();
  std::optional<GuestBook> book_;           // In a run with stand-ins.
  std::vector<ReceiverProcess> receivers_;  // Its own, and then those for guests.
  bool last_started_own_ = false;
  OutOfMemoryWatch memory_watch_;
  std::string refusal_;
  std::string guests_refusal_;
  Instant next_start_;
  std::size_t next_to_check_ = 0;
  std::uint32_t starts_ = 0;
  std::uint32_t most_to_restart_ = 0;
  Duration starters_cpu_reported_{};
};

}  // namespace layercast::inline host
