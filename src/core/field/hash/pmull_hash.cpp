// PMULL, of ARMv8's cryptographic extension.
#ifdef __aarch64__

#include <arm_neon.h>

#define LAYERCAST_TARGET [[gnu::target("+crypto")]]
#include "core/field/hash/hash_loop.h"

namespace layercast::inline field {
namespace {

struct Pmull {
  using Vector [[gnu::vector_size(16)]] = std::uint64_t;

  LAYERCAST_INLINE static Vector in_each_lane(const HashLane& lane) {
    return Vector{lane[0], lane[1]};
  }

  template <int kOfA, int kOfB>
  LAYERCAST_INLINE static Vector times(Vector a, Vector b) {
    return Vector(vreinterpretq_u64_p128(vmull_p64(a[kOfA], b[kOfB])));
  }
};

}  // namespace

extern constexpr LineHash kPmullHash = HashLoop<Pmull>::named("pmull");

}  // namespace layercast::inline field

#endif
