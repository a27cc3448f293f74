// Whose keys each of a member's ports and services takes.
#include <gmock/gmock.h>
#include <httplib.h>

#include <set>

#include "cluster/store/store_cluster.h"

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
  EXPECT_EQ(admitted_to(Port::kEtcdClient), (Names{kOperator, "store-2", "tower-1"}));
  EXPECT_EQ(admitted_to(Port::kEtcdPeer), (Names{"store-2"}));
  EXPECT_EQ(admitted_to(kLedgerService, serialize(LedgerRequest{.number = 1})),
            (Names{kOperator, "tower-1"}));
  EXPECT_EQ(admitted_to("store", "hello"), (Names{"store-2"}));
}

TEST_F(StoreRoles, AClientTakesNoOtherNodeAtTheAddressForTheMember) {
  Node second_at_the_firsts_ports = store.node(1);
  second_at_the_firsts_ports.first_port = member.first_port;
  EtcdGateway etcd(second_at_the_firsts_ports, store.keys());
  EXPECT_THROW(etcd.status(), EtcdFailure);
}

}  // namespace
}  // namespace layercast
