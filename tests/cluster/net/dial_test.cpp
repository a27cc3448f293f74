#include "cluster/net/dial.h"

#include <gtest/gtest.h>

#include <asio/io_context.hpp>
#include <optional>
#include <thread>

#include "os/tcp.h"
#include "support/test_cluster.h"

namespace layercast {
namespace {

using asio::ip::tcp;

class Dials : public testing::Test {
 protected:
  void start() {
    const auto target = [this] { return std::pair("127.0.0.1", port); };
    dial.emplace(loop, addresses, target, BootClock::now(), [this](tcp::socket socket) {
      dial.reset();
      result = std::move(socket);
    });
  }

  bool connects() {
    EXPECT_TRUE(loop.run_until([this] { return result.has_value(); }, kPatience));
    return result && result->is_open();
  }

  // Until the next accept, as the listener's queue is full.
  void drop_syns() {
    listener.listen(0);
    filler.connect(listener.local_endpoint());
    listener.wait(tcp::acceptor::wait_read);
  }

  Loop loop;
  AddressBook addresses{loop.context()};
  tcp::acceptor listener = listen_on(loop.context(), "127.0.0.1", 0);
  std::uint16_t port = listener.local_endpoint().port();
  tcp::socket filler{loop.context()};
  std::optional<Dial> dial;
  std::optional<tcp::socket> result;
};

TEST_F(Dials, DoNotWaitForTheKernelToRepeatALostSyn) {
  drop_syns();
  start();
  listener.accept();
  ASSERT_TRUE(connects());
  EXPECT_FALSE(has_retransmitted(result->native_handle()));
}

TEST_F(Dials, PreferANewConnectionToOneThatACutHeldUp) {
  drop_syns();
  start();
  listener.accept();
  const tcp::socket held_up = listener.accept();
  ASSERT_TRUE(connects());
  EXPECT_NE(result->local_endpoint(), held_up.remote_endpoint());
}

TEST_F(Dials, MakeOneConnectionThoughTheLoopIsLate) {
  start();
  const tcp::socket first = listener.accept();
  std::this_thread::sleep_for(kQuickDial);
  ASSERT_TRUE(connects());
  EXPECT_EQ(result->local_endpoint(), first.remote_endpoint());
  listener.non_blocking(true);
  EXPECT_THROW(listener.accept(), std::system_error);
}

TEST_F(Dials, EndWhenTheyAreRefused) {
  const tcp::socket deaf(loop.context(), tcp::endpoint(asio::ip::address_v4::loopback(), 0));
  port = deaf.local_endpoint().port();
  start();
  EXPECT_FALSE(connects());
}

}  // namespace
}  // namespace layercast
