#include "core/scenario/recordings/capture.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "core/base/error.h"
#include "core/channel/loss_trace.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

constexpr std::size_t kFewPackets = 8;

bool is_ipv6(const std::string& address) { return address.size() == 16; }

bool is_group(const std::string& address) {
  const auto first = static_cast<std::uint8_t>(address.front());
  return is_ipv6(address) ? first == 0xff : first >> 4 == 0xe;
}

std::string text_of(const std::string& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(is_ipv6(address) ? AF_INET6 : AF_INET, address.data(), text.data(), text.size());
  return text.data();
}

// Some captures do not name their interfaces. One way then makes up for what the other lost. If all
// packets come equally often, that hides nothing.
void refuse_two_ways(const Recording& recording) {
  std::vector<std::pair<std::int64_t, double>> arrivals;
  arrivals.reserve(recording.packets.size());
  for (const Recording::Packet& packet : recording.packets)
    arrivals.emplace_back(packet.turn, packet.at_ms);
  std::ranges::sort(arrivals);
  // RTP's numbers come again much later if its sender starts again.
  const auto is_copy = [&](const auto& one, const auto& next) {
    return one.first == next.first &&
           (recording.probe || next.second - one.second <= kLongestDelayMs);
  };
  const std::size_t heard =
      std::unique(arrivals.begin(), arrivals.end(), is_copy) - arrivals.begin();
  const std::size_t repeats = arrivals.size() - heard;
  if (repeats <= kFewPackets + heard / 10 || repeats % heard == 0) return;
  throw BadInput(
      "has many packets twice, and others once, as if they came by two ways: capture only on the "
      "interface that receives the stream by radio");
}

}  // namespace

std::string StreamName::in_words() const {
  return fmt::format("{} from {} to {} port {}",
                     ssrc ? fmt::format("RTP with SSRC {:#x}", *ssrc) : "a probe", text_of(sender),
                     text_of(address), port);
}

std::string StreamName::filter() const {
  std::string words = fmt::format("src host {} and dst host {} and udp dst port {}",
                                  text_of(sender), text_of(address), port);
  if (ssrc)
    words += fmt::format(" and {} = {:#x}", is_ipv6(address) ? "ip6[56:4]" : "udp[16:4]", *ssrc);
  return words;
}

bool StreamName::is_like(const StreamName& other) const {
  if (!ssrc || !other.ssrc) return ssrc == other.ssrc;
  return sender == other.sender && port == other.port &&
         (address == other.address || (!is_group(address) && !is_group(other.address)));
}

void CaptureReader::add_piece(std::string_view bytes, std::vector<std::string>& notes) {
  is_pcapng_ = is_pcapng(bytes);
  const bool is_whole =
      for_each_frame(bytes, [&](auto seconds, auto more_us, const auto& datagram) {
        const auto whole_s = static_cast<double>(seconds);
        const double at_ms =
            1000 * (whole_s - origin_s_.value_or(whole_s)) + static_cast<double>(more_us) / 1000;
        if (!origin_s_) listened_ = {at_ms, at_ms};
        origin_s_ = origin_s_.value_or(whole_s);
        listened_ = {std::min(listened_.from_ms, at_ms), std::max(listened_.to_ms, at_ms)};
        if (datagram) add(at_ms, *datagram);
      });
  if (!is_whole) notes.emplace_back("it is cut short, and is read up to its last whole packet.");
}

void CaptureReader::add(double at_ms, const CapturedDatagram& datagram) {
  const std::optional<ProbePacket> probe = parse_probe_datagram(datagram.payload);
  const std::optional<RtpPacket> rtp = parse_rtp(at_ms, datagram.payload);
  if (!probe && !rtp) return;
  const StreamName name{rtp ? std::optional(rtp->ssrc) : std::nullopt,
                        std::string(as_text(datagram.sender)),
                        std::string(as_text(datagram.address)), datagram.port};
  Way& way = (datagram.is_outgoing ? sent_ : heard_)[name][datagram.interface];
  way.has_fragments = way.has_fragments || datagram.is_fragment;
  if (rtp) way.rtp.push_back(*rtp);
  if (probe) way.probe.add(at_ms, *probe);
}

std::set<std::uint64_t> CaptureReader::starts_heard(bool of_probes) const {
  std::set<std::uint64_t> starts;
  for (const auto& [name, ways] : heard_) {
    if (name.ssrc.has_value() == of_probes) continue;
    for (const auto& [interface, way] : ways) {
      if (way.is_stream()) starts.insert(way.probe.probe.value_or(name.ssrc.value_or(0)));
    }
  }
  return starts;
}

bool CaptureReader::is_of_another_start(const CaptureReader& other) const {
  const bool of_probes = !starts_heard(true).empty() || !other.starts_heard(true).empty();
  const std::set<std::uint64_t> own = starts_heard(of_probes), its = other.starts_heard(of_probes);
  return !own.empty() && !its.empty() && std::ranges::find_first_of(own, its) == own.end();
}

std::optional<StreamName> CaptureReader::the_one_stream() const {
  const auto streams_in = [](const std::map<StreamName, Ways>& all) {
    std::vector<StreamName> names;  // Probes come first.
    for (const auto& [name, ways] : all) {
      if (!names.empty() && name.ssrc && !names.front().ssrc) break;
      if (std::ranges::any_of(ways, [](const auto& way) { return way.second.is_stream(); }))
        names.push_back(name);
    }
    return names;
  };
  const std::vector<StreamName> heard = streams_in(heard_), sent = streams_in(sent_);
  if (!sent.empty() && (heard.empty() || (heard.front().ssrc && !sent.front().ssrc))) {
    throw BadInput(fmt::format(
        "shows {} only as it leaves this machine: capture on the interface that receives it",
        sent.front().in_words()));
  }
  if (heard.size() <= 1) return heard.empty() ? std::nullopt : std::optional(heard.front());
  constexpr std::size_t kMostNamed = 4;
  std::string text = fmt::format("holds {} {}. Keep one:", heard.size(),
                                 heard.front().ssrc ? "RTP streams" : "streams of a probe");
  for (const StreamName& name : std::span(heard).first(std::min(heard.size(), kMostNamed)))
    text += fmt::format("\ntcpdump -r FILE -w ONE.pcap '{}'", name.filter());
  throw BadInput(text);
}

// A bridge and its port see the same packets, but for a few at the capture's ends.
CaptureReader::Ways::const_iterator CaptureReader::the_one_way(const Ways& ways) const {
  const auto numbers_of = [](const Way& way) {
    std::vector<std::int64_t> numbers;
    numbers.reserve(way.packets());
    for (const Recording::Packet& packet : way.probe.packets) numbers.push_back(packet.turn);
    for (const RtpPacket& packet : way.rtp) numbers.push_back(packet.number);
    std::ranges::sort(numbers);
    return numbers;
  };
  const auto worst =
      std::ranges::min_element(ways, {}, [](const auto& way) { return way.second.packets(); });
  const std::vector<std::int64_t> least = numbers_of(worst->second);
  std::vector<std::string> counts;
  bool are_alike = true;
  for (const auto& [interface, way] : ways) {
    are_alike = are_alike && way.packets() <= least.size() + kFewPackets &&
                std::ranges::includes(numbers_of(way), least);
    counts.push_back(
        fmt::format("{} on interface {}", counted(way.packets(), "packet"), interface));
  }
  if (are_alike) return worst;
  throw BadInput(fmt::format(
      "has a stream that came by two ways or more: {}. Keep the interface N that receives it by "
      "radio, with {}",
      fmt::join(counts, ", and "),
      is_pcapng_ ? "tshark -r FILE -w ONE.pcapng -Y 'frame.interface_id == N || sll.ifindex == N'"
                 : "tcpdump -r FILE -w ONE.pcap 'ifindex N'"));
}

CapturedStream CaptureReader::finish(std::vector<std::string>& notes) const {
  CapturedStream stream{the_one_stream()};
  Recording& recording = stream.recording;
  if (stream.name) {
    const auto& [interface, way] = *the_one_way(heard_.at(*stream.name));
    if (way.has_fragments) {
      throw BadInput(
          "has a stream in IP fragments, whose losses do not all show: send smaller packets");
    }
    recording = stream.name->ssrc ? recording_of(way.rtp) : way.probe;
    refuse_two_ways(recording);
    notes.push_back(fmt::format(
        "it is read as {}{}. An outage at its start or end {}. A record of `layercast probe` "
        "always shows it.",
        stream.name->in_words(), interface > 0 ? fmt::format(", on interface {}", interface) : "",
        recording.probe ? "shows only if other traffic was captured then" : "cannot show"));
  }
  recording.may_step = true;
  recording.listened = listened_;
  if (origin_s_) recording.since_1970_ms = 1000 * *origin_s_;
  return stream;
}

}  // namespace layercast::inline scenario
