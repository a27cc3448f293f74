"""Sectors that cannot be read."""

import os
import subprocess

from cases.harness.case import CONTROL, TMP, write

# The first sector of the file with this inode cannot be read, as on a real disk.
SHIM = """
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int bad(int fd, off_t at) {
  struct stat file;
  return at < 512 && !fstat(fd, &file) && file.st_ino == INODE && (errno = EIO);
}
ssize_t read(int fd, void* to, size_t n) {
  return bad(fd, 0) ? -1 : syscall(SYS_read, fd, to, n);
}
ssize_t pread(int fd, void* to, size_t n, off_t at) {
  return bad(fd, at) ? -1 : syscall(SYS_pread64, fd, to, n, at);
}
ssize_t pread64(int fd, void* to, size_t n, off_t at) { return pread(fd, to, n, at); }
"""


def bad_sector(file):
    """A prefix for a command. The link keeps a new file from getting that inode."""
    inode = file.stat().st_ino
    os.link(file, TMP / f"{inode}.link")
    library = TMP / f"{inode}.so"
    words = ["cc", "-shared", "-fPIC", f"-DINODE={inode}", "-o", library, write("bad.c", SHIM)]
    subprocess.run(words, check=True)
    return [] if CONTROL else ["env", f"LD_PRELOAD={library}"]
