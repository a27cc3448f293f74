// The gateway ignores a field that it does not know, so a misspelt name would silently turn a
// conditional write into a plain one. Each name is therefore written once, here, and tested against
// a real etcd. It leaves out fields that are zero, false or empty, and gives 64-bit numbers as
// text.
#include "cluster/store/etcd/gateway.h"

#include <fmt/core.h>
#include <httplib.h>
#include <openssl/evp.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>
#include <optional>

#include "cluster/layout/address.h"
#include "cluster/layout/authority.h"
#include "cluster/layout/openssl_objects.h"
#include "cluster/store/store.pb.h"
#include "core/base/bytes.h"
#include "os/tcp.h"

namespace layercast::inline store {
namespace {

using Json = nlohmann::json;

constexpr int kHttpOk = 200;
constexpr int kHttpNoContent = 204;

unsigned char* bytes_of(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

std::string to_base64(std::string_view bytes) {
  std::string text(4 * divide_up(bytes.size(), 3) + 1, '\0');
  text.resize(EVP_EncodeBlock(bytes_of(text), as_bytes(bytes).data(), bytes.size()));
  return text;
}

std::string from_base64(std::string_view text) {
  std::string bytes(text.size(), '\0');
  const int padded = EVP_DecodeBlock(bytes_of(bytes), as_bytes(text).data(), text.size());
  const int padding = text.size() - (text.find_last_not_of('=') + 1);
  if (padded < padding) throw EtcdFailure("etcd's answer is not base64");
  bytes.resize(padded - padding);
  return bytes;
}

std::uint64_t number(const Json& object, const char* name) {
  return std::strtoull(object.value(name, "0").c_str(), nullptr, 10);
}

Json child(const Json& object, const char* name) { return object.value(name, Json::object()); }

Json to_json(const KeyRange& range) {
  return {{"key", to_base64(range.begin)}, {"range_end", to_base64(range.end)}};
}

// A key that does not exist has the creation revision 0. A range must satisfy this in every key.
Json compare_creation(const KeyRange& range, const char* with_zero) {
  Json compare = to_json(range);
  compare.update({{"target", "CREATE"}, {"result", with_zero}, {"create_revision", 0}});
  return compare;
}

Json to_json(const Transaction& transaction, bool stale) {
  Json compare = Json::array();
  Json success = Json::array();
  Json failure = Json::array();
  for (const auto& range : transaction.absent) compare.push_back(compare_creation(range, "EQUAL"));
  for (const auto& key : transaction.present)
    compare.push_back(compare_creation(only(key), "GREATER"));
  for (const auto& [range, revision] : transaction.unchanged) {
    compare.emplace_back(to_json(range))
        .update({{"target", "MOD"}, {"result", "LESS"}, {"mod_revision", revision + 1}});
  }
  for (const auto& [key, value] : transaction.puts) {
    success.push_back({{"request_put", {{"key", to_base64(key)}, {"value", to_base64(value)}}}});
  }
  for (const KeyRange& range : transaction.deletes) {
    success.push_back({{"request_delete_range", to_json(range)}});
  }
  const auto read = [&](const KeyRange& range) {
    Json request = to_json(range);
    request["limit"] = transaction.read_limit;
    request["serializable"] = stale;
    if (transaction.last_keys_only) {
      request.update({{"sort_order", "DESCEND"}, {"sort_target", "KEY"}, {"keys_only", true}});
    }
    return Json{{"request_range", request}};
  };
  for (const KeyRange& range : transaction.reads) {
    success.push_back(read(range));
    failure.push_back(read(range));
  }
  for (const KeyRange& range : transaction.reads_if_refused) failure.push_back(read(range));
  return {{"compare", compare}, {"success", success}, {"failure", failure}};
}

}  // namespace

std::string etcd_url(const std::string& address, std::uint16_t port) {
  return "https://" + with_port(address, port);
}

std::string peer_url(const Node& node) {
  const Node latest = node.latest();
  return etcd_url(latest.address, latest.port(Port::kEtcdPeer));
}

bool is_held_up(Duration request, Duration round_trip) {
  return request > std::chrono::milliseconds(100) + 4 * round_trip;
}

class EtcdGateway::Connection {
 public:
  Connection(const Node& member, Keys keys, Port port)
      : member_(member), keys_(std::move(keys)), port_(port) {
    // OpenSSL writes to the socket without MSG_NOSIGNAL.
    static const auto previous_handler [[maybe_unused]] = std::signal(SIGPIPE, SIG_IGN);
    aim_at(member.latest());
  }

  void do_without_leader() { needs_leader_ = false; }
  void set_patience(Duration patience) { patience_ = patience; }

  Json call(const std::string& method, const Json& request = Json::object()) {
    const httplib::Result reply =
        client().Post("/v3/" + method, request.dump(), "application/json");
    if (!reply) fail(fmt::format("no answer ({})", to_string(reply.error())));
    Json answer = Json::parse(reply->body, nullptr, /*allow_exceptions=*/false);
    if (!answer.is_object()) fail(fmt::format("HTTP status {} without JSON", reply->status));
    if (reply->status != kHttpOk) fail(answer.value("message", "refused"));
    return answer;
  }

  void send_as_peer(const Status& status, const wire::RaftMessage& message) {
    const httplib::Headers headers{{"X-Etcd-Cluster-ID", fmt::format("{:x}", status.cluster)},
                                   {"X-Server-Version", status.version}};
    const httplib::Result reply =
        client().Post("/raft", headers, message.SerializeAsString(), "application/protobuf");
    if (!reply) fail(fmt::format("no answer ({})", to_string(reply.error())));
    if (reply->status != kHttpNoContent) fail(reply->body);
  }

 private:
  [[noreturn]] void fail(const std::string& cause) const {
    throw EtcdFailure(fmt::format("{}: {}", name_, cause));
  }

  httplib::SSLClient& client() {
    if (const Node latest = member_.latest(); latest != member_) aim_at(latest);
    if (member_.address.empty()) fail("its address is not known yet");
    // A member without a leader then refuses at once, instead of holding the request.
    httplib::Headers headers;
    if (needs_leader_) headers.emplace("Grpc-Metadata-Hasleader", "true");
    client_->set_default_headers(std::move(headers));
    if (patience_) {
      client_->set_connection_timeout(*patience_);
      client_->set_read_timeout(*patience_);
      client_->set_write_timeout(*patience_);
    }
    return *client_;
  }

  void aim_at(const Node& member) {
    member_ = member;
    client_.emplace(without_final_dot(member.address), member.port(port_), keys_.certificate,
                    keys_.private_key);
    if (!client_->is_valid()) throw BadInput("cannot use the key " + keys_.private_key.string());
    // The library checks the address, which other nodes may share and this one may have left.
    client_->enable_server_certificate_verification(false);
    demand_members_keys(client_->ssl_context());
    client_->set_keep_alive(true);
    client_->set_tcp_nodelay(true);
    client_->set_socket_options(retransmit_eagerly);
  }

  void demand_members_keys(SSL_CTX* context) const {
    if (SSL_CTX_load_verify_file(context, keys_.authority.c_str()) != 1) {
      throw BadInput("cannot use the key file " + keys_.authority.string());
    }
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
    X509_VERIFY_PARAM* wanted = SSL_CTX_get0_param(context);
    ensure(X509_VERIFY_PARAM_set1_host(wanted, name_.data(), name_.size()) == 1);
    if (has_role_mark(keys_.certificate)) {
      const std::string mark = role_mark(name_of(member_.role));
      ensure(X509_VERIFY_PARAM_set1_email(wanted, mark.data(), mark.size()) == 1);
    }
    if (port_ != Port::kEtcdPeer) return;
    // A member calls no peer port but its own.
    const auto itself =
        openssl::parse_certificate(as_own_authority(name_, read_file(keys_.certificate)));
    ensure(X509_STORE_add_cert(SSL_CTX_get_cert_store(context), itself.get()) == 1);
  }

  Node member_;  // Where the client is aimed.
  const std::string name_ = member_.name();
  const Keys keys_;
  const Port port_;
  bool needs_leader_ = true;
  std::optional<Duration> patience_;
  std::optional<httplib::SSLClient> client_;
};

EtcdGateway::EtcdGateway(const Node& member, const Keys& keys, Port port)
    : member_(member), connection_(std::make_unique<Connection>(member, keys, port)) {}

EtcdGateway::EtcdGateway(EtcdGateway&&) noexcept = default;

EtcdGateway::~EtcdGateway() = default;

void EtcdGateway::set_patience(Duration patience) { connection_->set_patience(patience); }

void EtcdGateway::accept_stale_reads() {
  stale_ = true;
  connection_->do_without_leader();
}

EtcdGateway::Answer EtcdGateway::transact(const Transaction& transaction) {
  const Json reply = connection_->call("kv/txn", to_json(transaction, stale_ || transaction.local));
  Answer answer{.written = reply.value("succeeded", false),
                .revision = number(child(reply, "header"), "revision")};
  for (const Json& response : child(reply, "responses")) {
    if (!response.contains("response_range")) continue;
    const Json& range = response["response_range"];
    answer.counts.push_back(number(range, "count"));
    for (const Json& record : child(range, "kvs")) {
      answer.records[from_base64(record.value("key", ""))] = from_base64(record.value("value", ""));
    }
  }
  return answer;
}

std::uint64_t EtcdGateway::count(const KeyRange& range, bool local) {
  Json request = to_json(range);
  request["count_only"] = true;
  request["serializable"] = stale_ || local;
  return number(connection_->call("kv/range", request), "count");
}

void EtcdGateway::compact(std::uint64_t revision) {
  connection_->call("kv/compaction", {{"revision", std::to_string(revision)}, {"physical", true}});
}

EtcdGateway::Status EtcdGateway::status() {
  const Json reply = connection_->call("maintenance/status");
  return {.id = number(child(reply, "header"), "member_id"),
          .leader = number(reply, "leader"),
          .learner = reply.value("isLearner", false),
          .cluster = number(child(reply, "header"), "cluster_id"),
          .term = number(reply, "raftTerm"),
          .version = reply.value("version", "")};
}

std::vector<MemberId> EtcdGateway::identities_of(const Node& node, std::span<const Node> members) {
  std::vector<MemberId> identities;
  for (const Json& listed : child(connection_->call("cluster/member/list"), "members")) {
    const std::string name = listed.value("name", "");
    const auto is_others = [&](const Node& member) {
      return member.index != node.index &&
             child(listed, "peerURLs") == Json::array({peer_url(member)});
    };
    // One that never started has no name, and may be at an address that the node has left.
    if (name.empty() ? std::ranges::none_of(members, is_others) : name == node.name()) {
      identities.push_back(number(listed, "ID"));
    }
  }
  return identities;
}

MemberId EtcdGateway::add_learner(const Node& node) {
  const Json request{{"peerURLs", Json::array({peer_url(node)})}, {"isLearner", true}};
  return number(child(connection_->call("cluster/member/add", request), "member"), "ID");
}

void EtcdGateway::promote(MemberId learner) {
  connection_->call("cluster/member/promote", {{"ID", std::to_string(learner)}});
}

void EtcdGateway::remove(MemberId id) {
  connection_->call("cluster/member/remove", {{"ID", std::to_string(id)}});
}

// It is the message with which a leader hands over, so the voters do not wait for their timeouts.
void EtcdGateway::campaign(const Status& status) {
  wire::RaftMessage message;
  message.set_type(wire::RaftMessage::TIMEOUT_NOW);
  message.set_to(status.id);
  message.set_from(status.leader);
  message.set_term(status.term);
  connection_->send_as_peer(status, message);
}

}  // namespace layercast::inline store
