#include "cluster/store/store_client.h"

#include <gmock/gmock.h>

#include <csignal>

#include "cluster/store/store_cluster.h"
#include "core/scenario/load.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

RunSettings settings_of(RunId id, std::size_t hint_bytes = 0) {
  return {.id = id,
          .scenario = load_scenario({.file = LAYERCAST_EXAMPLES "/tight-cell.toml"}).scenario,
          .planner_hint = std::string(hint_bytes, 'h')};
}

// These faults need no recovery, so the members' loop may stand still while the client blocks.
class StoreClientTest : public testing::Test {
 protected:
  StoreClientTest() { store.start_all(); }

  StoreCluster store;
  StoreClient& client = store.client();
};

TEST_F(StoreClientTest, TheFirstProposalIsThePlan) {
  EXPECT_EQ(client.commit(proposal(9, 1), kPatience), proposal(9, 1));
  EXPECT_EQ(client.commit(proposal(9, 2), kPatience), proposal(9, 1));
  client.commit(proposal(10, 2), kPatience);
  client.commit(proposal(8, 2), kPatience);
  client.commit(proposal(11, 3, /*run=*/2), kPatience);
  EXPECT_THAT(client.plans(1, 9, kPatience), ElementsAre(proposal(9, 1), proposal(10, 2)));
}

TEST_F(StoreClientTest, EveryConditionOfATransactionApplies) {
  EtcdGateway etcd = store.gateway(0);
  EXPECT_FALSE(etcd.transact({.present = {"a"}, .puts = {{"b", "1"}}}).written);
  EXPECT_TRUE(etcd.transact({.absent = {"a"}, .puts = {{"a", {'\0', '\xff'}}}}).written);
  EXPECT_FALSE(etcd.transact({.absent = {"b", "a"}, .puts = {{"a", "2"}}}).written);
  EXPECT_EQ(etcd.transact({.reads = {{"a", "c"}}}).records, (Records{{"a", {'\0', '\xff'}}}));
}

TEST_F(StoreClientTest, SettingsMayExceedEtcdsLimitForATransaction) {
  EXPECT_FALSE(client.newer_run(0, kPatience));
  const RunSettings begun = client.begin_run(settings_of(7, 4'000'000), kPatience);
  EXPECT_EQ(serialize(client.newer_run(0, kPatience).value()), serialize(begun));
  EXPECT_FALSE(client.newer_run(begun.serial, kPatience));
}

TEST_F(StoreClientTest, ANewRunClearsAwayTheOldOneWhichGetsNoSecondPlan) {
  const RunSettings first = client.begin_run(settings_of(1), kPatience);
  client.commit(proposal(0, 1), kPatience);
  const RunSettings second = client.begin_run(settings_of(2), kPatience);

  EXPECT_GT(second.serial, first.serial);
  EXPECT_EQ(client.newer_run(first.serial, kPatience).value().id, 2);
  EXPECT_THAT(client.plans(1, 0, kPatience), IsEmpty());
  EXPECT_THROW(client.commit(proposal(0, 2), kPatience), StoreUnreachable);
  EXPECT_EQ(store.gateway(0).transact({.reads = {with_prefix("settings/")}}).records.size(), 1);
}

TEST_F(StoreClientTest, BeginningARunAgainKeepsItsPlans) {
  client.begin_run(settings_of(1), kPatience);
  client.commit(proposal(0, 1), kPatience);
  client.begin_run(settings_of(1), kPatience);
  EXPECT_EQ(client.commit(proposal(0, 2), kPatience).seed, 1);
}

TEST_F(StoreClientTest, SerialsGrowEvenIfEveryDiskIsWiped) {
  const RunSettings first = client.begin_run(settings_of(1), kPatience);
  store.crash_all();
  for (const StoreCluster::Member member : {0, 1, 2}) store.wipe(member);
  store.start_all();
  EXPECT_GT(client.begin_run(settings_of(2), kPatience).serial, first.serial);
}

TEST_F(StoreClientTest, GetsPastAnyPausedMember) {
  for (const StoreCluster::Member member : {0, 1, 2}) {
    store.signal_etcd(member, SIGSTOP);
    EXPECT_EQ(store.commit(member, 1), 1);
    store.signal_etcd(member, SIGCONT);
  }
}

TEST_F(StoreClientTest, WithoutAQuorumNothingIsPromised) {
  store.crash(1);
  store.crash(2);
  EXPECT_THROW(client.commit(proposal(0, 1), 1s), StoreUnreachable);
}

TEST_F(StoreClientTest, AnotherClustersKeysAreRefused) {
  const TestCluster other;
  Keys stranger = other.directory.keys_of(kOperator);
  EXPECT_THROW(store.gateway(0, stranger).status(), EtcdFailure);
  stranger.authority = store.keys().authority;
  EXPECT_THROW(store.gateway(0, stranger).status(), EtcdFailure);

  Keys distrustful = store.keys();
  distrustful.authority = other.directory.keys_of(kOperator).authority;
  EXPECT_THROW(store.gateway(0, distrustful).status(), EtcdFailure);
}

}  // namespace
}  // namespace layercast
