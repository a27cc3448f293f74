#include "core/scenario/recordings/capture.h"

#include <fmt/core.h>
#include <pcap/pcap.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <memory>

#include "core/base/error.h"
#include "core/scenario/recordings/rtp_streams.h"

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
      if (type != 0x8100 && type != 0x88a8) break;  // Those are the tags of VLANs.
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
    datagram = {.address = ip.subspan(16, 4), .is_fragment = (ip[6] & 0x20) != 0};
    udp = from(ip, std::size_t{4} * (ip[0] & 0xf));
  } else if (ip.size() >= 48 && ip[0] >> 4 == 6) {
    datagram = {.address = ip.subspan(24, 16), .is_fragment = ip[6] == kIpv6Fragment};
    if (datagram.is_fragment ? ip[40] != kUdp || big_endian_at(ip, 42, 2) >> 3 != 0 : ip[6] != kUdp)
      return std::nullopt;
    udp = from(ip, datagram.is_fragment ? 48 : 40);
  }
  if (udp.size() < kUdpHeaderBytes) return std::nullopt;
  datagram.port = static_cast<std::uint16_t>(big_endian_at(udp, 2, 2));
  datagram.payload = from(udp, kUdpHeaderBytes);
  return datagram;
}

struct Traffic {
  void read(std::string_view bytes, std::vector<std::string>& notes) {
    const Capture capture = open_capture(bytes);
    pcap_pkthdr* header = nullptr;
    const std::uint8_t* frame = nullptr;
    int status = 0;
    while ((status = pcap_next_ex(capture.get(), &header, &frame)) == 1) {
      const auto whole_s = static_cast<double>(header->ts.tv_sec);
      const double at_ms = 1000 * (whole_s - origin_s.value_or(whole_s)) +
                           static_cast<double>(header->ts.tv_usec) / 1000;
      if (!origin_s) probe.listened.from_ms = at_ms;
      origin_s = origin_s.value_or(whole_s);
      probe.listened.to_ms = at_ms;

      const std::optional<CapturedDatagram> datagram =
          udp_datagram_in(ip_packet_in({frame, header->caplen}, pcap_datalink(capture.get())));
      if (!datagram) continue;
      if (const std::optional<ProbePacket> packet = parse_probe_datagram(datagram->payload)) {
        if (datagram->is_fragment) throw BadInput(kFragmentsHideLosses);
        probe.add(at_ms, *packet);
      } else {
        streams.add(at_ms, *datagram);
      }
    }
    if (status != PCAP_ERROR) return;
    if (std::feof(pcap_file(capture.get())) == 0)
      throw BadInput(fmt::format("is a damaged capture: {}", pcap_geterr(capture.get())));
    notes.emplace_back("it is cut short, and is read up to its last whole packet.");
  }

  Recording probe{.may_step = true};
  RtpStreams streams;
  std::optional<double> origin_s;
};

// A capture of all interfaces may see a packet leave and arrive, or come by wire and by radio. One
// way then makes up for what the other lost. If all packets come equally often, it hides nothing.
void refuse_two_ways(const Recording& recording) {
  constexpr std::size_t kFewRepeats = 8;
  std::vector<std::int64_t> turns;
  turns.reserve(recording.packets.size());
  for (const Recording::Packet& packet : recording.packets) turns.push_back(packet.turn);
  std::ranges::sort(turns);
  const std::size_t heard = std::unique(turns.begin(), turns.end()) - turns.begin();
  const std::size_t repeats = turns.size() - heard;
  if (repeats <= kFewRepeats + heard / 10 || repeats % heard == 0) return;
  throw BadInput(
      "has many packets twice, and others once, as if they came by two ways: capture only on the "
      "interface that receives the stream by radio");
}

}  // namespace

bool is_capture(std::string_view bytes) {
  constexpr std::array kMarks{"\xd4\xc3\xb2\xa1", "\xa1\xb2\xc3\xd4", "\x4d\x3c\xb2\xa1",
                              "\xa1\xb2\x3c\x4d", "\n\r\r\n"};
  return std::ranges::count(kMarks, bytes.substr(0, 4)) > 0;
}

Recording read_capture(std::span<const std::string_view> pieces, std::vector<std::string>& notes) {
  Traffic traffic;
  for (const std::string_view piece : pieces) traffic.read(piece, notes);
  Recording recording =
      traffic.probe.packets.empty() ? traffic.streams.the_steady_one() : traffic.probe;
  recording.listened = traffic.probe.listened;
  recording.since_1970_ms = 1000 * traffic.origin_s.value_or(0);
  refuse_two_ways(recording);
  notes.push_back(fmt::format(
      "an outage at its start or end {}. A record of `layercast probe` always shows it.",
      recording.probe ? "shows only if other traffic was captured then" : "cannot show"));
  return recording;
}

}  // namespace layercast::inline scenario
