// The input is a script of what reaches a receiver: runs of real datagrams, altered ones and noise.
// One decoder hears it all, and must give just what another does that hears only the real ones. A
// third hears the altered ones signed anew, as from a broken sender, and must merely survive.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstring>
#include <map>

#include "core/base/error.h"
#include "core/coding/packet.h"
#include "support/signed_segment.h"

namespace layercast {
namespace {

std::vector<SignedSegment> make_segments() {
  std::vector<SignedSegment> segments;
  for (const LayerCode& code : kEveryKindOfCode) {
    MadeUpSegment segment(
        {{20, 5}, {}, code == kAnyShuffled ? LayerWish{235, 60, code} : LayerWish{85, 24, code}},
        10, segments.size());
    segment.plan.segment = segments.size();
    segments.emplace_back(segment);
  }
  return segments;
}

// Mends the header's own check, as a stranger could.
Bytes altered(Bytes datagram, FuzzedDataProvider& script) {
  for (int changes = script.ConsumeIntegralInRange(1, 4); changes > 0; --changes) {
    const auto at = script.ConsumeIntegralInRange<std::size_t>(0, datagram.size() - 1);
    datagram[at] ^= script.ConsumeIntegral<std::uint8_t>();
  }
  const std::uint64_t check = checksum(ByteView(datagram).first(kCheckedHeaderBytes)).low;
  std::memcpy(&datagram[kCheckedHeaderBytes], &check, kHeaderBytes - kCheckedHeaderBytes);
  return datagram;
}

void play(FuzzedDataProvider script) {
  static const std::vector<SignedSegment> segments = make_segments();
  PacketDecoder exposed(segments[0].announcement());
  PacketDecoder sheltered(segments[0].announcement());
  PacketDecoder misled(segments[0].announcement());
  std::map<std::uint32_t, std::uint32_t> layers_given;

  while (script.remaining_bytes() > 0) {
    const SignedSegment& sent =
        segments[script.ConsumeIntegralInRange<std::size_t>(0, segments.size() - 1)];
    const std::span<const Bytes> rest =
        std::span(sent.datagrams)
            .subspan(script.ConsumeIntegralInRange<std::size_t>(0, sent.datagrams.size() - 1));
    const std::size_t run = script.ConsumeIntegralInRange<std::size_t>(0, 9);
    if (run == 0) {
      ensure(exposed.receive(as_bytes(script.ConsumeRandomLengthString(200))).empty());
    } else if (run == 1) {
      const Bytes forged = altered(rest.front(), script);
      if (forged == rest.front()) continue;
      ensure(exposed.receive(forged).empty());
      misled.receive(sent.signer.datagram_of(packet_in(forged)));
    } else {
      for (const Bytes& datagram : rest.first(std::min(run - 1, rest.size()))) {
        const std::vector<DecodedLayer> layers = exposed.receive(datagram);
        ensure(layers == sheltered.receive(datagram));
        for (const DecodedLayer& layer : layers) {
          ensure(layer == sent.decoded_layers().at(layers_given[layer.segment]++));
        }
        misled.receive(datagram);
      }
    }
  }
  ensure(exposed.counts().used == sheltered.counts().used);
}

}  // namespace
}  // namespace layercast

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  layercast::play({data, size});
  return 0;
}
