// Prints digests of all that must be the same on every CPU: the smallest budget, the plans, the
// packets and each phone's outcome, for each scenario on the command line.
#include <fmt/format.h>

#include "core/coding/encoder.h"
#include "core/phone/phone.h"
#include "core/planner/report/assessment.h"
#include "core/planner/run/best_packets.h"
#include "core/scenario/load.h"
#include "core/scenario/source.h"
#include "layercast/encoder.h"

namespace layercast {
namespace {

constexpr std::uint32_t kSegments = 2;

void print_fingerprint(const Path& file) {
  const std::uint32_t budget = BroadcastPlan(file).min_budget().value();
  const std::vector<std::string> settings{fmt::format("budget={}", budget)};
  const PacketEncoder encoder(BroadcastPlan(file, settings), {1});
  const Planner planner(
      load_with_best_packets({.file = file, .phones = 200, .settings = settings}).scenario);
  Phones phones(planner.scenario());

  for (std::uint32_t segment = 0; segment < kSegments; ++segment) {
    const std::vector<Bytes> layers = read_layers(planner.scenario(), segment);
    std::string datagrams;
    for (const TimedPacket& packet : encoder.encode(segment, layers)) {
      datagrams += fmt::format("{} {}", packet.air_time.count(), as_text(packet.bytes));
    }
    const Plan plan = planner.plan(1, segment, layers);
    const EncodedSegment encoded(plan, layers);
    phones.tune(encoded.air());
    Bytes outcomes;
    for (std::uint32_t phone = 0; phone < planner.scenario().phones(); ++phone) {
      outcomes.push_back(phones.play(phone).layer);
    }
    fmt::print("{} budget {} segment {} plan {:016x} datagrams {:016x} outcomes {:016x}\n",
               file.filename().string(), budget, segment, digest(plan),
               checksum(as_bytes(datagrams)).low, checksum(outcomes).low);
  }
}

}  // namespace
}  // namespace layercast

int main(int argc, char** argv) try {
  for (int i = 1; i < argc; ++i) layercast::print_fingerprint(argv[i]);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
