// A pipe, a socket or a file that is read or written without holding up the loop.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "cluster/net/loop.h"
#include "core/base/bytes.h"
#include "core/base/files.h"
#include "live/net/udp_url.h"
#include "os/clock.h"

namespace layercast::inline live {

struct Datagram {
  ByteView bytes;
  Instant arrived;  // By the kernel, however long it then lay in the socket.
};

class BytePort {
 public:
  // Errors call it by `name`. The loop must not run once the port is gone.
  BytePort(Loop& loop, const Descriptor& descriptor, std::string name);
  // Whoever shares the descriptor finds it as it was.
  ~BytePort();

  // For a socket of listen_to(). It goes on with a new one if its interface is made anew.
  void keep_listening(Loop& loop, UdpUrl url);

  // Each calls back once. A file is always ready.
  void when_readable(Loop::Callback callback);
  void when_writable(Loop::Callback callback);

  // Nothing if it would have to wait. Empty at the end, and for an empty datagram. The bytes last
  // until the next read.
  std::optional<ByteView> read();
  // The same for a socket, once it has been told to date what comes.
  void date_arrivals();
  std::optional<Datagram> read_datagram();
  // How many it took, which may be none. Nothing if the reader has gone.
  std::optional<std::size_t> write(ByteView bytes);

 private:
  struct Watch;

  std::string name_;
  int flags_;
  std::unique_ptr<Watch> watch_;
  Bytes buffer_;
  Instant last_empty_;
  bool dates_arrivals_ = false;
  Loop::Callback on_readable_;
  Subscription listening_;
};

}  // namespace layercast::inline live
