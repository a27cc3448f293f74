// Text that names the node which vouches for it, through whatever hands it has passed since: the
// text, and then a detached signature (RFC 5652) as PEM.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "cluster/layout/layout.h"

namespace layercast::inline layout {

class Signer {
 public:
  struct Verified {
    std::string_view text;
    std::string signer;  // The name in its keys.
  };

  explicit Signer(const Keys& keys);
  ~Signer();

  std::string sign(std::string_view text) const;
  // Throws BadInput unless one of this cluster's keys signed exactly this text.
  Verified verify(std::string_view signed_text) const;
  // The name in a PEM certificate. Throws BadInput unless it is one of this cluster's.
  std::string owner_of(std::string_view certificate) const;

 private:
  struct Loaded;
  std::unique_ptr<Loaded> keys_;
};

}  // namespace layercast::inline layout
