#include "cluster/host/receivers/child_state.h"

#include <sys/wait.h>

#include <csignal>
#include <ctime>

namespace layercast::inline host {

std::optional<bool> stop_news(pid_t child) {
  siginfo_t news{};
  if (waitid(P_PID, child, &news, WSTOPPED | WCONTINUED | WNOHANG) != 0 || news.si_pid == 0) {
    return std::nullopt;
  }
  return news.si_code != CLD_CONTINUED;
}

Duration cpu_time_of(pid_t process) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &time) != 0) return {};
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace layercast::inline host
