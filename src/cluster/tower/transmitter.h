// Puts segments on air. It encodes each once, a little ahead and off the loop, and releases each
// bundle when the clock's bounds prove that it is neither early nor too late.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "cluster/feed/feed_server.h"
#include "cluster/feed/protocol/known_run.h"
#include "cluster/net/worker.h"
#include "cluster/node/role.h"

namespace layercast::inline tower {

// No slot is aired later than this after its time. Lost air time stays lost.
inline constexpr Duration kLatestAiring = std::chrono::milliseconds(250);

class Transmitter {
 public:
  // The plan that a segment may be aired under, or null.
  using PlanFinder = std::function<const Plan*(std::uint32_t segment)>;

  // `encoded` is called when another segment is ready for the air.
  Transmitter(const NodeContext& context, const KnownRun& run, FeedServer& server,
              PlanFinder find_plan, std::function<void()> encoded);

  void begin_run() { progress_ = {}; }

  // Airs what is due, and starts encoding what soon will be. Returns how long it is until the
  // next bundle is due, if that is known.
  std::optional<Duration> advance();

  // The first segment that is still to be aired is encoded, or none is left.
  bool primed() const;
  // Why a segment could not be encoded, or nothing can be aired. Empty if nothing is wrong.
  std::string obstacle() const;

 private:
  // Serialized bundles, by their first slot.
  using Bundles = std::map<SlotNumber, std::string>;

  struct Progress {
    bool started = false;
    SlotNumber next_slot = 0;
    std::uint32_t next_to_encode = 0;
    Bundles waiting;
    std::string trouble;
  };

  std::optional<Duration> air_due_bundles();
  void encode_ahead();
  void encode(const Plan& plan);

  const KnownRun& run_;
  FeedServer& server_;
  PlanFinder find_plan_;
  std::function<void()> encoded_;
  Counter& aired_;
  Counter& late_;
  Counter& unplanned_;
  Counter& wrong_sources_;
  Progress progress_;
  bool encoding_ = false;
  Worker worker_;
};

}  // namespace layercast::inline tower
