#include "core/coding/sodium.h"

#include <sodium.h>

#include "core/base/error.h"

namespace layercast::inline coding {

void start_sodium() {
  static const bool started = sodium_init() >= 0;
  ensure(started);
}

}  // namespace layercast::inline coding
