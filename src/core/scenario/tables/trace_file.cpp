#include "core/scenario/tables/trace_file.h"

#include <algorithm>
#include <cmath>

#include "core/base/error.h"
#include "core/scenario/limits.h"
#include "core/scenario/tables/table_reader.h"
#include "core/scenario/wording.h"

namespace layercast::inline scenario {
namespace {

using Losses = std::vector<std::uint8_t>;

// A number this far behind the highest so far is no late packet: the count has started again.
constexpr std::uint64_t kMostReordering = 1000;

std::string past_the_limit() {
  return "passes the limit of " + counted(kMaxTracePackets, "packet");
}

// The numbers of the packets received, in the order of their arrival.
class Arrivals {
 public:
  explicit Arrivals(const TraceOptions& options)
      : options_(options), lost_(options.sent.value_or(0), 1) {}

  void add(const TableReader& table, std::size_t column) {
    const std::uint64_t number = table.whole(column);
    const std::uint64_t packet = number - first();
    if (number < first() || (options_.sent && packet >= *options_.sent)) {
      ++out_of_range_;
      return;
    }
    if (packet >= kMaxTracePackets) {
      table.refuse("number " + std::to_string(number) + " " + past_the_limit() +
                   "; give `first` if the count does not start at 0, or `sent` if this is a stray");
    }
    if (packet + kMostReordering < highest_) {
      table.refuse(
          "number " + std::to_string(number) + " comes long after " +
          std::to_string(first() + highest_) +
          "; if the counter wrapped, make it count on, and if that was a stray, give `sent`");
    }
    if (packet >= lost_.size()) lost_.resize(packet + 1, 1);
    if (lost_[packet] == 0) {
      ++repeated_;
    } else if (packet < highest_) {
      ++reordered_;
    }
    lost_[packet] = 0;
    highest_ = std::max(highest_, packet);
  }

  // Refuses a trace whose losses would mostly be a wrong guess at its numbering.
  void check(const TableReader& table) const {
    const auto received = static_cast<std::size_t>(std::ranges::count(lost_, 0));
    const std::size_t leading = std::ranges::find(lost_, 0) - lost_.begin();
    if (lost_.empty()) table.refuse("lists no packet; if all were lost, say how many with `sent`");
    if (options_.first) return;
    if (out_of_range_ > received && received < lost_.size() / 2) {
      table.refuse("most of its numbers are not below `sent`; give `first` if they start above 0");
    }
    if (!options_.sent && leading > lost_.size() - leading) {
      table.refuse("its lowest number is " + std::to_string(leading) +
                   "; give the number of the first packet sent as `first`");
    }
  }

  void report(const std::string& file, std::vector<std::string>& notes) const {
    if (!options_.sent) {
      notes.push_back(file + ": assuming that packets " + std::to_string(first()) + " to " +
                      std::to_string(first() + highest_) +
                      " were sent. Losses after the last one received cannot be seen; give `sent`"
                      " to count them.");
    }
    if (reordered_ + repeated_ + out_of_range_ > 0) {
      notes.push_back(file + ": " + std::to_string(reordered_) + " reordered, " +
                      std::to_string(repeated_) + " repeated and " + std::to_string(out_of_range_) +
                      " out of range. A reordered packet counts as received, and the others are"
                      " left out.");
    }
  }

  Losses take() { return std::move(lost_); }

 private:
  std::uint64_t first() const { return options_.first.value_or(0); }

  TraceOptions options_;
  Losses lost_;
  std::uint64_t highest_ = 0;
  std::size_t reordered_ = 0;
  std::size_t repeated_ = 0;
  std::size_t out_of_range_ = 0;
};

// The column whose title has "seq" in it, or else the first.
std::size_t sequence_column(const TableReader& table) {
  const auto titled = std::ranges::find_if(table.header(), [](const std::string& title) {
    return title.find("seq") != std::string::npos;
  });
  return titled == table.header().end() ? 0 : titled - table.header().begin();
}

// A lone row, such as "0, 2, 3, 5", is a list of numbers and not one packet's record.
bool is_lone_list(TableReader table) {
  const bool untitled_list = table.header().empty() && table.cells().size() > 1;
  table.next();
  return untitled_list && table.done();
}

Losses read_numbers(TableReader& table, const std::string& file, const TraceOptions& options,
                    std::vector<std::string>& notes) {
  Arrivals arrivals(options);
  if (is_lone_list(table)) {
    notes.push_back(file + ": reading its only row as a list of sequence numbers.");
    for (std::size_t column = 0; column < table.cells().size(); ++column)
      arrivals.add(table, column);
    table.next();
  }
  for (const std::size_t column = sequence_column(table); !table.done(); table.next()) {
    arrivals.add(table, column);
  }
  arrivals.check(table);
  arrivals.report(file, notes);
  return arrivals.take();
}

bool is_flag(std::string_view cell) { return to_whole(cell).value_or(2) <= 1; }

// In a table with titles, the one column that holds nothing but 0 and 1.
std::optional<std::size_t> flag_column(TableReader table) {
  if (table.header().size() < 2) return std::nullopt;
  std::vector<bool> only_flags(table.header().size(), true);
  for (; !table.done(); table.next()) {
    for (std::size_t column = 0; column < std::min(only_flags.size(), table.cells().size());
         ++column) {
      if (!is_flag(table.cells()[column])) only_flags[column] = false;
    }
  }
  const std::size_t found = std::ranges::count(only_flags, true);
  if (found != 1) {
    table.refuse("has " + counted(found, "column") + " of only 0 and 1, and must have exactly one");
  }
  return std::ranges::find(only_flags, true) - only_flags.begin();
}

Losses read_flags(TableReader& table, const TraceOptions& options) {
  const std::uint64_t lost_flag = options.format == TraceFormat::kOneIsLost ? 1 : 0;
  const std::optional<std::size_t> column = flag_column(table);
  Losses lost;
  const auto add_digits = [&](std::string_view cell) {
    if (!cell.empty() && cell.find_first_not_of("01") == std::string_view::npos) {
      for (const char digit : cell) lost.push_back((digit == '1') == (lost_flag == 1));
    } else if (is_flag(cell)) {
      lost.push_back(to_whole(cell) == lost_flag);
    } else {
      table.refuse("expected only 0 and 1, not " + in_quotes(cell) +
                   "; a list of sequence numbers has the format received-seq");
    }
  };
  for (; !table.done(); table.next()) {
    if (column) {
      lost.push_back(table.whole(*column) == lost_flag);
    } else {
      std::ranges::for_each(table.cells(), add_digits);
    }
    if (lost.size() > kMaxTracePackets) table.refuse(past_the_limit());
  }
  if (lost.empty()) table.refuse("is empty");
  if (options.sent && options.sent != lost.size()) {
    table.refuse("has " + counted(lost.size(), "packet") + ", but `sent` is " +
                 std::to_string(*options.sent));
  }
  if (options.first) table.refuse("has no sequence numbers, so `first` does not apply");
  return lost;
}

}  // namespace

Losses parse_trace(std::string_view text, const std::string& file, const TraceOptions& options,
                   std::vector<std::string>& notes) {
  TableReader table(text, file);
  return options.format == TraceFormat::kReceivedSeq ? read_numbers(table, file, options, notes)
                                                     : read_flags(table, options);
}

LossTrace load_trace(const std::vector<Path>& files, const TraceOptions& options,
                     std::vector<std::string>& notes) {
  Losses joined;
  for (const Path& file : files) {
    const Losses lost = parse_trace(read_file(file, kMaxTableFileBytes), file, options, notes);
    joined.insert(joined.end(), lost.begin(), lost.end());
    if (joined.size() > kMaxTracePackets) throw BadInput(file.string() + ": " + past_the_limit());
  }
  return LossTrace(std::move(joined));
}

std::optional<std::string> shortfall(const TraceReplay& replay, double segment_ms, double promise) {
  const double held = std::floor(replay.duration_ms(*replay.spots.front()) / segment_ms);
  const double needed = std::round(3 / (1 - promise));
  if (held >= needed) return std::nullopt;
  return "the trace is too short: it cannot support a promise of " + to_text(100 * promise) +
         "%. That takes about " + to_text(needed) + " separate segments (" +
         to_text(needed * segment_ms / 1000) + " s), and it holds " + to_text(held) + ".";
}

}  // namespace layercast::inline scenario
