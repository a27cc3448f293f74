#include "cluster/control/supervisor/courier.h"

#include <algorithm>

#include "cluster/collector/messages.h"

namespace layercast::inline control {

Courier::Courier(Network& network, const Layout& layout, const char* service,
                 const std::vector<Report>& reports, const std::function<void()>& stored) {
  const std::string delivery = serialize(Delivery{reports});
  Receipt whole;
  for (const Report& report : reports) whole.stored.push_back(report.key);
  const std::string receipt = serialize(whole);
  for (const Node& node : layout.with_role(RoleKind::kCollector)) {
    std::unique_ptr<Link>& link = links_.at(node.index);
    const auto received = [&link, receipt, stored](std::string_view answer) {
      if (answer != receipt) return;
      const std::unique_ptr<Link> done = std::move(link);
      if (stored) stored();
    };
    link =
        network.dial(node, service,
                     {.opened = [&link, delivery] { link->send(delivery); }, .received = received});
  }
}

std::size_t Courier::receipts() const { return std::count(links_.begin(), links_.end(), nullptr); }

}  // namespace layercast::inline control
