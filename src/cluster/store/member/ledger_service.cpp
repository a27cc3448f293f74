#include "cluster/store/member/ledger_service.h"

#include "cluster/store/messages.h"

namespace layercast::inline store {

Counter& refused_store_links(Metrics& metrics) {
  return metrics.counter("store_links_refused_total", "Links from roles that may not use them");
}

LedgerService::LedgerService(const NodeContext& context, Sync sync)
    : sync_(std::move(sync)),
      relay_(context),
      service_(context.network.serve(kLedgerService, [this, &context](std::unique_ptr<Link> link) {
        const Node* node = context.layout.certified(link->peer());
        const bool is_tower = node != nullptr && node->role == RoleKind::kTower;
        if (!is_tower && link->peer() != kOperator) {
          return refused_store_links(context.metrics).Increment();
        }
        admit(std::move(link));
      })) {}

void LedgerService::admit(const std::shared_ptr<Link>& link) {
  const auto received = [this, client = std::weak_ptr(link)](std::string_view message) {
    std::optional<LedgerRequest> request = parse_ledger_request(message);
    if (!request) return;
    const auto send = [client, number = request->number](LedgerReply reply) {
      reply.number = number;
      if (const auto open = client.lock()) open->send(serialize(reply));
    };
    if (request->transaction) {
      relay_.pass_on(std::move(*request->transaction), request->patience, send);
    } else {
      sync_(request->records, [send](bool synced) { send({.synced = synced}); });
    }
  };
  link->retransmit_eagerly();
  const auto place = clients_.insert(clients_.end(), link);
  link->set_handlers({.received = received, .closed = [this, place] { clients_.erase(place); }});
}

}  // namespace layercast::inline store
