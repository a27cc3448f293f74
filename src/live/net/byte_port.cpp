#include "live/net/byte_port.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <utility>

#include "live/net/udp_socket.h"

namespace layercast::inline live {

constexpr std::size_t kLargestDatagram = 1 << 16;

struct BytePort::Watch {
  asio::posix::stream_descriptor stream;

  // Waiting for a file fails at once, which is to say that it is ready.
  void wait(asio::posix::descriptor_base::wait_type kind, Loop::Callback callback) {
    stream.async_wait(kind, [callback = std::move(callback)](const std::error_code& error) {
      if (error != asio::error::operation_aborted) callback();
    });
  }
};

BytePort::BytePort(Loop& loop, const Descriptor& descriptor, std::string name)
    : name_(std::move(name)), flags_(fcntl(descriptor.get(), F_GETFL)) {
  const int own = fcntl(descriptor.get(), F_DUPFD_CLOEXEC, 0);
  if (own < 0) throw_errno("cannot use " + name_);
  watch_ = std::make_unique<Watch>(Watch{{loop.context(), own}});
  fcntl(own, F_SETFL, flags_ | O_NONBLOCK);
}

BytePort::~BytePort() { fcntl(watch_->stream.native_handle(), F_SETFL, flags_); }

void BytePort::keep_listening(Loop& loop, UdpUrl url) {
  listening_ = loop.every(std::chrono::milliseconds(50), [this, place = std::move(url)] {
    const Descriptor anew = listen_anew(watch_->stream.native_handle(), place);
    if (!anew) return;
    const int own = fcntl(anew.get(), F_DUPFD_CLOEXEC, 0);
    if (own < 0) throw_errno("cannot use " + name_);
    watch_->stream.close();
    watch_->stream.assign(own);
    if (dates_arrivals_) date_arrivals();
    if (on_readable_) when_readable(std::exchange(on_readable_, nullptr));
  });
}

void BytePort::when_readable(Loop::Callback callback) {
  on_readable_ = std::move(callback);
  watch_->wait(asio::posix::descriptor_base::wait_read, [this] {
    if (on_readable_) std::exchange(on_readable_, nullptr)();
  });
}

void BytePort::when_writable(Loop::Callback callback) {
  watch_->wait(asio::posix::descriptor_base::wait_write, std::move(callback));
}

std::optional<ByteView> BytePort::read() {
  buffer_.resize(kLargestDatagram);
  const ssize_t count = ::read(watch_->stream.native_handle(), buffer_.data(), buffer_.size());
  if (count >= 0) return ByteView(buffer_).first(count);
  if (errno != EAGAIN && errno != EINTR) throw_errno("cannot read " + name_);
  return std::nullopt;
}

void BytePort::date_arrivals() {
  dates_arrivals_ = true;
  const int on = 1;
  if (setsockopt(watch_->stream.native_handle(), SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on) != 0)
    throw_errno("cannot date the packets of " + name_);
}

std::optional<Datagram> BytePort::read_datagram() {
  buffer_.resize(kLargestDatagram);
  iovec room{buffer_.data(), buffer_.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = &room,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const Instant before = BootClock::now();
  const ssize_t count = recvmsg(watch_->stream.native_handle(), &message, 0);
  if (count < 0) {
    if (errno != EAGAIN && errno != EINTR) throw_errno("cannot read " + name_);
    if (errno == EAGAIN) last_empty_ = before;
    return std::nullopt;
  }
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  ensure(header != nullptr && header->cmsg_type == SCM_TIMESTAMPNS);
  timespec stamp{};
  std::memcpy(&stamp, CMSG_DATA(header), sizeof stamp);
  // The stamp is of the wall clock, which may have been set since.
  const Instant arrived(std::chrono::seconds(stamp.tv_sec) + Duration(stamp.tv_nsec) -
                        wall_clock_lead());
  return Datagram{ByteView(buffer_).first(count),
                  std::clamp(arrived, last_empty_, BootClock::now())};
}

std::optional<std::size_t> BytePort::write(ByteView bytes) {
  const ssize_t count = ::write(watch_->stream.native_handle(), bytes.data(), bytes.size());
  if (count >= 0) return count;
  if (errno == EPIPE) return std::nullopt;
  if (errno != EAGAIN && errno != EINTR) throw_errno("cannot write to " + name_);
  return 0;
}

}  // namespace layercast::inline live
