#include "live/net/udp_url.h"

#include <gtest/gtest.h>

#include "core/base/error.h"

namespace layercast {
namespace {

TEST(UdpUrls, AreReadAsFfmpegAndVlcWriteThem) {
  EXPECT_EQ(parse_udp_url("udp://239.1.1.1:5004?ttl=4&pkt_size=1316&localaddr=10.0.0.2"),
            (UdpUrl{"239.1.1.1", 5004, 4, "10.0.0.2"}));
  EXPECT_EQ(parse_udp_url("udp://@:5000"), (UdpUrl{"", 5000}));
  EXPECT_EQ(parse_udp_url("udp://[ff15::1]:1?localaddr=::1", "eth0"),
            (UdpUrl{"ff15::1", 1, {}, "eth0"}));
  EXPECT_EQ(parse_udp_url("udp://[ff15::1]:1?ttl=0").text(), "udp://[ff15::1]:1");
}

TEST(UdpUrls, AreRefusedIfUnclear) {
  for (const char* text :
       {"239.1.1.1:5004", "rtp://a:1", "udp://a", "udp://a:0", "udp://a:65536", "udp://a:1x",
        "udp://ff15::1:5004", "udp://[a]:1", "udp://[::1]", "udp://a b:1", "udp://a:1?ttl=256",
        "udp://a:1?ttl", "udp://a:1?sources=b"}) {
    EXPECT_THROW(parse_udp_url(text), BadInput) << text;
  }
}

}  // namespace
}  // namespace layercast
