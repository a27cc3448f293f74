// The peer on a lossy link: NORM (RFC 5740) one way, with each segment as one object and one block.
//
//   norm_peer send SESSIONS PORT PARITY SECONDS   takes segments from standard input
//   norm_peer receive SESSIONS PORT               gives them on standard output
//
// Session n uses PORT + n on loopback. Segments take the sessions in turn, and each is on the wire
// for SECONDS, so with two sessions they can overlap.
#include <normApi.h>

#include <cstdio>
#include <deque>
#include <string>
#include <vector>

namespace {

constexpr int kSegmentBytes = 125'000;
// The fullest that fit an MTU of 1,500 bytes.
constexpr int kSourcePackets = 88;
constexpr int kPayloadBytes = 1422;
constexpr int kBufferBytes = 16 << 20;
constexpr const char* kLoopback = "127.0.0.1";

int receive(NormInstanceHandle norm, int sessions, int port) {
  for (int number = 0; number < sessions; ++number) {
    const NormSessionHandle session = NormCreateSession(norm, kLoopback, port + number, 2);
    NormSetRxPortReuse(session, false, kLoopback);
    NormSetTxPort(session, 0, false, kLoopback);
    NormSetSilentReceiver(session, true);
    NormSetDefaultSyncPolicy(session, NORM_SYNC_ALL);
    if (!NormStartReceiver(session, kBufferBytes)) return 1;
  }
  for (NormEvent event; NormGetNextEvent(norm, &event);) {
    if (event.type != NORM_RX_OBJECT_COMPLETED) continue;
    std::fwrite(NormDataAccessData(event.object), 1, NormObjectGetSize(event.object), stdout);
    std::fflush(stdout);
  }
  return 0;
}

int send(NormInstanceHandle norm, int count, int port, int parity, double seconds) {
  // A block of over 255 packets has a longer header.
  const int packets = kSourcePackets + parity;
  const int datagram_bytes = kPayloadBytes + (packets > 255 ? 36 : 32);
  std::vector<NormSessionHandle> sessions;
  for (int number = 0; number < count; ++number) {
    const NormSessionHandle session = NormCreateSession(norm, kLoopback, port + number, 1);
    NormSetTxPort(session, 0, false, kLoopback);
    NormSetTxOnly(session, true);
    NormSetGrttProbingMode(session, NORM_PROBE_NONE);
    NormSetTxRobustFactor(session, 1);
    NormSetTxRate(session, 8.0 * packets * datagram_bytes / seconds);
    if (!NormStartSender(session, 1, kBufferBytes, kPayloadBytes, kSourcePackets, parity)) return 1;
    NormSetAutoParity(session, parity);
    sessions.push_back(session);
  }
  // NORM reads them for as long as it likes, and a run is short.
  std::deque<std::string> segments;
  while (std::fread(segments.emplace_back(kSegmentBytes, 0).data(), kSegmentBytes, 1, stdin) == 1) {
    const NormSessionHandle session = sessions[segments.size() % sessions.size()];
    if (NormDataEnqueue(session, segments.back().data(), kSegmentBytes) == NORM_OBJECT_INVALID)
      return 1;
    for (NormEvent event; NormGetNextEvent(norm, &event, false);) {
      if (event.type == NORM_EVENT_INVALID) break;
    }
  }
  return 0;
}

}  // namespace

int main(int count, char** words) {
  const std::vector<std::string> given(words + 1, words + count);
  const NormInstanceHandle norm = NormCreateInstance();
  const int sessions = std::stoi(given.at(1));
  const int port = std::stoi(given.at(2));
  if (given[0] == "receive") return receive(norm, sessions, port);
  return send(norm, sessions, port, std::stoi(given.at(3)), std::stod(given.at(4)));
}
