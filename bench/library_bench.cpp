// Times the public API on one core: a sender, a receiver, and a receiver that hears only forgeries.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <chrono>

#include "core/base/error.h"
#include "core/base/random.h"
#include "layercast/decoder.h"
#include "layercast/encoder.h"

namespace layercast {
namespace {

using Layers = std::vector<std::vector<std::uint8_t>>;

double milliseconds_of(const auto& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start)
      .count();
}

void measure(const BroadcastPlan& plan, std::uint32_t segments, double loss) {
  const PacketEncoder encoder(plan, {1});
  PacketDecoder decoder(encoder.announcement());
  PacketDecoder flooded(encoder.announcement());
  Random random(Stream::kLosses, {1});
  double encoding = 0;
  double decoding = 0;
  double rejecting = 0;
  std::uint64_t layers_given = 0;

  for (std::uint32_t segment = 0; segment < segments; ++segment) {
    Layers layers;
    for (const std::uint32_t size : plan.layer_bytes(segment)) {
      for (std::uint8_t& byte : layers.emplace_back(size)) byte = random.next();
    }
    std::vector<TimedPacket> packets;
    encoding += milliseconds_of([&] { packets = encoder.encode(segment, layers); });
    std::erase_if(packets, [&](const TimedPacket&) { return random.uniform() < loss; });
    decoding += milliseconds_of([&] {
      for (const TimedPacket& packet : packets) {
        for (const DecodedLayer& layer : decoder.receive(packet.bytes)) {
          ensure(layer.bytes == layers[layer.layer - 1]);
          ++layers_given;
        }
      }
    });
    for (TimedPacket& packet : packets) packet.bytes[packet.bytes.size() - 65] ^= 1;
    rejecting += milliseconds_of([&] {
      for (const TimedPacket& packet : packets) ensure(flooded.receive(packet.bytes).empty());
    });
  }
  fmt::print("For each segment of {} slots: {:.1f} ms to encode, {:.1f} ms to decode\n",
             plan.budget(), encoding / segments, decoding / segments);
  fmt::print("{} layers from {} packets used, and {:.1f} us to reject a forgery\n", layers_given,
             decoder.counts().used, rejecting * 1000 / flooded.counts().rejected);
}

}  // namespace
}  // namespace layercast

int main(int argc, char** argv) try {
  std::string scenario;
  std::vector<std::string> settings;
  std::uint32_t segments = 30;
  double loss = 0.05;
  CLI::App app("Times the public API");
  app.add_option("scenario", scenario)->required();
  app.add_option("--set", settings);
  app.add_option("--segments", segments);
  app.add_option("--loss", loss, "Independent loss at the receiver");
  CLI11_PARSE(app, argc, argv);
  layercast::measure(layercast::BroadcastPlan(scenario, settings), segments, loss);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
