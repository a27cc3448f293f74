#include "core/coding/checksum.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace layercast::inline coding {

Checksum checksum(ByteView bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.low64, hash.high64};
}

}  // namespace layercast::inline coding
