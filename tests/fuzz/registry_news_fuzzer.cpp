#include "cluster/control/registry/news.h"
#include "core/base/bytes.h"
#include "core/base/error.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  static const Layout layout{
      .nodes = {{RoleKind::kStore, 0}, {RoleKind::kStore, 1}, {RoleKind::kHost, 0}}};
  const RegistryNews news = parse_registry_news(as_text({data, size}), layout);
  ensure(parse_registry_news(serialize(news), layout) == news);
  return 0;
}
