#include "live/net/byte_port.h"

#include <fcntl.h>
#include <unistd.h>

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>

#include <cerrno>

namespace layercast::inline live {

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

void BytePort::when_readable(Loop::Callback callback) {
  watch_->wait(asio::posix::descriptor_base::wait_read, std::move(callback));
}

void BytePort::when_writable(Loop::Callback callback) {
  watch_->wait(asio::posix::descriptor_base::wait_write, std::move(callback));
}

std::optional<ByteView> BytePort::read() {
  constexpr std::size_t kLargestDatagram = 1 << 16;
  buffer_.resize(kLargestDatagram);
  const ssize_t count = ::read(watch_->stream.native_handle(), buffer_.data(), buffer_.size());
  if (count >= 0) return ByteView(buffer_).first(count);
  if (errno != EAGAIN && errno != EINTR) throw_errno("cannot read " + name_);
  return std::nullopt;
}

std::optional<std::size_t> BytePort::write(ByteView bytes) {
  const ssize_t count = ::write(watch_->stream.native_handle(), bytes.data(), bytes.size());
  if (count >= 0) return count;
  if (errno == EPIPE) return std::nullopt;
  if (errno != EAGAIN && errno != EINTR) throw_errno("cannot write to " + name_);
  return 0;
}

}  // namespace layercast::inline live
