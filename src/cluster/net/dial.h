// Gets a TCP connection to an address, soon after the way there lets one through.
//
// The kernel repeats an unanswered SYN only after a second, which would nearly double a short cut.
// But a way that loses packets and one that is slow are silent alike. So the first attempt stands,
// for a slow way, while one quick attempt after another is made beside it.
#pragma once

#include <asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <string>
#include <utility>

#include "cluster/net/endpoints.h"
#include "cluster/net/loop.h"

namespace layercast::inline net {

// What quick attempts get once a dial has gone on for a while. The first ones get less, and those
// of a long outage more.
inline constexpr Duration kQuickDial = std::chrono::milliseconds(150);

class Dial {
 public:
  // The socket has the eager timer of os/tcp.h. It is closed if the dial was refused.
  using Done = std::function<void(asio::ip::tcp::socket socket)>;

  // An address and a port. It is asked for each attempt, since the other end may move.
  using Target = std::function<std::pair<std::string, std::uint16_t>()>;

  // It goes on until it is destroyed, or the loop calls `done`, which may destroy it. The other end
  // has been wanted `since` then.
  Dial(Loop& loop, AddressBook& addresses, Target target, Instant since, Done done);
  Dial(const Dial&) = delete;
  Dial& operator=(const Dial&) = delete;

  // Once it is done: the machine took the connection, or said that nothing listens there.
  bool was_answered() const { return was_answered_; }

 private:
  // Handlers hold it weakly, so dropping it ends the attempt.
  using SharedSocket = std::shared_ptr<asio::ip::tcp::socket>;

  void begin(SharedSocket& attempt);
  void connect(const SharedSocket& attempt, const AddressBook::Endpoints& endpoints);
  void try_again();
  void answered(const SharedSocket& attempt);
  void finish(asio::ip::tcp::socket socket);

  Loop& loop_;
  AddressBook& addresses_;
  const Target target_;
  const Instant since_;
  Done done_;
  SharedSocket first_;
  SharedSocket quick_;
  bool first_is_spare_ = false;  // It is connected, and is taken if one more quick attempt fails.
  bool was_answered_ = false;
  Subscription timer_;
};

}  // namespace layercast::inline net
