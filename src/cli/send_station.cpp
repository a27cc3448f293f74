#include "cli/send_station.h"

#include <fmt/core.h>
#include <sys/random.h>

#include <algorithm>

#include "cli/progress_line.h"
#include "cli/scenario_options.h"
#include "core/api/announcing.h"
#include "core/coding/header/sizes.h"
#include "core/scenario/wire.h"
#include "live/session.h"

namespace layercast::inline cli {
namespace {

Path state_path(const StationOptions& options) {
  Path path = options.state.value_or(options.session.string() + ".state");
  if (std::filesystem::weakly_canonical(std::filesystem::absolute(path)) ==
      std::filesystem::weakly_canonical(std::filesystem::absolute(options.session))) {
    throw BadInput("--state is secret and --session is not, so they must be two files");
  }
  refuse_foreign_session_file(options.session);
  return path;
}

std::uint32_t largest_payload(const Scenario& planned) {
  std::uint32_t largest = planned.coding.modes.empty() ? planned.packet_bytes : 0;
  for (const std::uint8_t mode : planned.coding.modes)
    largest = std::max(largest, planned.packet_bytes_in(mode));
  return largest;
}

}  // namespace

SendStation::SendStation(const StationOptions& options)
    : url_(parse_udp_url(options.to, options.interface)),
      socket_(url_),
      session_(options.session),
      state_file_(state_path(options)),
      console_(options.stats) {}

void SendStation::check_mtu(const Scenario& planned) const {
  const std::int64_t payload = largest_payload(planned);
  // A standard carrier's plan pays for fragments, and loses a packet with any of its slots.
  if (planned.carrier && (planned.carrier->is_standard || planned.packet_slots() > 1)) {
    const std::size_t datagram = datagram_bytes(payload, 1, planned.coding.signing);
    if (socket_.fragments_of(datagram) <= ip_fragments(datagram)) return;
    throw BadInput(fmt::format(
        "this route cuts each packet into {} fragments, and the plan pays for {}: send over IPv4 "
        "with an MTU of {}, or raise this route's MTU",
        socket_.fragments_of(datagram), ip_fragments(datagram), kMtuBytes));
  }
  const auto room = static_cast<std::int64_t>(socket_.largest_datagram() -
                                              datagram_bytes(0, 1, planned.coding.signing));
  if (payload <= room) return;
  throw BadInput(
      fmt::format("a payload of {} bytes is {} more than this network's MTU leaves for it: {} {}",
                  payload, payload - room,
                  planned.modes.empty() ? "lower packet_bytes to"
                                        : "set coding.mode to one whose packet_bytes are at most",
                  room));
}

// The stored key serves only if it gives the same session, since receivers would misread any other.
SenderState SendStation::open_session(const Scenario& planned, RunId run) const {
  const auto session_with = [&](const SecretKey& key) {
    const PublicKey public_key = PacketSigner(key).public_key();
    return session_text(
        session_for(planned, url_.text(), announcement_of(planned, public_key, run)));
  };
  SenderState state = state_file_.found().value_or(SenderState());
  const bool goes_on = state_file_.found() && state.session == session_with(state.key);
  if (!goes_on) {
    if (state_file_.found())
      print_notes(
          {"the address, the plan or the run has changed, so this is a new session, and "
           "receivers need its file"});
    state = {};
    if (getentropy(state.key.data(), state.key.size()) != 0) throw_errno("cannot draw a key");
    state.session = session_with(state.key);
  }
  state_file_.save(state);
  write_file(session_, state.session);
  announce(fmt::format("{} {} on {}", goes_on ? "Going on with" : "Sending", session_.string(),
                       url_.text()));
  return state;
}

}  // namespace layercast::inline cli
