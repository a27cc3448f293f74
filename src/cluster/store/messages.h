// The store's own messages as bytes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/store/member/dispute.h"
#include "cluster/store/member/recovery.h"
#include "cluster/store/records.h"
#include "core/coding/plan.h"
#include "os/clock.h"

namespace layercast::inline store {

inline constexpr const char* kLedgerService = "ledger";

struct RunHeader {
  RunId id = 0;
  std::uint32_t pieces = 0;
  bool blank = false;
  std::string release;
};

struct LedgerRequest {
  std::uint64_t number = 0;
  Digests records;
  // Or else this, for the member's etcd. Only the fields that a tower needs are sent.
  std::optional<Transaction> transaction;
  Duration patience{};
};

struct LedgerReply {
  std::uint64_t number = 0;
  bool synced = false;
  // To a transaction, one of these.
  std::optional<Transaction::Answer> answer;
  std::string failure;
};

std::string serialize(const RunHeader& run);
std::string serialize(const MemberState& state);
std::string serialize(const Claims& claims);
std::string serialize(const LedgerRequest& request);
std::string serialize(const LedgerReply& reply);

// Throws BadInput for a newer format, and DamagedFile for anything else that is wrong.
RunHeader parse_stored_run(std::string_view bytes);

// Throws DamagedFile.
Claims parse_claims(std::string_view bytes);

// Nothing unless the value is a plan as the store holds it.
std::optional<Plan> plan_in(std::string_view value);

// Nothing unless the bytes are such a message.
std::optional<MemberState> parse_member_state(std::string_view bytes);
std::optional<LedgerRequest> parse_ledger_request(std::string_view bytes);
std::optional<LedgerReply> parse_ledger_reply(std::string_view bytes);

}  // namespace layercast::inline store
