#include "cluster/net/page_server.h"

#include <gmock/gmock.h>

#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <list>
#include <stdexcept>

namespace layercast {
namespace {

using asio::ip::tcp;
using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kGet = "GET /page?query HTTP/1.1\r\nhOsT:  here:1\r\n\r\n";

class Pages : public testing::Test {
 protected:
  static PageAnswer echo(const PageRequest& request) {
    if (request.path == "/broken") throw std::runtime_error("out of order");
    return {.body = request.path + " at " + request.host};
  }

  tcp::socket call(std::string_view words = "") {
    tcp::socket socket(context);
    socket.connect({asio::ip::address_v4::loopback(), server->port()});
    asio::write(socket, asio::buffer(words));
    return socket;
  }

  // All that comes until the server hangs up.
  static std::string heard(tcp::socket socket) {
    std::string text;
    std::error_code hung_up;
    asio::read(socket, asio::dynamic_buffer(text), hung_up);
    return text;
  }

  asio::io_context context;
  std::optional<PageServer> server{std::in_place, PageServer::Place{"127.0.0.1"}, 1, echo};
};

TEST_F(Pages, AnswersGetAndHead) {
  EXPECT_THAT(heard(call(kGet)), AllOf(StartsWith("HTTP/1.1 200 "), EndsWith("/page at here:1")));
  EXPECT_THAT(heard(call("HEAD /page HTTP/1.1\r\n\r\n")),
              AllOf(HasSubstr("Content-Length: 9\r\n"), EndsWith("\r\n\r\n")));
  EXPECT_THAT(heard(call("GET /broken HTTP/1.1\r\n\r\n")),
              AllOf(StartsWith("HTTP/1.1 503 "), EndsWith("out of order")));
}

TEST_F(Pages, WaitsForNoBody) {
  EXPECT_THAT(heard(call("POST / HTTP/1.1\r\nContent-Length: 9000000000\r\n\r\n")),
              StartsWith("HTTP/1.1 400 "));
  EXPECT_THAT(heard(call("GET / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n")),
              StartsWith("HTTP/1.1 200 "));
}

TEST_F(Pages, HangsUpOnARequestWithoutEnd) {
  constexpr std::size_t kMoreThanAnyKernelHolds = 256 << 20;
  for (const std::string_view piece : {"aaaaaaaa", "A: bcd\r\n"}) {
    std::string words;
    while (words.size() < PageServer::kMostRequestBytes) words += piece;
    tcp::socket socket = call("GET / HTTP/1.1\r\n");
    std::error_code hung_up;
    for (std::size_t sent = 0; !hung_up && sent < kMoreThanAnyKernelHolds;) {
      sent += asio::write(socket, asio::buffer(words), hung_up);
    }
    EXPECT_TRUE(hung_up) << piece;
  }
}

TEST_F(Pages, SilentCallersKeepNobodyOutAndDoNotHoldUpTheEnd) {
  std::list<tcp::socket> silent;
  while (silent.size() < 2 * PageServer::kMostConnections) silent.push_back(call("GET /"));
  EXPECT_THAT(heard(call(kGet)), StartsWith("HTTP/1.1 200 "));
  server.reset();
  for (tcp::socket& socket : silent) EXPECT_EQ(heard(std::move(socket)), "");
}

TEST_F(Pages, ManyCallersOfOneAddressPushOutNoneOfAnother) {
  tcp::socket slow(context, tcp::endpoint(asio::ip::make_address("127.0.0.2"), 0));
  slow.connect({asio::ip::address_v4::loopback(), server->port()});
  std::list<tcp::socket> silent;
  while (silent.size() < 2 * PageServer::kMostConnections) silent.push_back(call("GET /"));
  EXPECT_THAT(heard(call(kGet)), StartsWith("HTTP/1.1 200 "));
  asio::write(slow, asio::buffer(kGet));
  EXPECT_THAT(heard(std::move(slow)), StartsWith("HTTP/1.1 200 "));
}

TEST_F(Pages, NoNewcomerCutsOffTheDownloadOfAnAudience) {
  constexpr std::size_t kBytes = 32 << 20;  // More than the sockets hold.
  server.emplace(PageServer::Place{.address = "127.0.0.1", .audience = 1}, 1,
                 [](const PageRequest&) { return PageAnswer{.body = std::string(kBytes, 'x')}; });
  tcp::socket viewer = call(kGet);
  viewer.wait(tcp::socket::wait_read);
  EXPECT_EQ(heard(call()), "");
  EXPECT_GT(heard(std::move(viewer)).size(), kBytes);
}

TEST_F(Pages, SaysThatItsPortIsTaken) {
  EXPECT_THROW(PageServer({"127.0.0.1", server->port()}, 1, echo), MachineFailure);
}

}  // namespace
}  // namespace layercast
