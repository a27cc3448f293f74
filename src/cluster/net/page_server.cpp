#include "cluster/net/page_server.h"

#include <fmt/core.h>
#include <strings.h>

#include <algorithm>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <asio/read_until.hpp>
#include <asio/ssl.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <asio/write.hpp>
#include <list>
#include <sstream>
#include <thread>

#include "cluster/net/endpoints.h"
#include "cluster/net/tls.h"
#include "core/base/error.h"

namespace layercast::inline net {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;

constexpr auto kTimeToAsk = 10s;
constexpr auto kTimeToListen = 60s;
constexpr auto kLongestStandstill = 20s;
constexpr auto kAcceptRetry = 100ms;

struct RequestHead {
  std::string method;
  PageRequest request;
};

// RFC 9112, sections 3 and 5.
RequestHead parse_head(const std::string& text) {
  RequestHead head;
  std::istringstream lines(text);
  std::string target;
  lines >> head.method >> target;
  head.request.path = target.substr(0, target.find('?'));
  constexpr std::string_view kHost = "Host:";
  for (std::string line; std::getline(lines, line);) {
    if (strncasecmp(line.c_str(), kHost.data(), kHost.size()) != 0) continue;
    std::istringstream(line.substr(kHost.size())) >> head.request.host;
  }
  return head;
}

std::string answer_text(const RequestHead& head, const PageServer::Answerer& answerer) {
  PageAnswer answer{.status = PageAnswer::kBadRequest};
  try {
    if (head.method == "GET" || head.method == "HEAD") answer = answerer(head.request);
  } catch (const std::exception& error) {
    answer = {.status = PageAnswer::kUnavailable, .body = error.what()};
  }
  std::string text = fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n",
      answer.status, answer.status == PageAnswer::kOk ? "OK" : "Refused", answer.type,
      answer.body.size());
  for (const auto& [name, value] : answer.headers) text += fmt::format("{}: {}\r\n", name, value);
  return text + "\r\n" + (head.method == "HEAD" ? "" : answer.body);
}

}  // namespace

bool names_loopback(const std::string& host) {
  const std::string name =
      host.starts_with('[') ? host.substr(1, host.find(']') - 1) : host.substr(0, host.find(':'));
  std::error_code no_address;
  return name == "localhost" || asio::ip::make_address(name, no_address).is_loopback();
}

class PageServer::State {
 public:
  State(const Place& place, std::size_t threads, Answerer answer)
      : is_secure_(place.keys.has_value()),
        audience_(place.audience),
        answer_(std::move(answer)),
        answerers_(threads) {
    if (place.keys) use_cluster_keys(tls_.native_handle(), *place.keys);
    acceptor_ = listen_on(context_, place.address, place.port, place.reuse_port);
    port_ = acceptor_.local_endpoint().port();
    accept();
    thread_ = std::thread([this] { context_.run(); });
  }

  ~State() {
    context_.stop();
    thread_.join();
    answerers_.stop();
    answerers_.join();
  }

  std::uint16_t port() const { return port_; }

 private:
  struct Visit {
    asio::ssl::stream<tcp::socket> stream;
    asio::steady_timer limit;
    asio::ip::address from;
    std::string text;  // The request, and then the answer.
    bool is_being_answered = false;
    std::chrono::steady_clock::time_point moves_until{};  // For an audience.

    bool is_served() const {
      return is_being_answered || std::chrono::steady_clock::now() < moves_until;
    }
  };
  using Visitor = std::shared_ptr<Visit>;

  void accept() {
    acceptor_.async_accept([this](const std::error_code& error, tcp::socket socket) {
      if (error) {  // Such as too many open files, which may pass.
        retry_.expires_after(kAcceptRetry);
        retry_.async_wait([this](const std::error_code& /*never*/) { accept(); });
        return;
      }
      if (make_room()) welcome(std::move(socket));
      accept();
    });
  }

  bool make_room() {
    if (visitors_.size() < audience_.value_or(kMostConnections)) return true;
    std::map<asio::ip::address, std::size_t> open;
    for (const Visitor& visitor : visitors_) ++open[visitor->from];
    const auto crowding = [&open](const Visitor& visitor) -> std::size_t {
      return visitor->is_served() ? 0 : open.at(visitor->from);
    };
    const Visitor oldest = *std::ranges::max_element(visitors_, {}, crowding);
    if (oldest->is_served()) return false;
    dismiss(oldest);
    return true;
  }

  void dismiss(const Visitor& visitor) {
    std::error_code ignored;
    visitor->stream.next_layer().close(ignored);
    visitor->limit.cancel();
    visitors_.remove(visitor);
  }

  void dismiss_after(const Visitor& visitor, std::chrono::seconds time) {
    visitor->limit.expires_after(time);
    visitor->limit.async_wait([this, visitor](const std::error_code& cancelled) {
      if (!cancelled && !visitor->is_being_answered) dismiss(visitor);
    });
  }

  // A handler that goes on with `step`, unless the visit has failed or ended.
  auto then(const Visitor& visitor, void (State::*step)(const Visitor&)) {
    return [this, visitor, step](const std::error_code& error, auto... /*bytes*/) {
      const bool goes_on = !error && visitor->stream.next_layer().is_open();
      (this->*(goes_on ? step : &State::dismiss))(visitor);
    };
  }

  template <typename Use>
  void with_stream(const Visitor& visitor, Use use) const {
    is_secure_ ? use(visitor->stream) : use(visitor->stream.next_layer());
  }

  void welcome(tcp::socket socket) {
    const Visitor visitor = visitors_.emplace_back(
        std::make_shared<Visit>(Visit{{std::move(socket), tls_}, asio::steady_timer(context_)}));
    std::error_code gone;
    visitor->from = visitor->stream.next_layer().remote_endpoint(gone).address();
    dismiss_after(visitor, kTimeToAsk);
    if (!is_secure_) return read(visitor);
    visitor->stream.async_handshake(asio::ssl::stream_base::server, then(visitor, &State::read));
  }

  void read(const Visitor& visitor) {
    with_stream(visitor, [&](auto& stream) {
      asio::async_read_until(stream, asio::dynamic_buffer(visitor->text, kMostRequestBytes),
                             "\r\n\r\n", then(visitor, &State::answer));
    });
  }

  void answer(const Visitor& visitor) {
    visitor->is_being_answered = true;
    // It is handed back whole, so that only the server's own thread ever lets go of it.
    asio::post(answerers_, [this, asking = visitor]() mutable {
      asking->text = answer_text(parse_head(asking->text), answer_);
      asio::post(context_, [this, answered = std::move(asking)] { write(answered); });
    });
  }

  void write(const Visitor& visitor) {
    visitor->is_being_answered = false;
    dismiss_after(visitor, kTimeToListen);
    with_stream(visitor, [&](auto& stream) {
      const auto note_progress = [this, visitor](const std::error_code& error, std::size_t bytes) {
        if (audience_ && !error) {
          visitor->moves_until = std::chrono::steady_clock::now() + kLongestStandstill;
          dismiss_after(visitor, kTimeToListen);
        }
        return asio::transfer_all()(error, bytes);
      };
      asio::async_write(stream, asio::buffer(visitor->text), note_progress,
                        then(visitor, &State::part));
    });
  }

  void part(const Visitor& visitor) {
    if (!is_secure_) return dismiss(visitor);
    visitor->stream.async_shutdown(then(visitor, &State::dismiss));
  }

  const bool is_secure_;
  const std::optional<std::size_t> audience_;
  const Answerer answer_;
  asio::ssl::context tls_{asio::ssl::context::tls_server};
  asio::io_context context_;
  tcp::acceptor acceptor_{context_};
  asio::steady_timer retry_{context_};
  std::list<Visitor> visitors_;  // The oldest first.
  std::uint16_t port_ = 0;
  asio::thread_pool answerers_;
  std::thread thread_;
};

PageServer::PageServer(const Place& place, std::size_t threads, Answerer answer) {
  try {
    state_ = std::make_unique<State>(place, threads, std::move(answer));
  } catch (const std::system_error& error) {
    throw MachineFailure(fmt::format("cannot serve pages on {} port {}: {}", place.address,
                                     place.port, error.code().message()));
  }
}

PageServer::~PageServer() = default;

std::uint16_t PageServer::port() const { return state_->port(); }

}  // namespace layercast::inline net
