#include "cluster/store/member/ledger_salvage.h"

#include <limits>

#include "cluster/store/member/ledger_format.h"

namespace layercast::inline store {
namespace {

constexpr std::size_t kPageBytes = 4096;
// In SQLite's header. A reader that finds 0 there takes the file's size instead.
constexpr std::size_t kPageCountAt = 28;
constexpr std::size_t kPageCountBytes = 4;

constexpr std::uint64_t kRowsEnd = std::uint64_t{1} << 40;
// A damaged page at the table's end makes all rows from there to kRowsEnd fail.
constexpr int kMostFailedReads = 50'000;

void remove_database(const Path& file) {
  for (const char* suffix : {"-shm", "-wal", ""}) std::filesystem::remove(file.string() + suffix);
}

// The first page has the header and the list of tables, which are the same in every ledger. So the
// copy gets that of a new one, and opens whatever became of its own.
void copy_with_new_first_page(const Path& damaged, const Path& copy) {
  remove_database(copy);
  { const Database empty(copy, kLedgerSchema, /*writable=*/true); }
  std::string bytes = read_file(damaged, std::numeric_limits<std::size_t>::max());
  bytes.replace(0, kPageBytes, read_file(copy), 0, kPageBytes);
  bytes.replace(kPageCountAt, kPageCountBytes, kPageCountBytes, '\0');
  remove_database(copy);
  write_file(copy, bytes);
  if (const Path log = damaged.string() + "-wal"; exists(log)) {
    write_file(copy.string() + "-wal", read_file(log));
  }
}

// It goes by the table itself, since the index may be what is damaged.
class RowReader {
 public:
  RowReader(Database& ledger, const std::function<void(const Records&)>& keep)
      : ledger_(ledger), keep_(keep) {}

  // A read stops at a damaged page, so its halves are tried in turn.
  void read(std::uint64_t begin, std::uint64_t end) {
    if (failures_ >= kMostFailedReads || try_read(begin, end)) return;
    ++failures_;
    if (end - begin < 2) return;
    const std::uint64_t middle = begin + (end - begin) / 2;
    read(begin, middle);
    read(middle, end);
  }

 private:
  bool try_read(std::uint64_t begin, std::uint64_t end) {
    Records page;
    bool whole = true;
    try {
      ledger_.read([&] {
        // With no condition, a row whose own number is damaged ends nothing early.
        SQLite::Statement& row =
            end - begin == kRowsEnd
                ? ledger_.query("SELECT key, seal, value FROM records")
                : ledger_.query(
                      "SELECT key, seal, value FROM records WHERE rowid >= ? AND rowid < ?", begin,
                      end);
        while (row.executeStep()) {
          add_if_sealed(row, page);
          if (page.size() == PageSize::kMostRecords) keep_(std::exchange(page, {}));
        }
      });
    } catch (const DamagedFile&) {
      whole = false;
    }
    if (!page.empty()) keep_(page);
    return whole;
  }

  Database& ledger_;
  const std::function<void(const Records&)>& keep_;
  int failures_ = 0;
};

}  // namespace

std::uint64_t salvage_ledger(const Path& damaged, const std::function<void(const Records&)>& keep) {
  const Path copy = damaged.parent_path() / "salvage.db";
  copy_with_new_first_page(damaged, copy);
  std::uint64_t generation = 0;
  try {
    Database ledger(copy, kLedgerSchema, /*writable=*/false);
    RowReader(ledger, keep).read(0, kRowsEnd);
    generation = generation_in(ledger);
  } catch (const DamagedFile&) {
    // What was handed over is all that there is.
  } catch (const BadInput&) {
    // Its log brought a damaged format number back.
  }
  remove_database(copy);
  return generation;
}

}  // namespace layercast::inline store
