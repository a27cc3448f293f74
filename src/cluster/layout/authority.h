// The certificate authority of one cluster.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "core/base/files.h"

namespace layercast::inline layout {

// PEM text. The private key is wiped from memory with it.
struct Credentials {
  ~Credentials();

  std::string certificate;
  std::string private_key;
};

struct Identity;

class Authority {
 public:
  explicit Authority(std::uint64_t cluster_id);
  // From PEM files. Throws BadInput unless the key is that of the certificate.
  Authority(const Path& certificate, const Path& private_key);
  ~Authority();

  Credentials credentials() const;

  // An EC P-256 key for a TLS client and server, with `name` as its common name, and the mark of
  // that name's role. It is valid from 1970 to 9999, so that no wall clock can lock a node out.
  // `address` may be empty.
  Credentials issue(const std::string& name, const std::string& address) const;

 private:
  std::unique_ptr<Identity> root_;
};

// How keys state their owner's role, such as "tower" or "operator". It has the form of a mail
// address, which TLS can restrict and no machine's name can be taken for.
std::string role_mark(std::string_view role);
// Keys made before 0.6.0 have none.
bool has_role_mark(const Path& certificate);

enum class NameRule {
  kOnlyRoleMarks,
  // An owner's name and its machine's both count as host names.
  kOnlyHostNames,
  kAllButHostNames
};

// The authority's certificate as PEM text, changed so that it vouches only for keys whose names
// follow the rule. That takes no private key.
std::string narrow_authority(const Path& authority, NameRule rule,
                             std::span<const std::string> names);

// etcd dials a peer only at an address that is in its certificate. So a member that has moved
// issues itself another, as PEM text, for the same key.
std::string issue_to_itself(const std::string& name, const Path& private_key,
                            const std::string& address);
// The authority that vouches for those, from the PEM text of the member's certificate.
std::string as_own_authority(const std::string& name, std::string_view certificate);

// Whether the PEM file holds a certificate that was issued for the address.
bool is_issued_for(const Path& certificate, const std::string& address);

}  // namespace layercast::inline layout
