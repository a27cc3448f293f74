#include "core/scenario/recordings/captured_datagrams.h"

#include <fmt/core.h>
#include <pcap/pcap.h>
#include <pcap/sll.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstring>
#include <memory>

#include "core/base/error.h"
#include "core/scenario/recordings/probe_packet.h"

namespace layercast::inline scenario {
namespace {

using Capture = std::unique_ptr<pcap_t, void (*)(pcap_t*)>;

Capture open_capture(std::string_view bytes) {
  std::FILE* file = fmemopen(const_cast<char*>(bytes.data()), bytes.size(), "r");
  if (file == nullptr) throw_errno("cannot read a capture");
  std::array<char, PCAP_ERRBUF_SIZE> error{};
  Capture capture(pcap_fopen_offline(file, error.data()), pcap_close);
  if (capture) return capture;
  std::fclose(file);
  throw BadInput(fmt::format("is a damaged capture: {}", error.data()));
}

ByteView from(ByteView bytes, std::size_t at) { return bytes.subspan(std::min(at, bytes.size())); }

// Empty if the frame holds no IP.
ByteView ip_packet_in(ByteView frame, int link) {
  const auto after_type = [frame](std::size_t type_at, std::size_t end) {
    for (; end <= frame.size(); type_at = end + 2, end += 4) {
      const std::uint64_t type = big_endian_at(frame, type_at, 2);
      if (type == 0x0800 || type == 0x86dd) return from(frame, end);
      if (type != 0x8100 && type != 0x88a8 && type != 0x9100) break;  // The tags of VLANs.
    }
    return ByteView();
  };
  switch (link) {
    case DLT_EN10MB:
      return after_type(12, 14);
    case DLT_LINUX_SLL:
      return after_type(14, 16);
    case DLT_LINUX_SLL2:
      return after_type(0, 20);
    case DLT_NULL:
    case DLT_LOOP:
      return from(frame, 4);
    case DLT_RAW:
    case DLT_IPV4:
    case DLT_IPV6:
      return frame;
    default:
      throw BadInput(fmt::format(
          "has frames of {}: capture on the interface that receives the stream, and not in "
          "monitor mode",
          pcap_datalink_val_to_description_or_dlt(link)));
  }
}

std::optional<CapturedDatagram> udp_datagram_in(ByteView ip) {
  constexpr std::uint8_t kUdp = 17;
  constexpr std::uint8_t kIpv6Fragment = 44;
  constexpr std::size_t kUdpHeaderBytes = 8;
  CapturedDatagram datagram;
  ByteView udp;
  if (ip.size() >= 20 && ip[0] >> 4 == 4) {
    if (ip[9] != kUdp || (big_endian_at(ip, 6, 2) & 0x1fff) != 0) return std::nullopt;
    datagram = {.sender = ip.subspan(12, 4),
                .address = ip.subspan(16, 4),
                .is_fragment = (ip[6] & 0x20) != 0};
    udp = from(ip, std::size_t{4} * (ip[0] & 0xf));
  } else if (ip.size() >= 48 && ip[0] >> 4 == 6) {
    datagram = {.sender = ip.subspan(8, 16),
                .address = ip.subspan(24, 16),
                .is_fragment = ip[6] == kIpv6Fragment};
    if (datagram.is_fragment ? ip[40] != kUdp || big_endian_at(ip, 42, 2) >> 3 != 0 : ip[6] != kUdp)
      return std::nullopt;
    udp = from(ip, datagram.is_fragment ? 48 : 40);
  }
  if (udp.size() < kUdpHeaderBytes) return std::nullopt;
  datagram.port = static_cast<std::uint16_t>(big_endian_at(udp, 2, 2));
  datagram.payload = from(udp, kUdpHeaderBytes);
  return datagram;
}

// libpcap does not hand on a pcapng's interfaces and directions. They are in the block that it has
// just read and checked, which ends in its own length.
void read_way_in_block(pcap_t* capture, std::string_view bytes, CapturedDatagram& datagram) {
  constexpr std::uint32_t kEnhancedPacket = 6, kFlags = 2, kOutbound = 2;
  const auto number = [&]<typename Number>(std::size_t at, Number value) -> std::size_t {
    std::array<char, sizeof value> own{};
    bytes.copy(own.data(), own.size(), std::min(at, bytes.size()));
    if (pcap_is_swapped(capture) != 0) std::ranges::reverse(own);
    std::memcpy(&value, own.data(), own.size());
    return value;
  };
  const auto word = [&](std::size_t at) { return number(at, std::uint32_t{}); };
  const auto half = [&](std::size_t at) { return number(at, std::uint16_t{}); };
  const auto end = static_cast<std::size_t>(std::ftell(pcap_file(capture)));
  const std::size_t block = end - word(end - 4);
  if (word(block) != kEnhancedPacket) return;
  datagram.interface = static_cast<std::uint32_t>(word(block + 8));
  for (std::size_t option = block + 28 + round_up(word(block + 20), 4); option + 12 <= end;
       option += 4 + round_up(half(option + 2), 4)) {
    if (half(option) == kFlags) datagram.is_outgoing = (word(option + 4) & 3U) == kOutbound;
  }
}

// Linux puts this before each frame of a capture on all interfaces.
void read_way_in_cooked_header(ByteView frame, int link, CapturedDatagram& datagram) {
  if (link == DLT_LINUX_SLL) datagram.is_outgoing = frame[1] == LINUX_SLL_OUTGOING;
  if (link != DLT_LINUX_SLL2) return;
  datagram.is_outgoing = frame[10] == LINUX_SLL_OUTGOING;
  datagram.interface = static_cast<std::uint32_t>(big_endian_at(frame, 4, 4));
}

}  // namespace

bool is_pcapng(std::string_view bytes) { return bytes.starts_with("\n\r\r\n"); }

bool is_capture(std::string_view bytes) {
  constexpr std::array kMarks{"\xd4\xc3\xb2\xa1", "\xa1\xb2\xc3\xd4", "\x4d\x3c\xb2\xa1",
                              "\xa1\xb2\x3c\x4d"};
  return is_pcapng(bytes) || std::ranges::count(kMarks, bytes.substr(0, 4)) > 0;
}

bool for_each_frame(std::string_view bytes, const FrameVisitor& visit) {
  const Capture capture = open_capture(bytes);
  const int link = pcap_datalink(capture.get());
  pcap_pkthdr* header = nullptr;
  const std::uint8_t* data = nullptr;
  int status = 0;
  while ((status = pcap_next_ex(capture.get(), &header, &data)) == 1) {
    const ByteView frame(data, header->caplen);
    std::optional<CapturedDatagram> datagram = udp_datagram_in(ip_packet_in(frame, link));
    if (datagram && is_pcapng(bytes)) read_way_in_block(capture.get(), bytes, *datagram);
    if (datagram) read_way_in_cooked_header(frame, link, *datagram);
    visit(header->ts.tv_sec, header->ts.tv_usec, datagram);
  }
  if (status == PCAP_ERROR && std::feof(pcap_file(capture.get())) == 0)
    throw BadInput(fmt::format("is a damaged capture: {}", pcap_geterr(capture.get())));
  return status != PCAP_ERROR;
}

}  // namespace layercast::inline scenario
