// The input is tried as a session, a sender's state and a URL.
#include "core/base/error.h"
#include "layercast/decoder.h"
#include "live/net/udp_url.h"
#include "live/send/state_file.h"
#include "live/session.h"
#include "results/storage/checksummed_json.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  const std::string_view text = as_text({data, size});
  try {
    if (is_udp_url(text)) {
      const UdpUrl url = parse_udp_url(text);
      ensure(parse_udp_url(url.text()) == UdpUrl{url.host, url.port});
      return 0;
    }
    if (size > 0 && parse_sender_state(with_checksum(text, 0))) return 0;
    const LiveSession session = parse_session(text, "");
    const PacketDecoder decoder(session.announcement);
    const Timeline timeline = session.timeline();
    ensure(timeline.start_of_slot(timeline.run_slot({0, timeline.slots() - 1})) >= Duration());
    ensure(session_text(parse_session(session_text(session), "")) == session_text(session));
  } catch (const BadInput&) {
    return 0;
  }
  return 0;
}
