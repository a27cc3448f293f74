// A host's receivers in one run, and the memory that it shares with them. It holds two descriptors,
// however many they are.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/host/receivers/receiver_process.h"
#include "cluster/receiver/ring.h"
#include "cluster/receiver/shared_memory.h"

namespace layercast::inline host {

class ReceiverPool {
 public:
  // Keeps a reference to the settings. Throws MachineFailure if the memory or the receivers'
  // program is not to be had.
  ReceiverPool(const RunSettings& settings, std::uint32_t host, Path memory_counts = kMemoryCounts);
  ~ReceiverPool();

  RingWriter& ring() { return ring_; }

  // Starts receivers that are not running, for a few milliseconds at most, so that the host keeps
  // relaying. Returns whether more are waiting.
  bool start_some();

  void check_signals(Instant now);
  void check_ready(Instant now);
  void restart_resume_clocks(Instant now);

  bool is_ready() const;
  // Each as for a ReceiverProcess, of all of them.
  bool has_started() const;
  std::uint32_t reached() const;
  // Why a receiver cannot start. Empty if nothing stands in the way.
  std::string obstacle() const;

  // Enters all that comes from the receivers.
  void add_to(Batch& batch, const Turn& turn, Instant now);
  void doubt_misses_if_paused(Batch& batch, Instant from, Instant to, bool host_paused) const;

  // Kills them without waiting, and tells whether all have ended.
  bool dismiss();

 private:
  ReceiverPool(const RunSettings& settings, std::uint32_t host,
               const std::string& receivers_settings, Path memory_counts);

  const RunSettings& settings_;
  const std::uint32_t host_;
  const Path program_;
  const RingShape shape_;
  const Descriptor ring_memory_;
  const Mapping ring_mapping_;
  RingWriter ring_;
  const Descriptor table_memory_;
  const Mapping table_mapping_;
  std::vector<ReceiverProcess> receivers_;
  OutOfMemoryWatch memory_watch_;
  std::string refusal_;
  Instant next_start_;
};

}  // namespace layercast::inline host
