// Runs a collector's Decider for each run whose hosts beat. A host that has not heard of a later
// run thus disturbs nobody, and no rule need say which run is on air. It also stores the previews
// of hosts that fall silent.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "cluster/collector/archive.h"
#include "cluster/collector/catalogue.h"
#include "cluster/collector/preview_shelf.h"
#include "cluster/standins/decider.h"

namespace layercast::inline collector {

class Dispatch {
 public:
  // Drops the message if the host has no link.
  using Send = std::function<void(const MessageToHost&)>;

  Dispatch(const NodeContext& context, const Catalogue& catalogue, Archive& archive, Send send);

  // As the Decider's. Until it has read a run's settings, it drops that run's messages.
  // Only the link that gets the orders speaks for the host, or two processes would undo each other.
  void hear(std::uint32_t host, StandInMessage message, bool gets_orders);
  void lose(std::uint32_t host);

 private:
  struct Run {
    Instant heard_at;
    Homes homes;
    std::optional<Decider> decider;  // Only with stand-ins, once the settings are read.
  };

  void read_settings(RunId id);
  void review();

  const std::uint32_t collector_;
  const Catalogue& catalogue_;
  Archive& archive_;
  PreviewShelf previews_{archive_.held()};
  const Send send_;
  Counter& orders_;
  std::map<RunId, std::shared_ptr<Run>> runs_;
  Worker worker_;
  Subscription reviews_;
};

}  // namespace layercast::inline collector
