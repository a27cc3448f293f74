#pragma once

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "results/export/verdict_json.h"
#include "support/stored_run.h"

namespace layercast {

// A run of two hosts with no miss, whose batches a test spoils before it asks for the verdict.
class VerdictTest : public testing::Test {
 protected:
  using Json = nlohmann::ordered_json;

  void begin(const RunSettings& settings) {
    run.emplace(settings);
    batches = run->flawless_batches();
  }
  void SetUp() override { begin(two_hosts()); }

  Batch& batch(std::uint32_t host, std::uint32_t segment) { return batches[segment * 2 + host]; }
  Outcome& outcome(std::uint32_t phone, std::uint32_t segment) {
    return batch(phone % 2, segment).outcomes[phone / 2];
  }

  Verdict verdict() {
    run->store(batches);
    return compute_verdict(run->directory());
  }
  Json json() { return verdict_json(run->directory().settings(), verdict()); }
  std::vector<std::string> reasons() { return json()["reasons"]; }

  std::optional<StoredRun> run;
  std::vector<Batch> batches;
};

}  // namespace layercast
