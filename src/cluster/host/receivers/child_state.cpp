#include "cluster/host/receivers/child_state.h"

#include <sys/wait.h>

#include <csignal>
#include <ctime>

#include "core/base/files.h"

namespace layercast::inline host {

std::optional<bool> stop_news(pid_t child) {
  siginfo_t news{};
  if (waitid(P_PID, child, &news, WSTOPPED | WCONTINUED | WNOHANG) != 0 || news.si_pid == 0) {
    return std::nullopt;
  }
  return news.si_code != CLD_CONTINUED;
}

bool is_at_work(pid_t process) {
  const std::string stat = read_file("/proc/" + std::to_string(process) + "/stat");
  const char state = stat.at(stat.rfind(')') + 2);
  return state == 'R' || state == 'D';
}

Duration cpu_time_of(pid_t process) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &time) != 0) return {};
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace layercast::inline host
