#include "results/format/compression.h"

#include <zstd.h>

#include <memory>

#include "core/base/error.h"

namespace layercast::inline results {
namespace {

constexpr std::size_t kMaxMessageBytes = std::size_t{1} << 28;
constexpr int kZstdLevel = 1;

}  // namespace

std::string compress(std::string_view message) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  std::string frame(ZSTD_compressBound(message.size()), '\0');
  const std::size_t size = ZSTD_compressCCtx(context.get(), frame.data(), frame.size(),
                                             message.data(), message.size(), kZstdLevel);
  if (ZSTD_isError(size) != 0) throw MachineFailure(ZSTD_getErrorName(size));
  frame.resize(size);
  return frame;
}

std::string decompress(std::string_view frame, const std::string& what) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const std::uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMaxMessageBytes) throw BadInput(what + " does not state a sensible size");
  std::string message(size, '\0');
  if (ZSTD_decompressDCtx(context.get(), message.data(), size, frame.data(), frame.size()) !=
      size) {
    throw BadInput(what + " cannot be decompressed");
  }
  return message;
}

}  // namespace layercast::inline results
