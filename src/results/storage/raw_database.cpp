#include "results/storage/raw_database.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <map>
#include <string>

namespace layercast::inline results {
namespace {

constexpr std::size_t kPageBytes = 4096;  // SQLite's default, which no file of ours changes.
constexpr std::size_t kLinkBytes = 4;     // A page's number.
constexpr std::size_t kLogHeaderBytes = 32;
constexpr std::size_t kIndexHeaderBytes = 48;
constexpr std::size_t kFrameHeaderBytes = 24;
constexpr std::size_t kFrameBytes = kFrameHeaderBytes + kPageBytes;
constexpr std::size_t kMostColumns = 5;

std::uint64_t big_endian(std::string_view bytes) {
  std::uint64_t number = 0;
  for (const unsigned char byte : bytes) number = number << 8 | byte;
  return number;
}

class RawFile {
 public:
  // One that does not exist is empty.
  explicit RawFile(Path path)
      : path_(std::move(path)), file_(::open(path_.c_str(), O_RDONLY | O_CLOEXEC)) {
    if (!file_ && errno != ENOENT) throw_errno("cannot read " + path_.string());
    if (file_) size_ = std::max<off_t>(lseek(file_.get(), 0, SEEK_END), 0);
  }

  std::uint64_t size() const { return size_; }

  // Zeros stand for a bad sector, and for what lies past the end.
  std::string read(std::uint64_t offset, std::size_t count) const {
    std::string bytes(count, '\0');
    if (offset < size_ && pread(file_.get(), bytes.data(), count, offset) < 0 && errno != EIO) {
      throw_errno("cannot read " + path_.string());
    }
    return bytes;
  }

 private:
  Path path_;
  Descriptor file_;
  std::uint64_t size_ = 0;
};

class Log {
 public:
  explicit Log(const Path& database) : file_(database.string() + "-wal") {}

  std::uint64_t frames() const {
    return (std::max<std::uint64_t>(file_.size(), kLogHeaderBytes) - kLogHeaderBytes) / kFrameBytes;
  }

  std::uint64_t page_number(std::uint64_t frame) const { return big_endian(field(frame, 0, 4)); }
  std::string page(std::uint64_t frame) const {
    return field(frame, kFrameHeaderBytes, kPageBytes);
  }

  // A log is used again from its start, under a new salt. The frames behind are then stale.
  bool is_current(std::uint64_t frame) const { return salt(frame) == salt_; }

  // The frames that SQLite accepts: each continues the checksum of all before it.
  std::uint64_t sound_frames() const {
    Checksum sum{};
    add(sum, std::string_view(header_).substr(0, 24));
    if (!equals(sum, header_.substr(24))) return 0;
    std::uint64_t frame = 0;
    for (; frame < frames() && is_current(frame); ++frame) {
      add(sum, field(frame, 0, 8));
      add(sum, page(frame));
      if (!equals(sum, field(frame, 16, 8))) break;
    }
    return frame;
  }

  // A crash can tear only the last transaction. One that another follows had been synced.
  bool has_synced_commit_from(std::uint64_t first) const {
    for (std::uint64_t frame = first; frame + 1 < frames(); ++frame) {
      if (is_commit(frame) && is_current(frame + 1)) return true;
    }
    return false;
  }

  bool has_any_commit_from(std::uint64_t first) const {
    for (std::uint64_t frame = first; frame < frames(); ++frame) {
      if (is_commit(frame) && is_current(frame)) return true;
    }
    return false;
  }

  // SQLite notes the log's end in its index after each sync, twice over. A power loss may leave an
  // earlier end there.
  std::uint64_t frames_by(const RawFile& index) const {
    const std::string header = index.read(0, kIndexHeaderBytes);
    if (header != index.read(kIndexHeaderBytes, kIndexHeaderBytes)) return 0;
    std::uint32_t frames = 0;
    std::memcpy(&frames, &header[16], sizeof(frames));
    return header.substr(32, 8) == salt_ ? frames : 0;
  }

 private:
  bool is_commit(std::uint64_t frame) const { return big_endian(field(frame, 4, 4)) != 0; }

  using Checksum = std::array<std::uint32_t, 2>;

  static void add(Checksum& sum, std::string_view bytes) {
    for (Checksum words{}; !bytes.empty(); bytes.remove_prefix(sizeof(words))) {
      std::memcpy(words.data(), bytes.data(), sizeof(words));
      sum[0] += words[0] + sum[1];
      sum[1] += words[1] + sum[0];
    }
  }

  static bool equals(const Checksum& sum, std::string_view stored) {
    return big_endian(stored) == (std::uint64_t{sum[0]} << 32 | sum[1]);
  }

  std::string field(std::uint64_t frame, std::size_t offset, std::size_t count) const {
    return file_.read(kLogHeaderBytes + frame * kFrameBytes + offset, count);
  }
  std::string salt(std::uint64_t frame) const { return field(frame, 8, 8); }

  std::string current_salt() const {
    Checksum sum{};
    add(sum, std::string_view(header_).substr(0, 24));
    if (header_[0] != 0 && equals(sum, header_.substr(24))) return header_.substr(16, 8);
    // The block that held the header may have taken the first frame with it.
    std::uint64_t frame = 0;
    while (frame + 1 < frames() && big_endian(salt(frame)) == 0) ++frame;
    return salt(frame);
  }

  RawFile file_;
  std::string header_ = file_.read(0, kLogHeaderBytes);
  std::string salt_ = current_salt();
};

std::optional<std::uint64_t> take_varint(std::string_view& bytes) {
  std::uint64_t number = 0;
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    const auto byte = static_cast<unsigned char>(bytes[at]);
    const bool is_ninth = at == 8;
    number = is_ninth ? number << 8 | byte : number << 7 | (byte & 0x7f);
    if (is_ninth || byte < 0x80) {
      bytes.remove_prefix(at + 1);
      return number;
    }
  }
  return std::nullopt;
}

// A value's serial type.
struct Type {
  std::uint64_t code = 0;

  bool is_blob() const { return code >= 12 && code % 2 == 0; }
  bool is_known() const { return is_blob() || (code <= 9 && code != 7); }
  std::uint64_t size() const {
    constexpr std::array kSizes{0, 1, 2, 3, 4, 6, 8, 8, 0, 0};
    return is_blob() ? (code - 12) / 2 : kSizes.at(code);
  }

  RawRecord::Value value(std::string_view bytes) const {
    if (is_blob()) return {.blob = bytes};
    if (bytes.empty()) return {code == 9 ? 1U : 0U};
    const std::size_t spare = 64 - 8 * bytes.size();
    return {
        static_cast<std::uint64_t>(static_cast<std::int64_t>(big_endian(bytes) << spare) >> spare)};
  }
};

// Shows each type in a record's header. False unless they are known, and add up to its size.
template <typename Visit>
bool walk_header(std::string_view record, std::uint64_t size, const Visit& visit) {
  if (record.empty()) return false;
  std::uint64_t total = static_cast<unsigned char>(record[0]);
  if (total < 2 || total > std::min(record.size(), 2 * kMostColumns)) return false;
  for (std::string_view header = record.substr(1, total - 1); !header.empty();) {
    const std::optional<std::uint64_t> code = take_varint(header);
    if (!code || !Type{*code}.is_known() || total > size) return false;
    total += Type{*code}.size();
    visit(Type{*code});
  }
  return total == size;
}

// How much of a record lies in its cell. The rest is in a chain of overflow pages.
std::size_t bytes_in_cell(std::uint64_t size, bool has_rowid) {
  constexpr std::size_t kLeast = (kPageBytes - 12) * 32 / 255 - 23;
  const std::size_t most = has_rowid ? kPageBytes - 35 : (kPageBytes - 12) * 64 / 255 - 23;
  if (size <= most) return size;
  const std::size_t filling = kLeast + (size - kLeast) % (kPageBytes - kLinkBytes);
  return filling <= most ? filling : kLeast;
}

class Scavenger {
 public:
  Scavenger(const Path& database, const std::function<void(const RawRecord&)>& found)
      : file_(database), log_(database), found_(found) {
    for (std::uint64_t frame = 0; frame < log_.frames(); ++frame) {
      if (log_.is_current(frame)) latest_frames_[log_.page_number(frame)] = frame;
    }
  }

  void search() const {
    for (std::uint64_t at = 0; at < file_.size(); at += kPageBytes) {
      search(file_.read(at, kPageBytes));
    }
    for (std::uint64_t frame = 0; frame < log_.frames(); ++frame) search(log_.page(frame));
  }

 private:
  // A cell is a size, perhaps a rowid, and a record.
  void search(std::string_view page) const {
    for (; !page.empty(); page.remove_prefix(1)) {
      std::string_view rest = page;
      const std::uint64_t size = take_varint(rest).value_or(0);
      if (size == 0 || size > file_.size() + log_.frames() * kPageBytes) continue;
      try_record(rest, size, std::nullopt);
      if (const auto rowid = take_varint(rest)) try_record(rest, size, rowid);
    }
  }

  void try_record(std::string_view rest, std::uint64_t size,
                  std::optional<std::uint64_t> rowid) const {
    if (!walk_header(rest, size, [](Type /*type*/) {})) return;
    const std::size_t here = bytes_in_cell(size, rowid.has_value());
    if (here + (here < size ? kLinkBytes : 0) > rest.size()) return;
    // The file and the log need not be of one moment, so either may have the chain.
    const std::string logged = with_overflow(rest, here, size, /*heed_log=*/true);
    show(logged, rowid);
    const std::string filed = with_overflow(rest, here, size, /*heed_log=*/false);
    if (filed != logged) show(filed, rowid);
  }

  // Empty if the chain ends too soon.
  std::string with_overflow(std::string_view cell, std::size_t here, std::uint64_t size,
                            bool heed_log) const {
    std::string record(cell.substr(0, here));
    for (std::uint64_t next = big_endian(cell.substr(here, kLinkBytes)); record.size() < size;) {
      if (next == 0) return {};
      const auto frame = heed_log ? latest_frames_.find(next) : latest_frames_.end();
      const std::string page = frame != latest_frames_.end()
                                   ? log_.page(frame->second)
                                   : file_.read((next - 1) * kPageBytes, kPageBytes);
      record.append(page, kLinkBytes, size - record.size());
      next = big_endian(page.substr(0, kLinkBytes));
    }
    return record;
  }

  void show(std::string_view bytes, std::optional<std::uint64_t> rowid) const {
    if (bytes.empty()) return;
    std::string_view values = bytes.substr(static_cast<unsigned char>(bytes[0]));
    RawRecord record{rowid};
    walk_header(bytes, bytes.size(), [&](Type type) {
      record.values.push_back(type.value(values.substr(0, type.size())));
      values.remove_prefix(type.size());
    });
    found_(record);
  }

  const RawFile file_;
  const Log log_;
  const std::function<void(const RawRecord&)>& found_;
  std::map<std::uint64_t, std::uint64_t> latest_frames_;  // By the page's number.
};

void refuse_broken_log(const Path& database, bool tears_too) {
  const auto break_in_log = [&]() -> std::optional<std::uint64_t> {
    const Log log(database);
    const std::uint64_t end = log.sound_frames();
    const auto is_torn = [&] {
      return log.has_any_commit_from(end) ||
             log.frames_by(RawFile(database.string() + "-shm")) > end;
    };
    const bool is_broken = log.has_synced_commit_from(end) || (tears_too && is_torn());
    return is_broken ? std::optional(end) : std::nullopt;
  };
  // A process that is writing can overtake one look, but then the next finds another end.
  if (const auto end = break_in_log(); end && end == break_in_log()) {
    throw DamagedFile("cannot use " + database.string() + ": its log is damaged");
  }
}

}  // namespace

void check_log(const Path& database) { refuse_broken_log(database, /*tears_too=*/false); }

void check_log_for_tears(const Path& database) { refuse_broken_log(database, /*tears_too=*/true); }

void scavenge(const Path& database, const std::function<void(const RawRecord&)>& found) {
  Scavenger(database, found).search();
}

}  // namespace layercast::inline results
