#include "video/av1_layers.h"

#include <gtest/gtest.h>

#include "core/base/error.h"

namespace layercast {
namespace {

Bytes stream_of(const std::vector<Bytes>& obus) {
  Bytes stream;
  for (const Bytes& obu : obus) stream.insert(stream.end(), obu.begin(), obu.end());
  return stream;
}

class Av1Layers : public testing::Test {
 protected:
  const Bytes delimiter{0x12, 0};
  const Bytes sequence{0x0a, 1, 'S'};
  const Bytes low{0x32, 2, 0x12, 0};  // Its payload looks like a delimiter.
  const Bytes middle{0x36, 0x08, 1, 'm'};
  const Bytes high{0x36, 0x30, 1, 'h'};  // With a temporal_id of 1.
  const Bytes whole = stream_of({delimiter, sequence, low, middle, high, delimiter, low, high});
};

TEST_F(Av1Layers, EachHasItsOwnFramesAndEveryDelimiter) {
  const std::vector<Bytes> expected{stream_of({delimiter, sequence, low, delimiter, low}),
                                    stream_of({delimiter, middle, delimiter}),
                                    stream_of({delimiter, high, delimiter, high})};
  EXPECT_EQ(split_av1_layers(whole), expected);
  EXPECT_EQ(split_av1_layers(whole, 4).back(), stream_of({delimiter, delimiter}));
}

TEST_F(Av1Layers, JoiningRestoresTheOrder) {
  const std::vector<Bytes> layers = split_av1_layers(whole);
  EXPECT_EQ(join_av1_layers(layers), whole);
  EXPECT_EQ(join_av1_layers(std::span(layers).first(2)),
            stream_of({delimiter, sequence, low, middle, delimiter, low}));
}

TEST_F(Av1Layers, ASizeMayTakeSeveralBytes) {
  const Bytes large = stream_of({delimiter, Bytes{0x36, 0x08, 0xac, 0x02}, Bytes(300, 0xff)});
  EXPECT_EQ(split_av1_layers(large).at(1), large);
}

TEST_F(Av1Layers, MalformedStreamsAreRefused) {
  const std::vector<Bytes> tails{Bytes{0x36},
                                 Bytes{0x32, 5, 0},
                                 Bytes{0x30, 0},
                                 Bytes{0xb2, 0},
                                 stream_of({Bytes{0x32}, Bytes(8, 0x80), Bytes{0}}),
                                 stream_of({high, middle})};
  for (const Bytes& tail : tails) {
    const Bytes stream = stream_of({delimiter, tail});
    EXPECT_THROW(split_av1_layers(stream), BadInput);
  }
  EXPECT_THROW(split_av1_layers(low), BadInput);
  const std::vector<Bytes> unequal{whole, delimiter};
  EXPECT_THROW(join_av1_layers(unequal), BadInput);
}

}  // namespace
}  // namespace layercast
