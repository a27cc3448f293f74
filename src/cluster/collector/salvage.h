// Finding damage in a ReportStore, and saving what is left.
#pragma once

#include <optional>
#include <string>

#include "cluster/collector/inventory.h"

namespace layercast::inline collector {

// Why the bytes are not the whole report that the key names.
std::optional<std::string> flaw_in(const Report& report);

Inventory inventory_of(const ReportStore& store);

// A report that the store claims to hold. Throws DamagedFile if it is missing or flawed.
Report read_whole(const ReportStore& store, const ReportKey& key);

// If a damaged store was set aside from `file`, copies every whole report from it to `fresh`, and
// then keeps it as FILE.damaged-ID. After a crash or a MachineFailure it can be called again.
void salvage(const Path& file, ReportStore& fresh);

}  // namespace layercast::inline collector
