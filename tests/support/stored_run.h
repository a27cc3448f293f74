#pragma once

#include <string>
#include <vector>

#include "results/storage/run_directory.h"
#include "support/temporary_directory.h"

namespace layercast {

inline constexpr Outcome kBothLayers{2, Cause::kNone};
inline constexpr Outcome kBaseOnly{1, Cause::kLoss};
inline constexpr Outcome kNoLayer{0, Cause::kLoss};

// Two hosts, and two layers of 8 and 16 kbit/s in 10 slots. The first half of the phones are
// "near" and want both layers; the rest are "far" and want the base.
inline RunSettings two_hosts(std::uint32_t phones = 8, std::uint32_t segments = 4) {
  const LossModel loss{IndependentLoss{{0.1, 0.2}}};
  const std::uint32_t half = phones / 2;
  return {.id = 42,
          .scenario = {.name = "Two hosts",
                       .segments = segments,
                       .budget = 10,
                       .video = {.sizes = {{1000, 2000}}},
                       .groups = {{"near", 0, half, 2, 1, loss}, {"far", half, half, 1, 1, loss}}},
          .hosts = 2};
}

// A run directory whose plans and reports a test writes by hand.
class StoredRun {
 public:
  explicit StoredRun(const RunSettings& settings = two_hosts())
      : run_(RunDirectory::create(temporary_ / "run", settings)) {
    std::vector<Plan> plans;
    for (std::uint32_t segment = 0; segment < settings.scenario.segments; ++segment) {
      plans.push_back(plan(segment));
    }
    run_.add_plans(plans);
  }

  RunDirectory& directory() { return run_; }

  Plan plan(std::uint32_t segment) const {
    return {.run = run_.settings().id,
            .segment = segment,
            .packet_bytes = 1000,
            .allocation = {{{1, 4}, {2, 5}}, {1, 2, 1, 2, 0, 2, 1, 2, 1, 2}},
            .contents = {{1000}, {2000}},
            .predicted = {0.996, 0.998}};
  }

  // One in which every phone of the host has the same outcome.
  Batch batch(std::uint32_t host, std::uint32_t segment, Outcome outcome = kBothLayers) const {
    return {.run = run_.settings().id,
            .host = host,
            .incarnation = 1,
            .segment = segment,
            .outcomes = std::vector(run_.settings().assignment().seats(host), outcome),
            .plans_heard = {digest(plan(segment))}};
  }

  // Those of a run with no miss: that of a host and a segment is at segment * hosts + host.
  std::vector<Batch> flawless_batches() const {
    std::vector<Batch> batches;
    for (std::uint32_t segment = 0; segment < run_.settings().scenario.segments; ++segment) {
      for (std::uint32_t host = 0; host < run_.settings().hosts; ++host) {
        batches.push_back(batch(host, segment));
      }
    }
    return batches;
  }

  void store(const std::vector<Batch>& batches, const std::string& collector = "") {
    std::vector<Report> reports;
    reports.reserve(batches.size());
    for (const Batch& one : batches) reports.push_back(seal(one));
    store(reports, collector);
  }

  // In the run's own store, or in that of a collector such as "collector-1".
  void store(const std::vector<Report>& reports, const std::string& collector = "") {
    if (!collector.empty()) make_directory(run_.node_directory(collector));
    const Path file =
        collector.empty() ? run_.outcomes_file() : run_.node_directory(collector) / kReportsFile;
    ReportStore(file, ReportStore::Access::kReadWrite).add(reports);
  }

 private:
  TemporaryDirectory temporary_;
  RunDirectory run_;
};

}  // namespace layercast
