// A supervisor's reports on their way. Each collector is given them until it has stored all.
#pragma once

#include <array>
#include <cstddef>
#include <functional>
#include <memory>
#include <vector>

#include "cluster/net/network.h"
#include "results/format/report.h"

namespace layercast::inline control {

class Courier {
 public:
  // `stored` is called after each receipt, and may destroy the courier.
  Courier(Network& network, const Layout& layout, const char* service,
          const std::vector<Report>& reports, const std::function<void()>& stored = {});
  Courier(const Courier&) = delete;
  Courier& operator=(const Courier&) = delete;

  std::size_t receipts() const;

 private:
  std::array<std::unique_ptr<Link>, kCollectors> links_;
};

}  // namespace layercast::inline control
