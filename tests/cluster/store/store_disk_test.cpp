#include "cluster/store/store_disk.h"

#include <gmock/gmock.h>

#include "cluster/store/messages.h"
#include "cluster/store/store_cluster.h"

namespace layercast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class EtcdFilesTest : public testing::Test {
 protected:
  EtcdFilesTest() { store.start_all(); }

  Log log_of(StoreCluster::Member member) {
    return read_etcd_directory(StoreDisk(store.disk(member)).etcd_directory());
  }

  StoreCluster store;
};

TEST_F(EtcdFilesTest, GiveWhatEtcdWouldFromTheDatabaseAndTheLogTogether) {
  EtcdGateway etcd = store.gateway(0);
  const std::string large(100'000, 'x');
  for (int key = 0; key < 200; ++key)
    etcd.transact({.puts = {{"many/" + std::to_string(key), "1"}}});
  etcd.transact({.present = {"later"}, .puts = {{"refused", "1"}}});
  etcd.transact({.deletes = {only("many/7")}});
  // A compaction makes etcd write its database, so what follows is in the log alone.
  etcd.compact(etcd.transact({.puts = {{"later", large}}}).revision - 2);
  etcd.transact({.absent = {"later"}, .puts = {{"later", "again"}}});
  etcd.transact({.puts = {{"last", "1"}}, .deletes = {with_prefix("many/1")}});
  Records served = etcd.transact({.reads = {with_prefix("l"), with_prefix("m")}}).records;
  store.crash_all();

  EXPECT_EQ(served.size(), 90);
  EXPECT_TRUE(log_of(0).records == served);
}

TEST_F(EtcdFilesTest, ALogEndsBeforeADamagedRecord) {
  for (const char* key : {"first", "second", "third"})
    store.gateway(0).transact({.puts = {{key, "1"}}});
  store.crash_all();
  const Position whole = log_of(0).position;

  const Path wal = store.disk(0) / "etcd/member/wal/0000000000000000-0000000000000000.wal";
  std::filesystem::resize_file(wal, 1 << 20);
  std::string bytes = read_file(wal);
  bytes[bytes.find("second")] ^= 1;
  write_file(wal, bytes);
  EXPECT_LE(log_of(0).position.index, whole.index - 2);
  EXPECT_TRUE(log_of(0).records.contains("first"));
}

TEST_F(EtcdFilesTest, ALessAdvancedLogNeverReplacesTheSavedOne) {
  store.commit(0, kFirst);
  store.crash_all();
  const Log advanced{{.generation = log_of(0).position.generation + 1}, {{"kept", "1"}}};
  write_file(store.disk(0) / "saved-log", serialize(advanced));

  const StoreDisk disk(store.disk(0));
  EXPECT_EQ(disk.save_log(), advanced.position);
  EXPECT_EQ(disk.saved_log().records, advanced.records);
}

TEST(StoreDisk, RefusesANewerFormatAndLeavesItAlone) {
  const TemporaryDirectory directory;
  std::string bytes = serialize(Log{});
  ++bytes[1];  // The value of the first field.
  write_file(directory / "saved-log", bytes);
  EXPECT_THAT([&] { StoreDisk(directory.path()).save_log(); },
              ThrowsMessage<BadInput>(HasSubstr("newer")));
  EXPECT_EQ(read_file(directory / "saved-log"), bytes);
}

}  // namespace
}  // namespace layercast
