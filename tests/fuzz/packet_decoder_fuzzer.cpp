// The input is a script of what reaches a receiver: runs of real datagrams, altered ones and noise.
// One decoder hears it all, and must give just what another does that hears only the real ones. A
// third hears the altered ones signed anew, as from a broken sender, and must merely survive.
// Where only layers are signed, the first may give less than the second, but nothing false.
#include <fuzzer/FuzzedDataProvider.h>

#include <map>

#include "core/base/error.h"
#include "support/signed_segment.h"

namespace layercast {
namespace {

std::vector<SignedSegment> make_segments(Signing signing) {
  std::vector<SignedSegment> segments;
  for (const LayerCode& code : kEveryKindOfCode) {
    MadeUpSegment segment(
        {{20, 5}, {}, code == kAnyShuffled ? LayerWish{235, 60, code} : LayerWish{85, 24, code}},
        10);
    for (Bytes& layer : segment.layers) layer = random_bytes(layer.size(), segments.size());
    segment.plan.segment = segments.size();
    segments.emplace_back(segment, signing);
  }
  return segments;
}

Bytes altered(Bytes datagram, FuzzedDataProvider& script) {
  for (int changes = script.ConsumeIntegralInRange(1, 4); changes > 0; --changes) {
    const auto at = script.ConsumeIntegralInRange<std::size_t>(0, datagram.size() - 1);
    datagram[at] ^= script.ConsumeIntegral<std::uint8_t>();
  }
  return datagram;
}

void play(FuzzedDataProvider script) {
  static const std::vector<SignedSegment> by_packet = make_segments(Signing::kPacket);
  static const std::vector<SignedSegment> by_layer = make_segments(Signing::kLayer);
  const bool signs_layers = script.ConsumeBool();
  const std::vector<SignedSegment>& segments = signs_layers ? by_layer : by_packet;
  PacketDecoder exposed(segments[0].announcement());
  PacketDecoder sheltered(segments[0].announcement());
  PacketDecoder misled(segments[0].announcement());
  std::map<std::uint32_t, std::uint32_t> layers_given;
  const auto expose = [&](ByteView datagram) {
    std::vector<DecodedLayer> layers = exposed.receive(datagram);
    for (const DecodedLayer& layer : layers)
      ensure(layer ==
             segments.at(layer.segment).decoded_layers().at(layers_given[layer.segment]++));
    return layers;
  };

  while (script.remaining_bytes() > 0) {
    const SignedSegment& sent =
        segments[script.ConsumeIntegralInRange<std::size_t>(0, segments.size() - 1)];
    const std::span<const Bytes> rest =
        std::span(sent.datagrams)
            .subspan(script.ConsumeIntegralInRange<std::size_t>(0, sent.datagrams.size() - 1));
    const std::size_t run = script.ConsumeIntegralInRange<std::size_t>(0, 9);
    if (run == 0) {
      ensure(expose(as_bytes(script.ConsumeRandomLengthString(200))).empty() || signs_layers);
    } else if (run == 1) {
      const Bytes forged = altered(rest.front(), script);
      if (forged == rest.front()) continue;
      ensure(expose(forged).empty() || signs_layers);
      if (!signs_layers)
        misled.receive(sent.signer.datagram_of(sent.announcement(), packet_in(forged)));
    } else {
      for (const Bytes& datagram : rest.first(std::min(run - 1, rest.size()))) {
        ensure(expose(datagram) == sheltered.receive(datagram) || signs_layers);
        misled.receive(datagram);
      }
    }
  }
  ensure(exposed.counts().used == sheltered.counts().used || signs_layers);
}

}  // namespace
}  // namespace layercast

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  layercast::play({data, size});
  return 0;
}
