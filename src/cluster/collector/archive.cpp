#include "cluster/collector/archive.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <utility>

#include "cluster/collector/salvage.h"
#include "core/base/error.h"
#include "results/storage/damaged_files.h"
#include "results/storage/raw_database.h"

namespace layercast::inline collector {
namespace {

constexpr Duration kRetry = std::chrono::milliseconds(500);
// A fast disk would otherwise be synced for nearly every report of a thousand hosts.
constexpr Duration kCommitPeriod = std::chrono::milliseconds(20);
constexpr std::size_t kFetchBytes = std::size_t{1} << 20;
constexpr std::size_t kReportsPerScrub = 1024;

// It holds the disk's room for the log of one step of erasing, until that is needed.
Path reserve_beside(const Path& file) { return file.parent_path() / "room-to-erase"; }

void free_reserve(const Path& file) { unlink(reserve_beside(file).c_str()); }

void take_reserve_if_possible(const Path& file) {
  constexpr off_t kBytes = 384 << 10;
  const Descriptor reserve(
      open(reserve_beside(file).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
  if (reserve && fallocate(reserve.get(), 0, 0, kBytes) != 0) free_reserve(file);
}

}  // namespace

Archive::Archive(Loop& loop, Path file, Loop::Callback opened, RoomToErase room)
    : loop_(loop), file_(std::move(file)), room_(room), opened_(std::move(opened)), worker_(loop) {
  open();
}

void Archive::open() {
  const auto found = std::make_shared<std::optional<Inventory>>();
  on_disk([this, found, was_open = open_] { open_store(*found, was_open); },
          [this, found](bool succeeded) {
            next_opening_ = succeeded ? nullptr : loop_.after(kRetry, [this] { open(); });
            if (succeeded) note_trouble({});
            if (!*found) return;
            open_ = true;
            held_ = std::move(**found);
            held_.add(keys_in_memory_);
            opened_();
          });
}

// Throws unless it can be written. What it has is then still served, if that can be read.
void Archive::open_store(std::optional<Inventory>& found, bool was_open) {
  try {
    open_for_writing();
    found = inventory_of(*store_);
    unwritable_.reset();
  } catch (const MachineFailure& failure) {
    unwritable_ = failure;
    store_.reset();
    try {
      if (!was_open) check_log_for_tears(file_);
      auto store = std::make_unique<ReportStore>(file_, ReportStore::Access::kReadAlone);
      if (!was_open) {
        store->verify();
        found = inventory_of(*store);
      }
      store_ = std::move(store);
    } catch (const MachineFailure&) {  // The first failure is the one to tell.
    }
    throw;
  }
}

void Archive::open_for_writing() {
  const auto open_verified = [this] {
    store_.reset();
    if (damaged_) set_aside(file_);
    damaged_ = false;
    check_log_for_tears(file_);
    store_ = std::make_unique<ReportStore>(file_, ReportStore::Access::kReadWrite);
    store_->verify();
  };
  try {
    open_verified();
  } catch (const DamagedFile& damage) {
    spdlog::error("{}", damage.what());
    damaged_ = true;
    open_verified();
  }
  salvage(file_, *store_);
  if (room_ == RoomToErase::kNotKept) return;
  store_->keep_room_to_erase();
  if (!needs_reserve_) take_reserve_if_possible(file_);
}

void Archive::add(std::vector<Report> reports, std::function<void(Receipt)> done) {
  for (const Report& report : reports) unerased_.erase(report.key.run);
  waiting_.push_back({std::move(reports), std::move(done)});
  commit();
}

void Archive::commit() {
  if (committing_ || waiting_.empty()) return;
  const Instant now = BootClock::now();
  if (now < next_commit_) {
    committing_ = true;
    pause_ = loop_.after(next_commit_ - now, [this] {
      committing_ = false;
      commit();
    });
    return;
  }
  next_commit_ = now + kCommitPeriod;
  committing_ = true;
  const auto requests = std::make_shared<std::vector<Request>>(std::exchange(waiting_, {}));
  std::size_t bytes = 0;
  for (const Request& request : *requests) {
    for (const Report& report : request.reports) bytes += report.bytes.size();
  }
  on_disk([this, requests] { store_all(writable_store(), *requests); },
          [this, requests, bytes](bool succeeded) {
            for (Request& request : *requests) {
              for (const ReportKey& key : request.receipt.stored) {
                held_.add(key);
                in_memory_.erase(key);
                keys_in_memory_.remove(key);
              }
              request.done(std::move(request.receipt));
            }
            end_commit(succeeded, bytes);
          });
}

void Archive::try_the_disk() {
  if (!refused_bytes_ || committing_ || BootClock::now() < next_trial_) return;
  committing_ = true;
  const std::size_t bytes = *refused_bytes_;
  on_disk([this, bytes] { writable_store().try_adding(bytes); },
          [this, bytes](bool succeeded) { end_commit(succeeded, bytes); });
}

void Archive::scrub() {
  // A salvage needs a disk that takes writes.
  if (!open_ || !trouble_.empty() || held_.empty() || std::exchange(scrubbing_, true)) return;
  unscrubbed_ = unscrubbed_.without(unscrubbed_.without(held_));
  const bool begins_round = unscrubbed_.empty();
  if (begins_round) unscrubbed_ = held_;
  std::vector<ReportKey> keys = unscrubbed_.earliest(kReportsPerScrub);
  for (const ReportKey& key : keys) unscrubbed_.remove(key);
  std::erase_if(keys, [this](const ReportKey& key) { return in_memory_.contains(key); });
  on_disk(
      [this, begins_round, keys = std::move(keys)] {
        if (begins_round) {
          store().forget_pages();
          check_log(file_);
          store().verify_lists();
        }
        for (const ReportKey& key : keys) read_whole(store(), key);
      },
      [this](bool succeeded) {
        scrubbing_ = false;
        if (!succeeded) tidy_later();
      });
}

void Archive::end_commit(bool succeeded, std::size_t bytes) {
  if (succeeded) note_trouble({});
  refused_bytes_ = succeeded ? std::nullopt : std::optional(bytes);
  next_trial_ = BootClock::now() + kRetry;
  committing_ = false;
  commit();
}

// A receipt lists nothing as stored before the commit has returned.
void Archive::store_all(ReportStore& store, std::vector<Request>& requests) {
  std::vector<Report> whole;
  std::vector<Receipt*> receipts;
  for (Request& request : requests) {
    for (Report& report : request.reports) {
      if (const std::optional<std::string> flaw = flaw_in(report)) {
        request.receipt.refused.push_back({report.key, *flaw});
        continue;
      }
      whole.push_back(std::move(report));
      receipts.push_back(&request.receipt);
    }
  }
  const std::vector<Stored> answers = store.add(whole);
  for (std::size_t i = 0; i < whole.size(); ++i) {
    if (answers[i] == Stored::kConflict) {
      receipts[i]->refused.push_back({whole[i].key, "conflict: other bytes stand under its key"});
    } else {
      receipts[i]->stored.push_back(whole[i].key);
    }
  }
}

void Archive::hold_in_memory(Report report) {
  held_.add(report.key);
  keys_in_memory_.add(report.key);
  in_memory_[report.key] = std::move(report.bytes);
}

std::vector<Report> Archive::recall(const Inventory& wanted, std::size_t count) const {
  std::vector<Report> reports;
  std::size_t size = 0;
  if (in_memory_.empty()) return reports;
  for (const ReportKey& key : keys_in_memory_.shared_with(wanted).earliest(count)) {
    if (size >= kFetchBytes) break;
    size += reports.emplace_back(Report{key, in_memory_.at(key)}).bytes.size();
  }
  return reports;
}

void Archive::fetch(std::vector<ReportKey> keys, std::function<void(std::vector<Report>)> done) {
  const auto reports = std::make_shared<std::vector<Report>>();
  std::erase_if(keys, [this](const ReportKey& key) {
    return !held_.contains(key) || in_memory_.contains(key);
  });
  on_disk(
      [this, reports, keys = std::move(keys)] {
        std::size_t bytes = 0;
        for (auto key = keys.begin(); key != keys.end() && bytes < kFetchBytes; ++key) {
          bytes += reports->emplace_back(read_whole(store(), *key)).bytes.size();
        }
      },
      [this, reports, done = std::move(done)](bool succeeded) {
        if (!succeeded) {
          reports->clear();
          tidy_later();
        }
        done(std::move(*reports));
      });
}

void Archive::erase(RunId run) {
  held_.runs.erase(run);
  unerased_.insert(run);
  tidy();
}

void Archive::tidy() {
  // A file that was opened anew lists them again, and its owner decides anew.
  std::erase_if(unerased_, [this](RunId run) { return held_.runs.contains(run); });
  if (std::exchange(tidying_, true)) return;
  const auto run = unerased_.empty() ? std::nullopt : std::optional(*unerased_.begin());
  const auto gone = std::make_shared<bool>();
  on_disk(
      [this, run, gone] {
        if (!run) writable_store();
        *gone = run && erase_some(*run);
      },
      [this, run, gone](bool succeeded) {
        tidying_ = false;
        if (!succeeded) return tidy_later();
        if (*gone) unerased_.erase(*run);
        if (!refused_bytes_) note_trouble({});
        if (!unerased_.empty()) tidy();
      });
}

bool Archive::erase_some(RunId run) {
  try {
    const bool is_gone = writable_store().erase_some(run);
    if (is_gone && std::exchange(needs_reserve_, false)) take_reserve_if_possible(file_);
    return is_gone;
  } catch (const MachineFailure&) {
    needs_reserve_ = room_ == RoomToErase::kKept;
    if (needs_reserve_) free_reserve(file_);
    throw;
  }
}

void Archive::tidy_later() {
  next_tidying_ = loop_.after(kRetry, [this] { tidy(); });
}

void Archive::on_disk(std::function<void()> job, std::function<void(bool)> then) {
  struct Result {
    std::string failure;
    bool damaged = false;
  };
  const auto result = std::make_shared<Result>();
  worker_.submit(
      [this, result, job = std::move(job)] {
        try {
          job();
        } catch (const DamagedFile& error) {
          *result = {error.what(), true};
          store_.reset();
          damaged_ = true;
        } catch (const MachineFailure& error) {
          result->failure = error.what();
        }
      },
      [this, result, then = std::move(then)] {
        if (!result->failure.empty()) note_trouble(result->failure);
        if (result->damaged && std::exchange(open_, false)) {
          held_ = {};
          held_.add(keys_in_memory_);
          open();
        }
        then(result->failure.empty());
      });
}

void Archive::note_trouble(const std::string& trouble) {
  if (trouble == trouble_) return;
  trouble_ = trouble;
  if (trouble.empty()) {
    spdlog::info("{} can be written again", file_.string());
  } else {
    spdlog::error("{}", trouble);
  }
}

ReportStore& Archive::store() {
  if (!store_) throw MachineFailure(file_.string() + " is not open");
  return *store_;
}

ReportStore& Archive::writable_store() {
  if (unwritable_) throw MachineFailure(*unwritable_);
  return store();
}

}  // namespace layercast::inline collector
