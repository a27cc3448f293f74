// Links between nodes: ordered messages over mutual TLS. Only the holders of the cluster's keys
// get a link, if they run the same version, and each end knows the other's name. All of it runs on
// the loop's thread.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "cluster/layout/layout.h"
#include "cluster/net/erasure.h"
#include "cluster/net/loop.h"
#include "cluster/net/traffic.h"

namespace layercast::inline net {

inline constexpr std::size_t kMaxMessageBytes = std::size_t{256} << 20;

// A link that has heard nothing for this long closes. Idle links keep themselves alive.
inline constexpr Duration kLinkTimeout = std::chrono::seconds(3);

// Where any of several nodes will do, one more is dialled this often until a machine answers.
inline constexpr Duration kDialStagger = std::chrono::milliseconds(10);

// Every listener opens links for this service, and says nothing on them.
inline constexpr const char* kProbeService = "probe";

// Never called from within a call to the link, nor after its destruction. A handler may destroy
// its own link. Any may be empty.
struct LinkHandlers {
  std::function<void()> opened;  // Dialled links only: an accepted one starts open.
  std::function<void(std::string_view message)> received;
  std::function<void()> closed;
  // Dialled links only: the node runs another version, so this attempt failed.
  std::function<void(std::string_view reason)> refused;
};

// Destroying a link closes it, and drops what is unsent.
class Link {
 public:
  virtual ~Link() = default;

  virtual void set_handlers(LinkHandlers handlers) = 0;

  // The name in the other end's certificate.
  virtual const std::string& peer() const = 0;
  // Its IP address as this end sees it, and its certificate as PEM text. Empty unless it is open.
  virtual std::string peer_address() const { return {}; }
  virtual std::string peer_certificate() const { return {}; }
  virtual bool is_open() const = 0;
  // When anything last came. Even an idle link brings something once a second. Long ago if closed.
  virtual Instant heard_at() const = 0;
  // For the handler of `closed`: how long nothing had come.
  virtual Duration last_silence() const { return {}; }

  // When the other end's kernel took this connection, which its process may have yet to. While the
  // handshake waits for that process, its kernel is asked again each second, and its latest answer
  // counts. So a slow peer differs from a cut. Long ago while it is being dialled.
  virtual Instant connected_at() const = 0;
  bool is_connected() const { return connected_at() != Instant(); }

  // When the other end's machine last answered a dial, if only to refuse it. Long ago if never.
  virtual Instant machine_answered_at() const { return {}; }

  // From now on this end may be silent for a second and a half.
  virtual void keep_alive_sparingly() = 0;

  // For a link whose latency matters on a lossy network: see os/tcp.h. It lasts until that closes.
  virtual void retransmit_eagerly() {}
  // Its datagrams do not get through, and this end's kernel refuses it BBR.
  virtual bool is_slowed_by_loss() const { return false; }

  // Never waits. A closed link drops the message. Messages sent in one turn of the loop share
  // their system calls.
  virtual void send(std::string_view message) = 0;

  // Sends at once as datagrams, with repairs for those that the path will lose. No loss can stall
  // the message, but it may pass others, and is now and then lost. False, with nothing sent, unless
  // both ends have allowed datagrams, they get through, and the message has at most 200 of them.
  virtual bool send_datagrams(ShardedMessage& message) = 0;

  // It takes one more file descriptor, and asking again does nothing. If a dialled link is asked
  // before it opens, and the listener's end as it is accepted, datagrams are ready for the answer
  // to the dialler's first message.
  virtual void allow_datagrams() = 0;

  // The bytes sent that the kernel has not yet taken.
  virtual std::size_t backlog() const = 0;

  // Closes as if the network had failed, so a dialled link opens anew.
  virtual void drop() = 0;

  // For a link that has fallen silent. A dialled one is dropped as soon as a new dial is answered,
  // and seems silent until then. But if a message comes and dials still get no quick answer, the
  // way has only slowed, and the link goes on with nothing lost.
  virtual void renew() { drop(); }
};

class Network {
 public:
  using Acceptor = std::function<void(std::unique_ptr<Link> link)>;

  // Throws BadInput if the keys are unusable. It must outlive its links.
  Network(Loop& loop, const Keys& keys);
  ~Network();

  // Throws MachineFailure if the port is taken.
  void listen(const Node& self, Port port = Port::kLinks);

  // Hands each link that asks for `service` to `accept`. Links for other services are refused.
  [[nodiscard]] Subscription serve(const std::string& service, Acceptor accept);

  // A link that dials the node, wherever that was last heard to be, until it opens, and again
  // whenever it closes. News of a move ends an attempt at the old address.
  std::unique_ptr<Link> dial(const Node& node, const std::string& service, LinkHandlers handlers,
                             Port port = Port::kLinks);

  // Links to `service` that are made while the subscription lives are first dialled when it ends,
  // so that their handshakes do not hold up more urgent ones. It must not outlive the network.
  [[nodiscard]] Subscription put_off(const std::string& service);

  // While cut, every link is closed and none opens: a scenario's fault.
  void set_cut(bool cut);
  // Any thread may ask.
  bool is_cut() const;

  // While it stands aside for another process of its name, the links that it accepted are closed,
  // and it accepts none. Those that it dials go on, but no registry is told where it is.
  void stand_aside(bool aside);
  bool is_aside() const;
  // Short of that, it can leave its name to any other process that claims it.
  void yield_name(bool yields) { yields_name_ = yields; }
  bool yields_name() const { return yields_name_; }

  Traffic traffic() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
  bool yields_name_ = false;
};

}  // namespace layercast::inline net
