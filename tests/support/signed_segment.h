// A made-up segment as the datagrams that a PacketDecoder takes.
#pragma once

#include <array>
#include <vector>

#include "core/api/signature.h"
#include "layercast/decoder.h"
#include "support/made_up_segment.h"

namespace layercast {

inline constexpr std::array<LayerCode, 6> kEveryKindOfCode{{
    kAnyShuffled,
    {},
    RandomCode{.copies = 0},
    RandomCode{.copies = 2},
    RandomCode{.density = 0.2},
    RandomCode{.field = Field::kBinary, .density = 0.3},
}};

struct SignedSegment {
  explicit SignedSegment(MadeUpSegment made_up, Signing how = Signing::kPacket)
      : signing(how), segment(std::move(made_up)) {
    Plan& plan = segment.plan;
    plan.run = run_of(signer.public_key());
    plan.contents = contents_of(plan, segment.layers);
    const EncodedSegment encoded(plan, segment.layers,
                                 signer.signatures_of_layers(announcement(), plan, segment.layers));
    for (std::uint32_t slot = 0; slot < plan.allocation.schedule.size(); ++slot)
      datagrams.push_back(signer.datagram_of(announcement(), without_label(encoded.packet(slot))));
  }
  SignedSegment(const std::vector<LayerWish>& wishes, std::uint32_t packet_bytes)
      : SignedSegment(MadeUpSegment(wishes, packet_bytes)) {}

  Announcement announcement() const {
    return {.public_key = signer.public_key(),
            .window = 3,
            .seed = segment.plan.seed,
            .signs_each_packet = signing == Signing::kPacket};
  }

  std::vector<DecodedLayer> decoded_layers() const {
    std::vector<DecodedLayer> layers;
    const auto count = static_cast<std::uint32_t>(segment.layers.size());
    for (std::uint32_t i = 0; i < count; ++i) {
      layers.push_back({segment.plan.segment, i + 1, count, segment.layers[i]});
    }
    return layers;
  }

  PacketSigner signer{{1}};
  Signing signing;
  MadeUpSegment segment;
  std::vector<Bytes> datagrams;
};

}  // namespace layercast
