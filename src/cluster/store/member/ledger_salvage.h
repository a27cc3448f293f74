#pragma once

#include <cstdint>
#include <functional>

#include "cluster/store/records.h"
#include "core/base/files.h"

namespace layercast::inline store {

// Hands over, in pages, every record of a damaged ledger that can be reached and passes its seal.
// Returns the ledger's generation, or 0 if that is damaged too. It leaves the file as it is.
std::uint64_t salvage_ledger(const Path& damaged, const std::function<void(const Records&)>& keep);

}  // namespace layercast::inline store
