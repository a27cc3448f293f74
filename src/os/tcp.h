// For connections of short requests and answers, which a lost packet stalls until a timer ends.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <optional>

namespace layercast::inline os {

// The timer's least time is 10 ms instead of 200, from Linux 6.15 on, and it does not double at
// each of the first losses in a row. A socket that listens passes this on. All of it is
// best effort: a connection works without.
void set_eager_timer(int socket, bool is_eager);

// That timer, and congestion control that does not hold repeats back.
void retransmit_eagerly(int socket);

// The same for every socket that a child of this process has now.
void retransmit_eagerly_in(pid_t child);
// That takes `pidfd_getfd`, which a container may forbid.
bool may_tune_children();

// Asks for congestion control that does not back off on every loss. Returns whether it has that.
bool use_bbr(int socket);

// While it is on, the kernel probes a connection that has been silent for a second. The other end's
// kernel answers, even if its process has yet to accept the connection.
void set_probing(int socket, bool is_on);
// How long ago it last answered such a probe, if it has since this end last sent data.
std::optional<std::chrono::milliseconds> since_probe_answered(int socket);

// Its SYN counts too.
bool has_retransmitted(int socket);

}  // namespace layercast::inline os
