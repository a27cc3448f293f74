// Whose keys each of etcd's ports takes.
#pragma once

#include <string>

#include "cluster/layout/layout.h"

namespace layercast::inline store {

// Each is the authority that the port trusts, as PEM text. The client port takes members
// and the operator, and the peer port members. `own` are the member's keys.
std::string authority_for_clients(const Layout& layout, const Keys& own);
std::string authority_for_peers(const Layout& layout, const Keys& own);

// Keys without a role's mark are told apart by their host names. Throws BadInput if those would let
// a node on another machine pass for a member.
void refuse_ambiguous_keys(const Layout& layout, const Keys& own);

}  // namespace layercast::inline store
