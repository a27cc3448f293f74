// Sends a file to a multicast group, under a scenario's plan and at its air times.
#include <layercast/encoder.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <iostream>
#include <map>
#include <numeric>
#include <string_view>
#include <thread>

#include "arguments.h"
#include "multicast_socket.h"
#include "session.h"

namespace multicast {
namespace {

using Clock = std::chrono::steady_clock;
using Bytes = std::vector<std::uint8_t>;

// Deals a file to the layers of segment after segment, and starts again at its end. It throws
// rather than give a piece that has changed, which receivers would mix with the others.
class Carousel {
 public:
  Carousel(const std::filesystem::path& path, std::vector<std::uint32_t> layer_bytes)
      : file_(path, std::ios::binary),
        file_bytes_(std::filesystem::file_size(path)),
        piece_bytes_(std::move(layer_bytes)) {
    if (!file_) throw std::runtime_error("cannot read " + path.string());
    for (std::uint32_t& bytes : piece_bytes_) bytes -= std::min<std::uint32_t>(bytes, kOffsetBytes);
    segment_bytes_ = std::accumulate(piece_bytes_.begin(), piece_bytes_.end(), std::uint64_t{0});
    if (segment_bytes_ == 0) throw std::invalid_argument("the layers that are sent are too small");
    for (std::uint32_t segment = 0; segment < segments_per_round(); ++segment) layers(segment);
    if (std::filesystem::file_size(path) != file_bytes_) throw std::runtime_error(kChanged);
  }

  std::uint64_t file_bytes() const { return file_bytes_; }
  std::uint64_t segments_per_round() const {
    return (file_bytes_ + segment_bytes_ - 1) / segment_bytes_;
  }

  std::vector<Bytes> layers(std::uint32_t segment) {
    std::uint64_t offset = segment % segments_per_round() * segment_bytes_;
    std::vector<Bytes> layers;
    for (const std::uint64_t room : piece_bytes_) {
      const std::uint64_t size = std::min(room, file_bytes_ - offset);
      layers.push_back(size > 0 ? piece(offset, size) : Bytes());
      offset += size;
    }
    return layers;
  }

 private:
  static constexpr const char* kChanged =
      "the file has changed or cannot be read, so sending stops";

  Bytes piece(std::uint64_t offset, std::uint64_t size) {
    Bytes bytes(kOffsetBytes + size);
    for (std::size_t i = 0; i < kOffsetBytes; ++i) bytes[i] = offset >> 8 * i;
    char* const data = reinterpret_cast<char*>(&bytes[kOffsetBytes]);
    file_.seekg(offset).read(data, size);
    const std::size_t hash = std::hash<std::string_view>()({data, size});
    if (!file_ || hashes_.try_emplace(offset, hash).first->second != hash) {
      throw std::runtime_error(kChanged);
    }
    return bytes;
  }

  std::ifstream file_;
  std::uint64_t file_bytes_;
  std::vector<std::uint32_t> piece_bytes_;
  std::uint64_t segment_bytes_;
  std::map<std::uint64_t, std::size_t> hashes_;  // By offset, of each piece as it was first read.
};

layercast::SecretKey draw_key() {
  layercast::SecretKey key;
  if (getentropy(key.data(), key.size()) != 0) throw std::runtime_error("cannot draw a key");
  return key;
}

// How many layers it takes to hold all that are not empty.
std::size_t layers_in_use(const std::vector<Bytes>& layers) {
  const auto is_used = [](const Bytes& layer) { return !layer.empty(); };
  return layers.rend() - std::find_if(layers.rbegin(), layers.rend(), is_used);
}

// A layer above every target is sent only if there is room. One that is not gets no bytes.
std::vector<std::uint32_t> sizes_that_are_sent(const layercast::PacketEncoder& encoder,
                                               std::vector<std::uint32_t> sizes) {
  for (;;) {
    std::vector<Bytes> layers;
    layers.reserve(sizes.size());
    for (const std::uint32_t bytes : sizes) layers.emplace_back(bytes);
    const std::uint32_t sent = encoder.encode_segment(0, layers).layers_sent;
    if (sent >= layers_in_use(layers)) return sizes;
    std::fill(sizes.begin() + sent, sizes.end(), 0);
  }
}

void run(const Arguments& arguments) {
  const auto port = static_cast<std::uint16_t>(arguments.number("--port", 1, 65535));
  const auto rounds = static_cast<std::uint32_t>(arguments.number("--rounds", 1, 10000));
  const std::chrono::duration<double> wait(arguments.number("--wait", 0, 86400));
  const MulticastSocket socket(arguments.text("--group"), port, arguments.text("--interface"));

  const layercast::BroadcastPlan plan(arguments.text("SCENARIO"));
  for (const std::string& note : plan.notes()) std::cerr << note << '\n';
  if (!plan.keeps_promises()) {
    throw std::runtime_error("the budget is too small; `layercast plan` says what would fit");
  }
  const layercast::PacketEncoder encoder(plan, draw_key());
  Carousel carousel(arguments.text("FILE"), sizes_that_are_sent(encoder, plan.layer_bytes(0)));
  write_session({arguments.text("--group"), port, carousel.file_bytes(), encoder.announcement()},
                arguments.text("SESSION"));

  // Each segment is encoded while the one before it is on air.
  const std::uint32_t segments = carousel.segments_per_round() * rounds;
  const auto encode = [&](std::uint32_t segment) {
    return std::async(std::launch::async, [&, segment] {
      if (segment >= segments) return std::vector<layercast::TimedPacket>();
      const std::vector<Bytes> layers = carousel.layers(segment);
      layercast::SentSegment sent = encoder.encode_segment(segment, layers);
      if (sent.layers_sent < layers_in_use(layers)) {
        throw std::runtime_error("a piece of the file does not fit the budget, so sending stops");
      }
      return std::move(sent.packets);
    });
  };
  auto next = encode(0);
  next.wait();

  // A segment may still be on air during later ones, so their packets wait in one queue.
  std::multimap<std::chrono::nanoseconds, Bytes> queue;
  const auto start = Clock::now() + wait;
  for (std::uint32_t segment = 0; segment < segments || !queue.empty(); ++segment) {
    for (auto& packet : next.get()) queue.emplace(packet.air_time, std::move(packet.bytes));
    next = encode(segment + 1);
    while (!queue.empty() && queue.begin()->first < plan.start(segment + 1)) {
      const auto packet = queue.extract(queue.begin());
      std::this_thread::sleep_until(start + packet.key());
      socket.send(packet.mapped());
    }
  }
  std::cout << "Sent " << carousel.file_bytes() << " bytes in " << segments << " segments\n";
}

}  // namespace
}  // namespace multicast

int main(int argc, char** argv) try {
  multicast::run({argc,
                  argv,
                  {"SCENARIO", "FILE", "SESSION"},
                  {{"--group", "239.255.76.67"},
                   {"--port", "7667"},
                   {"--interface", "127.0.0.1"},
                   {"--rounds", "1"},
                   {"--wait", "2"}}});
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
