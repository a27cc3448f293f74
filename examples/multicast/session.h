// What the sender and its receivers agree on.
#pragma once

#include <layercast/announcement.h>

#include <cstdint>
#include <filesystem>
#include <string>

namespace multicast {

// The sender writes this to a small file, which must reach the receivers unaltered.
struct Session {
  std::string group;
  std::uint16_t port = 0;
  std::uint64_t file_bytes = 0;
  layercast::Announcement announcement;
};

// The file appears whole or not at all.
void write_session(const Session& session, const std::filesystem::path& path);
Session read_session(const std::filesystem::path& path);

// Each layer carries one piece of the file, after its offset in this many bytes, lowest first. What
// lies beyond the file's end is padding.
inline constexpr std::size_t kOffsetBytes = 8;

}  // namespace multicast
