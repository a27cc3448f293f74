// Congestion control that backs off on every loss lets one connection carry little over a lossy
// network. So where bundles can go neither as datagrams nor under BBR, they take turns on several
// more connections, called *stripes*. Like datagrams, they may then pass each other, or be lost.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <string_view>

#include "cluster/net/network.h"

namespace layercast::inline feed {

inline constexpr const char* kStripeService = "feed/stripe";

class Stripes {
 public:
  // By the formula of Mathis and others, each carries 0.6 MB/s at 2% loss and a round trip of 20
  // ms.
  static constexpr std::size_t kCount = 16;

  // The child's end. Asking again does nothing.
  void dial(Network& network, const Node& parent,
            const std::function<void(std::string_view)>& received);

  // The parent's end. Past kCount, it gives up another.
  void accept(std::unique_ptr<Link> link);
  // False, with nothing sent, unless a stripe is open and has no backlog.
  bool send(std::string_view bundle);

 private:
  std::list<std::unique_ptr<Link>> links_;  // The last to be used comes last.
};

}  // namespace layercast::inline feed
