#include "os/user.h"

#include <pwd.h>
#include <unistd.h>

#include <array>

#include "os/machine.h"

namespace layercast::inline os {

std::string user_at_machine() {
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 4096> text{};
  getpwuid_r(getuid(), &entry, text.data(), text.size(), &found);
  return (found != nullptr ? found->pw_name : std::to_string(getuid())) + "@" + machine_name();
}

}  // namespace layercast::inline os
