#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/layout/signer.h"
#include "cluster/node/role.h"
#include "cluster/store/member/recovery.h"

namespace layercast::inline store {

// A member's links to the other two. It hears each on the one link that it dials, so states
// arrive in order even across restarts.
class PeerLinks {
 public:
  // `changed` is called when what we hear has changed.
  PeerLinks(const NodeContext& context, const std::function<void()>& changed);

  void announce(MemberState me);

  // Our own entry is the last one announced.
  const Members& members() const { return members_; }
  // Of each other member that it has ever heard, or heard of: see as_own_authority(). An etcd takes
  // them for life, and may join while only one member is heard. So each passes on the third's key.
  std::string own_authorities() const;

  // While it yields, it keeps no other process of its name aside. Each such call also has the
  // others dial again, so that they find one.
  void yield_name(bool yields);

 private:
  // Adds who we are and whom we hear, and sends the state if that is news.
  void tell(MemberState me);
  void admit(std::unique_ptr<Link> link);
  void note_certificates(const MemberState& peer);

  const Layout& layout_;
  const Signer signer_;
  std::uint32_t self_;
  const std::uint64_t process_;
  bool yields_ = false;
  Members members_;
  std::map<std::string, std::string> certificates_;  // By name.
  std::vector<std::unique_ptr<Link>> dialled_;
  std::list<std::unique_ptr<Link>> listeners_;
  Subscription service_;
};

}  // namespace layercast::inline store
