// Finds the one stream that a capture measures: its probe, or else its steady RTP. All other
// traffic only shows for how long it listened.
#pragma once

#include <compare>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "core/scenario/recordings/captured_datagrams.h"
#include "core/scenario/recordings/recording.h"
#include "core/scenario/recordings/rtp_stream.h"

namespace layercast::inline scenario {

struct StreamName {
  std::string in_words() const;
  // For tcpdump.
  std::string filter() const;
  // Whether two seats may have measured one thing. Its sender may have started again meanwhile.
  bool is_like(const StreamName& other) const;
  std::strong_ordering operator<=>(const StreamName&) const = default;

  std::optional<std::uint32_t> ssrc;  // A probe has none.
  std::string sender, address;        // Their bytes.
  std::uint16_t port = 0;
};

struct CapturedStream {
  std::optional<StreamName> name;  // If it has packets.
  Recording recording;
};

// What was sent between two of its pieces is lost. Both calls throw BadInput.
class CaptureReader {
 public:
  // It keeps none of the bytes.
  void add_piece(std::string_view bytes, std::vector<std::string>& notes);
  CapturedStream finish(std::vector<std::string>& notes) const;
  // Whether both heard a probe, or else both RTP, but never from the same start of its sender.
  bool is_of_another_start(const CaptureReader& other) const;

 private:
  // What came of one stream on one interface.
  struct Way {
    std::size_t packets() const { return probe.packets.size() + rtp.size(); }
    bool is_stream() const { return !probe.packets.empty() || runs_on(rtp); }

    Recording probe;
    std::vector<RtpPacket> rtp;
    bool has_fragments = false;
  };
  using Ways = std::map<std::uint32_t, Way>;

  void add(double at_ms, const CapturedDatagram& datagram);
  // The ids of the probes, or the SSRCs.
  std::set<std::uint64_t> starts_heard(bool of_probes) const;
  std::optional<StreamName> the_one_stream() const;
  Ways::const_iterator the_one_way(const Ways& ways) const;

  std::map<StreamName, Ways> heard_, sent_;
  std::optional<double> origin_s_;
  Recording::Stretch listened_;
  bool is_pcapng_ = false;
};

}  // namespace layercast::inline scenario
