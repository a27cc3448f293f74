// What a store member asks of etcd to get a vote. Calls block, throw EtcdFailure, and may be
// repeated after one.
#pragma once

#include <cstdint>
#include <vector>

#include "cluster/layout/layout.h"
#include "cluster/store/etcd_gateway.h"
#include "cluster/store/recovery.h"
#include "cluster/store/store_disk.h"

namespace layercast::inline store {

class Membership {
 public:
  Membership(const Layout& layout, const Node& self, const Keys& keys);

  // Replaces our dead identity with a learner's, which the next etcd that we start will take.
  void enrol();

  // Each of these returns whether our etcd now serves as a voter of an open generation.
  bool found(const Presence& me, const StoreDisk& disk);
  bool seek_promotion();
  bool is_voting();

 private:
  void fill(const Log& log, std::uint64_t generation);

  EtcdGateway own_;
  std::vector<EtcdGateway> others_;
  MemberId learner_ = 0;
};

}  // namespace layercast::inline store
