// Preloaded into a node, so that its disk can hang and lose power.
//
// Each sync first waits for the file $DISK_SHIM/stall to go, and takes its time if there is a file
// $DISK_SHIM/slow. It then copies the synced file to $DISK_SHIM/synced/INODE. A power loss puts
// those copies in the place of the files.
//
// While there is a file $DISK_SHIM/cold, the first opening of each file of the video takes its
// time.
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE  // It would define `open` itself.
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

enum { kStallPollMicroseconds = 5000, kSlowMicroseconds = 650000 };

static int is_flagged(const char* home, const char* name) {
  char flag[PATH_MAX];
  snprintf(flag, sizeof flag, "%s/%s", home, name);
  return access(flag, F_OK) == 0;
}

// Closing a second descriptor of a file would drop SQLite's locks on it, so only a file that is
// open for writing alone gets one.
static int open_for_reading(int fd) {
  if ((fcntl(fd, F_GETFL) & O_ACCMODE) != O_WRONLY) return fd;
  char path[PATH_MAX];
  snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
  return open(path, O_RDONLY | O_CLOEXEC);
}

static void keep_copy(const char* home, int fd, const struct stat* file) {
  char draft[PATH_MAX];
  char kept[PATH_MAX];
  snprintf(draft, sizeof draft, "%s/draft-%d", home, gettid());
  snprintf(kept, sizeof kept, "%s/synced/%lu", home, file->st_ino);
  const int source = open_for_reading(fd);
  const int copy = open(draft, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, S_IRUSR | S_IWUSR);
  off_t copied = 0;
  ssize_t step = 1;
  while (step > 0) step = sendfile(copy, source, &copied, file->st_size - copied);
  if (step < 0 || close(copy) != 0 || rename(draft, kept) != 0) abort();
  if (source != fd) close(source);
}

int fsync(int fd) {
  const char* home = getenv("DISK_SHIM");
  struct stat file;
  if (fstat(fd, &file) != 0) return -1;
  while (is_flagged(home, "stall")) usleep(kStallPollMicroseconds);
  if (is_flagged(home, "slow")) usleep(kSlowMicroseconds);
  if (S_ISREG(file.st_mode)) keep_copy(home, fd, &file);
  return 0;
}

int fdatasync(int fd) { return fsync(fd); }

static void warm_up(const char* path) {
  const char* home = getenv("DISK_SHIM");
  if (!is_flagged(home, "cold")) return;
  char mark[PATH_MAX];
  snprintf(mark, sizeof mark, "%s/warm-%s", home, basename(path));
  if (mkdir(mark, S_IRWXU) == 0) usleep(kSlowMicroseconds);
}

int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int creates = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const mode_t mode = creates ? va_arg(rest, mode_t) : 0;
  va_end(rest);
  if (fnmatch("*.bin", path, 0) == 0) warm_up(path);
  return openat(AT_FDCWD, path, flags, mode);
}
