// A guest receiver plays other hosts' phones, in the time that its host's own receivers leave. It
// waits for them, and they never wait for it, so its stop or its crash holds none of them up.
//
// It plays only whole blocks, the one with the earliest deadline first. Guests that are added to a
// published block are played too. A late guest would be a miss where its home may have an excuse,
// so no cohort is begun just before the deadline.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>

#include "cluster/receiver/player.h"

namespace layercast::inline receiver {

class GuestReceiver {
 public:
  // Keeps references to all but the share. `homes` are the tables of the host's own receivers, of
  // which it reads only when they are due.
  GuestReceiver(const RunSettings& settings, const PhoneShare& share, RingReader& ring,
                ResultTable& table, std::span<const ResultTable> homes, Clocks clocks = {});

  // As a Receiver's.
  std::optional<Duration> work();
  bool step();

 private:
  void give_up_the_overdue(const Schedule& schedule, Instant now);
  Pass* pass_with_work(std::uint32_t segment);
  bool has_a_core(const Schedule& schedule, Duration time);

  const Scenario& scenario_;
  const std::uint32_t number_;  // Among the guest receivers.
  RingReader& ring_;
  ResultTable& table_;
  const std::span<const ResultTable> homes_;
  std::function<Instant()> now_;
  Player player_;
  std::map<std::uint32_t, Pass> passes_;  // The latest of each segment.
  std::uint32_t first_open_ = 0;
  Duration last_cohort_{};
  std::size_t next_home_ = 0;
};

}  // namespace layercast::inline receiver
