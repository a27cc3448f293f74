#include "core/api/announcing.h"

namespace layercast::inline api {

Announcement announcement_of(const Scenario& scenario, const PublicKey& key, RunId run) {
  constexpr std::chrono::seconds kLatenessHeld{2};
  // Whoever passes a cluster's packets on has no layers to sign.
  const bool signs_each_packet = run != 0 || scenario.coding.signing == Signing::kPacket;
  Announcement announcement{
      .public_key = key, .run = run, .seed = scenario.seed, .signs_each_packet = signs_each_packet};
  // So many segments begin before the first is past holding.
  announcement.window =
      divide_up((scenario.deadline_of(0) + kLatenessHeld).count(), scenario.start_of(1).count());
  const Video& video = scenario.video;
  for (std::size_t stream = 0; stream < video.streams.size(); ++stream) {
    const Ladder ladder = video.ladder(stream);
    announcement.streams.push_back(
        {video.streams[stream].name, ladder.layers(), ladder.renditions});
  }
  return announcement;
}

}  // namespace layercast::inline api
