// The store's own messages and files as bytes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/store/etcd_files.h"
#include "cluster/store/recovery.h"
#include "core/coding/plan.h"

namespace layercast::inline store {

struct RunHeader {
  RunId id = 0;
  std::uint32_t pieces = 0;
};

std::string serialize(const RunHeader& run);
std::string serialize(const Log& log);
std::string serialize(const Presence& presence);

// These throw BadInput for a newer format, and DamagedFile for anything else that is wrong.
RunHeader parse_stored_run(std::string_view bytes);
Log parse_log(std::string_view bytes);

// Nothing unless the bytes are a presence in a known format.
std::optional<Presence> parse_presence(std::string_view bytes);

}  // namespace layercast::inline store
