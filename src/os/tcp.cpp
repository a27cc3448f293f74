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

// The least that the kernel allows.
constexpr int kProbeSeconds = 1;

tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

int usual_least_timeout_us() {
  const Descriptor fresh(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  int least = 200'000;
  socklen_t size = sizeof least;
  getsockopt(fresh.get(), IPPROTO_TCP, kLeastTimeoutOption, &least, &size);
  return least;
}

}  // namespace

void set_eager_timer(int socket, bool is_eager) {
  static const int usual = usual_least_timeout_us();
  const int is_linear = is_eager ? 1 : 0;
  const int least = is_eager ? kLeastTimeoutUs : usual;
  setsockopt(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, &is_linear, sizeof is_linear);
  setsockopt(socket, IPPROTO_TCP, kLeastTimeoutOption, &least, sizeof least);
}

void retransmit_eagerly(int socket) {
  set_eager_timer(socket, true);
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

bool may_tune_children() {
  const Descriptor self(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
  return Descriptor(static_cast<int>(syscall(SYS_pidfd_getfd, self.get(), self.get(), 0))).get() >=
         0;
}

bool use_bbr(int socket) {
  constexpr std::string_view kBbr = "bbr";
  return setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kBbr.data(), kBbr.size()) == 0;
}

void set_probing(int socket, bool is_on) {
  if (is_on) {
    // The caller decides when a connection is lost, and not the kernel.
    constexpr int kMostUnanswered = 127;
    setsockopt(socket, IPPROTO_TCP, TCP_KEEPIDLE, &kProbeSeconds, sizeof kProbeSeconds);
    setsockopt(socket, IPPROTO_TCP, TCP_KEEPINTVL, &kProbeSeconds, sizeof kProbeSeconds);
    setsockopt(socket, IPPROTO_TCP, TCP_KEEPCNT, &kMostUnanswered, sizeof kMostUnanswered);
  }
  const int flag = is_on ? 1 : 0;
  setsockopt(socket, SOL_SOCKET, SO_KEEPALIVE, &flag, sizeof flag);
}

std::optional<std::chrono::milliseconds> since_probe_answered(int socket) {
  const tcp_info info = info_of(socket);
  const std::chrono::milliseconds sent(info.tcpi_last_data_sent);
  const std::chrono::milliseconds answered(info.tcpi_last_ack_recv);
  if (sent - answered < std::chrono::milliseconds(900) * kProbeSeconds) return std::nullopt;
  return answered;
}

bool has_retransmitted(int socket) { return info_of(socket).tcpi_total_retrans > 0; }

}  // namespace layercast::inline os
