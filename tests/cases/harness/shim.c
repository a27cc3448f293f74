// Preloaded into a process, it gives that one a machine of its own:
//
//   CLOCK_SHIFT_S  Its wall clock is off by so many seconds.
//   CLOCK_OFFSET   Names a file of the nanoseconds by which its boot clock is ahead.
//   STALL_FLAG     Its syncs hang while this file exists.
//   SYNC_MS        Each sync takes this much longer.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int (*real_clock)(clockid_t, struct timespec*);
static const volatile int64_t* boot_offset;
static long wall_shift_s;

static long number_in(const char* variable) {
  return getenv(variable) ? atol(getenv(variable)) : 0;
}

__attribute__((constructor)) static void begin(void) {
  wall_shift_s = number_in("CLOCK_SHIFT_S");
  if (!getenv("CLOCK_OFFSET")) return;
  const int file = open(getenv("CLOCK_OFFSET"), O_RDONLY);
  boot_offset = mmap(NULL, sizeof *boot_offset, PROT_READ, MAP_SHARED, file, 0);
  close(file);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  if (!real_clock) real_clock = dlsym(RTLD_NEXT, "clock_gettime");
  const int status = real_clock(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += wall_shift_s;
  if (clock == CLOCK_BOOTTIME && boot_offset) {
    const int64_t now = time->tv_sec * 1000000000LL + time->tv_nsec + *boot_offset;
    *time = (struct timespec){now / 1000000000, now % 1000000000};
  }
  return status;
}

static void await_disk(void) {
  const char* flag = getenv("STALL_FLAG");
  while (flag && access(flag, F_OK) == 0) usleep(5000);
  if (number_in("SYNC_MS") > 0) usleep(1000 * number_in("SYNC_MS"));
}

int fsync(int fd) { return await_disk(), syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return await_disk(), syscall(SYS_fdatasync, fd); }
