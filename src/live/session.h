// All that a receiver must know of a live broadcast. It holds no secret.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/files.h"
#include "core/scenario/scenario.h"
#include "core/timeline/timeline.h"
#include "layercast/announcement.h"

namespace layercast::inline live {

// What a stream's layers hold.
enum class StreamContent {
  kClips,      // Of a live encoder: see media/clip.h.
  kFiles,      // Each is a whole video in a container, as `import` cuts them.
  kAv1Layers,  // See video/av1_layers.h.
  kBytes,      // Nothing that can be played.
};

struct LiveSession {
  std::string name;
  std::string url;  // Without the options, which are for the sender's machine.
  Announcement announcement;
  // These tell from any one packet when its segment is due.
  FrameTiming frame;
  Spread spread;
  std::uint32_t deadline_ms = 0;
  std::vector<StreamContent> contents;  // For each of the announcement's streams.

  Timeline timeline() const { return {frame, spread, deadline_ms}; }
};

// The scenario's spread must be settled. A cluster's run has the scenario's own video, and any
// other broadcast has clips.
LiveSession session_for(const Scenario& scenario, std::string url, Announcement announcement);

std::string session_text(const LiveSession& session);
// Throws BadInput that calls it `name`, unless it is a whole session within the limits.
LiveSession parse_session(std::string_view text, const std::string& name);
LiveSession read_session(const Path& file);

// Throws BadInput if writing a session there would destroy something else.
void refuse_foreign_session_file(const Path& file);

}  // namespace layercast::inline live
