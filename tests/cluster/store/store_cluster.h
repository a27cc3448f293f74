// Three store members with real etcd processes, and the faults that can strike them.
#pragma once

#include <sys/types.h>

#include <array>
#include <future>
#include <memory>

#include "cluster/store/store_client.h"
#include "support/test_cluster.h"

namespace layercast {

// Two towers with different ideas.
inline constexpr std::uint64_t kFirst = 1;
inline constexpr std::uint64_t kRival = 2;

// Plans for one segment differ if their proposers do.
Plan proposal(std::uint32_t segment, std::uint64_t proposer, RunId run = 1);

class StoreCluster {
 public:
  using Member = std::uint32_t;

  void start(Member member);
  // Starts those that are down, and waits until all three vote.
  void start_all();
  void await_ready(Member member);

  void crash(Member member);
  void crash_all();
  void stop(Member member) { members_[member].reset(); }
  void set_cut(Member member, bool cut);
  // Does nothing if it has no etcd at the moment.
  void signal_etcd(Member member, int signal);

  // These need the member to be down.
  void wipe(Member member);
  Path copy_disk(Member member);
  void rewind(Member member, const Path& copy);

  bool is_up(Member member) const { return members_[member] != nullptr; }
  RoleStatus status(Member member) const { return members_[member]->role->status(); }
  // Since the member's last start.
  double counter(Member member, const std::string& name) const;
  pid_t etcd_pid(Member member) const;
  Path disk(Member member) const { return cluster_.root / node(member).name(); }
  const Node& node(Member member) const { return cluster_.layout().nodes[member]; }
  const Layout& layout() const { return cluster_.layout(); }
  Keys keys(const std::string& name = kOperator) const { return cluster_.directory.keys_of(name); }
  StoreClient& client() { return client_; }
  EtcdGateway gateway(Member member) const { return gateway(member, keys()); }
  EtcdGateway gateway(Member member, const Keys& keys) const;
  Loop& loop() { return cluster_.loop; }

  // Keeps the members going while `blocking` runs.
  template <typename Blocking>
  auto await(Blocking blocking) {
    auto result = std::async(std::launch::async, blocking);
    const Subscription beats = loop().every(std::chrono::milliseconds(1), [] {});
    loop().run_until([&] { return result.wait_for(Duration{}) == std::future_status::ready; },
                     std::chrono::hours(1));
    return result.get();
  }
  void let_pass(Duration time);

  // The proposer of the plan that is then stored.
  std::uint64_t commit(std::uint32_t segment, std::uint64_t proposer, Duration limit = kPatience);

  std::vector<Plan> plans(RunId run = 1);
  // What the member's disk holds.
  Records ledger(Member member) const;

 private:
  struct Running {
    Running(TestCluster& cluster, const std::string& name);

    TestNode node;
    std::unique_ptr<Role> role;
  };

  TestCluster cluster_;
  std::array<std::unique_ptr<Running>, kStores> members_;
  StoreClient client_{cluster_.layout(), keys()};
  int copies_ = 0;
};

}  // namespace layercast
