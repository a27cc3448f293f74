// The page that shows a verdict.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "core/base/made_once.h"
#include "results/verdict/verdict.h"
#include "web/report_predictions.h"

namespace layercast::inline web {

// Makes all that the page draws, as web/report/types.d.ts describes it. Where the run
// calls for advice, that is left null: see report_advice.h.
class ReportData {
 public:
  // Keeps a reference to the settings. With Extent::kSoFar, the page shows a run in progress, and
  // keeps asking its server for more.
  ReportData(const RunSettings& settings, Extent extent) : settings_(settings), extent_(extent) {}

  nlohmann::ordered_json of(const Verdict& verdict);

 private:
  const RunSettings& settings_;
  Extent extent_;
  // What the plans would do under other channels costs more than the verdict, so it is kept.
  MadeOnce<std::optional<RunPredictions>> of_run_;
  std::optional<Allocation> predicted_for_;
  std::vector<nlohmann::ordered_json> predictions_;
};

std::string report_page(const nlohmann::ordered_json& data);

}  // namespace layercast::inline web
