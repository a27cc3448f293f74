// Two ends of a session, on a network that does what the test says.
#include "cluster/net/datagram_session.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace layercast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Datagrams = std::vector<Bytes>;

constexpr std::size_t kLimit = 1448;
const DatagramKeys::Key kDown{{1}};
const DatagramKeys::Key kUp{{2}};

Datagrams datagrams_of(const std::optional<Burst>& burst) {
  Datagrams datagrams;
  for (std::size_t at = 0; burst && at < burst->bytes.size(); at += burst->length) {
    const ByteView datagram = ByteView(burst->bytes).subspan(at, burst->length);
    datagrams.emplace_back(datagram.begin(), datagram.end());
  }
  return datagrams;
}

std::vector<std::string> deliver(Datagrams datagrams, DatagramSession& to) {
  std::vector<std::string> messages;
  for (Bytes& datagram : datagrams) {
    if (const auto message = to.unpack(datagram)) messages.emplace_back(*message);
  }
  return messages;
}

class Datagram : public testing::Test {
 protected:
  Datagram() {
    std::ranges::generate(bundle, [this] { return static_cast<char>(random()); });
  }

  void swap_receipts() {
    deliver(datagrams_of(parent.due_receipt()), child);
    deliver(datagrams_of(child.due_receipt()), parent);
  }

  void tick() {
    parent.tick();
    child.tick();
    swap_receipts();
  }

  Datagrams pack(std::string_view message) {
    ShardedMessage sharded(message);
    return datagrams_of(parent.pack(sharded));
  }

  // 25 bundles to a tick. Returns how many arrived.
  std::size_t stream(int ticks, double loss) {
    std::size_t arrived = 0;
    for (int turn = 1; turn <= 25 * ticks; ++turn) {
      Datagrams datagrams = pack(bundle);
      std::erase_if(datagrams, [&](const Bytes& /*datagram*/) {
        return std::bernoulli_distribution(loss)(random);
      });
      arrived += std::ranges::count(deliver(std::move(datagrams), child), bundle);
      if (turn % 25 == 0) tick();
    }
    return arrived;
  }

  std::mt19937 random{7};
  std::string bundle = std::string(53'000, '\0');  // 38 source shards
  Traffic sent;
  Traffic received;
  DatagramSession parent{{kDown, kUp}, kLimit, sent};
  DatagramSession child{{kUp, kDown}, kLimit, received};
};

TEST_F(Datagram, NothingIsSentBeforeADatagramOfFullSizeIsKnownToHaveArrived) {
  EXPECT_THAT(pack(bundle), IsEmpty());
  deliver(datagrams_of(child.due_receipt()), parent);
  EXPECT_THAT(pack(bundle), IsEmpty());

  const Datagrams probe = datagrams_of(parent.due_receipt());
  ASSERT_THAT(probe, testing::AllOf(testing::SizeIs(3), testing::Each(testing::SizeIs(kLimit))));
  deliver(probe, child);
  deliver(datagrams_of(child.due_receipt()), parent);
  EXPECT_THAT(pack(bundle), testing::Each(testing::SizeIs(testing::Le(kLimit))));
  EXPECT_THAT(deliver(pack(bundle), child), ElementsAre(bundle));
}

TEST_F(Datagram, TheFirstExchangeProvesThePathThoughEachWayLosesTwo) {
  deliver({datagrams_of(parent.due_receipt()).at(2)}, child);
  deliver({datagrams_of(child.due_receipt()).at(2)}, parent);
  EXPECT_THAT(deliver(pack(bundle), child), ElementsAre(bundle));
  parent.tick();
  EXPECT_THAT(datagrams_of(parent.due_receipt()), testing::SizeIs(1));
}

TEST_F(Datagram, MessagesThatDoNotFitGoAnotherWay) {
  swap_receipts();
  EXPECT_THAT(pack(""), IsEmpty());
  EXPECT_THAT(pack(std::string(300'000, 'x')), IsEmpty());
  EXPECT_THAT(deliver(pack("x"), child), ElementsAre("x"));
}

TEST_F(Datagram, MessagesArriveOnceThoughTheirDatagramsAreMixedAndRepeated) {
  swap_receipts();
  Datagrams all;
  for (const std::string& message : {bundle, std::string("short"), bundle + "!"}) {
    for (const Bytes& datagram : pack(message)) all.insert(all.end(), 2, datagram);
  }
  std::ranges::shuffle(all, random);
  EXPECT_THAT(deliver(all, child), testing::UnorderedElementsAre(bundle, "short", bundle + "!"));
  EXPECT_EQ(received.datagrams_refused, all.size() / 2);
}

TEST_F(Datagram, AReplayIsRefusedHoweverOldItIs) {
  swap_receipts();
  const Datagrams old = pack("once");
  EXPECT_THAT(deliver(old, child), ElementsAre("once"));
  stream(4, 0);
  EXPECT_THAT(deliver(old, child), IsEmpty());
  EXPECT_EQ(received.datagrams_refused, old.size());
}

TEST_F(Datagram, DamagedForgedAndReflectedDatagramsAreRefusedAndDoNoHarm) {
  swap_receipts();
  const Datagrams genuine = pack("secret words");
  EXPECT_THAT(as_text(genuine[0]), testing::Not(testing::HasSubstr("secret")));
  Datagrams bad;
  for (std::size_t at = 0; at < genuine[0].size(); ++at) {
    bad.emplace_back(genuine[0])[at] ^= 0x40;
    bad.emplace_back(genuine[0]).resize(at);
  }
  EXPECT_THAT(deliver(bad, child), IsEmpty());
  EXPECT_EQ(received.datagrams_refused, bad.size());
  EXPECT_THAT(deliver(genuine, parent), IsEmpty());
  EXPECT_THAT(deliver(genuine, child), ElementsAre("secret words"));
}

TEST_F(Datagram, RepairsFollowTheLossOfThePath) {
  swap_receipts();
  EXPECT_EQ(stream(10, 0), 250);
  EXPECT_EQ(received.datagram_messages_repaired, 0);
  EXPECT_EQ(pack(bundle).size(), 39);

  stream(10, 0.05);
  EXPECT_EQ(stream(20, 0.05), 500);
  EXPECT_GT(received.datagram_messages_repaired, 400);
  EXPECT_LE(pack(bundle).size(), 49);
}

TEST_F(Datagram, APathIsLeftWhenReceiptsStopAndTakenAgainWhenTheyResume) {
  swap_receipts();
  for (int ticks = 0; ticks < PathGauge::kTicksOfTrust; ++ticks) {
    EXPECT_FALSE(pack(bundle).empty());
    parent.tick();
  }
  EXPECT_THAT(pack(bundle), IsEmpty());
  tick();
  EXPECT_EQ(stream(1, 0), 25);
}

TEST_F(Datagram, APathIsLeftWhenReceiptsShowThatNothingArrives) {
  swap_receipts();
  for (int ticks = 0; ticks < PathGauge::kTicksOfTrust; ++ticks) {
    parent.tick();
    child.tick();
    deliver(datagrams_of(child.due_receipt()), parent);
  }
  EXPECT_THAT(pack(bundle), IsEmpty());
}

TEST_F(Datagram, ACongestedPathRestsButOneBadMomentDoesNotCount) {
  swap_receipts();
  stream(1, 1);
  EXPECT_EQ(stream(1, 0), 25);

  stream(PathGauge::kStrikes, 0.3);
  EXPECT_EQ(stream(PathGauge::kTicksOfRest, 0), 0);
  EXPECT_EQ(stream(1, 0), 25);
}

}  // namespace
}  // namespace layercast
