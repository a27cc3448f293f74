#include "core/base/bytes.h"
#include "core/base/error.h"
#include "core/planner/recipe.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace layercast;
  try {
    const Recipe recipe = parse_recipe(as_text({data, size}));
    ensure(parse_recipe(serialize(recipe)) == recipe);
  } catch (const Error&) {
  }
  return 0;
}
