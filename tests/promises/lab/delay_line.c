// delay_line DEVICE MICROSECONDS: gives back every packet that is routed to a TUN device, that much
// later. It does the work of netem, which not every kernel has.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { kMtu = 1500, kCapacity = 1 << 15, kMillion = 1000000 };

struct Packet {
  int64_t due_us;
  ssize_t length;
  char bytes[kMtu];
};

static struct Packet line[kCapacity];

static int64_t now_us(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * kMillion + time.tv_nsec / 1000;
}

static int attach(const char* name) {
  struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
  strncpy(request.ifr_name, name, IFNAMSIZ - 1);
  const int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (device < 0 || ioctl(device, TUNSETIFF, &request) < 0) err(1, "%s", name);
  return device;
}

int main(int count, char** arguments) {
  if (count != 3) errx(2, "usage: delay_line DEVICE MICROSECONDS");
  const int device = attach(arguments[1]);
  const int64_t delay_us = atoll(arguments[2]);
  for (uint64_t taken = 0, given = 0;;) {
    struct Packet* const oldest = &line[given % kCapacity];
    struct Packet* const next = &line[taken % kCapacity];
    const int has_room = taken - given < kCapacity;
    const int64_t wait_us = given < taken ? oldest->due_us - now_us() : kMillion;
    if (wait_us <= 0) {
      if (write(device, oldest->bytes, oldest->length) < 0) err(1, "write");
      ++given;
    } else if (has_room && (next->length = read(device, next->bytes, kMtu)) > 0) {
      next->due_us = now_us() + delay_us;
      ++taken;
    } else {
      const struct timespec wait = {wait_us / kMillion, wait_us % kMillion * 1000};
      ppoll(&(struct pollfd){.fd = device, .events = POLLIN}, has_room, &wait, NULL);
    }
  }
}
