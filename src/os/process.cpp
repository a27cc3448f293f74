#include "os/process.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <thread>

#include "core/base/error.h"
#include "os/fatal_signals.h"

namespace layercast::inline os {
namespace {

std::vector<char*> pointers_to(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

void die_with(pid_t parent) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
}

// Runs between fork and exec, so it may only make system calls.
void prepare_child(const Launch& launch, const Descriptor& log, pid_t parent) {
  die_with(parent);
  if (launch.own_group) {
    setpgid(0, 0);
    std::signal(SIGTTOU, SIG_IGN);  // To its terminal it is now a background job, and still logs.
  }
  if (!launch.cpus.empty()) keep_to(launch.cpus);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  if (log) {
    dup2(log.get(), STDOUT_FILENO);
    dup2(log.get(), STDERR_FILENO);
  }
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  for (const int fd : launch.shared) fcntl(fd, F_SETFD, 0);
}

Duration to_duration(timeval time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

}  // namespace

std::vector<int> own_cpus() {
  cpu_set_t set{};
  sched_getaffinity(0, sizeof set, &set);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  return cpus;
}

void keep_to(const std::vector<int>& cpus, pid_t thread) {
  cpu_set_t set{};
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  sched_setaffinity(thread, sizeof set, &set);
}

void keep_all_threads_to(const std::vector<int>& cpus) {
  std::error_code ignored;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task", ignored))
    keep_to(cpus, std::stoi(thread.path().filename()));
}

bool Ending::is_own_fault() const {
  return signal == 0 ? exit_status != 0 : std::ranges::count(kFatalSignals, signal) > 0;
}

std::string Ending::describe() const {
  if (signal == 0) return "exited with status " + std::to_string(exit_status);
  return "ended by signal " + std::to_string(signal) + " (" + strsignal(signal) + ")";
}

Child::Child(const Launch& launch) {
  const std::string attempt = "cannot start " + launch.program.string();
  std::vector<std::string> words{launch.program};
  words.insert(words.end(), launch.arguments.begin(), launch.arguments.end());
  std::vector<std::string> variables = launch.environment.value_or(std::vector<std::string>{});
  const std::vector<char*> argv = pointers_to(words);
  const std::vector<char*> envp = pointers_to(variables);

  Descriptor log;
  if (!launch.log.empty()) {
    log = Descriptor(open(launch.log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666));
    if (!log) throw_errno("cannot open " + launch.log.string());
  }

  // The pipe closes on a successful exec, and carries errno after a failed one.
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno(attempt);
  const Descriptor failure_in(ends[0]);
  Descriptor failure_out(ends[1]);

  const pid_t parent = getpid();
  pid_ = fork();
  if (pid_ < 0) throw_errno(attempt);
  if (pid_ == 0) {
    prepare_child(launch, log, parent);
    execve(launch.image.empty() ? argv[0] : launch.image.c_str(), argv.data(),
           launch.environment ? envp.data() : environ);
    const int cause = errno;
    _exit(write(failure_out.get(), &cause, sizeof cause) < 0 ? 126 : 127);
  }

  failure_out = Descriptor();
  int cause = 0;
  if (TEMP_FAILURE_RETRY(read(failure_in.get(), &cause, sizeof cause)) > 0) {
    wait();
    errno = cause;
    throw_errno(attempt);
  }
}

Child::~Child() {
  signal(SIGKILL);
  wait();
}

void Child::signal(int number) const {
  if (!ending_) kill(pid_, number);
}

void Child::signal_group(int number) const {
  if (!ending_) kill(-pid_, number);
}

std::optional<Ending> Child::poll() { return collect(WNOHANG); }

Ending Child::wait() { return *collect(0); }

std::optional<Ending> Child::collect(int options) {
  if (ending_) return ending_;
  int status = 0;
  rusage usage{};
  const pid_t ended = TEMP_FAILURE_RETRY(wait4(pid_, &status, options, &usage));
  ensure(ended >= 0);
  if (ended == 0) return std::nullopt;
  ending_ = Ending{.exit_status = WIFEXITED(status) ? WEXITSTATUS(status) : 0,
                   .signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0,
                   .cpu_time = to_duration(usage.ru_utime) + to_duration(usage.ru_stime)};
  return ending_;
}

void keep_to_idle_time() {
  const sched_param none{};
  sched_setscheduler(0, SCHED_IDLE, &none);
}

bool keeps_to_idle_time() { return sched_getscheduler(0) == SCHED_IDLE; }

pid_t fork_sibling(std::atomic<pid_t>& record) {
  const pid_t parent = getppid();
  const auto pid = static_cast<pid_t>(syscall(
      SYS_clone, CLONE_PARENT | CLONE_PARENT_SETTID | SIGCHLD, nullptr, &record, nullptr, nullptr));
  if (pid == 0) die_with(parent);
  return pid;
}

void await_end_of(pid_t child, Duration limit) {
  const Instant end = BootClock::now() + limit;
  while (waitpid(child, nullptr, WNOHANG) == 0 && BootClock::now() < end) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

void collect_children(const std::function<bool(pid_t ended)>& claim) {
  for (;;) {
    siginfo_t child{};
    waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT);
    if (child.si_pid == 0) return;
    if (!claim(child.si_pid)) waitpid(child.si_pid, nullptr, 0);
  }
}

}  // namespace layercast::inline os
