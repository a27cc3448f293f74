// Sends segments to the hosts ahead of the air. It encodes each once, off the loop, and sends each
// bundle the lead before its air time, or as soon after that as it has a plan. A bundle whose air
// time may have come is dropped: lost air time stays lost. Of several that are due, the first on
// air goes first, since with a spread an old block has slots that can wait longer than a new one's.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "cluster/collector/lineage.h"
#include "cluster/feed/feed_server.h"
#include "cluster/feed/protocol/known_run.h"
#include "cluster/net/worker.h"
#include "cluster/node/role.h"
#include "cluster/tower/pace.h"

namespace layercast::inline tower {

class Transmitter {
 public:
  struct Handlers {
    // The committed plan that a segment may be sent under, or null.
    std::function<const Plan*(std::uint32_t segment)> find_plan;
    // Why there is none, if that is known.
    std::function<std::string(std::uint32_t segment)> why_no_plan;
    // Another segment is ready to be sent.
    std::function<void()> encoded;
    std::function<void(Range slots, Instant now)> sent;
  };

  Transmitter(const NodeContext& context, const KnownRun& run, FeedServer& server,
              Handlers handlers);

  void begin_run() { progress_ = {}; }

  // Sends what is due, and starts encoding what soon will be. Returns how long it is until the
  // next bundle is due, if that is known.
  std::optional<Duration> advance();

  // Every slot below it has been sent or given up.
  SlotNumber next_slot() const { return progress_.next_slot; }
  // How many have, above it too.
  std::uint64_t slots_settled() const;
  Airing airing() const;
  // The first segment that is still to be sent is encoded, or none is left.
  bool primed() const;
  // Why a segment could not be encoded. Empty if nothing is wrong.
  std::string obstacle() const;

 private:
  // Serialized bundles, by their first slot.
  using Bundles = std::map<SlotNumber, std::string>;

  // A segment that could not be encoded. It is tried again until its slots are given up.
  struct Setback {
    std::string trouble;
    Instant next_try;
  };

  struct Loss {
    std::string why;
    std::uint64_t slots = 0;
  };
  struct Progress {
    bool started = false;
    SlotNumber sent_before_restart = 0;
    SlotNumber next_slot = 0;
    RangeSet settled;  // The slots above it that have been sent or given up.
    std::uint32_t next_to_encode = 0;
    Pace pace;  // Of encoding.
    Bundles waiting;
    RangeSet sent;
    // Of the latest gap in what was sent, by reason, without the details after its colon.
    std::map<std::string, Loss> gap_slots_lost_to;
    // A tower that is behind sends no bundle before this.
    Instant paced_until;
    std::map<std::uint32_t, Setback> setbacks;
  };

  void start_sending();
  std::optional<Duration> send_due_bundles();
  std::optional<SlotNumber> most_urgent(SlotNumber due_end, Instant now);
  std::optional<SlotNumber> first_to_send(Range block, Instant now);
  void settle(Range slots);
  void send(Range slots, Instant now);
  void give_up(Range slots, Counter& counter);
  void encode_ahead();
  void encode(const Plan& plan);
  void note_setback(std::uint32_t segment, const std::string& trouble);

  const KnownRun& run_;
  FeedServer& server_;
  Handlers handlers_;
  Counter& aired_;
  Counter& late_;
  Counter& unplanned_;
  Counter& wrong_sources_;
  const std::optional<Predecessor> predecessor_;
  Progress progress_;
  bool encoding_ = false;
  Worker worker_;
};

}  // namespace layercast::inline tower
