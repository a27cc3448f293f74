#include "core/coding/decoder.h"

#include "core/coding/cost.h"
#include "core/coding/layer_checksum.h"
#include "support/each_kernel.h"
#include "support/made_up_segment.h"
#include "support/row_of.h"
#include "support/textbook_rank.h"

namespace layercast {
namespace {

constexpr std::uint32_t kPacketBytes = 70;

// One layer after independent losses.
struct Trial {
  Trial(const LayerAllocation& layer, double loss, std::uint64_t seed)
      : segment({{layer.source_packets * kPacketBytes, layer.packets, layer.code}}, kPacketBytes,
                seed),
        encoded(segment.encode()),
        sources(layer.source_packets) {
    rows.reset(repair_parameters(layer.code, seed, segment.plan.segment, 1), layer.source_packets);
    Random random(Stream::kLosses, {seed});
    const std::vector<PacketRole> roles = layer.roles_on_air(rows.parameters().seed);
    std::vector<std::uint32_t> numbers;
    for (std::uint32_t number = 0; number < layer.packets; ++number) {
      if (random.uniform() >= loss) numbers.push_back(number);
    }
    std::ranges::stable_sort(numbers, {}, [&](std::uint32_t number) { return roles[number]; });
    for (const std::uint32_t number : numbers)
      hear(roles[number], &encoded.packet(number)[kSlotHeadBytes]);
    for (std::uint32_t column = 0; column < sources.size(); ++column) {
      if (sources[column] == nullptr) lost.push_back(column);
    }
  }

  void hear(const PacketRole& role, PacketIn payload) {
    if (role.kind == PacketKind::kSource) {
      sources[role.index] = payload;
    } else {
      repair_rows.push_back(repairs.size());
      repairs.push_back(payload);
      rows.add(role);
    }
  }

  std::uint32_t true_rank(bool with_global_rows = true) const {
    std::vector<Bytes> system;
    for (const std::uint32_t row : repair_rows) {
      if (!with_global_rows && rows.role(row).kind == PacketKind::kGlobal) continue;
      const Bytes whole = row_of(rows.parameters(), rows.role(row), sources.size());
      Bytes& factors = system.emplace_back();
      for (const std::uint32_t column : lost) factors.push_back(whole[column]);
    }
    return sources.size() - lost.size() + rank_of(system, lost.size());
  }

  DecodeCost foreseen() const {
    return decode_cost(segment.plan.allocation.layers[0], kPacketBytes,
                       sources.size() - lost.size() + repair_rows.size());
  }

  HeardLayer heard() { return {sources, lost, repair_rows, repairs, lines_of(kPacketBytes)}; }

  DecodeWork decode(Decoder& decoder) { return decoder.decode(rows, heard(), recovered); }

  bool is_exact() const {
    const Bytes& layer = segment.layers[0];
    return ScatteredBytes{sources, kPacketBytes, layer.size()}.joined() == layer;
  }

  MadeUpSegment segment;
  EncodedSegment encoded;
  RepairRows rows;
  std::vector<PacketIn> sources;
  std::vector<PacketIn> repairs;
  std::vector<std::uint32_t> lost;
  std::vector<std::uint32_t> repair_rows;
  PacketBuffer recovered;
};

using Decoding = KernelTest;
LAYERCAST_FOR_EACH_KERNEL(Decoding);

TEST_P(Decoding, RecoversTheSourceExactlyWhenTheRankIsFull) {
  Decoder decoder(kernel());
  Random random(Stream::kPlanSearch, {});
  int recovered = 0;
  int singular = 0;
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    const std::uint32_t k = 1 + random.below(seed % 20 == 0 ? 200 : 40);
    const RandomCode code{seed % 3 == 0 ? Field::kBinary : Field::kBytes,
                          static_cast<std::uint8_t>(random.below(3)),
                          std::array{0.05, 0.15, 0.35, 0.6, 1.0}[random.below(5)]};
    const std::uint32_t packets = k * std::max<std::uint32_t>(code.copies, 1) + random.below(k + 4);
    Trial trial({k, packets, code}, 0.4 * random.uniform(), seed);

    const std::uint32_t rank = trial.true_rank();
    ASSERT_EQ(trial.decode(decoder).rank, rank) << seed;
    ASSERT_TRUE(rank < k || trial.is_exact()) << seed;
    recovered += rank == k && !trial.lost.empty();
    singular += rank < k && trial.repair_rows.size() >= trial.lost.size();
  }
  EXPECT_GT(recovered, 200);
  EXPECT_GT(singular, 100);
}

TEST_P(Decoding, RecoversRoundsExactlyWhenTheRankIsFull) {
  Decoder decoder(kernel());
  Random random(Stream::kPlanSearch, {});
  std::array<int, 4> ways{};  // Peeled, eliminated, by dense rows, and failed.
  for (std::uint64_t seed = 0; seed < 4000; ++seed) {
    const std::uint32_t k = 1 + random.below(seed % 20 == 0 ? 250 : 50);
    const auto copies = static_cast<std::uint8_t>(1 + random.below(seed % 5 == 0 ? 3 : 1));
    const std::uint32_t packets = k - (seed % 50 == 0) + random.below(k * copies + 8);
    const RoundCode code{.copies = copies,
                         .weight = 1 + random.below(std::min(k, 12U)),
                         .globals = random.below((std::max(packets, k) - k) / 3 + 1)};
    Trial trial({k, packets, code}, 0.45 * random.uniform(), seed);

    const std::uint32_t rank = trial.true_rank();
    const bool needs_dense_rows = trial.true_rank(false) < k;
    const DecodeWork work = trial.decode(decoder);
    ASSERT_EQ(work.rank, rank) << seed;
    ASSERT_TRUE(rank < k || trial.is_exact()) << seed;
    ++ways[rank < k ? 3 : needs_dense_rows ? 2 : work.inverted > 0 ? 1 : 0];
  }
  EXPECT_GT(std::ranges::min(ways), 50);
}

TEST_P(Decoding, RecoversXorRowsWithInactiveAndFreeUnknownsOfManyWords) {
  Decoder decoder(kernel());
  Trial trial({900, 1700, RoundCode{.weight = 25, .globals = 320}}, 0.43, 1);
  const std::uint32_t shortfall = 900 - trial.true_rank(false);
  const DecodeWork work = trial.decode(decoder);
  EXPECT_GT(shortfall, 64);
  EXPECT_GT(work.inverted, shortfall + 64);
  ASSERT_EQ(work.rank, 900);
  EXPECT_TRUE(trial.is_exact());
}

TEST_P(Decoding, RecoversTheShuffledCodeExactlyWhenTheRankIsFull) {
  Decoder decoder(kernel());
  Random random(Stream::kPlanSearch, {});
  std::array<int, 4> ways{};  // Peeled, eliminated, by dense rows, and failed.
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    const std::uint32_t k = 24 + random.below(seed % 10 == 0 ? 300 : 60);
    const std::uint32_t packets = k + 20 + random.below(seed % 3 == 0 ? 3 * k : k);
    const double loss = (1 - 1.0 * k / packets) * std::min(2 * random.uniform(), 0.95);
    Trial trial({k, packets, shuffled_code(k, packets)}, loss, seed);

    const std::uint32_t rank = trial.true_rank();
    const bool needs_dense_rows = trial.true_rank(false) < k;
    const DecodeWork work = trial.decode(decoder);
    ASSERT_EQ(work.rank, rank) << seed;
    ASSERT_TRUE(rank < k || trial.is_exact()) << seed;
    ++ways[rank < k ? 3 : needs_dense_rows ? 2 : work.inverted > 0 ? 1 : 0];
  }
  EXPECT_GT(std::ranges::min(ways), 30);
}

TEST_P(Decoding, RecoversAShuffledLayerWithHundredsOfInactiveUnknowns) {
  for (const Scratch scratch : {Scratch::kAmple, Scratch::kLean}) {
    Decoder decoder(kernel(), scratch);
    Trial trial({2000, 5333, shuffled_code(2000, 5333)}, 0.61, 1);
    const DecodeWork work = trial.decode(decoder);
    ASSERT_EQ(work.rank, 2000);
    EXPECT_GT(work.inverted, 256);
    EXPECT_TRUE(trial.is_exact());
  }
}

TEST_P(Decoding, RecoversGroupsExactlyWhenTheRankIsFull) {
  Decoder decoder(kernel());
  Random random(Stream::kPlanSearch, {});
  int by_local_rows = 0;
  int by_global_rows = 0;
  int short_of_rows = 0;
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    const std::uint32_t k = 2 + random.below(seed % 20 == 0 ? 250 : 50);
    const std::uint32_t groups = 2 + random.below(seed % 4 == 0 ? k - 1 : std::min(k - 1, 4U));
    const std::uint32_t packets = k + random.below(k + 4);
    Trial trial({k, packets, GroupedCode{groups, random.below(packets / 3 + 1)}},
                0.45 * random.uniform(), seed);

    const std::uint32_t rank = trial.true_rank();
    const std::size_t shortfall = k - trial.true_rank(false);
    ASSERT_EQ(trial.decode(decoder).rank, rank) << seed;
    ASSERT_TRUE(rank < k || trial.is_exact()) << seed;
    by_local_rows += shortfall == 0 && !trial.lost.empty();
    by_global_rows += shortfall > 0 && rank == k;
    short_of_rows += rank < k;
  }
  EXPECT_GT(std::min({by_local_rows, by_global_rows, short_of_rows}), 100);
}

TEST_P(Decoding, RecoversGroupsThatFillTheFieldAndAShortfallOfManyLines) {
  Decoder decoder(kernel());
  for (const auto& [layer, loss] :
       {std::pair<LayerAllocation, double>{{256, 512, GroupedCode{.groups = 2}}, 0.4},
        {{6, 512, GroupedCode{.groups = 2}}, 0.97},
        {{500, 512, GroupedCode{.groups = 2}}, 0.005},
        {{400, 900, GroupedCode{.groups = 9, .globals = 400}}, 0.5}}) {
    Trial trial(layer, loss, 1);
    ASSERT_EQ(trial.decode(decoder).rank, layer.source_packets);
    EXPECT_TRUE(trial.is_exact());
  }
}

TEST_P(Decoding, RecoversALargeLayerWithManyInactivePackets) {
  Decoder decoder(kernel());
  Trial trial({1000, 1750, RandomCode{.density = 0.03}}, 0.4, 1);
  const DecodeWork work = trial.decode(decoder);
  ASSERT_EQ(work.rank, 1000);
  EXPECT_GT(work.inverted, kCacheLine);
  EXPECT_TRUE(trial.is_exact());
}

TEST_P(Decoding, ALeanDecoderDoesTheSameWorkInStrips) {
  Decoder ample(kernel());
  Decoder lean(kernel(), Scratch::kLean);
  for (const Field field : {Field::kBinary, Field::kBytes}) {
    for (const double density : {0.05, 0.3, 1.0}) {
      for (const std::uint8_t copies : {0, 1}) {
        const LayerAllocation layer{400, 760, RandomCode{field, copies, density}};
        Trial first(layer, 0.4, 1);
        Trial second(layer, 0.4, 1);
        const DecodeWork work = second.decode(lean);
        ASSERT_EQ(work.rank, layer.source_packets);
        EXPECT_TRUE(second.is_exact());
        EXPECT_EQ(work.multiply_adds, first.decode(ample).multiply_adds);
      }
    }
  }
}

TEST(Decoder, SolvesOnlyForWhatWasLost) {
  Decoder decoder(chosen_kernel());
  Trial dense({250, 400}, 0.1, 1);
  EXPECT_EQ(dense.decode(decoder).multiply_adds, dense.lost.size() * 250);

  Trial sparse({250, 400, RandomCode{.density = 0.1}}, 0.1, 1);
  EXPECT_LT(sparse.decode(decoder).multiply_adds, sparse.lost.size() * 30);
  EXPECT_TRUE(sparse.is_exact());

  EXPECT_EQ(Trial({250, 400}, 0, 1).decode(decoder).multiply_adds, 0);
}

TEST(CostModel, ForeseesTheDecodersMultiplyAdds) {
  Decoder decoder(chosen_kernel());
  for (const RandomCode code :
       {RandomCode{}, RandomCode{.density = 0.12}, RandomCode{.density = 0.3}}) {
    for (const double loss : {0.03, 0.15, 0.25}) {
      double done = 0;
      double foreseen = 0;
      for (std::uint64_t seed = 0; seed < 10; ++seed) {
        Trial trial({250, 360, code}, loss, seed);
        done += trial.decode(decoder).multiply_adds;
        foreseen += trial.foreseen().multiply_adds;
      }
      EXPECT_NEAR(foreseen / done, 1, 0.15) << code.density << " at " << loss;
    }
  }
}

TEST(CostModel, ForeseesTheShuffledCodesWorkFromTheCountHeard) {
  Decoder decoder(chosen_kernel());
  const LayerAllocation layer{250, 360, shuffled_code(250, 360)};
  for (const double loss : {0.03, 0.15, 0.25, 0.29}) {
    double done = 0;
    double foreseen = 0;
    for (std::uint64_t seed = 0; seed < 30; ++seed) {
      Trial trial(layer, loss, seed);
      const DecodeWork work = trial.decode(decoder);
      if (work.rank < 250) continue;
      done += work.multiply_adds;
      foreseen += trial.foreseen().multiply_adds;
    }
    EXPECT_NEAR(foreseen / done, 1, 0.15) << loss;
  }
  EXPECT_EQ(decode_cost(layer, kPacketBytes, 249).ns, 0);
  EXPECT_EQ(decode_cost(layer, kPacketBytes, 360).multiply_adds, 0);
}

TEST(CostModel, ChargesOnlyVerifyingWithoutLossAndNothingWithTooFewPackets) {
  EXPECT_GT(decode_cost({250, 350}, 1000, 350).ns, 0);
  EXPECT_EQ(decode_cost({250, 350}, 1000, 350).ns,
            decode_cost({250, 259, RandomCode{.density = 0.1}}, 1000, 259).ns);
  EXPECT_EQ(decode_cost({250, 350}, 1000, 249).ns, 0);
}

}  // namespace
}  // namespace layercast
