// A node's named numbers, offered to Prometheus. Any thread may use them.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>

#include <memory>
#include <string>

namespace prometheus {
class Registry;
}

namespace layercast::inline node {

using Counter = prometheus::Counter;
using Gauge = prometheus::Gauge;

class Metrics {
 public:
  Metrics();
  ~Metrics();

  // Names get the prefix "layercast_". The same name gives the same object, which lives as long
  // as this one.
  Counter& counter(const std::string& name, const std::string& help);
  Gauge& gauge(const std::string& name, const std::string& help);

  // In Prometheus's text format.
  std::string text() const;

 private:
  std::unique_ptr<prometheus::Registry> registry_;
};

}  // namespace layercast::inline node
