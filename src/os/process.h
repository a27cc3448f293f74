#pragma once

#include <sys/types.h>

#include <atomic>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "core/base/files.h"
#include "os/clock.h"

namespace layercast::inline os {

struct Launch {
  Path program;
  // The file that is run under that name. Empty: the program's own.
  Path image;
  std::vector<std::string> arguments;
  // Where standard output and error are appended. Empty: the parent's own.
  Path log;
  // "NAME=value" entries. Absent: the parent's own.
  std::optional<std::vector<std::string>> environment;
  // Descriptors that the child keeps, under the same numbers. All others are closed.
  std::vector<int> shared;
  // It leads a process group, which a terminal's Ctrl-C does not reach.
  bool own_group = false;
  // Those that it and its descendants may use. Empty: the parent's own.
  std::vector<int> cpus;
};

// Those that this thread may use, in order.
std::vector<int> own_cpus();
// Holds a thread to them, by default this one, and all that it starts from now on.
void keep_to(const std::vector<int>& cpus, pid_t thread = 0);

// From now on this thread, and all that it starts, get next to no CPU time that another wants.
void keep_to_idle_time();
bool keeps_to_idle_time();
void keep_all_threads_to(const std::vector<int>& cpus);

struct Ending {
  int exit_status = 0;  // Meaningful when `signal` is 0.
  int signal = 0;
  Duration cpu_time{};  // Its own, and that of the children it waited for.

  // It failed, crashed or aborted.
  bool is_own_fault() const;
  std::string describe() const;
};

// A child process that cannot outlive its parent: it is killed when this object is destroyed,
// and by the kernel when the thread that started it ends, however that ends.
class Child {
 public:
  // Throws MachineFailure if the program cannot be started.
  explicit Child(const Launch& launch);
  // Takes charge of one that fork_sibling() made.
  explicit Child(pid_t pid) : pid_(pid) {}
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child();

  pid_t pid() const { return pid_; }

  // Does nothing once the ending has been collected.
  void signal(int number) const;
  // To a child with its own group, and its descendants.
  void signal_group(int number) const;

  // How the child ended, or nothing while it lives.
  std::optional<Ending> poll();
  Ending wait();
  // Neither this object nor its destructor will wait for it. It still ends with its thread.
  void let_go() { ending_.emplace(); }

 private:
  std::optional<Ending> collect(int options);

  pid_t pid_ = 0;
  std::optional<Ending> ending_;
};

// As fork(), in a Child of one thread, but the new process is a child of this one's parent, and
// dies with that. Its id is in `record` before it runs.
pid_t fork_sibling(std::atomic<pid_t>& record);

// Of a Child that was let go: waits until it has ended, or for so long.
void await_end_of(pid_t child, Duration limit);

// Collects every child that has ended. `claim` may do that itself, through its Child, and then
// returns true. The rest are orphans, which fall to a container's first process or a subreaper.
void collect_children(const std::function<bool(pid_t ended)>& claim);

}  // namespace layercast::inline os
