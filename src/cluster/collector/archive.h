#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/collector/inventory.h"
#include "cluster/collector/messages.h"
#include "cluster/net/worker.h"

namespace layercast::inline collector {

// A ReportStore for a node's loop: a thread of its own waits for the disk, and callbacks come on
// the loop's. A failing disk is never fatal, and the archive works again as soon as the disk does.
// It reads every report before it claims to hold any. A damaged file is set aside, and a new one
// starts with every report that is still whole. A file that cannot be written is still read.
class Archive {
 public:
  // kKept: see ReportStore::keep_room_to_erase.
  enum class RoomToErase { kNotKept, kKept };

  // `opened` is called once the file is read, and again whenever it has been opened anew, as after
  // damage. The archive may then hold less than others were told, so its owner makes its links
  // anew. A file in a newer format throws BadInput from the loop.
  Archive(Loop& loop, Path file, Loop::Callback opened, RoomToErase room = RoomToErase::kNotKept);

  bool is_open() const { return open_; }
  // Why the disk last failed. Empty if it has been written since, or nothing is left to write.
  const std::string& trouble() const { return trouble_; }
  // Only what is synced, or held in memory.
  const Inventory& held() const { return held_; }

  // Answers after the sync. Calls that come during one commit, or just after, share the next.
  void add(std::vector<Report> reports, std::function<void(Receipt)> done);

  // Ends the trouble of a failed add() once the disk would take as much, even if nothing more
  // comes. Call it again and again.
  void try_the_disk();

  // Reads the next few reports, round and round, so that damage is mended while other copies are
  // still sound. Call it at a steady pace.
  void scrub();

  // For a report's own writer, whose disk will not take it. It lasts until add() stores it.
  void hold_in_memory(Report report);

  // Up to `count` of the wanted reports that it holds in memory, as many as fit one message.
  std::vector<Report> recall(const Inventory& wanted, std::size_t count) const;

  // Reads reports that it holds on disk, as many from the front of `keys` as fit one message.
  // Answers with none if the disk fails, and not at all while it hangs.
  void fetch(std::vector<ReportKey> keys, std::function<void(std::vector<Report>)> done);

  // It goes piece by piece, between other work, until the disk has allowed all of it or a new
  // report of the run comes.
  void erase(RunId run);

 private:
  struct Request {
    std::vector<Report> reports;
    std::function<void(Receipt)> done;
    Receipt receipt;
  };

  void open();
  void open_store(std::optional<Inventory>& found, bool was_open);
  void open_for_writing();
  void commit();
  void end_commit(bool succeeded, std::size_t bytes);
  // Erases a piece of what is left to erase, which may be nothing. That ends any trouble but a
  // write's.
  void tidy();
  bool erase_some(RunId run);
  void tidy_later();
  void on_disk(std::function<void()> job, std::function<void(bool succeeded)> then);
  void note_trouble(const std::string& trouble);
  ReportStore& store();
  ReportStore& writable_store();
  static void store_all(ReportStore& store, std::vector<Request>& requests);

  Loop& loop_;
  const Path file_;
  const RoomToErase room_;
  Loop::Callback opened_;
  bool open_ = false;
  bool committing_ = false;
  std::string trouble_;
  std::optional<std::size_t> refused_bytes_;  // Of the last commit, if it failed.
  Instant next_trial_;
  std::set<RunId> unerased_;
  bool tidying_ = false;
  Subscription next_tidying_;
  Inventory held_;
  Inventory unscrubbed_;  // In this round.
  bool scrubbing_ = false;
  std::map<ReportKey, std::string> in_memory_;
  Inventory keys_in_memory_;
  std::vector<Request> waiting_;
  Subscription next_opening_;
  Instant next_commit_;
  Subscription pause_;

  // These four belong to the worker's thread.
  std::unique_ptr<ReportStore> store_;
  std::optional<MachineFailure> unwritable_;  // Why it could not be opened for writing.
  bool damaged_ = false;
  bool needs_reserve_ = false;
  Worker worker_;
};

}  // namespace layercast::inline collector
