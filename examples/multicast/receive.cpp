// Receives a file from a multicast group. It writes the very file that was sent, or none.
#include <layercast/decoder.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iostream>
#include <random>
#include <set>

#include "arguments.h"
#include "multicast_socket.h"
#include "session.h"

namespace multicast {
namespace {

using Clock = std::chrono::steady_clock;

// A file that arrives in pieces. It takes its name only once it is whole.
class Download {
 public:
  Download(const std::filesystem::path& path, std::uint64_t bytes)
      : path_(path),
        draft_path_(path.string() + "." + std::to_string(getpid()) + ".part"),
        draft_(draft_path_, std::ios::binary),
        bytes_(bytes),
        missing_(bytes) {
    if (!draft_) throw std::runtime_error("cannot write " + path_.string());
  }
  ~Download() {
    std::error_code ignored;
    std::filesystem::remove(draft_path_, ignored);
  }

  std::uint64_t missing_bytes() const { return missing_; }

  void add(std::span<const std::uint8_t> layer) {
    if (layer.size() <= kOffsetBytes) return;
    std::uint64_t offset = 0;
    for (std::size_t i = 0; i < kOffsetBytes; ++i) offset |= std::uint64_t{layer[i]} << 8 * i;
    if (offset >= bytes_ || !offsets_.insert(offset).second) return;
    const std::span piece = layer.subspan(
        kOffsetBytes, std::min<std::uint64_t>(layer.size() - kOffsetBytes, bytes_ - offset));
    draft_.seekp(offset).write(reinterpret_cast<const char*>(piece.data()), piece.size());
    missing_ -= piece.size();
  }

  void finish() {
    draft_.close();
    if (!draft_) throw std::runtime_error("cannot write " + path_.string());
    std::filesystem::rename(draft_path_, path_);
  }

 private:
  std::filesystem::path path_;
  std::filesystem::path draft_path_;
  std::ofstream draft_;
  std::uint64_t bytes_;
  std::uint64_t missing_;
  std::set<std::uint64_t> offsets_;
};

bool run(const Arguments& arguments) {
  const std::chrono::duration<double> patience(arguments.number("--timeout", 0, 86400));
  // Loopback loses nothing by itself.
  std::bernoulli_distribution is_lost(arguments.number("--loss", 0, 1));
  std::mt19937 random(static_cast<unsigned>(arguments.number("--seed", 0, 1e9)));

  const Session session = read_session(arguments.text("SESSION"));
  layercast::PacketDecoder decoder(session.announcement);
  MulticastSocket socket(session.group, session.port, arguments.text("--interface"));
  socket.join();
  Download download(arguments.text("FILE"), session.file_bytes);

  // Only packets that were used count as a sign of life, so no stranger can keep it waiting.
  std::uint64_t lost = 0;
  const layercast::PacketCounts& counts = decoder.counts();
  for (auto last_used = Clock::now();
       download.missing_bytes() > 0 && Clock::now() < last_used + patience;) {
    const std::span datagram = socket.receive(std::chrono::milliseconds(100));
    if (datagram.empty()) continue;
    if (is_lost(random)) {
      ++lost;
      continue;
    }
    const std::uint64_t used = counts.used;
    for (const layercast::DecodedLayer& layer : decoder.receive(datagram)) {
      download.add(layer.bytes);
    }
    if (counts.used > used) last_used = Clock::now();
  }

  std::cout << "Packets: " << lost << " lost, " << counts.used << " used, " << counts.unneeded
            << " unneeded, " << counts.late << " late, " << counts.rejected << " rejected\n";
  if (download.missing_bytes() > 0) {
    std::cerr << "Gave up with " << download.missing_bytes() << " of " << session.file_bytes
              << " bytes missing, and wrote nothing\n";
    return false;
  }
  download.finish();
  return true;
}

}  // namespace
}  // namespace multicast

int main(int argc, char** argv) try {
  const bool is_whole = multicast::run(
      {argc,
       argv,
       {"SESSION", "FILE"},
       {{"--interface", "127.0.0.1"}, {"--timeout", "10"}, {"--loss", "0"}, {"--seed", "1"}}});
  return is_whole ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
