#include "live/send/state_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <nlohmann/json.hpp>

#include <cerrno>

#include "live/hex.h"
#include "results/storage/checksummed_json.h"

namespace layercast::inline live {
namespace {

constexpr unsigned kStateFormat = 1;
constexpr std::size_t kMaxStateBytes = 1 << 20;

}  // namespace

std::string sender_state_text(const SenderState& state) {
  nlohmann::ordered_json json{{"layercast_state", kStateFormat},
                              {"secret_key", to_hex(state.key)},
                              {"session", state.session}};
  if (state.last) {
    json["last"] = {{"segment", state.last->segment},
                    {"plan", state.last->plan},
                    {"unix_ms", state.last->unix_ms}};
  }
  return with_checksum(json.dump(), 0) + "\n";
}

std::optional<SenderState> parse_sender_state(std::string_view text) {
  if (!passes_checksum(text, 0)) return std::nullopt;
  try {
    const nlohmann::json json = nlohmann::json::parse(text);
    refuse_newer_format("the state file", json.at("layercast_state").get<double>(), kStateFormat);
    SenderState state{.session = json.at("session").get<std::string>()};
    if (!from_hex(json.at("secret_key").get<std::string>(), state.key)) return std::nullopt;
    if (const auto last = json.find("last"); last != json.end()) {
      for (const nlohmann::json& value : *last) {
        if (!value.is_number_integer()) return std::nullopt;
      }
      state.last = UsedSegment{last->at("segment").get<std::uint32_t>(),
                               last->at("plan").get<std::uint64_t>(),
                               last->at("unix_ms").get<std::int64_t>()};
    }
    return state;
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

// Saving replaces the file, so the lock is on another beside it. A link leads to the same two.
StateFile::StateFile(const Path& path) : path_(std::filesystem::weakly_canonical(path)) {
  const std::string lock = path_.string() + ".lock";
  lock_ = Descriptor(open(lock.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!lock_)
    throw BadInput(
        fmt::format("cannot write {}: {}", lock, std::generic_category().message(errno)));
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) throw_errno("cannot lock " + lock);
    throw MachineFailure(fmt::format(
        "another `layercast send` is on air with {}: stop it, or name another --session",
        path.string()));
  }
  if (!std::filesystem::exists(path_)) return;
  found_ = parse_sender_state(read_file(path_, kMaxStateBytes));
  if (found_) return;
  throw BadInput(
      fmt::format("{} is damaged, or is no state file: delete it or name another "
                  "--state, and give receivers the new session",
                  path.string()));
}

void StateFile::save(const SenderState& state) const {
  write_file(path_, sender_state_text(state), Readers::kOwnerOnly);
}

}  // namespace layercast::inline live
