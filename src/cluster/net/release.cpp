#include "cluster/net/release.h"

#include <fmt/format.h>

#include "core/coding/versions.h"
#include "core/scenario/settings_format.h"
#include "results/format/versions.h"

namespace layercast::inline net {

std::string release_name() {
  return fmt::format("{}+{}.{}.{}", LAYERCAST_VERSION, kSettingsFormat, kCodingVersion,
                     kReportFormat);
}

}  // namespace layercast::inline net
