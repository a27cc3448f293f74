// Starts a host's receivers, and holds the memory that they share with it. To load the program
// takes several times as long as to fork it. So one short-lived process, the starter, loads it and
// forks all that are wanted, each as a child of this process.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/host/receivers/start_cost.h"
#include "cluster/receiver/ring.h"
#include "cluster/receiver/roster.h"
#include "cluster/receiver/shared_memory.h"
#include "core/scenario/run_settings.h"
#include "os/process.h"

namespace layercast::inline host {

class Starter {
 public:
  // What became of a receiver that was wanted. With none of the three, it was not tried.
  struct News {
    std::uint32_t receiver = 0;
    std::unique_ptr<Child> child;
    // How the starter ended before it came to this one.
    std::optional<Ending> ending;
    // Why the machine refused it.
    std::string refusal;
  };

  // `log` is as for a Launch, and `waves` is from waves_for(). Throws MachineFailure if the memory
  // or the receivers' program is not to be had.
  Starter(const RunSettings& settings, std::uint32_t host, Path log = {}, std::uint32_t waves = 1,
          const SeatingShape& seating = {});
  // Ends the receivers that nobody has been told of.
  ~Starter();

  RingWriter& ring() { return ring_; }
  // Guest receivers are numbered after the run's `receivers_per_host`.
  ByteSpan table_of(std::uint32_t receiver) const;

  // Not while it is busy. Throws MachineFailure if the machine refuses. See Invocation for a trial.
  void start(std::span<const std::uint32_t> receivers, bool is_a_trial = false);
  // Until take_news() has seen the starter's end.
  bool is_busy() const { return process_.has_value(); }
  // Without waiting. Each receiver is told of once, and at the latest when it has ended.
  std::vector<News> take_news();
  void kill() const;

  // Of all starters that have ended.
  Duration cpu_time() const { return cpu_time_; }
  // Of the last start, given the mean CPU time that its receivers have taken since.
  StartCost cost(Duration of_a_receiver) const;

 private:
  Starter(const RunSettings& settings, std::uint32_t host, Path log, std::uint32_t waves,
          const SeatingShape& seating, const std::string& receivers_settings);

  const std::uint32_t host_;
  const std::uint32_t first_guest_receiver_;
  const std::uint32_t waves_;
  const Path program_;
  const Path log_;
  const RingShape shape_;
  const Descriptor ring_memory_;
  const Mapping ring_mapping_;
  RingWriter ring_;
  const std::size_t table_bytes_;
  const Descriptor table_memory_;
  const Mapping table_mapping_;
  const Descriptor roster_memory_;
  const Mapping roster_mapping_;
  const Roster roster_{roster_mapping_.bytes()};
  const Descriptor lanes_;
  // Only with guest receivers.
  const std::size_t guest_table_bytes_;
  Descriptor guest_table_memory_;
  std::optional<Mapping> guest_table_mapping_;

  std::optional<Child> process_;
  std::size_t told_ = 0;
  Duration cpu_time_{};
  Duration last_cpu_time_{};
};

}  // namespace layercast::inline host
