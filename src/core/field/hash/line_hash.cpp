#include "core/field/hash/line_hash.h"

#include <vector>

#ifdef __aarch64__
#include <sys/auxv.h>
#endif

namespace layercast::inline field {

// Each is defined in the file of its name.
extern const LineHash kClmul512Hash;
extern const LineHash kClmul256Hash;
extern const LineHash kClmul128Hash;
extern const LineHash kPmullHash;
extern const LineHash kPlainHash;

namespace {

std::vector<const LineHash*> find_usable_line_hashes() {
  std::vector<const LineHash*> hashes;
#ifdef __x86_64__
  if (__builtin_cpu_supports("pclmul")) {
    if (__builtin_cpu_supports("vpclmulqdq")) {
      if (__builtin_cpu_supports("avx512f")) hashes.push_back(&kClmul512Hash);
      if (__builtin_cpu_supports("avx2")) hashes.push_back(&kClmul256Hash);
    }
    hashes.push_back(&kClmul128Hash);
  }
#elif defined(__aarch64__)
  if ((getauxval(AT_HWCAP) & HWCAP_PMULL) != 0) hashes.push_back(&kPmullHash);
#endif
  hashes.push_back(&kPlainHash);
  return hashes;
}

}  // namespace

std::span<const LineHash* const> usable_line_hashes() {
  static const std::vector<const LineHash*> hashes = find_usable_line_hashes();
  return hashes;
}

}  // namespace layercast::inline field
