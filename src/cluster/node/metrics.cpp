#include "cluster/node/metrics.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

namespace layercast::inline node {

Metrics::Metrics() : registry_(std::make_unique<prometheus::Registry>()) {}

Metrics::~Metrics() = default;

Counter& Metrics::counter(const std::string& name, const std::string& help) {
  return prometheus::BuildCounter()
      .Name("layercast_" + name)
      .Help(help)
      .Register(*registry_)
      .Add({});
}

Gauge& Metrics::gauge(const std::string& name, const std::string& help) {
  return prometheus::BuildGauge().Name("layercast_" + name).Help(help).Register(*registry_).Add({});
}

std::string Metrics::text() const {
  return prometheus::TextSerializer().Serialize(registry_->Collect());
}

}  // namespace layercast::inline node
