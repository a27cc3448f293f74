// What the kernel tells a parent about a child. None of it needs a descriptor kept open.
#pragma once

#include <sys/types.h>

#include <optional>

#include "os/clock.h"

namespace layercast::inline host {

// Whether the child is now stopped, if a signal has stopped or continued it since the last call.
std::optional<bool> stop_news(pid_t child);

// It is running, or waits for a CPU or the kernel. Throws BadInput if it is not there.
bool is_at_work(pid_t process);

Duration cpu_time_of(pid_t process);

}  // namespace layercast::inline host
