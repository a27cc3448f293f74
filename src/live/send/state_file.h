// What a sender must remember, so that it can go on after a crash and use no number twice.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "core/base/files.h"
#include "layercast/encoder.h"

namespace layercast::inline live {

struct UsedSegment {
  std::uint32_t segment = 0;
  std::uint64_t plan = 0;
  // When, by the wall clock. With the number, that gives the origin of the broadcast's clock.
  std::int64_t unix_ms = 0;

  bool operator==(const UsedSegment&) const = default;
};

struct SenderState {
  SecretKey key{};
  // The session file's text. The key is for that session alone.
  std::string session;
  // It and all before it are never sent again.
  std::optional<UsedSegment> last;

  bool operator==(const SenderState&) const = default;
};

std::string sender_state_text(const SenderState& state);
// Nothing if it is damaged. Throws BadInput for a newer format.
std::optional<SenderState> parse_sender_state(std::string_view text);

class StateFile {
 public:
  // Has the file to itself for as long as it lives. Throws MachineFailure if another sender has it,
  // and BadInput if the file is there but is not whole.
  explicit StateFile(const Path& path);

  // As it was found.
  const std::optional<SenderState>& found() const { return found_; }
  // Returns once it would survive a power loss. Only the owner may read it.
  void save(const SenderState& state) const;

 private:
  Path path_;
  Descriptor lock_;
  std::optional<SenderState> found_;
};

}  // namespace layercast::inline live
