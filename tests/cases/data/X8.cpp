// With Oversize::kShed, a top layer that is too large must be shed, and the base still sent.
#include <layercast/encoder.h>

#include <cstdio>

int main(int, char** argv) {
  const layercast::BroadcastPlan plan(argv[1]);
  const layercast::PacketEncoder encoder(plan, {1}, layercast::Oversize::kShed);
  for (const std::size_t packets : {10'000, 10'001}) {
    const std::vector layers{std::vector<std::uint8_t>(1600),
                             std::vector<std::uint8_t>(200 * packets)};
    try {
      const unsigned sent = encoder.encode_segment(0, layers).layers_sent;
      std::printf("a top layer of %zu packets: %u layer sent\n", packets, sent);
      if (sent != 1) return 1;
    } catch (const std::exception& error) {
      std::printf("a top layer of %zu packets: threw \"%s\"\n", packets, error.what());
      return 1;
    }
  }
}
