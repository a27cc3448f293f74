// witness MICROSECONDS CORE...: a thread on each core sleeps in short steps. One that wakes so much
// too late prints its core, when it was due, when it woke, and for how long it ran or waited for
// the CPU meanwhile, in nanoseconds of the monotonic clock. The program closes its standard error
// once all threads have started, and ends with its standard input.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <inttypes.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { kStepNs = 5000000, kBillion = 1000000000 };

struct Counts {
  int64_t busy_ns;
  int64_t turns;  // 0 if the kernel does not count.
  long pages_fetched;
};

static int64_t shortest_ns;

static int64_t now_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * kBillion + time.tv_nsec;
}

static struct Counts read_counts(int schedstat) {
  char text[80] = {0};
  if (pread(schedstat, text, sizeof text - 1, 0) <= 0) return (struct Counts){0};
  struct rusage usage;
  getrusage(RUSAGE_THREAD, &usage);
  char* rest = text;
  const int64_t running_ns = strtoll(rest, &rest, 10);
  const int64_t queued_ns = strtoll(rest, &rest, 10);
  return (struct Counts){running_ns + queued_ns, strtoll(rest, &rest, 10), usage.ru_majflt};
}

static void* watch(void* core) {
  const int schedstat = open("/proc/thread-self/schedstat", O_RDONLY);
  int64_t woke = now_ns();
  for (struct Counts before = read_counts(schedstat), after;; before = after) {
    const int64_t due = woke + kStepNs;
    // The counts hold every wait from here on. All the time until here is taken for a wait too.
    const int64_t awake_ns = now_ns() - woke;
    nanosleep(&(struct timespec){0, kStepNs}, NULL);
    woke = now_ns();
    after = read_counts(schedstat);
    if (woke - due < shortest_ns) continue;
    // A wait for memory is overload too, and no count shows its length.
    const int is_known = before.turns && after.turns && after.pages_fetched == before.pages_fetched;
    const int64_t busy_ns = is_known ? awake_ns + after.busy_ns - before.busy_ns : woke - due;
    printf("%s %" PRId64 " %" PRId64 " %" PRId64 "\n", (char*)core, due, woke, busy_ns);
  }
  return NULL;
}

static void start_on(char* core) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(atoi(core), &cores);
  pthread_attr_t pinned;
  pthread_attr_init(&pinned);
  pthread_attr_setaffinity_np(&pinned, sizeof cores, &cores);
  pthread_t thread;
  if (pthread_create(&thread, &pinned, watch, core) != 0) errx(1, "cannot run on core %s", core);
  pthread_attr_destroy(&pinned);
}

int main(int count, char** arguments) {
  if (count < 3) errx(2, "usage: witness MICROSECONDS CORE...");
  shortest_ns = 1000 * atoll(arguments[1]);
  setlinebuf(stdout);
  for (int place = 2; place < count; ++place) start_on(arguments[place]);
  // No thread's file may take the number of the standard error.
  dup2(STDOUT_FILENO, STDERR_FILENO);
  char byte;
  return read(STDIN_FILENO, &byte, 1) < 0;
}
