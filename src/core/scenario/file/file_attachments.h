#pragma once

#include <set>
#include <string>
#include <vector>

#include "core/base/files.h"
#include "core/scenario/file/input_files.h"
#include "core/scenario/schema/schema.h"

namespace layercast::inline scenario {

// Reads the files that a scenario file names, and adds to `notes` what it made of them.
class FileAttachments : public Attachments {
 public:
  // Paths are relative to `directory`.
  FileAttachments(Path directory, InputFiles& inputs, std::vector<std::string>& notes)
      : directory_(std::move(directory)), inputs_(inputs), notes_(notes) {}

  std::vector<LayerSizes> read_sizes(const Setting& sizes, const Setting& columns,
                                     std::uint32_t segment_ms) override;
  Video read_files(const Setting& files, std::optional<std::uint32_t> segments) override;
  TraceReplay read_trace(const Setting& trace) override;
  SeatMap read_seats(const Setting& table) override;

  // The segments of each table of sizes or set of files that it has read.
  const std::set<std::size_t>& video_lengths() const { return video_lengths_; }

 private:
  Video measure_files(const Setting& files, std::optional<std::uint32_t> segments) const;

  Path directory_;
  InputFiles& inputs_;
  std::vector<std::string>& notes_;
  std::size_t trace_packets_ = 0;
  std::set<std::size_t> video_lengths_;
};

}  // namespace layercast::inline scenario
