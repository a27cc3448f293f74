#include "core/api/announcing.h"

namespace layercast::inline api {

Announcement announcement_of(const Scenario& scenario, const PublicKey& key, RunId run) {
  constexpr std::chrono::seconds kLatenessHeld{2};
  Announcement announcement{.public_key = key, .run = run};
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

RunId run_of(const Announcement& announcement) {
  return announcement.run != 0 ? announcement.run : run_of(announcement.public_key);
}

}  // namespace layercast::inline api
