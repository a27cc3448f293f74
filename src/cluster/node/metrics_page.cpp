#include "cluster/node/metrics_page.h"

#include "cluster/layout/address.h"

namespace layercast::inline node {
namespace {

PageServer::Place place_of(const NodeContext& context) {
  PageServer::Place place{listen_address(context.self), context.self.port(Port::kMetrics)};
  // Release 0.4.0's closed connections hold the port for a minute against any other kind of
  // listener. A node's first port keeps a second node out.
  place.reuse_port = true;
  if (!is_loopback(context.self.address)) place.keys = context.keys;
  return place;
}

PageAnswer answer(const NodeContext& context, const PageRequest& request) {
  if (request.path != "/metrics") return {.status = PageAnswer::kNotFound};
  return {.type = "text/plain; version=0.0.4", .body = context.metrics.text()};
}

// The numbers that every role has.
void refresh_common_metrics(const NodeContext& context) {
  const auto raise = [&](const char* name, const char* help, double total) {
    Counter& counter = context.metrics.counter(name, help);
    counter.Increment(total - counter.Value());
  };
  const Traffic traffic = context.network.traffic();
  raise("sent_bytes_total", "Bytes sent on links.", traffic.bytes_sent);
  raise("received_bytes_total", "Bytes received on links.", traffic.bytes_received);
  raise("strangers_refused_total", "Handshakes that failed.", traffic.strangers_refused);
  raise("other_versions_refused_total", "Handshakes with nodes of another version.",
        traffic.other_versions_refused);
  raise("keys_updated_total", "Times that a link took a new sending key.", traffic.keys_updated);
  raise("datagrams_sent_total", "Datagrams sent beside links.", traffic.datagrams_sent);
  raise("datagrams_received_total", "Datagrams received beside links.", traffic.datagrams_received);
  raise("datagrams_refused_total", "Datagrams that were forged, damaged or repeated.",
        traffic.datagrams_refused);
  raise("datagram_messages_sent_total", "Messages sent as datagrams.",
        traffic.datagram_messages_sent);
  raise("datagram_messages_repaired_total", "Messages rebuilt from repair shards.",
        traffic.datagram_messages_repaired);
  raise("cpu_seconds_total", "CPU time of the node's own process.", to_seconds(process_cpu_time()));
}

}  // namespace

MetricsPage::MetricsPage(const NodeContext& context) {
  refresh_common_metrics(context);
  refresh_ =
      context.loop.every(std::chrono::seconds(1), [&context] { refresh_common_metrics(context); });
  server_.emplace(place_of(context), 1,
                  [&context](const PageRequest& request) { return answer(context, request); });
}

}  // namespace layercast::inline node
