#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <httplib.h>

#include <fstream>

#include "cluster/node/data_directory.h"
#include "cluster/node/metrics_page.h"
#include "support/test_cluster.h"

namespace layercast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class DataDirectory : public testing::Test {
 protected:
  Descriptor claim(const TestCluster& of, const std::string& name) {
    return claim_data_directory(path, of.layout(), of.node(name));
  }

  TestCluster cluster;
  Path path = cluster.root / "data";
};

TEST_F(DataDirectory, ServesOneProcessAtATime) {
  Descriptor first = claim(cluster, "host-1");
  EXPECT_THROW(claim(cluster, "host-1"), MachineFailure);
  first = Descriptor();
  EXPECT_TRUE(claim(cluster, "host-1"));
}

TEST_F(DataDirectory, IsRefusedToAnotherNodeOrCluster) {
  claim(cluster, "host-1");
  EXPECT_THAT([&] { claim(cluster, "tower-1"); }, ThrowsMessage<BadInput>(HasSubstr("host-1")));
  EXPECT_THAT([&] { claim(TestCluster(), "host-1"); },
              ThrowsMessage<BadInput>(HasSubstr("another cluster")));
}

TEST_F(DataDirectory, IsRefusedInANewerFormat) {
  make_directory(path);
  write_file(path / "node.json", R"({"format": 9})");
  write_file(path / "ledger.db", "a newer ledger");
  EXPECT_THAT([&] { claim(cluster, "store-1"); }, ThrowsMessage<BadInput>(HasSubstr("newer")));
  EXPECT_EQ(read_file(path / "node.json"), R"({"format": 9})");
  EXPECT_EQ(read_file(path / "ledger.db"), "a newer ledger");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(path), {}), 2);
}

TEST_F(DataDirectory, AFlippedBitInALabelIsMendedAndLetsNoOtherNodeIn) {
  claim(cluster, "host-1");
  const std::string label = read_file(path / "node.json");
  for (const char* name : {"node.json", "node-copy.json"}) {
    for (std::size_t byte = 0; byte < label.size(); ++byte) {
      std::string damaged = label;
      damaged[byte] ^= static_cast<char>(1 << byte % 8);
      std::ofstream(path / name) << damaged;
      ASSERT_THROW(claim(cluster, "tower-1"), BadInput) << damaged;
      ASSERT_TRUE(claim(cluster, "host-1")) << damaged;
      ASSERT_THAT(read_file(path / name), testing::StartsWith(label.substr(0, label.size() - 1)));
    }
  }
}

TEST_F(DataDirectory, IsRefusedIfNoLabelCanTellItsOwner) {
  claim(cluster, "host-1");
  for (const char* name : {"node.json", "node-copy.json"}) write_file(path / name, "scribble");
  EXPECT_THAT([&] { claim(cluster, "host-1"); }, ThrowsMessage<BadInput>(HasSubstr("damaged")));
}

TEST_F(DataDirectory, KeepsItsFilesOnceItsDamagedLabelsAreDeletedAsAdvised) {
  claim(cluster, "tower-1");
  for (const char* name : {"node.json", "node-copy.json", "run.json"}) write_file(path / name, "?");
  EXPECT_THAT([&] { claim(cluster, "tower-1"); }, ThrowsMessage<BadInput>(HasSubstr("delete")));
  for (const char* name : {"node.json", "node-copy.json"}) remove(path / name);
  EXPECT_TRUE(claim(cluster, "tower-1"));
  EXPECT_EQ(read_file(path / "run.json"), "?");
}

TEST_F(DataDirectory, IsRefusedIfItHasNoLabelAndFilesThatTheNodeWouldDelete) {
  for (const char* name : {"etcd", "run.json"}) {
    make_directory(path / name);
    EXPECT_THAT([&] { claim(cluster, "store-1"); }, ThrowsMessage<BadInput>(HasSubstr(name)));
    remove(path / name);
  }
  make_directory(path / "lost+found");
  EXPECT_TRUE(claim(cluster, "store-1"));
}

TEST(MetricsPage, ShowsARolesCountersBesideTheCommonOnes) {
  TestCluster cluster;
  TestNode node(cluster, "host-1");
  node.metrics.counter("drops_total", "Drops.").Increment(2);
  node.metrics.counter("drops_total", "Drops.").Increment();
  const MetricsPage page(node.context);

  const auto answer =
      httplib::Client("127.0.0.1", node.context.self.port(Port::kMetrics)).Get("/metrics");
  ASSERT_TRUE(answer);
  EXPECT_THAT(answer->body, HasSubstr("layercast_drops_total 3"));
  EXPECT_THAT(answer->body, HasSubstr("layercast_sent_bytes_total 0"));
}

}  // namespace
}  // namespace layercast
