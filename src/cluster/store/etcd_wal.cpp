// A write-ahead file is a row of frames, then zeros. A frame is 8 little-endian bytes, a record and
// padding: the low 56 bits give the record's length, and the next 3 the padding's.
#include <isa-l/crc.h>

#include "cluster/store/etcd_files.h"
#include "cluster/store/etcd_files.pb.h"

namespace layercast::inline store {
namespace {

constexpr int kLengthBits = 56;
constexpr std::uint64_t kPaddingMask = 7;
// Well above the largest request that etcd takes.
constexpr std::uint64_t kMaxRecordBytes = std::uint64_t{10} << 20;

// CRC-32C, carried on from all earlier records.
std::uint32_t extend_crc(std::uint32_t crc, std::string& data) {
  return ~crc32_iscsi(reinterpret_cast<unsigned char*>(data.data()), data.size(), ~crc);
}

// Only what EtcdGateway can send: its comparisons ask whether a key exists.
Transaction parse_transaction(const wire::EtcdEntry& entry) {
  wire::EtcdRequest request;
  if (entry.type() != 0 || !request.ParseFromString(entry.data())) return {};
  Transaction transaction;
  for (const auto& compare : request.txn().compare()) {
    (compare.result() == 0 ? transaction.absent : transaction.present).push_back(compare.key());
  }
  for (const auto& operation : request.txn().success()) {
    if (operation.has_put()) transaction.puts[operation.put().key()] = operation.put().value();
    if (operation.has_delete_range()) {
      const auto& range = operation.delete_range();
      transaction.deletes.push_back({range.key(), range.range_end()});
    }
  }
  return transaction;
}

}  // namespace

void WriteAheadLog::read(std::istream& file) {
  std::uint64_t frame = 0;
  while (!ended_ && file.read(reinterpret_cast<char*>(&frame), sizeof frame) && frame != 0) {
    const std::uint64_t length = frame & ((std::uint64_t{1} << kLengthBits) - 1);
    std::string record(length <= kMaxRecordBytes ? length : 0, '\0');
    ended_ = record.empty() || !file.read(record.data(), record.size()) || !take_record(record);
    file.ignore((frame >> kLengthBits) & kPaddingMask);
  }
}

bool WriteAheadLog::take_record(const std::string& bytes) {
  wire::EtcdWalRecord record;
  if (!record.ParseFromString(bytes)) return false;
  if (record.type() == wire::EtcdWalRecord::CRC) {
    // Each file starts with the CRC so far, since the files before it may have been purged.
    const std::uint32_t so_far = std::exchange(crc_, record.crc());
    return so_far == 0 || so_far == crc_;
  }
  crc_ = extend_crc(crc_, *record.mutable_data());
  if (crc_ != record.crc()) return false;
  if (record.type() == wire::EtcdWalRecord::ENTRY) return take_entry(record.data());
  if (record.type() == wire::EtcdWalRecord::SNAPSHOT) return take_snapshot(record.data());
  return true;
}

bool WriteAheadLog::take_entry(const std::string& bytes) {
  wire::EtcdEntry entry;
  if (!entry.ParseFromString(bytes)) return false;
  // A new leader overwrites what an old one never committed.
  entries_.erase(entries_.lower_bound(entry.index()), entries_.end());
  entries_[entry.index()] = {entry.term(), parse_transaction(entry)};
  return true;
}

bool WriteAheadLog::take_snapshot(const std::string& bytes) {
  wire::EtcdSnapshot snapshot;
  if (!snapshot.ParseFromString(bytes)) return false;
  // A member's own snapshot is of an entry that it has. The leader's replaces the whole log.
  const auto next = entries_.lower_bound(snapshot.index());
  const bool own = next != entries_.end() &&
                   (next->first > snapshot.index() || next->second.term == snapshot.term());
  if (!own && snapshot.index() > 0) entries_ = {{snapshot.index(), {.term = snapshot.term()}}};
  return true;
}

}  // namespace layercast::inline store
