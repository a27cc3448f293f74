#include "cluster/store/messages.h"

#include <algorithm>

#include "cluster/store/store.pb.h"
#include "core/coding/checksum.h"

namespace layercast::inline store {
namespace {

constexpr unsigned kFormat = 1;

template <typename Message>
Message parse_versioned(const std::string& what, std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), bytes.size()) || message.format() == 0) {
    throw DamagedFile(what + " is damaged");
  }
  refuse_newer_format(what, message.format(), kFormat);
  return message;
}

void fill(wire::StorePosition& message, const Position& position) {
  message.set_generation(position.generation);
  message.set_term(position.term);
  message.set_index(position.index);
}

Position from_wire(const wire::StorePosition& message) {
  return {message.generation(), message.term(), message.index()};
}

}  // namespace

std::string serialize(const RunHeader& run) {
  wire::StoredRun message;
  message.set_format(kFormat);
  message.set_id(run.id);
  message.set_pieces(run.pieces);
  return message.SerializeAsString();
}

RunHeader parse_stored_run(std::string_view bytes) {
  const auto message = parse_versioned<wire::StoredRun>("the stored run", bytes);
  return {message.id(), message.pieces()};
}

std::string serialize(const Log& log) {
  wire::StoreLog message;
  fill(*message.mutable_position(), log.position);
  for (const auto& [key, value] : log.records) {
    wire::StoreLog::Record& record = *message.add_records();
    record.set_key(key);
    record.set_value(value);
  }
  wire::StoreFile file;
  file.set_format(kFormat);
  if (!message.SerializeToString(file.mutable_log())) {
    throw MachineFailure("the store's log is too large to save");
  }
  file.set_checksum(checksum(as_bytes(file.log())).low);
  return file.SerializeAsString();
}

Log parse_log(std::string_view bytes) {
  const auto file = parse_versioned<wire::StoreFile>("the store's saved log", bytes);
  wire::StoreLog message;
  if (file.checksum() != checksum(as_bytes(file.log())).low ||
      !message.ParseFromString(file.log())) {
    throw DamagedFile("the store's saved log is damaged");
  }
  Log log{.position = from_wire(message.position())};
  for (const auto& record : message.records()) log.records[record.key()] = record.value();
  return log;
}

std::string serialize(const Presence& presence) {
  wire::StorePresence message;
  message.set_format(kFormat);
  message.set_life(presence.life);
  message.set_phase(static_cast<std::uint32_t>(presence.phase));
  fill(*message.mutable_saved(), presence.saved);
  message.set_next_generation(presence.next_generation);
  if (presence.charter) {
    wire::StorePresence::Charter& charter = *message.mutable_charter();
    for (const Life life : presence.charter->lives) charter.add_lives(life);
    charter.set_generation(presence.charter->generation);
    charter.set_source(presence.charter->source);
  }
  return message.SerializeAsString();
}

std::optional<Presence> parse_presence(std::string_view bytes) {
  wire::StorePresence message;
  if (!message.ParseFromArray(bytes.data(), bytes.size()) || message.format() != kFormat ||
      message.phase() > static_cast<std::uint32_t>(Phase::kVoting)) {
    return std::nullopt;
  }
  Presence presence{.life = message.life(),
                    .phase = static_cast<Phase>(message.phase()),
                    .saved = from_wire(message.saved()),
                    .next_generation = message.next_generation()};
  if (!message.has_charter()) {
    return has_generation(presence) ? std::nullopt : std::optional(presence);
  }
  const wire::StorePresence::Charter& charter = message.charter();
  if (charter.lives_size() != kStores || charter.source() >= kStores) return std::nullopt;
  presence.charter = {.generation = charter.generation(), .source = charter.source()};
  std::ranges::copy(charter.lives(), presence.charter->lives.begin());
  return presence;
}

}  // namespace layercast::inline store
