#include <gmock/gmock.h>

#include "core/api/small_broadcast.h"
#include "core/base/random.h"

namespace layercast {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// Its layers have 50 and 125 packets' worth of video.
BroadcastPlan chunked_plan(std::vector<std::string> settings = {}) {
  settings.insert(settings.begin(),
                  {"video.chunk_ms=100", "video.layer_kbps=[40, 140]", "group.all.target_layer=2",
                   "group.all.burst_ms=30", "budget=400"});
  return small_plan(settings);
}

struct Filmed {
  std::vector<Bytes> layers;
  std::vector<Bytes> datagrams;
  std::size_t early = 0;
  SentSegment last;
};

// `bytes_of` is told what a layer wants and what it has room for.
Filmed film(const PacketEncoder& encoder, std::size_t layers, const auto& bytes_of) {
  Filmed filmed{std::vector<Bytes>(layers)};
  ChunkEncoder chunks(encoder, 3);
  const auto next_chunk = [&] {
    std::vector<Bytes> chunk;
    for (Bytes& layer : filmed.layers) {
      const std::size_t index = chunk.size();
      const std::size_t bytes = bytes_of(index, chunks.wanted()[index], chunks.room()[index]);
      std::ranges::copy(chunk.emplace_back(random_bytes(bytes, layer.size() + index)),
                        std::back_inserter(layer));
    }
    return chunk;
  };
  while (const auto due = chunks.next_due()) {
    for (const TimedPacket& packet : chunks.add(next_chunk())) {
      EXPECT_GE(packet.air_time, *due);
      EXPECT_LT(packet.air_time, *due + 100ms);
      filmed.datagrams.push_back(encoder.sign(packet.bytes));
    }
  }
  filmed.early = filmed.datagrams.size();
  filmed.last = chunks.finish(next_chunk());
  for (const TimedPacket& packet : filmed.last.packets) {
    EXPECT_GE(packet.air_time, 4s);
    filmed.datagrams.push_back(encoder.sign(packet.bytes));
  }
  return filmed;
}

std::vector<Bytes> layers_from(const Announcement& announcement, std::span<const Bytes> datagrams) {
  PacketDecoder decoder(announcement);
  std::vector<Bytes> layers;
  for (DecodedLayer& layer : receive_all(decoder, datagrams))
    layers.push_back(std::move(layer.bytes));
  return layers;
}

TEST(ChunkEncoder, ChunksOfAnySizeArriveJoinedThroughLosses) {
  for (const std::string signing : {"packet", "layer"}) {
    const PacketEncoder encoder(chunked_plan({"coding.sign=" + signing}), {1});
    Random random(Stream::kLosses, {1});
    for (int trial = 0; trial < 10; ++trial) {
      Filmed filmed = film(encoder, 2, [&](std::size_t, std::uint32_t wanted, std::uint32_t room) {
        const std::array choices{0U, 1U, wanted, wanted / 2, room / 3, trial == 0 ? room : 9};
        return std::min(choices[random.below(choices.size())], room);
      });
      EXPECT_GT(filmed.early, 50);
      // Every tenth is lost, so the early packets must be what the repair packets take them for.
      std::erase_if(filmed.datagrams, [&](const Bytes&) { return random.below(10) == 0; });
      ASSERT_EQ(layers_from(encoder.announcement(), filmed.datagrams), filmed.layers);
    }
  }
}

TEST(ChunkEncoder, AnEvenEncoderCanFillAllOfTheScenariosSize) {
  const BroadcastPlan plan = chunked_plan();
  const PacketEncoder encoder(plan, {1});
  const Filmed filmed =
      film(encoder, 2, [&](std::size_t layer, auto...) { return plan.layer_bytes(0)[layer] / 10; });
  EXPECT_EQ(filmed.layers[1].size(), 12'500);
  EXPECT_EQ(layers_from(encoder.announcement(), filmed.datagrams), filmed.layers);
  EXPECT_EQ(plan.cut_to_fit({9000, 9000}), (std::vector<std::uint32_t>{5000, 9000}));
  EXPECT_EQ(plan.deadline(3) - plan.start(3), 3s);
}

TEST(ChunkEncoder, ALayerThatOutgrowsItsRoomIsRefusedOrShed) {
  const BroadcastPlan plan = chunked_plan();
  ChunkEncoder strict(PacketEncoder(plan, {1}), 0);
  EXPECT_THROW(strict.add(std::vector{Bytes(1), Bytes(12'501)}), BudgetTooSmall);
  EXPECT_THAT(strict.room(), ElementsAre(5000, 12'500));
  strict.drop(1);
  EXPECT_THAT(strict.finish(std::vector{Bytes(1), Bytes(1)}).is_sent, ElementsAre(true, false));

  const PacketEncoder lenient(plan, {1}, Oversize::kShed);
  const Filmed filmed =
      film(lenient, 2, [](std::size_t layer, auto...) { return layer == 0 ? 400 : 1300; });
  EXPECT_THAT(filmed.last.is_sent, ElementsAre(true, false));
  EXPECT_THAT(layers_from(lenient.announcement(), filmed.datagrams), ElementsAre(filmed.layers[0]));
}

TEST(ChunkEncoder, ARenditionThatNeverCameIsLeftOut) {
  const PacketEncoder encoder(
      chunked_plan({"video.renditions=true", "budget=600", "coding.packets=[150, 450]"}), {1});
  const Filmed filmed =
      film(encoder, 2, [](std::size_t layer, auto...) { return layer == 0 ? 400 : 0; });
  EXPECT_THAT(layers_from(encoder.announcement(), filmed.datagrams), ElementsAre(filmed.layers[0]));
}

TEST(ChunkEncoder, AWholeSegmentIsOneLastChunk) {
  const SmallBroadcast broadcast(chunked_plan({"video.variation=0.3", "budget=600"}), 3);
  PacketDecoder decoder(broadcast.encoder.announcement());
  EXPECT_EQ(receive_all(decoder, broadcast.datagrams), broadcast.sent);

  Announcement wrong = broadcast.encoder.announcement();
  wrong.comes_in_chunks = false;
  EXPECT_THAT(layers_from(wrong, broadcast.datagrams), testing::IsEmpty());
}

TEST(ChunkEncoder, RefusesCallsOutOfTurn) {
  EXPECT_THROW(ChunkEncoder(PacketEncoder(small_plan(), {1}), 0), std::invalid_argument);
  ChunkEncoder chunks(PacketEncoder(chunked_plan({"video.chunk_ms=600"}), {1}), 0);
  const std::vector<Bytes> chunk(2, Bytes(1));
  EXPECT_THROW(chunks.add({}), std::invalid_argument);
  chunks.add(chunk);
  EXPECT_THROW(chunks.add(chunk), std::logic_error);
  chunks.finish(chunk);
  EXPECT_THROW(chunks.finish(chunk), std::logic_error);
}

}  // namespace
}  // namespace layercast
