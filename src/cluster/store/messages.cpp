#include "cluster/store/messages.h"

#include <algorithm>

#include "cluster/store/store.pb.h"
#include "core/base/error.h"
#include "results/format/compression.h"

namespace layercast::inline store {
namespace {

constexpr unsigned kRunFormat = 1;

using WireRecords = google::protobuf::RepeatedPtrField<wire::StoreRecord>;
using WireRanges = google::protobuf::RepeatedPtrField<wire::StoreTransaction::KeyRange>;

void to_wire(const Records& records, WireRecords& out) {
  for (const auto& [key, value] : records) {
    wire::StoreRecord& record = *out.Add();
    record.set_key(key);
    record.set_value(value);
  }
}

Records from_wire(const WireRecords& in) {
  Records records;
  for (const wire::StoreRecord& record : in) records[record.key()] = record.value();
  return records;
}

void to_wire(const std::vector<KeyRange>& ranges, WireRanges& out) {
  for (const auto& [begin, end] : ranges) {
    wire::StoreTransaction::KeyRange& range = *out.Add();
    range.set_begin(begin);
    range.set_end(end);
  }
}

std::vector<KeyRange> from_wire(const WireRanges& in) {
  std::vector<KeyRange> ranges;
  for (const auto& range : in) ranges.push_back({range.begin(), range.end()});
  return ranges;
}

void to_wire(const Transaction& transaction, wire::StoreTransaction& out) {
  ensure(transaction.unchanged.empty() && transaction.read_limit == 0 &&
         !transaction.last_keys_only && !transaction.local);
  to_wire(transaction.absent, *out.mutable_absent());
  for (const std::string& key : transaction.present) out.add_present(key);
  to_wire(transaction.puts, *out.mutable_puts());
  to_wire(transaction.deletes, *out.mutable_deletes());
  to_wire(transaction.reads, *out.mutable_reads());
  to_wire(transaction.reads_if_refused, *out.mutable_reads_if_refused());
}

Transaction from_wire(const wire::StoreTransaction& in) {
  return {.absent = from_wire(in.absent()),
          .present = {in.present().begin(), in.present().end()},
          .puts = from_wire(in.puts()),
          .deletes = from_wire(in.deletes()),
          .reads = from_wire(in.reads()),
          .reads_if_refused = from_wire(in.reads_if_refused())};
}

void to_wire(const Transaction::Answer& answer, wire::StoreTransaction::Answer& out) {
  out.set_written(answer.written);
  out.set_revision(answer.revision);
  to_wire(answer.records, *out.mutable_records());
  out.mutable_counts()->Add(answer.counts.begin(), answer.counts.end());
}

Transaction::Answer from_wire(const wire::StoreTransaction::Answer& in) {
  return {.written = in.written(),
          .revision = in.revision(),
          .records = from_wire(in.records()),
          .counts = {in.counts().begin(), in.counts().end()}};
}

}  // namespace

std::optional<Plan> plan_in(std::string_view value) {
  try {
    return parse_plan(decompress(value, "the stored plan"));
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::string serialize(const RunHeader& run) {
  wire::StoredRun message;
  message.set_format(kRunFormat);
  message.set_id(run.id);
  message.set_pieces(run.pieces);
  message.set_blank(run.blank);
  message.set_release(run.release);
  return message.SerializeAsString();
}

RunHeader parse_stored_run(std::string_view bytes) {
  wire::StoredRun message;
  if (!message.ParseFromArray(bytes.data(), bytes.size()) || message.format() == 0) {
    throw DamagedFile("the stored run is damaged");
  }
  refuse_newer_format("the stored run", message.format(), kRunFormat);
  return {message.id(), message.pieces(), message.blank(), message.release()};
}

std::string serialize(const MemberState& state) {
  wire::StoreMemberState message;
  message.set_incarnation(state.incarnation);
  message.set_phase(static_cast<std::uint32_t>(state.phase));
  message.set_ledger_generation(state.ledger_generation);
  message.set_next_generation(state.next_generation);
  message.set_slow_term(state.slow_term);
  for (const std::string& certificate : state.certificates) message.add_certificates(certificate);
  message.set_process(state.process);
  message.set_has_started(state.has_started);
  for (const NameHolder& holder : state.heard) {
    wire::StoreMemberState::NameHolder& told = *message.add_heard();
    told.set_process(holder.process);
    told.set_generation(holder.generation);
  }
  if (state.config) {
    wire::StoreMemberState::ClusterConfig& config = *message.mutable_config();
    for (const std::uint64_t id : state.config->incarnations) config.add_incarnations(id);
    config.set_generation(state.config->generation);
    for (const std::uint32_t source : state.config->sources) config.add_sources(source);
  }
  return message.SerializeAsString();
}

std::optional<MemberState> parse_member_state(std::string_view bytes) {
  wire::StoreMemberState message;
  if (!message.ParseFromArray(bytes.data(), bytes.size()) || message.heard_size() != kStores ||
      message.phase() > static_cast<std::uint32_t>(Phase::kVoting)) {
    return std::nullopt;
  }
  MemberState state{.incarnation = message.incarnation(),
                    .phase = static_cast<Phase>(message.phase()),
                    .ledger_generation = message.ledger_generation(),
                    .next_generation = message.next_generation(),
                    .slow_term = message.slow_term(),
                    .certificates = {message.certificates().begin(), message.certificates().end()},
                    .process = message.process(),
                    .has_started = message.has_started()};
  for (std::uint32_t index = 0; index < kStores; ++index) {
    state.heard[index] = {message.heard(index).process(), message.heard(index).generation()};
  }
  if (!message.has_config()) return has_generation(state) ? std::nullopt : std::optional(state);
  const wire::StoreMemberState::ClusterConfig& config = message.config();
  if (config.incarnations_size() != kStores || config.sources().empty()) return std::nullopt;
  state.config = {.generation = config.generation(),
                  .sources = {config.sources().begin(), config.sources().end()}};
  std::ranges::copy(config.incarnations(), state.config->incarnations.begin());
  return state;
}

std::string serialize(const Claims& claims) {
  wire::StoreClaims message;
  for (const auto& [member, claim] : claims) {
    wire::StoreClaims::Claim& stored = *message.add_claims();
    stored.set_member(member);
    stored.set_generation(claim.generation);
    stored.set_digest(claim.digest);
  }
  return message.SerializeAsString();
}

Claims parse_claims(std::string_view bytes) {
  wire::StoreClaims message;
  if (!message.ParseFromArray(bytes.data(), bytes.size())) {
    throw DamagedFile("the claims to a key of the store are damaged");
  }
  Claims claims;
  for (const auto& one : message.claims()) claims[one.member()] = {one.generation(), one.digest()};
  return claims;
}

std::string serialize(const LedgerRequest& request) {
  wire::LedgerRequest message;
  message.set_number(request.number);
  for (const auto& [key, digest] : request.records) {
    wire::LedgerRequest::Record& record = *message.add_records();
    record.set_key(key);
    record.set_digest(digest);
  }
  if (request.transaction) to_wire(*request.transaction, *message.mutable_transaction());
  message.set_patience_us(request.patience / std::chrono::microseconds(1));
  return message.SerializeAsString();
}

std::optional<LedgerRequest> parse_ledger_request(std::string_view bytes) {
  wire::LedgerRequest message;
  if (!message.ParseFromArray(bytes.data(), bytes.size())) return std::nullopt;
  LedgerRequest request{.number = message.number(),
                        .patience = std::chrono::microseconds(message.patience_us())};
  if (message.has_transaction()) request.transaction = from_wire(message.transaction());
  for (const auto& record : message.records()) request.records[record.key()] = record.digest();
  return request;
}

std::string serialize(const LedgerReply& reply) {
  wire::LedgerReply message;
  message.set_number(reply.number);
  message.set_synced(reply.synced);
  if (reply.answer) to_wire(*reply.answer, *message.mutable_answer());
  message.set_failure(reply.failure);
  return message.SerializeAsString();
}

std::optional<LedgerReply> parse_ledger_reply(std::string_view bytes) {
  wire::LedgerReply message;
  if (!message.ParseFromArray(bytes.data(), bytes.size())) return std::nullopt;
  LedgerReply reply{
      .number = message.number(), .synced = message.synced(), .failure = message.failure()};
  if (message.has_answer()) reply.answer = from_wire(message.answer());
  return reply;
}

}  // namespace layercast::inline store
