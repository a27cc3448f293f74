#include "cluster/collector/roll_call.h"

#include <algorithm>
#include <optional>

#include "core/base/error.h"
#include "results/evidence/lost_hosts.h"
#include "results/format/batch.h"
#include "results/format/report.pb.h"
#include "results/format/stored_ranges.h"

namespace layercast::inline collector {
namespace {

constexpr const char* kRollService = "reports/roll";

std::optional<RangeSet> parse(std::string_view message) {
  wire::StoredRanges stored;
  if (!stored.ParseFromArray(message.data(), message.size())) return std::nullopt;
  try {
    return from_stored(stored);
  } catch (const BadInput&) {
    return std::nullopt;
  }
}

}  // namespace

RollCall::RollCall(const NodeContext& context)
    : layout_(context.layout),
      service_(context.network.serve(
          kRollService, [this](std::unique_ptr<Link> link) { accept(std::move(link)); })) {}

void RollCall::accept(std::unique_ptr<Link> link) {
  const Node* node = layout_.certified(link->peer());
  link->keep_alive_sparingly();
  if (link->peer() == kOperator) {
    supervisors_.emplace_back(Range{0, kFirstTowerWriter}, std::move(link));
  } else if (node != nullptr && node->role == RoleKind::kHost) {
    link->set_handlers({.received = [this, host = node->index](std::string_view message) {
      const RangeSet named = parse(message).value_or(RangeSet());
      // Any host can be its child.
      const RangeSet fed = RangeSet({0, layout_.hosts_heard_of()}).shared_with(named);
      children_.add(fed);
      for (const Range some : fed.ranges()) children_.add({as_fed(some.begin), as_fed(some.end)});
      for (const std::uint32_t own : {as_searching(host), as_relaying(host)}) {
        if (named.contains(own)) children_.add(Range::only(own));
      }
    }});
    supervisors_.emplace_back(Range::only(node->index), std::move(link));
  } else if (node != nullptr && node->role == RoleKind::kTower) {
    towers_.push_back(std::move(link));
  }
}

void RollCall::call(RangeSet heard) {
  heard.add(std::exchange(children_, {}));
  for (const auto& [hosts, link] : supervisors_) heard.add(hosts);
  std::erase_if(supervisors_, [](const auto& entry) { return !entry.second->is_open(); });
  std::erase_if(towers_, [](const auto& link) { return !link->is_open(); });
  const std::string message = to_stored(heard).SerializeAsString();
  for (const std::unique_ptr<Link>& tower : towers_) tower->send(message);
}

RollLinks::RollLinks(Network& network, const Layout& layout, Called called)
    : called_(std::move(called)) {
  for (const Node& node : layout.with_role(RoleKind::kCollector)) {
    links_.push_back(
        network.dial(node, kRollService,
                     {.opened = [this, index = node.index] { follows_.at(index) = false; },
                      .received = std::bind_front(&RollLinks::receive, this, node.index)}));
    links_.back()->keep_alive_sparingly();
  }
}

void RollLinks::receive(std::uint32_t collector, std::string_view message) {
  const std::optional<RangeSet> heard = parse(message);
  if (!heard || !called_) return links_.at(collector)->drop();
  called_(collector, *heard, std::exchange(follows_.at(collector), true));
}

std::size_t RollLinks::collectors_reached() const {
  return std::ranges::count_if(links_, [](const auto& link) { return link->is_open(); });
}

void RollLinks::name(const RangeSet& numbers) {
  if (numbers.empty()) return;
  const std::string message = to_stored(numbers).SerializeAsString();
  for (const std::unique_ptr<Link>& link : links_) link->send(message);
}

}  // namespace layercast::inline collector
