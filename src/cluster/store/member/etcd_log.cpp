// The log is a row of files, each a row of frames: a length of 8 bytes, an EtcdLogRecord, and
// padding to a multiple of 8. The length's top byte is 0x80 plus the padding, if there is any.
#include "cluster/store/member/etcd_log.h"

#include <cstring>
#include <set>

#include "cluster/store/store.pb.h"
#include "core/base/bytes.h"

namespace layercast::inline store {
namespace {

using Record = wire::EtcdLogRecord;

constexpr std::size_t kWord = sizeof(std::uint64_t);
constexpr int kLengthBits = 56;
constexpr std::uint64_t kPadded = 0x80;

// CRC-32C, running over the data of all records.
std::uint32_t crc_after(std::uint32_t crc, std::string_view data) {
  constexpr std::uint32_t kPolynomial = 0x82f63b78;
  crc = ~crc;
  for (const std::uint8_t byte : data) {
    crc ^= byte;
    for (int bit = 0; bit < 8; ++bit) crc = crc >> 1 ^ (crc & 1) * kPolynomial;
  }
  return ~crc;
}

struct LogEnd {
  std::uint32_t crc = 0;
  wire::EtcdLogEntry entry;
  wire::EtcdHardState state;

  // Returns how many of the bytes are whole frames. A crash may have torn the next.
  std::size_t read(std::string_view bytes) {
    for (std::size_t at = 0;;) {
      std::uint64_t length = 0;
      if (at + kWord <= bytes.size()) std::memcpy(&length, &bytes[at], kWord);
      length %= std::uint64_t{1} << kLengthBits;
      const std::size_t end = at + kWord + round_up(length, kWord);
      Record record;
      if (length == 0 || end > bytes.size() || !record.ParseFromArray(&bytes[at + kWord], length) ||
          (record.type() != Record::CRC && record.crc() != crc_after(crc, record.data()))) {
        return at;
      }
      crc = record.crc();
      if (record.type() == Record::ENTRY) entry.ParseFromString(record.data());
      if (record.type() == Record::STATE) state.ParseFromString(record.data());
      at = end;
    }
  }
};

std::string frame_of(const Record& record) {
  std::string frame = std::string(kWord, '\0') + record.SerializeAsString();
  const std::uint64_t padding = round_up(frame.size(), kWord) - frame.size();
  const std::uint64_t length = (frame.size() - kWord) | (padding > 0 ? kPadded + padding : 0)
                                                            << kLengthBits;
  std::memcpy(frame.data(), &length, kWord);
  return frame.append(padding, '\0');
}

}  // namespace

std::uint64_t commit_whole_log(const Path& files) {
  std::set<Path> log;
  std::error_code no_log;
  for (const auto& file : std::filesystem::directory_iterator(files / "member/wal", no_log)) {
    if (file.path().extension() == ".wal") log.insert(file);
  }
  LogEnd end;
  std::string last_file;
  for (const Path& file : log) {
    last_file = read_file(file);
    last_file.resize(end.read(last_file));
  }
  if (end.entry.index() > end.state.commit()) {
    end.state.set_commit(end.entry.index());
    end.state.set_term(std::max(end.state.term(), end.entry.term()));
    Record mark;
    mark.set_type(Record::STATE);
    mark.set_data(end.state.SerializeAsString());
    mark.set_crc(crc_after(end.crc, mark.data()));
    write_file(*log.rbegin(), last_file + frame_of(mark));
  }
  return end.entry.term();
}

}  // namespace layercast::inline store
