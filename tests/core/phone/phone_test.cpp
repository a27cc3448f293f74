#include "core/phone/phone.h"

#include <gmock/gmock.h>

#define XXH_INLINE_ALL
#include <malloc.h>
#include <xxhash.h>

#include <cmath>
#include <numeric>
#include <optional>

#include "support/each_kernel.h"
#include "support/made_up_segment.h"
#include "support/row_of.h"

namespace layercast {

void PrintTo(const Outcome& outcome, std::ostream* out) {
  *out << "layer " << +outcome.layer << ", " << name_of(outcome.cause);
}

namespace {

// An air that a test can tamper with, and a crowd that listens to it.
class Stage {
 public:
  explicit Stage(const std::vector<LayerWish>& wishes, std::uint32_t packet_bytes = 100,
                 std::uint64_t seed = 1)
      : Stage(MadeUpSegment(wishes, packet_bytes, seed)) {}

  explicit Stage(MadeUpSegment made_up) : segment(std::move(made_up)), encoded_(segment.encode()) {
    for (std::uint32_t slot = 0; slot < segment.plan.allocation.schedule.size(); ++slot) {
      append(encoded_.packet(slot));
    }
  }

  ByteView sent(std::uint32_t slot) const { return encoded_.packet(slot); }

  void append(ByteView packet) {
    slots_.push_back(SlotState::kPacket);
    packets_.resize(slots_.size() * stride());
    put(slots_.size() - 1, packet);
  }

  void put(std::uint32_t slot, ByteView packet) {
    std::ranges::copy(packet, &packets_[slot * stride()]);
  }

  void lose(std::uint32_t first, std::uint32_t count, SlotState state = SlotState::kIdle) {
    std::fill_n(slots_.begin() + first, count, state);
  }

  void flip(std::uint32_t slot, std::size_t byte = 7) {
    packets_[slot * stride() + kSlotHeadBytes + byte] ^= 0x10;
  }

  Phones& tune(const Kernel& kernel = chosen_kernel()) {
    scenario_.budget = slots_.size();
    scenario_.video.streams[0].renditions = renditions;
    scenario_.groups = {{.phones = 100'000, .loss = channel}};
    const Plan& plan = segment.plan;
    phones_.emplace(scenario_, kernel);
    phones_->tune({plan.run, plan.segment, plan.packet_bytes, slots_, packets_});
    return *phones_;
  }

  Outcome play() { return tune().play(0); }

  std::vector<Bytes> decoded() {
    std::vector<Bytes> layers;
    for (const LayerAccount& layer : tune().explain(0).layers) layers.push_back(layer.bytes);
    return layers;
  }

  MadeUpSegment segment;
  LossModel channel;
  bool renditions = false;

 private:
  std::size_t stride() const { return slot_stride(segment.plan.packet_bytes); }

  EncodedSegment encoded_;
  std::vector<SlotState> slots_;
  AlignedBytes packets_;
  Scenario scenario_;
  std::optional<Phones> phones_;
};

// Four layers of 10 source packets, in 20 slots each.
const std::vector<LayerWish> kFourLayers(4, {1000, 20});

LossModel losing(double share) { return {IndependentLoss{{share, share}}}; }

TEST(Phone, NeedsNoRepairWithoutLoss) {
  Stage stage({{1000, 10}, {250, 3}});
  EXPECT_EQ(stage.play(), (Outcome{2, Cause::kNone}));
  EXPECT_EQ(stage.decoded(), stage.segment.layers);
}

TEST(Phone, PlaysTheHighestRenditionThatItVerifies) {
  Stage stage(kFourLayers);
  stage.renditions = true;
  stage.lose(0, 20);
  EXPECT_EQ(stage.play(), (Outcome{4, Cause::kNone}));
  stage.flip(60);
  EXPECT_EQ(stage.play(), (Outcome{3, Cause::kFailed}));
  stage.lose(40, 11);
  EXPECT_EQ(stage.play(), (Outcome{2, Cause::kFailed}));
  stage.lose(60, 20);
  EXPECT_EQ(stage.play(), (Outcome{2, Cause::kLoss}));
  EXPECT_EQ(stage.decoded().at(1), stage.segment.layers[1]);
  const auto never = [](std::uint32_t) { return false; };
  EXPECT_EQ(stage.tune().play(0, never), (Outcome{0, Cause::kMissed}));
  stage.lose(20, 11);
  EXPECT_EQ(stage.play(), (Outcome{0, Cause::kLoss}));
}

TEST(Phone, RoundTripsLayersOfAwkwardSizes) {
  for (const RandomCode code :
       {RandomCode{}, RandomCode{.copies = 0}, RandomCode{Field::kBinary, 0}}) {
    Stage stage({{0, 0},
                 {1, 40, code},
                 {193, 40, code},
                 {194, 40, code},
                 {195, 40, code},
                 {3684, 60, code},
                 {0, 0}},
                194);
    stage.channel = losing(0.3);
    EXPECT_EQ(stage.play(), (Outcome{7, Cause::kNone}));
    EXPECT_EQ(stage.decoded(), stage.segment.layers);
  }
}

TEST(Phone, KnowsOfEmptyLayersOnlyFromAHeaderThatItHeard) {
  Stage stage({{0, 1}, {0, 0}});
  EXPECT_EQ(stage.play(), (Outcome{2, Cause::kNone}));
  stage.channel = losing(1);
  EXPECT_EQ(stage.play(), (Outcome{0, Cause::kLoss}));
}

TEST(Phone, DecodesFromRepairAlone) {
  for (const std::uint32_t k : {1, 32, 500}) {
    Stage stage({{k * 100, 2 * k + 302}});
    stage.lose(0, k + 300);
    EXPECT_EQ(stage.decoded(), stage.segment.layers) << k;
  }
}

TEST(Phone, DecodesFromTheHeadersThatComeAfterALongFade) {
  Stage stage({{3800, 250}, {1000, 20}});
  stage.lose(0, 200);
  EXPECT_EQ(stage.decoded(), stage.segment.layers);
}

TEST(Phone, StopsBelowALayerThatItNeverHeard) {
  Stage stage(kFourLayers);
  stage.lose(20, 20);
  EXPECT_EQ(stage.play(), (Outcome{1, Cause::kLoss}));
}

TEST(Phone, TellsWhatItLackedWhenOnePacketShort) {
  Stage stage(kFourLayers);
  stage.lose(44, 11);
  const PhoneAccount account = stage.tune().explain(0);
  EXPECT_EQ(account.outcome, (Outcome{2, Cause::kLoss}));
  ASSERT_EQ(account.layers.size(), 3);
  EXPECT_EQ(account.layers[2].source_heard, 4);
  EXPECT_EQ(account.layers[2].rank, 9);
  EXPECT_FALSE(account.layers[2].verified);
}

TEST(Phone, BlamesRankForASingularSetAndDecodesWithOnePacketMore) {
  int singular = 0;
  for (std::uint64_t seed = 1; seed <= 1500; ++seed) {  // One set in 255 is singular.
    Stage stage({{400, 5, RandomCode{.copies = 0}}}, 100, seed);
    const PhoneAccount with_five = stage.tune().explain(0);
    stage.lose(4, 1);
    if (stage.play().layer == 1) continue;
    ++singular;
    EXPECT_EQ(stage.play(), (Outcome{0, Cause::kRank}));
    EXPECT_EQ(with_five.outcome, (Outcome{1, Cause::kNone}));
    EXPECT_EQ(with_five.layers[0].dependent, 1);
  }
  EXPECT_GT(singular, 0);
}

TEST(Phone, CountsDuplicatesApartFromDependentPackets) {
  Stage stage({{2000, 30}});
  std::vector<std::uint32_t> order;
  for (std::uint32_t slot = 0; slot < 30; ++slot) {
    stage.append(stage.sent(slot));
    order.insert(order.end(), 2, 11 + slot * 7 % 19);  // 19 different packets.
  }
  for (std::uint32_t slot = 0; slot < 60; ++slot) {
    stage.put(slot * 37 % 60, stage.sent(order[slot]));
  }

  const PhoneAccount account = stage.tune().explain(0);
  EXPECT_EQ(account.outcome, (Outcome{0, Cause::kLoss}));
  EXPECT_EQ(account.layers[0].rank, 19);
  EXPECT_EQ(account.layers[0].duplicates, 41);
  EXPECT_EQ(account.layers[0].dependent, 0);

  stage.append(stage.sent(0));
  EXPECT_EQ(stage.decoded(), stage.segment.layers);
}

TEST(Phone, TakesWhicheverCopyItHeard) {
  Stage stage({{1000, 30, RandomCode{.copies = 3}}});
  stage.lose(2, 10);
  stage.lose(15, 10);
  EXPECT_EQ(stage.decoded(), stage.segment.layers);
}

TEST(Phone, CountsAndDropsPacketsThatDoNotBelong) {
  Stage stage(kFourLayers);
  const auto stray = [&](std::uint32_t slot, void (*change)(Plan&)) {
    MadeUpSegment other(kFourLayers, 100, 2);
    change(other.plan);
    stage.put(slot, other.encode().packet(slot));
  };
  stray(0, [](Plan&) {});
  stray(1, [](Plan& plan) { ++plan.run; });
  stray(2, [](Plan& plan) { ++plan.segment; });
  stage.put(3, Bytes(kSlotHeadBytes / 2));

  EXPECT_EQ(stage.tune().dropped(), (Dropped{1, 1, 1, 1}));
  EXPECT_EQ(stage.decoded(), stage.segment.layers);
}

// Each brings its own true checksum along.
TEST(Phone, NeverReportsTwoLayersThatChangedPlaces) {
  for (const LayerCode& code : {LayerCode(), kAnyShuffled}) {
    Stage stage(std::vector<LayerWish>(2, {4000, 80, code}));
    for (std::uint32_t slot = 0; slot < 160; ++slot) {
      const ByteView other = stage.sent((slot + 80) % 160);
      LabelledHeader head = parse_labelled_header(other).value();
      head.header.layer = 3 - head.header.layer;
      Bytes packet(other.begin(), other.end());
      write_labelled_header(head, packet);
      stage.put(slot, packet);
    }
    EXPECT_EQ(stage.play(), (Outcome{0, Cause::kFailed}));
  }
}

TEST(Phone, ReadsNeitherTheSlotNorTheDigestOfALabel) {
  Stage stage(kFourLayers);
  for (std::uint32_t slot = 0; slot < 80; ++slot) {
    Bytes packet(stage.sent(slot).begin(), stage.sent(slot).end());
    LabelledHeader head = parse_labelled_header(packet).value();
    head.label.slot = 0;
    head.label.plan = slot;
    write_labelled_header(head, packet);
    stage.put(slot, packet);
  }
  EXPECT_EQ(stage.tune().dropped(), Dropped());
  EXPECT_EQ(stage.decoded(), stage.segment.layers);
}

TEST(Phone, NeverReportsALayerWithAFlippedBitNorOneAboveIt) {
  Stage stage(kFourLayers);
  stage.flip(23);
  EXPECT_EQ(stage.play(), (Outcome{1, Cause::kFailed}));
  stage.flip(24);
  EXPECT_EQ(stage.play(), (Outcome{1, Cause::kFailed}));
}

TEST(Phone, FindsAFlippedBitInARepairPacketOnlyIfItUsesIt) {
  Stage stage(kFourLayers);
  stage.flip(30);
  EXPECT_EQ(stage.play(), (Outcome{4, Cause::kNone}));
  stage.lose(20, 1);
  EXPECT_EQ(stage.play(), (Outcome{1, Cause::kFailed}));
}

TEST(Phone, SuffersItsOwnCorruptionInExactlyThePacketsThatItUses) {
  for (const LayerCode& code : std::vector<LayerCode>{
           RandomCode{}, RandomCode{.density = 0.3}, GroupedCode{.groups = 20, .globals = 40},
           GroupedCode{.groups = 3, .globals = 90}, RoundCode{.weight = 4, .globals = 20},
           RoundCode{.copies = 2, .weight = 3, .globals = 70}, kAnyShuffled}) {
    Stage stage({{2000, 120, code}});
    stage.channel = losing(0.3);
    stage.channel.corrupt = 0.02;
    Phones& phones = stage.tune();
    int failed = 0;
    for (std::uint32_t phone = 0; phone < 4000; ++phone) {
      failed += phones.play(phone).cause == Cause::kFailed;
    }
    EXPECT_NEAR(failed / 4000.0, 1 - std::pow(0.98, 20), 0.025);
  }
}

// A spoiled packet shows who reads it.
TEST(Phone, ReadsExactlyKOfTheShuffledPacketsThatItHeardAloneOrInABatch) {
  constexpr std::uint32_t kSources = 40;
  constexpr std::uint32_t kSlots = 160;
  const Scenario scenario{.budget = kSlots,
                          .groups = {{.phones = 40, .loss = {IndependentLoss{{0.2, 0.74}}}}}};
  const EncodedSegment encoded =
      MadeUpSegment({{kSources * 100, kSlots, kAnyShuffled}}, 100).encode();
  AlignedBytes packets(encoded.air().packets.begin(), encoded.air().packets.end());
  SegmentAir air = encoded.air();
  air.packets = packets;
  Phones phones(scenario);
  phones.tune(air);
  CrowdChannel channel(scenario);
  channel.tune(air.segment);
  std::vector<std::uint32_t> batch;
  std::vector<Reception> receptions;
  for (std::uint32_t phone = 0; phone < scenario.phones(); ++phone) {
    if (phones.play(phone).layer == 0) continue;
    channel.draw(batch.emplace_back(phone), receptions.emplace_back());
  }
  ASSERT_GT(batch.size(), 30);

  std::vector<std::uint32_t> read(batch.size());
  for (std::uint32_t slot = 0; slot < kSlots; ++slot) {
    std::uint8_t& byte = packets[slot * slot_stride(100) + kSlotHeadBytes + slot % 100];
    byte ^= 1;
    const std::span<const Outcome> played = phones.play(batch);
    const std::vector<Outcome> together(played.begin(), played.end());
    for (std::size_t i = 0; i < batch.size(); ++i) {
      ASSERT_EQ(phones.explain(batch[i]).outcome, together[i]);
      ASSERT_TRUE(together[i].layer == 1 || receptions[i].hears(slot));
      read[i] += together[i].cause == Cause::kFailed;
    }
    byte ^= 1;
  }
  EXPECT_THAT(read, testing::Each(kSources));
}

TEST(Phone, SuffersOnlyItsOwnFlipsInABatch) {
  for (const double corrupt : {0.003, 0.03}) {
    Stage stage({{2000, 60, kAnyShuffled}, {6000, 110, kAnyShuffled}});
    stage.channel = {IndependentLoss{{0.1, 0.5}}, corrupt};
    Phones& phones = stage.tune();
    std::vector<Outcome> together(1000);
    phones.play_all({0, together.size()}, together);
    for (std::uint32_t phone = 0; phone < together.size(); ++phone)
      ASSERT_EQ(phones.explain(phone).outcome, together[phone]) << phone;
    EXPECT_THAT(together, testing::Contains(Outcome{1, Cause::kFailed}));
    EXPECT_THAT(together, testing::Contains(Outcome{2, Cause::kNone}));
  }
}

TEST(Phone, ChoosesTheSameShuffledPacketsIfThoseThatItLostAreMissing) {
  Stage stage({{4000, 160, kAnyShuffled}});
  Random random(Stream::kLosses, {});
  for (int phone = 0; phone < 300; ++phone) {
    Reception reception{std::vector<std::uint64_t>(3)};
    for (std::uint32_t slot = 0; slot < 160; ++slot) {
      if (random.uniform() > phone / 400.0) set_slots(reception.heard, slot, slot + 1);
    }
    reception.corrupt(random, 0.02, 0, 160);
    stage.lose(0, 160, SlotState::kPacket);
    const PhoneAccount whole = stage.tune().explain(reception);
    for (std::uint32_t slot = 0; slot < 160; ++slot) {
      if (!reception.hears(slot)) stage.lose(slot, 1, SlotState::kMissing);
    }
    const PhoneAccount with_holes = stage.tune().explain(reception);
    ASSERT_EQ(with_holes.outcome, whole.outcome) << phone;
    ASSERT_EQ(with_holes.layers[0].multiply_adds, whole.layers[0].multiply_adds) << phone;
  }
}

// Y15. Each of 16 packets starts with a word whose high half, once XXH3 has keyed it, is the same.
// For two packets that has a chance of 2^-32. One is lost, and another has a flipped bit, which
// decoding may copy into the lost one.
int false_layers_from_a_copied_flip(std::uint32_t version) {
  constexpr std::uint32_t kSources = 16;
  MadeUpSegment made({{kSources * 64, 48, kAnyShuffled}}, 64);
  for (std::size_t i = 0; i < kSources; ++i)
    std::copy_n(&XXH3_kSecret[8 * i + 4], 4, &made.layers[0][64 * i + 4]);
  made = made.in_version(version);
  const std::vector<PacketRole> roles = made.plan.allocation.layers[0].roles_on_air(
      seed_of_layer(made.plan.seed, made.plan.segment, 1));
  const auto slot_of = [&](std::uint32_t source) {
    return std::ranges::find(roles, PacketRole{PacketKind::kSource, source}) - roles.begin();
  };
  int false_layers = 0;
  for (std::uint32_t lost = 0; lost < kSources; ++lost) {
    for (std::uint32_t flipped = 0; flipped < lost; ++flipped) {
      Stage stage(made);
      stage.lose(slot_of(lost), 1);
      stage.flip(slot_of(flipped), 0);
      false_layers += stage.play().layer;
    }
  }
  return false_layers;
}

TEST(Phone, CatchesAFlipThatDecodingCopiedWhichXxh3Missed) {
  EXPECT_GT(false_layers_from_a_copied_flip(4), 0);
  EXPECT_EQ(false_layers_from_a_copied_flip(kCodingVersion), 0);
}

// These outcomes hang on the very packets that phones use, and stored runs must replay alike.
std::uint64_t digest_under_corruption(std::uint32_t version,
                                      std::initializer_list<LayerWish> layers) {
  Bytes causes;
  for (const LayerWish& layer : layers) {
    Stage stage(MadeUpSegment({layer}, 100).in_version(version));
    stage.channel = {IndependentLoss{{0.3, 0.6}}, 0.012};
    std::vector<Outcome> outcomes(1000);
    stage.tune().play_all({0, outcomes.size()}, outcomes);
    for (const Outcome& outcome : outcomes) causes.push_back(static_cast<int>(outcome.cause));
  }
  return checksum(causes).low;
}

TEST(Phone, ChoosesThePacketsFromRoundsThatRelease050Did) {
  EXPECT_EQ(
      digest_under_corruption(3, {{6000, 150, RoundCode{.weight = 7, .globals = 6}},
                                  {6000, 150, RoundCode{.weight = 4, .globals = 12}},
                                  {6000, 150, RoundCode{.copies = 2, .weight = 9, .globals = 3}}}),
      17355283763582948610U);
}

TEST(Phone, ChoosesTheSameShuffledPacketsInEveryBuild) {
  const std::initializer_list<LayerWish> layers{{6000, 150, kAnyShuffled},
                                                {15'000, 380, kAnyShuffled}};
  for (const std::uint32_t version : {4U, 5U})
    EXPECT_EQ(digest_under_corruption(version, layers), 8892763034175296286U);
  EXPECT_EQ(digest_under_corruption(kCodingVersion, layers), 13406513349135232155U);
}

TEST(Phone, BlamesTheFeedOnlyWhereMissingSlotsLeftItShort) {
  Stage stage(kFourLayers);
  stage.lose(20, 5, SlotState::kMissing);
  EXPECT_EQ(stage.play(), (Outcome{4, Cause::kNone}));
  stage.lose(20, 11, SlotState::kMissing);
  EXPECT_EQ(stage.play(), (Outcome{1, Cause::kFeed}));
  stage.lose(0, 80, SlotState::kMissing);
  EXPECT_EQ(stage.play(), (Outcome{0, Cause::kFeed}));
  stage.channel = losing(1);
  EXPECT_EQ(stage.play(), (Outcome{0, Cause::kLoss}));
}

TEST(Phone, RecoversWhatItLostOrWasNeverSentInWhateverOrder) {
  Stage stage({{10'000, 180}});
  for (std::uint32_t slot = 0; slot < 180; ++slot) stage.put(slot, stage.sent(179 - slot));
  stage.lose(120, 3);
  stage.channel = losing(0.2);
  EXPECT_EQ(stage.decoded(), stage.segment.layers);
}

TEST(Phone, CountsNoLayerThatWasVerifiedLate) {
  Stage stage(kFourLayers);
  EXPECT_EQ(stage.tune().play(0, [](std::uint32_t layer) { return layer < 3; }),
            (Outcome{2, Cause::kMissed}));
}

TEST(Phone, ThoseOfABatchKeepWhatTheyVerifiedInTime) {
  Stage stage(kFourLayers);
  const std::vector<std::uint32_t> three{0, 1, 2};
  EXPECT_THAT(stage.tune().play(three, [](std::uint32_t layer) { return layer < 3; }),
              testing::AllOf(testing::SizeIs(3), testing::Each(Outcome{2, Cause::kMissed})));
}

TEST(Phone, ThoseOfABatchEachHashAllOfALongLayer) {
  for (const std::uint32_t spoiled : {0, 40, 99}) {
    // Too large for any cache, so that the phones take turns.
    Stage stage({{1'600'000, 130}}, 16'000);
    stage.flip(spoiled);
    stage.channel = losing(0.1);
    std::vector<Outcome> together(40);
    stage.tune().play_all({0, together.size()}, together);
    for (std::uint32_t phone = 0; phone < together.size(); ++phone) {
      ASSERT_EQ(stage.tune().play(phone), together[phone]) << phone;
    }
    EXPECT_THAT(together, testing::Contains(Outcome{0, Cause::kFailed}));
    EXPECT_THAT(together, testing::Contains(Outcome{1, Cause::kNone}));  // They lost that packet.
  }
}

TEST(Phone, OnlyALargeCrowdPlaysInBatches) {
  EXPECT_GT(Phones::batch_size(10'000), 1);
  EXPECT_EQ(Phones::batch_size(40), 1);
}

TEST(Phone, ABatchHoldsOnlyAStripOfAHugeLayer) {
  constexpr std::uint32_t kSources = 512;
  constexpr std::uint32_t kPacketBytes = 16'000;
  constexpr double kLayerBytes = kSources * kPacketBytes;
  const auto heap_growth = [](std::uint32_t packet_bytes) {
    const auto heap_bytes = [] {
      return static_cast<double>(mallinfo2().uordblks + mallinfo2().hblkhd);
    };
    Stage stage({{kSources * packet_bytes, 4 * kSources, kAnyShuffled}}, packet_bytes);
    stage.lose(0, 2 * kSources);  // So each phone has to recover half of it.
    Phones& phones = stage.tune();
    std::vector<std::uint32_t> batch(Phones::batch_size(10'000));
    std::iota(batch.begin(), batch.end(), 0);

    const double before = heap_bytes();
    EXPECT_THAT(phones.play(batch), testing::Each(Outcome{1, Cause::kNone}));
    return heap_bytes() - before;
  };
  const double growth = heap_growth(kPacketBytes);
  EXPECT_LT(growth, 0.75 * kLayerBytes);
  // That is the phones' programs, which are as long for short packets.
  EXPECT_LT(growth - heap_growth(512), kLayerBytes / 32);
}

TEST(Phone, NeverReportsALayerFromMemoryThatWasOverwritten) {
  Stage stage(kFourLayers);
  stage.lose(0, 3);
  Phones& phones = stage.tune();
  const Stage next(kFourLayers, 100, 2);
  for (std::uint32_t slot = 0; slot < 80; ++slot) stage.put(slot, next.sent(slot));
  EXPECT_EQ(phones.play(0), (Outcome{0, Cause::kFailed}));
}

TEST(Phone, KeepsNothingOfTheSegmentBefore) {
  const Scenario scenario{.budget = 120, .groups = {{.phones = 50, .loss = losing(0.2)}}};
  const RandomCode sparse{.density = 0.3};
  const std::vector<std::vector<LayerWish>> segments{
      {{1000, 40}, {2000, 80, sparse}},
      {{1500, 60, sparse}, {0, 0}, {900, 60}},
      {{1000, 120, sparse}, {2000, 0}},
      {{3000, 120}},
      {{5000, 120, kAnyShuffled}},
      {{3000, 120, kAnyShuffled}},
      {{3000, 70, RoundCode{.weight = 6, .globals = 9}}, {1000, 50, RoundCode{.weight = 3}}},
      {{2000, 120, RoundCode{.copies = 2, .weight = 4, .globals = 9}}},
  };
  Phones phones(scenario);
  for (std::uint32_t segment = 0; segment < segments.size(); ++segment) {
    const EncodedSegment encoded = MadeUpSegment(segments[segment], 100, segment).encode();
    Phones fresh(scenario);
    phones.tune(encoded.air());
    fresh.tune(encoded.air());
    for (std::uint32_t phone = 0; phone < 50; ++phone) {
      ASSERT_EQ(phones.play(phone), fresh.play(phone)) << segment;
      ASSERT_GE(phones.play(phone).layer, 1);
    }
  }
}

TEST(Phone, DecodesLayersWhosePacketsDifferInSize) {
  Stage stage(MadeUpSegment(
      {{1000, 80, GroupedCode{.groups = 5, .globals = 9}, 1}, {3000, 40, {}, 0}, {900, 30, {}, 2}},
      {200, 33, 70}));
  stage.lose(3, 20);
  stage.lose(82, 5);
  stage.lose(121, 4);
  EXPECT_EQ(stage.decoded(), stage.segment.layers);
}

TEST(Phone, BlamesRankWhereOneGroupIsShortAndAnotherHasRowsToSpare) {
  Stage stage({{400, 8, GroupedCode{.groups = 2}}});
  for (const std::uint32_t slot : {0, 2, 4}) stage.lose(slot, 1);
  EXPECT_EQ(stage.play(), (Outcome{0, Cause::kRank}));
  stage.lose(1, 1);
  stage.lose(3, 1);
  EXPECT_EQ(stage.play(), (Outcome{0, Cause::kLoss}));
}

using Crowd = KernelTest;
LAYERCAST_FOR_EACH_KERNEL(Crowd);

TEST_P(Crowd, FaresTheSameOnAnyKernelAndWhoeverPlaysBeforeOrBeside) {
  Stage stage({{2000, 60, RandomCode{.copies = 2, .density = 0.2}},
               {3000, 50, RandomCode{.density = 0.25}},
               {3000, 90, RoundCode{.copies = 2, .weight = 5, .globals = 12}},
               {6000, 104, RoundCode{.weight = 9, .globals = 8}},
               {6000, 110, kAnyShuffled},
               {3000, 54, GroupedCode{.groups = 4, .globals = 8}},
               {3000, 46, RandomCode{Field::kBinary}},
               {4000, 56}});
  stage.channel = {IndependentLoss{{0.1, 0.45}}, 0.002};
  std::vector<Outcome> together(300);
  stage.tune(kernel()).play_all({0, together.size()}, together);

  for (std::uint32_t phone = 0; phone < together.size(); ++phone) {
    ASSERT_EQ(stage.tune().explain(phone).outcome, together[phone]) << phone;
  }
  for (const Cause cause : {Cause::kNone, Cause::kLoss, Cause::kRank, Cause::kFailed}) {
    EXPECT_THAT(together, testing::Contains(testing::Field(&Outcome::cause, cause)));
  }
}

}  // namespace
}  // namespace layercast
