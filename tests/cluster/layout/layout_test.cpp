#include "cluster/layout/layout.h"

#include <gmock/gmock.h>

#include <set>

#include "cluster/layout/authority.h"
#include "cluster/layout/layout_file.h"
#include "cluster/layout/loopback.h"
#include "cluster/layout/placement.h"
#include "support/temporary_directory.h"

namespace layercast {
namespace {

using std::filesystem::perms;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

Layout venue(std::string_view hosts = "a,b", std::uint32_t port = kDefaultPort) {
  return place_nodes({{RoleKind::kStore, {"a", "10.0.0.2", "fd00::3"}},
                      {RoleKind::kTower, {"a", "b"}},
                      {RoleKind::kHost, split_addresses(hosts)},
                      {RoleKind::kCollector, {"c", "d", "e"}}},
                     port);
}

Layout edited(std::string_view before, std::string_view after) {
  std::string text = to_toml(venue());
  return parse_layout(text.replace(text.find(before), before.size(), after));
}

auto refusal(const std::string& words) { return ThrowsMessage<BadInput>(HasSubstr(words)); }

TEST(Certificates, NameAMachineWithoutItsFinalDot) {
  const TemporaryDirectory folder;
  write_file(folder / "own.pem", Authority(1).issue("store-1", "box.example.").certificate);
  EXPECT_TRUE(is_issued_for(folder / "own.pem", "box.example"));
  EXPECT_TRUE(is_issued_for(folder / "own.pem", "box.example."));
}

TEST(Placement, NodesOfOneAddressGetSuccessivePorts) {
  const Layout layout = venue();
  EXPECT_EQ(layout.find("store-1")->first_port, 7400);
  EXPECT_EQ(layout.find("tower-1")->first_port, 7405);
  EXPECT_EQ(layout.find("host-1")->first_port, 7410);
  EXPECT_EQ(layout.find("tower-2")->first_port, 7400);
  EXPECT_EQ(layout.find("tower-3"), nullptr);
  EXPECT_EQ(layout.with_role(RoleKind::kHost).size(), 2);
}

TEST(Placement, EverySpellingOfAnAddressIsOneMachine) {
  const auto ports_of = [](std::string_view hosts) {
    std::vector<int> ports;
    for (const Node& host : venue(hosts).with_role(RoleKind::kHost))
      ports.push_back(host.first_port);
    return ports;
  };
  for (const char* hosts :
       {"localhost,127.0.0.1,::1", "LocalHost.,0:0::1,::ffff:127.0.0.1",
        "box.example,Box.Example,box.example.", "fd00::9,FD00:0::9,fd00::0009"}) {
    EXPECT_THAT(ports_of(hosts), ElementsAre(7400, 7405, 7410)) << hosts;
  }
  EXPECT_THAT([] { edited("\"e\"", "\"D.\""); },
              refusal("collector-2 and collector-3 share ports"));
}

TEST(Placement, ANodeThatListensEverywhereSharesNoPortWithOneOnLoopback) {
  for (const Node& node : venue("127.0.0.1,127.0.0.1,127.0.0.2").nodes) {
    EXPECT_EQ(node.first_port < 7410, node.role == RoleKind::kHost) << node.name();
  }
}

TEST(Placement, ReadsAHostsFileAsPeopleSaveIt) {
  EXPECT_THAT(split_addresses("\xEF\xBB\xBF# rack 1\r\na\r\n\r\nb, c # spare\nd"),
              ElementsAre("a", "b", "c", "d"));
}

TEST(Placement, AHostsFileHasNoHeadingAndNoRule) {
  const TemporaryDirectory folder;
  const auto read = [&](const std::string& text) {
    write_file(folder / "hosts.txt", text);
    return read_addresses(folder / "hosts.txt");
  };
  for (const std::string heading :
       {"address", "Hostname", "IP", "private_ip", "ip-address", "hosts"})
    EXPECT_THAT([&] { read("# rack\n" + heading + "\na\n"); },
                refusal("line 2: \"" + heading + "\" may be a heading"));
  EXPECT_THAT([&] { read("a\n---\nb\n"); }, refusal("line 2: \"---\" is no address"));
  EXPECT_THAT(read("host1\nserver\n::1\n"), ElementsAre("host1", "server", "::1"));
}

TEST(Placement, RefusesWhatCannotBeACluster) {
  EXPECT_THAT([] { venue(""); }, refusal("needs 1 to 20000 hosts, not 0"));
  EXPECT_THAT([] { venue("a:80"); }, refusal("the address of host-1"));
  EXPECT_THAT([] { venue("10.0.0.256"); }, refusal("the address of host-1"));
  EXPECT_THAT([] { venue("a", 65525); }, refusal("the port of host-1"));
  EXPECT_THAT([] { venue("a", 70000); }, refusal("the port of store-1"));
}

TEST(Node, AtALoopbackAddressListensThereAlone) {
  EXPECT_EQ(listen_address({.address = "127.0.0.7"}), "127.0.0.7");
  EXPECT_EQ(listen_address({.address = "localhost"}), "127.0.0.1");
  EXPECT_EQ(listen_address({.address = "::1"}), "::1");
  EXPECT_EQ(listen_address({.address = "192.0.2.3"}), "0.0.0.0");
  // Which of the two depends on whether the kernel has IPv6.
  EXPECT_THAT(listen_address({.address = "127.example.org"}), testing::AnyOf("::", "0.0.0.0"));
  EXPECT_EQ(listen_address({.address = "fd00::3"}), "::");
}

TEST(LayoutFile, FollowsAnEdit) {
  EXPECT_EQ(edited("\"e\"", "\"elsewhere\"").find("collector-3")->address, "elsewhere");
}

TEST(LayoutFile, NamesTheCauseOfABadEdit) {
  EXPECT_THAT([] { edited("port = 7400", "prot = 7400"); }, refusal("line 9: unknown key `prot`"));
  EXPECT_THAT([] { edited("port = 7400", "port = 74000"); }, refusal("line 9: `port` must be"));
  EXPECT_THAT([] { edited("port = 7400", "port = 7e40"); }, refusal("line 9: `port` must be"));
  EXPECT_THAT([] { edited("7405", "7404"); }, refusal("store-1 and tower-1 share ports on a"));
  EXPECT_THAT([] { edited("{ address", "# { address"); }, refusal("needs 3 stores, not 2"));
  EXPECT_THAT([] { edited("format = 1", "format = 2"); }, refusal("newer"));
  EXPECT_THAT([] { edited("towers = [", "towers = "); }, refusal("line 14"));
}

TEST(ClusterDirectory, OpensAsItWasCreatedAndIsNeverOverwritten) {
  const TemporaryDirectory directory;
  const Layout layout = venue();
  ClusterDirectory::create(directory / "cluster", layout);
  EXPECT_THAT([&] { ClusterDirectory::create(directory / "cluster", venue()); },
              refusal("already holds a cluster"));
  EXPECT_EQ(ClusterDirectory::open(directory / "cluster").layout(), layout);
  EXPECT_THAT([&] { ClusterDirectory::open(directory.path()); }, refusal("cluster.toml"));
}

TEST(ClusterDirectory, KeysAreReadableByTheirOwnerAlone) {
  const TemporaryDirectory directory;
  const Path key =
      ClusterDirectory::create(directory.path(), venue()).keys_of("host-2").private_key;
  EXPECT_EQ(status(key).permissions(), perms::owner_read | perms::owner_write);
  EXPECT_EQ(status(key.parent_path()).permissions(), perms::owner_all);
  EXPECT_EQ(status(key.parent_path().parent_path()).permissions(), perms::owner_all);
}

TEST(ClusterDirectory, AMachineNeedsOnlyItsOwnKeys) {
  const TemporaryDirectory directory;
  ClusterDirectory::create(directory.path(), venue());
  remove_all(directory / "keys/tower-1");
  const ClusterDirectory cluster = ClusterDirectory::open(directory.path());
  EXPECT_NO_THROW(cluster.keys_of(kOperator));
  EXPECT_THAT([&] { cluster.keys_of("tower-1"); }, refusal("the keys of tower-1"));
}

TEST(ClusterDirectory, ACertificateNamesItsNodesAddress) {
  const TemporaryDirectory directory;
  const ClusterDirectory cluster = ClusterDirectory::create(directory.path(), venue());
  for (const Node& node : cluster.layout().nodes) {
    const Path certificate = cluster.keys_of(node.name()).certificate;
    EXPECT_TRUE(is_issued_for(certificate, node.address)) << node.name();
    EXPECT_FALSE(is_issued_for(certificate, "10.9.9.9")) << node.name();
  }
}

TEST(LoopbackLayout, LivingLayoutsShareNoPort) {
  const LoopbackLayout first(100);
  const LoopbackLayout second(100);
  std::set<std::uint16_t> ports;
  for (const LoopbackLayout* loopback : {&first, &second}) {
    validate(loopback->layout());
    for (const Node& node : loopback->layout().nodes) ports.insert(node.first_port);
  }
  EXPECT_EQ(ports.size(), 2 * 108);
}

TEST(LoopbackLayout, SaysWhenThePortsRunOut) {
  EXPECT_THAT([] { LoopbackLayout{kMaxHosts}; },
              ThrowsMessage<MachineFailure>(HasSubstr("free ports")));
}

TEST(ClusterDirectory, KnowsALaterHostOnlyByItsExactName) {
  const TemporaryDirectory directory;
  const Layout old = ClusterDirectory::create(directory / "cluster", venue()).layout();
  const std::vector<Node> added = ClusterDirectory::add_hosts(directory / "cluster", 2);
  EXPECT_EQ(*ClusterDirectory::open(directory / "cluster").layout().find("host-4"), added.at(1));
  EXPECT_EQ(old.find("host-4"), nullptr);
  EXPECT_EQ(old.certified("host-4")->index, 3);
  EXPECT_EQ(old.certified("host-2"), old.find("host-2"));
  EXPECT_EQ(old.certified("tower-2"), old.find("tower-2"));
  for (const char* name : {"host-0", "host-04", "host-4x", "host-20001", "host-", "tower-3", ""}) {
    EXPECT_EQ(old.certified(name), nullptr) << name;
  }
}

TEST(ClusterDirectory, LetsANodeMoveToWhereAnotherIsListed) {
  const TemporaryDirectory directory;
  ClusterDirectory cluster = ClusterDirectory::create(directory / "cluster", venue());
  const Node& collector = *cluster.layout().find("collector-1");
  const Location left = cluster.layout().find("tower-1")->location();
  cluster.relocate(collector, left);
  EXPECT_EQ(collector.location(), left);
  EXPECT_THROW(cluster.relocate(collector, {"no address", 7400}), BadInput);
}

}  // namespace
}  // namespace layercast
