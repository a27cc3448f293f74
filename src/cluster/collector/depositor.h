// A host's way to the store's members, which hold its bad news while the collectors do not. Its own
// disk is not enough: one that hangs and then loses power says that the host died when it hung, and
// the segments that it lost since then would pass for `down`. Collectors fetch what is deposited.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/node/role.h"
#include "results/format/report.h"

namespace layercast::inline collector {

// Whether something other than the radio failed the batch's phones, or may have.
bool is_bad_news(const Batch& batch);

class Depositor {
 public:
  explicit Depositor(const NodeContext& context) : context_(context) {}

  // Sends it to every member, unless it is withdrawn within `wait`. Nothing waits while an earlier
  // one is overdue.
  void deposit(const Report& report, Duration wait);
  // The links close with the last report.
  void withdraw(const ReportKey& key);

 private:
  struct Member {
    std::unique_ptr<Link> link;
    std::set<ReportKey> held;
    bool delivering = false;
  };

  void offer();
  void dial(const Node& node);
  void deliver(Member& member);
  void hear(Member& member, std::string_view message);

  const NodeContext context_;
  std::map<ReportKey, std::string> reports_;
  std::map<std::uint32_t, Member> members_;
  Subscription next_offer_;
};

}  // namespace layercast::inline collector
