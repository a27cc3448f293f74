// The certificate authority of one cluster. Its private key is never stored, so nobody can add a
// member once this object is gone.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "core/base/files.h"

namespace layercast::inline layout {

// PEM text.
struct Credentials {
  std::string certificate;
  std::string private_key;
};

class Authority {
 public:
  explicit Authority(std::uint64_t cluster_id);
  ~Authority();

  std::string certificate() const;

  // An EC P-256 key for a TLS client and server, with `name` as its common name. It is valid from
  // 1970 to 9999, so that no wall clock can lock a node out. `address` may be empty.
  Credentials issue(const std::string& name, const std::string& address) const;

 private:
  struct Identity;
  std::unique_ptr<Identity> root_;
};

enum class NameRule { kPermitted, kExcluded };

// The authority's certificate as PEM text, changed so that it vouches only for keys whose names
// and host names are all among `names`, or else none of them. That takes no private key.
std::string narrow_authority(const Path& authority, NameRule rule,
                             std::span<const std::string> names);

// Whether the PEM file holds a certificate that was issued for the address.
bool is_issued_for(const Path& certificate, const std::string& address);

}  // namespace layercast::inline layout
