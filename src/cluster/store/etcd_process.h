#pragma once

#include <optional>
#include <string>

#include "cluster/node/role.h"
#include "cluster/store/recovery.h"
#include "cluster/store/store_disk.h"
#include "os/process.h"

namespace layercast::inline store {

// One etcd, started on an empty directory. It is killed with this object.
class EtcdProcess {
 public:
  // `me` is founding or learning.
  EtcdProcess(const Path& program, const NodeContext& context, const StoreDisk& disk,
              const Presence& me);

  // A frozen etcd neither sends nor answers, like one whose network is cut.
  void set_frozen(bool frozen);

  // How it ended and why. Nothing while it lives.
  std::optional<std::string> ending();

 private:
  Path output_;
  Child child_;
  bool frozen_ = false;
};

}  // namespace layercast::inline store
