// What the kernel tells a parent about a child. None of it needs a descriptor kept open.
#pragma once

#include <sys/types.h>

#include <optional>

#include "os/clock.h"

namespace layercast::inline host {

// Whether the child is now stopped, if a signal has stopped or continued it since the last call.
std::optional<bool> stop_news(pid_t child);

Duration cpu_time_of(pid_t process);

}  // namespace layercast::inline host
