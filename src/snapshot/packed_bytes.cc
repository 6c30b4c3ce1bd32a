#include "snapshot/packed_bytes.h"

#include <zstd.h>

#include <functional>
#include <memory>

namespace kestrel::snapshot {
namespace {

// The gain is from entropy coding: level 9 saves a tenth in ten times the time.
constexpr int kZstdLevel = 1;

std::string pack_with(std::string_view magic, std::span<const uint8_t> bytes, const auto& compress) {
  std::string blob{magic};
  blob.resize(magic.size() + ZSTD_compressBound(bytes.size()));
  const size_t size = compress(blob.data() + magic.size(), blob.size() - magic.size(), bytes.data(), bytes.size());
  KESTREL_CHECK(!ZSTD_isError(size));
  blob.resize(magic.size() + size);
  blob.shrink_to_fit();
  return blob;
}

}  // namespace

std::string pack_bytes(std::string_view magic, std::span<const uint8_t> bytes) {
  return pack_with(magic, bytes, [](auto... buffers) { return ZSTD_compress(buffers..., kZstdLevel); });
}

std::string pack_bytes_with_checksum(std::string_view magic, std::span<const uint8_t> bytes) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd{ZSTD_createCCtx(), ZSTD_freeCCtx};
  KESTREL_CHECK(zstd != nullptr);
  ZSTD_CCtx_setParameter(zstd.get(), ZSTD_c_compressionLevel, kZstdLevel);
  ZSTD_CCtx_setParameter(zstd.get(), ZSTD_c_checksumFlag, 1);
  return pack_with(magic, bytes, std::bind_front(ZSTD_compress2, zstd.get()));
}

Result<std::vector<uint8_t>> unpack_bytes(std::string_view magic, std::string_view blob, size_t size) {
  if (!blob.starts_with(magic)) return error(Code::kDataLoss, "a blob is not of the format {}", magic);
  blob.remove_prefix(magic.size());
  std::vector<uint8_t> bytes(size);
  if (ZSTD_decompress(bytes.data(), size, blob.data(), blob.size()) != size) {
    return error(Code::kDataLoss, "a {} blob does not hold {} segments", magic, size);
  }
  return bytes;
}

Result<std::vector<uint8_t>> unpack_bytes(std::string_view magic, std::string_view blob) {
  constexpr uint64_t kMostBytes = 256 << 20;
  const std::string_view frame = blob.substr(std::min(magic.size(), blob.size()));
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMostBytes) return error(Code::kDataLoss, "a blob is not of the format {}", magic);
  return unpack_bytes(magic, blob, size);
}

}  // namespace kestrel::snapshot
