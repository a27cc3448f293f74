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

namespace layercast::inline store {

inline constexpr const char* kLedgerService = "ledger";

struct RunHeader {
  RunId id = 0;
  std::uint32_t pieces = 0;
  bool blank = false;
};

struct LedgerRequest {
  std::uint64_t number = 0;
  Digests records;
};

struct LedgerReply {
  std::uint64_t number = 0;
  bool synced = false;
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

// Nothing unless the bytes are such a message.
std::optional<MemberState> parse_member_state(std::string_view bytes);
std::optional<LedgerRequest> parse_ledger_request(std::string_view bytes);
std::optional<LedgerReply> parse_ledger_reply(std::string_view bytes);

}  // namespace layercast::inline store
