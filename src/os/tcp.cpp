#include "os/tcp.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "core/base/files.h"

namespace layercast::inline os {
namespace {

// TCP_RTO_MIN_US, which older headers lack.
constexpr int kLeastTimeoutOption = 45;
constexpr int kLeastTimeoutUs = 10'000;
// BBR takes steady loss for a rate limit, and holds packets back to the rate that it has seen.
constexpr std::string_view kCongestionControl = "reno";

}  // namespace

void retransmit_eagerly(int socket) {
  const int yes = 1;
  setsockopt(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, &yes, sizeof yes);
  setsockopt(socket, IPPROTO_TCP, kLeastTimeoutOption, &kLeastTimeoutUs, sizeof kLeastTimeoutUs);
  setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(),
             kCongestionControl.size());
}

void retransmit_eagerly_in(pid_t child) {
  namespace fs = std::filesystem;
  const Descriptor process(static_cast<int>(syscall(SYS_pidfd_open, child, 0)));
  std::error_code failed;
  for (fs::directory_iterator file(fmt::format("/proc/{}/fd", child), failed);
       file != fs::directory_iterator(); file.increment(failed)) {
    if (!file->is_socket(failed)) continue;
    const int number = std::stoi(file->path().filename());
    const Descriptor socket(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), number, 0)));
    retransmit_eagerly(socket.get());
  }
}

}  // namespace layercast::inline os
