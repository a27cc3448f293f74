// Whose keys each of a member's ports and services takes.
#include <gmock/gmock.h>
#include <httplib.h>

#include <set>

#include "cluster/store/store_cluster.h"
#include "results/format/compression.h"

namespace layercast {
namespace {

using Names = std::set<std::string>;

class StoreRoles : public testing::Test {
 protected:
  StoreRoles() { store.start_all(); }

  Names admitted(const std::function<bool(const Keys&)>& is_answered) {
    Names names;
    for (const char* name : {kOperator, "store-2", "tower-1", "host-1", "collector-1"}) {
      if (is_answered(store.keys(name))) names.insert(name);
    }
    return names;
  }

  Names admitted_to(Port port) {
    return admitted([&](const Keys& keys) {
      httplib::SSLClient client(member.address, member.port(port), keys.certificate,
                                keys.private_key);
      client.set_ca_cert_path(keys.authority);
      client.set_read_timeout(kPatience);
      return static_cast<bool>(client.Get("/version"));
    });
  }

  Names admitted_to(const std::string& service, const std::string& question) {
    return admitted([&](const Keys& keys) {
      Network network(store.loop(), keys);
      const auto refusals = [&] { return store.counter(0, "store_links_refused_total"); };
      const double before = refusals();
      bool answered = false;
      std::unique_ptr<Link> link;
      link = network.dial(member, service,
                          {.opened = [&] { link->send(question); },
                           .received = [&](std::string_view /*answer*/) { answered = true; }});
      EXPECT_TRUE(
          store.loop().run_until([&] { return answered || refusals() > before; }, kPatience));
      return answered;
    });
  }

  StoreCluster store;
  const Node& member = store.node(0);
};

TEST_F(StoreRoles, EachPortAndServiceAnswersItsOwnRolesAlone) {
  EXPECT_EQ(admitted_to(Port::kEtcdClient), (Names{kOperator, "store-2"}));
  EXPECT_EQ(admitted_to(Port::kEtcdPeer), (Names{"store-2"}));
  EXPECT_EQ(admitted_to(kLedgerService, serialize(LedgerRequest{.number = 1})),
            (Names{kOperator, "tower-1"}));
  EXPECT_EQ(admitted_to("store", "hello"), (Names{"store-2"}));
}

// KA32.
TEST_F(StoreRoles, ATowerCanAddPlansAndChangeNothing) {
  const Keys keys = store.keys("tower-1");
  const Network network(store.loop(), keys);
  StoreClient tower(store.layout(), keys, &network);
  const auto commit = [&](std::uint32_t segment, std::uint64_t proposer) {
    return store.await(
        [&] { return tower.commit(0, proposal(segment, proposer), kPatience).seed; });
  };
  ASSERT_EQ(commit(0, kFirst), kFirst);

  const std::string key = plan_key(1, 0);
  const std::string rival = compress(serialize(proposal(0, kRival)));
  const Transaction sound{
      .absent = {only(key), marks_over(key)}, .present = {kOpenKey}, .puts = {{key, rival}}};
  const auto is_refused = [&](const std::function<void(Transaction&)>& change) {
    Transaction transaction = sound;
    change(transaction);
    Network own(store.loop(), keys);
    std::optional<LedgerReply> reply;
    std::unique_ptr<Link> link;
    const LedgerRequest request{.transaction = transaction, .patience = kPatience};
    link =
        own.dial(member, kLedgerService,
                 {.opened = [&] { link->send(serialize(request)); },
                  .received = [&](std::string_view bytes) { reply = parse_ledger_reply(bytes); }});
    EXPECT_TRUE(store.loop().run_until([&] { return reply.has_value(); }, kPatience));
    return reply && reply->failure.ends_with("a tower may only read, and add plans");
  };
  EXPECT_FALSE(is_refused([](Transaction& /*unchanged*/) {}));
  EXPECT_TRUE(is_refused([&](Transaction& one) { one.absent = {marks_over(key)}; }));
  EXPECT_TRUE(is_refused([&](Transaction& one) { one.absent = {only(key)}; }));
  EXPECT_TRUE(is_refused([&](Transaction& one) { one.present = {}; }));
  EXPECT_TRUE(is_refused([&](Transaction& one) { one.puts[key] = kUndecided; }));
  EXPECT_TRUE(is_refused([&](Transaction& one) { one = {.deletes = {only(key)}}; }));
  for (const std::string& other : {plan_key(1, 1), run_key(9), deletion_key({.id = 1})}) {
    EXPECT_TRUE(is_refused([&](Transaction& one) {
      one.absent = {only(other), marks_over(other)};
      one.puts = {{other, rival}};
    })) << other;
  }
  EXPECT_EQ(commit(0, kRival), kFirst);

  store.crash(0);
  EXPECT_EQ(commit(1, kRival), kRival);
}

TEST_F(StoreRoles, AClientTakesNoOtherNodeAtTheAddressForTheMember) {
  Node second_at_the_firsts_ports = store.node(1);
  second_at_the_firsts_ports.first_port = member.first_port;
  EtcdGateway etcd(second_at_the_firsts_ports, store.keys());
  EXPECT_THROW(etcd.status(), EtcdFailure);
}

}  // namespace
}  // namespace layercast
