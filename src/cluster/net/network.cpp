// A link begins when the dialler sends the name of a service as its first message, and opens when
// the listener answers with a keep-alive.
#include "cluster/net/network.h"

#include <algorithm>
#include <asio/ssl/context.hpp>
#include <atomic>

#include <list>
#include <map>
#include <optional>

#include "cluster/net/connection.h"
#include "cluster/net/dial.h"
#include "cluster/net/dial_queue.h"
#include "cluster/net/tls.h"
#include "core/base/error.h"
#include "os/machine.h"
#include "os/random_id.h"
#include "os/tcp.h"

namespace layercast::inline net {

using namespace std::chrono_literals;
using asio::ip::tcp;

namespace {

constexpr Duration kFirstRedial = 10ms;
constexpr Duration kSlowestRedial = 400ms;
constexpr Duration kAcceptRetry = 100ms;
// Of connections that have not named their service. Each holds the buffers of a handshake.
constexpr std::size_t kMostCallers = 2048;
constexpr Duration kTimeToBeKnown = std::chrono::milliseconds(500);

// Makes connections, and reaches all that live.
class Connections {
 public:
  Connections(Loop& loop, const Keys& keys)
      : ticker_(loop.every(kConnectionTick, [this] { for_each(&Connection::tick); })),
        addresses_(loop.context()),
        dials_(loop) {
    use_cluster_keys(tls_.native_handle(), keys);
    offer_version(tls_.native_handle());
  }

  std::shared_ptr<Connection> make(tcp::socket socket) {
    auto connection = std::make_shared<Connection>(std::move(socket), tls_, traffic_);
    all_.push_back(connection);
    if (cut_) connection->close();
    return connection;
  }

  void set_cut(bool cut) {
    cut_ = cut;
    if (cut) for_each(&Connection::close);
  }

  void stand_aside(bool aside) {
    aside_ = aside;
    if (aside) for_each(&Connection::close_if_accepted);
  }

  AddressBook& addresses() { return addresses_; }
  DialQueue& dials() { return dials_; }
  bool is_cut() const { return cut_; }
  bool is_aside() const { return aside_; }
  Traffic traffic() const { return traffic_; }

 private:
  void for_each(void (Connection::*action)()) {
    std::erase_if(all_, [](const auto& connection) { return connection.expired(); });
    for (const auto& connection : all_) (*connection.lock().*action)();
  }

  asio::ssl::context tls_{asio::ssl::context::tls};
  Traffic traffic_;
  std::vector<std::weak_ptr<Connection>> all_;
  std::atomic<bool> cut_ = false;
  bool aside_ = false;
  Subscription ticker_;
  AddressBook addresses_;
  DialQueue dials_;
};

// What accepted and dialled links share.
class ConnectedLink : public Link, protected Connection::Observer {
 public:
  explicit ConnectedLink(std::string peer) : peer_(std::move(peer)) {}
  ~ConnectedLink() override { attach(nullptr); }

  void set_handlers(LinkHandlers handlers) final {
    handlers_ = std::make_shared<LinkHandlers>(std::move(handlers));
  }
  const std::string& peer() const final { return peer_; }
  std::string peer_address() const final { return open_ ? connection_->peer_address() : ""; }
  std::string peer_certificate() const final {
    return open_ ? connection_->peer_certificate() : "";
  }
  bool is_open() const final { return open_; }
  Instant heard_at() const override { return open_ ? connection_->heard_at() : Instant(); }
  Duration last_silence() const final {
    return connection_ ? BootClock::now() - connection_->heard_at() : Duration();
  }
  Instant connected_at() const final {
    return connection_ ? connection_->connected_at().value_or(Instant()) : Instant();
  }
  std::size_t backlog() const final { return open_ ? connection_->backlog() : 0; }
  void send(std::string_view message) final {
    if (open_) connection_->send(message);
  }
  bool send_datagrams(ShardedMessage& message) final {
    return open_ && connection_->send_datagrams(message);
  }
  void allow_datagrams() final {
    allows_datagrams_ = true;
    if (open_) connection_->allow_datagrams();
  }
  void keep_alive_sparingly() final {
    sparing_ = true;
    if (connection_) connection_->keep_alive_sparingly();
  }
  void retransmit_eagerly() final {
    if (open_) connection_->retransmit_eagerly();
  }
  bool is_slowed_by_loss() const final { return open_ && connection_->is_slowed_by_loss(); }
  void drop() final {
    if (connection_) connection_->close();
  }

  // Closes the connection in use, without a word, and takes this one.
  void attach(std::shared_ptr<Connection> connection) {
    if (connection_) {
      connection_->observe(nullptr);
      connection_->close();
    }
    connection_ = std::move(connection);
    if (!connection_) return;
    connection_->observe(this);
    if (sparing_) connection_->keep_alive_sparingly();
  }

  void open() {
    open_ = true;
    notify(&LinkHandlers::opened);
  }

 protected:
  Connection& connection() { return *connection_; }
  bool allows_datagrams() const { return allows_datagrams_; }

  void received(std::string_view message) override { notify(&LinkHandlers::received, message); }
  void ended() override {
    if (std::exchange(open_, false)) return notify(&LinkHandlers::closed);
    if (const std::string conflict = connection_->conflict(); !conflict.empty()) {
      notify(&LinkHandlers::refused, std::string_view(conflict));
    }
  }

 private:
  // The handler may destroy this link, so it runs from a copy of the pointer, and comes last.
  template <typename Handler, typename... Arguments>
  void notify(Handler LinkHandlers::*which, Arguments... arguments) {
    const std::shared_ptr<LinkHandlers> handlers = handlers_;
    if (const Handler& handler = *handlers.*which) handler(arguments...);
  }

  std::string peer_;
  std::shared_ptr<Connection> connection_;
  std::shared_ptr<LinkHandlers> handlers_ = std::make_shared<LinkHandlers>();
  bool open_ = false;
  bool allows_datagrams_ = false;
  bool sparing_ = false;
};

class DialledLink final : public ConnectedLink {
 public:
  DialledLink(Loop& loop, Connections& connections, const Node& node, Port port,
              std::string service)
      : ConnectedLink(node.name()),
        loop_(loop),
        connections_(connections),
        target_([node, port] {
          const Node latest = node.latest();
          return std::pair(latest.address, latest.port(port));
        }),
        service_(std::move(service)) {
    moves_ = node.on_move([this, alive = std::weak_ptr(alive_)] {
      loop_.post([this, alive] {
        if (!alive.expired()) follow_move();
      });
    });
  }

  // Makes the first dial, unless the link has ended or a move has begun one.
  Loop::Callback starter() {
    return [this, alive = std::weak_ptr(alive_)] {
      if (alive.expired() || turn_) return;
      wanted_since_ = BootClock::now();
      dial_in_turn();
    };
  }

  Instant heard_at() const override {
    return renewal_ ? renewal_->heard_at : ConnectedLink::heard_at();
  }

  Instant machine_answered_at() const override { return std::max(answered_at_, connected_at()); }

  void renew() override {
    if (!is_open() || renewal_) return;
    renewal_ = std::make_shared<Renewal>(Renewal{heard_at()});
    dial_beside();
  }

 private:
  struct Renewal {
    Instant heard_at;
    std::vector<std::string> held;
    Subscription last_chance;
  };

  void dial_in_turn() {
    turn_ = connections_.dials().enter([this] { dial(); });
  }

  // The kernel at the old address may hold the connection for a process that hangs. An open link
  // stays while it is heard, since two processes of one name claim their addresses in turn.
  void follow_move() {
    if (is_open()) return;
    attach(nullptr);
    dial_.reset();
    redial_.reset();
    successor_ = tcp::socket(loop_.context());
    patience_ = kFirstRedial;
    wanted_since_ = BootClock::now();
    dial_in_turn();
  }

  void dial() {
    attach(connections_.make(tcp::socket(loop_.context())));
    tried_at_ = BootClock::now();
    if (successor_.is_open()) return connection().call(std::move(successor_));
    if (connection().is_closed()) return;
    if (target_().first.empty()) return drop();
    dial_.emplace(loop_, connections_.addresses(), target_, wanted_since_,
                  [this](tcp::socket socket) {
                    if (dial_->was_answered()) answered_at_ = BootClock::now();
                    socket.is_open() ? connection().call(std::move(socket)) : drop();
                  });
  }

  void dial_beside() {
    dial_.emplace(loop_, connections_.addresses(), target_, BootClock::now(),
                  [this](tcp::socket socket) {
                    if (dial_->was_answered()) answered_at_ = BootClock::now();
                    successor_ = std::move(socket);
                    drop();
                  });
  }

  // A message does not show that the link is sound: after a cut, TCP may resume one way a second
  // before the other.
  void received(std::string_view message) override {
    if (!renewal_) return ConnectedLink::received(message);
    renewal_->held.emplace_back(message);
    if (renewal_->last_chance) return;
    dial_beside();
    renewal_->last_chance = loop_.after(kQuickDial, [this] { go_on(); });
  }

  void go_on() {
    dial_.reset();
    const std::shared_ptr<Renewal> renewal = std::exchange(renewal_, nullptr);
    const std::weak_ptr<void> alive = alive_;
    for (const std::string& message : renewal->held) {
      if (alive.expired() || connection().is_closed()) return;
      ConnectedLink::received(message);
    }
  }

  void secured() override {
    if (connection().peer() == peer()) {
      if (allows_datagrams()) connection().allow_datagrams();
      connection().send(service_);
    } else {
      drop();
    }
  }

  void kept_alive() override {
    if (!is_open()) {
      tried_at_ = BootClock::now();
      open();
    }
  }

  void ended() override {
    dial_.reset();
    renewal_.reset();
    if (is_open()) wanted_since_ = BootClock::now();
    // A link that the other end refuses, or closes at once, goes on backing off.
    const bool is_refused = !is_open() && connection().connected_at();
    if (!is_refused && BootClock::now() - tried_at_ > kSlowestRedial) patience_ = kFirstRedial;
    const Duration jitter(random_id() % (patience_.count() / 2));
    redial_ = loop_.after(successor_.is_open() ? Duration() : patience_ - jitter,
                          [this] { dial_in_turn(); });
    patience_ = std::min(2 * patience_, kSlowestRedial);
    ConnectedLink::ended();
  }

  Loop& loop_;
  Connections& connections_;
  Dial::Target target_;
  std::string service_;
  Instant tried_at_;  // When it was last dialled, or opened.
  Instant wanted_since_ = BootClock::now();
  Instant answered_at_;
  std::optional<Dial> dial_;
  std::shared_ptr<Renewal> renewal_;
  tcp::socket successor_{loop_.context()};  // Open if a renewal has connected it.
  const std::shared_ptr<void> alive_ = std::make_shared<bool>();
  Duration patience_ = kFirstRedial;
  Subscription redial_;
  Subscription turn_;
  Subscription moves_;
};

// Links whose first dial waits for its end.
struct Postponement {
  explicit Postponement(Loop& its_loop) : loop(its_loop) {}
  ~Postponement() {
    for (Loop::Callback& start : starters) loop.post(std::move(start));
  }

  Loop& loop;
  std::vector<Loop::Callback> starters;
};

using Services = std::map<std::string, std::weak_ptr<Network::Acceptor>, std::less<>>;

// Accepts connections on one port, and hands each to the service that it names.
class Listener {
 public:
  Listener(Loop& loop, Connections& connections, const Services& services, tcp::acceptor acceptor)
      : loop_(loop),
        connections_(connections),
        services_(services),
        acceptor_(std::make_shared<tcp::acceptor>(std::move(acceptor))) {
    set_eager_timer(acceptor_->native_handle(), true);
    accept();
  }

 private:
  // A connection that has yet to name its service.
  struct Caller final : Connection::Observer {
    Caller(Listener& owner, std::shared_ptr<Connection> accepted)
        : listener(owner), connection(std::move(accepted)) {
      connection->observe(this);
    }
    ~Caller() {
      if (!connection) return;
      connection->observe(nullptr);
      connection->close();
    }

    void received(std::string_view service) override { listener.hand_over(*this, service); }
    void ended() override { listener.callers_.erase(this); }

    Listener& listener;
    std::shared_ptr<Connection> connection;
    Instant came_at = BootClock::now();
  };

  // Callers may be strangers, and must leave the node most of its files. More of them wait in the
  // kernel's queue, or push out one that has had time enough.
  bool make_room() {
    if (callers_.size() < std::min(open_file_limit() / 4, kMostCallers)) return true;
    const auto oldest = std::ranges::min_element(
        callers_, {}, [](const auto& entry) { return entry.second->came_at; });
    if (BootClock::now() - oldest->second->came_at < kTimeToBeKnown) return false;
    callers_.erase(oldest);
    return true;
  }

  void accept_later() {
    retry_ = loop_.after(kAcceptRetry, [this] { accept(); });
  }

  void accept() {
    if (!make_room()) return accept_later();
    acceptor_->async_accept(
        [this, alive = std::weak_ptr(acceptor_)](const std::error_code& error, tcp::socket socket) {
          if (alive.expired()) return;
          if (error) return accept_later();  // Such as too many open files, which may pass.
          if (connections_.is_aside()) return accept();
          auto caller = std::make_unique<Caller>(*this, connections_.make(std::move(socket)));
          caller->connection->answer();
          callers_.emplace(caller.get(), std::move(caller));
          accept();
        });
  }

  void hand_over(Caller& caller, std::string_view service) {
    const auto found = services_.find(service);
    const auto acceptor = found != services_.end() ? found->second.lock() : nullptr;
    if (!acceptor) return caller.connection->close();

    auto link = std::make_unique<ConnectedLink>(caller.connection->peer());
    caller.connection->keep_alive();
    link->attach(std::move(caller.connection));
    link->open();
    callers_.erase(&caller);
    (*acceptor)(std::move(link));
  }

  Loop& loop_;
  Connections& connections_;
  const Services& services_;
  std::shared_ptr<tcp::acceptor> acceptor_;
  std::map<Caller*, std::unique_ptr<Caller>> callers_;
  Subscription retry_;
};

}  // namespace

struct Network::State {
  State(Loop& event_loop, const Keys& keys) : loop(event_loop), connections(event_loop, keys) {}

  Loop& loop;
  Connections connections;
  Services services;
  std::map<std::string, std::weak_ptr<Postponement>> postponed;
  std::list<Listener> listeners;
  std::vector<std::unique_ptr<Link>> probes;
  Subscription probe_service;
};

Network::Network(Loop& loop, const Keys& keys) : state_(std::make_unique<State>(loop, keys)) {}

Network::~Network() = default;

void Network::listen(const Node& self, Port port) {
  const std::string address = listen_address(self);
  state_->probe_service = serve(kProbeService, [this](std::unique_ptr<Link> link) {
    std::erase_if(state_->probes, [](const auto& old) { return !old->is_open(); });
    state_->probes.push_back(std::move(link));
  });
  try {
    state_->listeners.emplace_back(state_->loop, state_->connections, state_->services,
                                   listen_on(state_->loop.context(), address, self.port(port)));
  } catch (const std::system_error& error) {
    throw MachineFailure(self.name() + " cannot listen on " + address + " port " +
                         std::to_string(self.port(port)) + ": " + error.code().message());
  }
}

Subscription Network::serve(const std::string& service, Acceptor accept) {
  auto acceptor = std::make_shared<Acceptor>(std::move(accept));
  state_->services[service] = acceptor;
  return acceptor;
}

std::unique_ptr<Link> Network::dial(const Node& node, const std::string& service,
                                    LinkHandlers handlers, Port port) {
  auto link = std::make_unique<DialledLink>(state_->loop, state_->connections, node, port, service);
  link->set_handlers(std::move(handlers));
  if (const auto postponement = state_->postponed[service].lock()) {
    postponement->starters.push_back(link->starter());
  } else {
    link->starter()();
  }
  return link;
}

Subscription Network::put_off(const std::string& service) {
  auto postponement = std::make_shared<Postponement>(state_->loop);
  state_->postponed[service] = postponement;
  return postponement;
}

void Network::set_cut(bool cut) { state_->connections.set_cut(cut); }

bool Network::is_cut() const { return state_->connections.is_cut(); }

void Network::stand_aside(bool aside) { state_->connections.stand_aside(aside); }

bool Network::is_aside() const { return state_->connections.is_aside(); }

Traffic Network::traffic() const { return state_->connections.traffic(); }

}  // namespace layercast::inline net
