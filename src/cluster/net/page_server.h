// A server of pages over HTTP, for callers that nobody trusts. It takes only GET and HEAD, one
// request to a connection, and never reads a body. The size of a request, the time of a connection
// and their number are all bounded, and no caller waits for a slow one.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "cluster/layout/layout.h"

namespace layercast::inline net {

struct PageRequest {
  std::string path;  // Without its query.
  std::string host;  // The header.
};

// Of an address or a Host header, with or without a port. Another site's page could reach a
// loopback port through a name that it points here, so a server on loopback should ask this.
bool names_loopback(const std::string& host);

struct PageAnswer {
  static constexpr int kOk = 200;
  static constexpr int kBadRequest = 400;
  static constexpr int kForbidden = 403;
  static constexpr int kNotFound = 404;
  static constexpr int kUnavailable = 503;

  int status = kOk;
  std::string type = "text/plain; charset=utf-8";
  std::string body;
  std::map<std::string, std::string> headers;
};

class PageServer {
 public:
  // One more pushes out the oldest of the address with the most, unless it is being answered.
  static constexpr std::size_t kMostConnections = 64;
  static constexpr std::size_t kMostRequestBytes = 64 << 10;

  struct Place {
    std::string address;
    std::uint16_t port = 0;  // 0: any that is free.
    // With these, it speaks mutual TLS.
    std::optional<Keys> keys;
    bool reuse_port = false;  // SO_REUSEPORT.
    // A limit in place of kMostConnections, with which no download that moves is ever cut off.
    std::optional<std::size_t> audience;
  };

  // It may block. What it throws is answered as "unavailable".
  using Answerer = std::function<PageAnswer(const PageRequest& request)>;

  // Calls `answer` from so many threads of its own. Throws MachineFailure if the port is taken.
  PageServer(const Place& place, std::size_t threads, Answerer answer);
  // Waits for the calls of `answer` that have begun, and for no caller.
  ~PageServer();

  std::uint16_t port() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace layercast::inline net
