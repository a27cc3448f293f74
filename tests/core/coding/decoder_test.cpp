#include "core/coding/decoder.h"

#include "core/coding/cost.h"
#include "core/coding/packet.h"
#include "core/field/cauchy.h"
#include "support/each_kernel.h"
#include "support/made_up_segment.h"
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
        grouping(layer.grouping()),
        heard_locals(layer.code.groups),
        sources(layer.source_packets) {
    rows.reset(repair_parameters(layer.code, seed, segment.plan.segment, 1), layer.source_packets);
    Random random(Stream::kLosses, {seed});
    for (std::uint32_t number = 0; number < layer.packets; ++number) {
      const PacketIn payload =
          random.uniform() < loss ? nullptr : &encoded.packet(number)[kHeaderBytes];
      if (payload != nullptr) hear(layer.role_of(number), payload);
    }
    std::vector<std::size_t> taken(grouping.groups());
    for (std::uint32_t column = 0; column < sources.size(); ++column) {
      if (sources[column] != nullptr) continue;
      lost.push_back(column);
      if (grouping.groups() == 1) continue;
      const std::uint32_t group = grouping.group_of(column);
      const std::size_t next = taken[group]++;
      locals.push_back(next < heard_locals[group].size() ? heard_locals[group][next] : LocalRow{});
    }
  }

  void hear(const PacketRole& role, PacketIn payload) {
    if (role.kind == PacketKind::kSource) {
      sources[role.index] = payload;
    } else if (role.kind == PacketKind::kLocal) {
      heard_locals[role.group].push_back({payload, static_cast<std::uint8_t>(role.index)});
    } else {
      repair_rows.push_back(repairs.size());
      repairs.push_back(payload);
      rows.add(role.index);
    }
  }

  std::uint32_t true_rank() {
    std::vector<Bytes> system;
    const auto add_row = [&](const std::uint8_t* row) {
      Bytes& factors = system.emplace_back();
      for (const std::uint32_t column : lost) factors.push_back(row[column]);
    };
    for (const std::uint32_t row : repair_rows) add_row(rows.dense(row));
    for (std::uint32_t group = 0; group < grouping.groups(); ++group) {
      for (const LocalRow local : heard_locals[group]) {
        Bytes row(sources.size());
        local_row(local.row, ByteSpan(row).subspan(grouping.first(group), grouping.size(group)));
        add_row(row.data());
      }
    }
    return sources.size() - lost.size() + rank_of(system, lost.size());
  }

  HeardLayer heard() {
    return {sources, lost, repair_rows, repairs, lines_of(kPacketBytes), locals};
  }

  DecodeWork decode(Decoder& decoder) { return decoder.decode(rows, heard(), recovered); }

  bool is_exact() const {
    const Bytes& layer = segment.layers[0];
    return ScatteredBytes{sources, kPacketBytes, layer.size()}.joined() == layer;
  }

  MadeUpSegment segment;
  EncodedSegment encoded;
  Grouping grouping;
  std::vector<std::vector<LocalRow>> heard_locals;
  std::vector<LocalRow> locals;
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
    const LayerCode code{seed % 3 == 0 ? Field::kBinary : Field::kBytes,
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
    Trial trial({k, packets, {.groups = groups, .globals = random.below(packets / 3 + 1)}},
                0.45 * random.uniform(), seed);

    const std::uint32_t rank = trial.true_rank();
    const std::size_t shortfall = trial.heard().shortfall();
    ASSERT_EQ(trial.decode(decoder).rank, rank) << seed;
    ASSERT_TRUE(rank < k || trial.is_exact()) << seed;
    // The counting rule, with two rows to spare against chance.
    ASSERT_TRUE(rank == k || shortfall + 2 > trial.repair_rows.size()) << seed;
    ASSERT_TRUE(rank < k || shortfall <= trial.repair_rows.size()) << seed;
    by_local_rows += shortfall == 0 && !trial.lost.empty();
    by_global_rows += shortfall > 0 && rank == k;
    short_of_rows += rank < k;
  }
  EXPECT_GT(std::min({by_local_rows, by_global_rows, short_of_rows}), 100);
}

TEST_P(Decoding, RecoversGroupsThatFillTheFieldAndAShortfallOfManyLines) {
  Decoder decoder(kernel());
  for (const auto& [layer, loss] :
       {std::pair<LayerAllocation, double>{{256, 512, {.groups = 2}}, 0.4},
        {{6, 512, {.groups = 2}}, 0.97},
        {{500, 512, {.groups = 2}}, 0.005},
        {{400, 900, {.groups = 9, .globals = 400}}, 0.5}}) {
    Trial trial(layer, loss, 1);
    ASSERT_EQ(trial.decode(decoder).rank, layer.source_packets);
    EXPECT_TRUE(trial.is_exact());
  }
}

TEST_P(Decoding, RecoversALargeLayerWithManyInactivePackets) {
  Decoder decoder(kernel());
  Trial trial({1000, 1750, {.density = 0.03}}, 0.4, 1);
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
        const LayerAllocation layer{400, 760, {field, copies, density}};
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

  Trial sparse({250, 400, {.density = 0.1}}, 0.1, 1);
  EXPECT_LT(sparse.decode(decoder).multiply_adds, sparse.lost.size() * 30);
  EXPECT_TRUE(sparse.is_exact());

  EXPECT_EQ(Trial({250, 400}, 0, 1).decode(decoder).multiply_adds, 0);
}

TEST(CostModel, ForeseesTheDecodersMultiplyAdds) {
  Decoder decoder(chosen_kernel());
  for (const LayerCode code :
       {LayerCode{}, LayerCode{.density = 0.12}, LayerCode{.density = 0.3}}) {
    for (const double loss : {0.03, 0.15, 0.25}) {
      double done = 0;
      double foreseen = 0;
      for (std::uint64_t seed = 0; seed < 10; ++seed) {
        Trial trial({250, 360, code}, loss, seed);
        done += trial.decode(decoder).multiply_adds;
        foreseen += multiply_adds(code, 250, trial.lost.size(), trial.repair_rows.size());
      }
      EXPECT_NEAR(foreseen / done, 1, 0.15) << code.density << " at " << loss;
    }
  }
}

TEST(CostModel, CountsTheMultiplyAddsOfGroupsExactly) {
  Decoder decoder(chosen_kernel());
  for (const std::uint32_t groups : {2, 9, 100}) {
    Trial trial({100, 200, {.groups = groups, .globals = 70}}, 0.25, groups);
    std::vector<std::uint32_t> lost(groups);
    std::vector<std::uint32_t> shortfall(groups);
    for (std::size_t i = 0; i < trial.lost.size(); ++i) {
      ++lost[trial.grouping.group_of(trial.lost[i])];
      shortfall[trial.grouping.group_of(trial.lost[i])] += trial.locals[i].payload == nullptr;
    }
    DecodeCost cost = layer_cost(100, trial.heard().shortfall(), kPacketBytes);
    for (std::uint32_t group = 0; group < groups; ++group) {
      cost += group_cost(trial.grouping.size(group), lost[group], shortfall[group], kPacketBytes);
    }
    EXPECT_EQ(trial.decode(decoder).multiply_adds, cost.multiply_adds);
  }
}

TEST(CostModel, ChargesOnlyVerifyingWithoutLossAndNothingWithTooFewPackets) {
  EXPECT_GT(decode_ns({}, 250, 0, 100, 1000), 0);
  EXPECT_EQ(decode_ns({}, 250, 0, 100, 1000), decode_ns({.density = 0.1}, 250, 0, 9, 1000));
  EXPECT_EQ(decode_ns({}, 250, 10, 9, 1000), 0);
}

}  // namespace
}  // namespace layercast
