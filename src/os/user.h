#pragma once

#include <string>

namespace layercast::inline os {

// Who runs this process, and where, as in "ann@laptop". A user with no name goes by number.
std::string user_at_machine();

}  // namespace layercast::inline os
