// The messages of reconcile.proto, which tells their order and meaning.
#pragma once

#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "cluster/collector/inventory.h"
#include "results/format/report.h"

namespace layercast::inline collector {

inline constexpr const char* kGiveService = "reports/give";
inline constexpr const char* kTakeService = "reports/take";
inline constexpr const char* kWitnessService = "reports/witness";
inline constexpr const char* kSupervisorService = "reports/supervisor";
inline constexpr const char* kStopService = "reports/stop";

struct Offer {
  Inventory held;
};

struct Delivery {
  std::vector<Report> reports;
};

struct Refusal {
  ReportKey key;
  std::string reason;
};

struct Receipt {
  std::vector<ReportKey> stored;
  std::vector<Refusal> refused;
};

// A StandInMessage, which shares the link.
struct StandInBytes {
  std::string bytes;
};

using ReportMessage = std::variant<Offer, Inventory, Delivery, Receipt, StandInBytes>;

std::string serialize(const ReportMessage& message);

// Throws BadInput unless the bytes are one well-formed message.
ReportMessage parse_report_message(std::string_view bytes);

// For the log: which report a refusal is about, and why.
std::string describe(const Refusal& refusal);

}  // namespace layercast::inline collector
