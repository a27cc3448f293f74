#include "cluster/store/ledger_quorum.h"

#include <gtest/gtest.h>

#include <future>

#include "cluster/store/member/ledger_service.h"
#include "support/test_cluster.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;

// Its old machine takes connections, and never answers.
struct MovedMember {
  MovedMember(TestCluster& cluster, const std::string& name) : node(cluster, name) {
    const Node& self = node.context.self;
    self.note_location({"127.0.0.2", self.first_port});
    old_machine.listen(self.latest());
  }

  void tell_of_the_move() const { node.context.self.note_location(node.context.self.location()); }

  TestNode node;
  LedgerService service{node.context,
                        [](const Digests& /*records*/, const auto& reply) { reply(true); }};
  Loop never_run;
  Network old_machine{never_run, node.context.keys};
};

TEST(LedgerQuorum, DoesNotWaitOutAHandshakeWithMembersThatHaveMoved) {
  TestCluster cluster;
  const MovedMember first(cluster, "store-1");
  const MovedMember second(cluster, "store-2");
  LedgerQuorum quorum(cluster.layout(), cluster.directory.keys_of("tower-1"));
  const Records records{{"key", "value"}};
  ASSERT_FALSE(quorum.confirm(records, 100ms));

  first.tell_of_the_move();
  second.tell_of_the_move();
  std::future<bool> confirmed = std::async(std::launch::async, [&] {
    const bool answer = quorum.confirm(records, 3 * kLinkTimeout);  // A handshake gets four.
    cluster.loop.post([&] { cluster.loop.stop(); });
    return answer;
  });
  cluster.loop.run();
  EXPECT_TRUE(confirmed.get());
}

}  // namespace
}  // namespace layercast
