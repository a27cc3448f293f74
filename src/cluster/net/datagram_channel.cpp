#include "cluster/net/datagram_channel.h"

#include <netinet/tcp.h>
#include <netinet/udp.h>
#include <asio/ip/v6_only.hpp>

#include <array>

namespace layercast::inline net {
namespace {

using asio::ip::tcp;
using asio::ip::udp;

// A second of a usual stream. The kernel may grant less.
constexpr int kBufferBytes = 4 << 20;
// Then timers and other sockets get their turn.
constexpr std::size_t kReadsInARow = 256;
// The kernel doubles the size that it is asked for.
constexpr std::size_t kMostWaiting = std::size_t{2} * kBufferBytes / kLargestDatagram;
// Linux takes less than 64 kB in one call.
constexpr std::size_t kBatchDatagrams = 65'000 / kLargestDatagram;

udp::socket open_beside(tcp::socket& stream) {
  udp::socket socket(stream.get_executor());
  try {
    const tcp::endpoint ours = stream.local_endpoint();
    const tcp::endpoint theirs = stream.remote_endpoint();
    if (ours.address() == theirs.address()) return socket;  // One machine loses nothing.
    const udp::endpoint local(ours.address(), ours.port());
    socket.open(local.protocol());
    // The link may have come over IPv4 to a listener for both.
    if (local.address().is_v6()) socket.set_option(asio::ip::v6_only(false));
    socket.set_option(udp::socket::reuse_address(true));  // All accepted links share one port.
    socket.set_option(udp::socket::receive_buffer_size(kBufferBytes));
    socket.set_option(udp::socket::send_buffer_size(kBufferBytes));
    socket.non_blocking(true);
    socket.bind(local);
    socket.connect({theirs.address(), theirs.port()});
    return socket;
  } catch (const std::system_error&) {
    return udp::socket(stream.get_executor());
  }
}

// What TCP has found to fit in one packet.
std::size_t segment_size(tcp::socket& stream) {
  int bytes = 0;
  socklen_t length = sizeof bytes;
  getsockopt(stream.native_handle(), IPPROTO_TCP, TCP_MAXSEG, &bytes, &length);
  return bytes;
}

}  // namespace

DatagramChannel::DatagramChannel(tcp::socket& beside, const DatagramKeys& keys, Traffic& traffic)
    : socket_(open_beside(beside)),
      session_(keys, segment_size(beside), traffic),
      traffic_(traffic) {}

void DatagramChannel::start(Receiver receive) {
  receive_ = std::move(receive);
  await();
}

void DatagramChannel::close() {
  std::error_code closed_anyway;
  socket_.close(closed_anyway);
}

bool DatagramChannel::send(ShardedMessage& message) { return write(session_.pack(message)); }

void DatagramChannel::tick() {
  if (!socket_.is_open()) return;
  session_.tick();
  write(session_.due_receipt());
}

void DatagramChannel::await() {
  if (!socket_.is_open()) return;
  write(session_.due_receipt());
  socket_.async_wait(udp::socket::wait_read,
                     [self = shared_from_this()](const std::error_code& /*error*/) {
                       self->read(kReadsInARow);
                       self->await();
                     });
}

void DatagramChannel::catch_up() { read(kMostWaiting); }

void DatagramChannel::read(std::size_t most) {
  std::array<std::uint8_t, kLargestDatagram> buffer;
  for (std::size_t reads = 0; reads < most && socket_.is_open(); ++reads) {
    std::error_code error;
    const std::size_t length = socket_.receive(asio::buffer(buffer), 0, error);
    if (error == asio::error::would_block) break;
    if (error) continue;  // News that an earlier datagram met a closed port.
    ++traffic_.datagrams_received;
    traffic_.bytes_received += length;
    if (const auto message = session_.unpack(ByteSpan(buffer).first(length))) receive_(*message);
  }
}

// A datagram that the kernel does not take is lost like any other.
bool DatagramChannel::write(const std::optional<Burst>& burst) {
  if (!burst) return false;
  // The kernel cuts a batch apart as late as it can, which saves a quarter of a relay's CPU.
  const int cut_at = batching_ ? static_cast<int>(burst->length) : 0;
  if (cut_at != cut_at_ &&
      setsockopt(socket_.native_handle(), SOL_UDP, UDP_SEGMENT, &cut_at, sizeof cut_at) == 0) {
    cut_at_ = cut_at;
  }
  const std::size_t step = burst->length * (cut_at_ > 0 ? kBatchDatagrams : 1);
  for (auto rest = asio::buffer(burst->bytes); rest.size() > 0; rest += step) {
    std::error_code error;
    const std::size_t sent = socket_.send(asio::buffer(rest, step), 0, error);
    if (error.value() == EIO) batching_ = false;  // The network device cannot do it.
    traffic_.bytes_sent += sent;
    traffic_.datagrams_sent += sent / burst->length;
  }
  return true;
}

}  // namespace layercast::inline net
