// What tells one program from another in a cluster.
#pragma once

#include <string>

namespace layercast::inline net {

// The version, and the formats of settings, plans and reports, as in "0.8.0+7.6.8". Two programs
// can print one version, so only those with the same name take links from each other.
std::string release_name();

}  // namespace layercast::inline net
