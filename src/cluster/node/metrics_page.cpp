#include "cluster/node/metrics_page.h"

#include <httplib.h>

#include "cluster/layout/address.h"
#include "cluster/net/tls.h"
#include "core/base/error.h"

namespace layercast::inline node {
namespace {

std::unique_ptr<httplib::Server> make_server(const NodeContext& context) {
  if (is_loopback(context.self.address)) return std::make_unique<httplib::Server>();
  return std::make_unique<httplib::SSLServer>([&](SSL_CTX& tls) {
    use_cluster_keys(&tls, context.keys);
    return true;
  });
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

MetricsPage::MetricsPage(const NodeContext& context) : server_(make_server(context)) {
  server_->new_task_queue = [] { return new httplib::ThreadPool(1); };
  server_->set_keep_alive_max_count(1);
  server_->Get("/metrics", [&context](const httplib::Request&, httplib::Response& response) {
    response.set_content(context.metrics.text(), "text/plain; version=0.0.4");
  });
  const std::uint16_t port = context.self.port(Port::kMetrics);
  if (!server_->bind_to_port(listen_address(context.self), port)) {
    throw MachineFailure(context.self.name() + " cannot offer metrics on port " +
                         std::to_string(port));
  }

  refresh_common_metrics(context);
  refresh_ =
      context.loop.every(std::chrono::seconds(1), [&context] { refresh_common_metrics(context); });
  thread_ = std::thread([this] { server_->listen_after_bind(); });
}

MetricsPage::~MetricsPage() {
  // The server ignores a stop that comes before it runs.
  while (!server_->is_running()) std::this_thread::yield();
  server_->stop();
  thread_.join();
}

}  // namespace layercast::inline node
