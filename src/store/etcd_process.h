#pragma once

#include <optional>
#include <string>

#include "base/process.h"
#include "node/role.h"
#include "store/recovery.h"
#include "store/store_disk.h"

namespace layercast {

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

}  // namespace layercast
