#include "cluster/control/registry/registry_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/layout/address.h"

namespace layercast::inline control {
namespace {

// Two processes of one name correct each other until one ends or stands aside.
constexpr Duration kBetweenClaims = std::chrono::seconds(1);

}  // namespace

void doubt_own_address(const Node& self) {
  if (kind_of_address(self.address) == AddressKind::kHostName) return;
  if (!is_of_this_machine(self.address)) self.note_location({"", self.first_port});
}

RegistryLink::RegistryLink(Loop& loop, Network& network, const Layout& layout, const Node* self,
                           const Node& keeper, Heard heard)
    : loop_(loop),
      network_(network),
      layout_(layout),
      self_(self),
      keeper_(keeper),
      heard_(std::move(heard)),
      link_(network.dial(keeper, kRegistryService,
                         {.received = [this](std::string_view message) { receive(message); }})) {
  link_->keep_alive_sparingly();
}

bool RegistryLink::first_answered_within(Duration time) {
  if (!answered_at_ && link_->is_connected()) answered_at_ = link_->connected_at();
  return answered_at_ && BootClock::now() - *answered_at_ < time;
}

void RegistryLink::receive(std::string_view message) {
  const RegistryNews news = parse_registry_news(message, layout_);
  for (const RegistryEntry& entry : news.entries) {
    if (entry.node != self_ || entry.location == self_->latest().location()) {
      heard_(entry);
    } else {
      const Duration wait = std::max(claimed_at_ + kBetweenClaims - BootClock::now(), Duration());
      correction_ = loop_.after(wait, [this] { claim(); });
    }
  }
  if (self_ == nullptr || news.seen_at.empty()) return;
  if (self_->latest().address.empty()) learn_own_address(news.seen_at);
  claim();
}

// A listed node that is seen at an address which is not its machine's either is behind a NAT.
void RegistryLink::learn_own_address(const std::string& seen_at) {
  std::string address = is_loopback(seen_at) ? keeper_.latest().address : seen_at;
  if (!self_->address.empty() && !is_of_this_machine(address)) address = self_->address;
  spdlog::info("this node is at {}", with_port(address, self_->first_port));
  self_->note_location({address, self_->first_port});
}

void RegistryLink::claim() {
  if (network_.is_aside() || (network_.yields_name() && claimed_at_ > Instant())) {
    correction_ = loop_.after(kBetweenClaims, [this] { claim(); });
    return;
  }
  correction_.reset();
  claimed_at_ = BootClock::now();
  link_->send(serialize(RegistryNews{{{self_, self_->latest().location()}}}));
}

}  // namespace layercast::inline control
