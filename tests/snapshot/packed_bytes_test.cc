#include "snapshot/packed_bytes.h"

#include <gtest/gtest.h>

namespace kestrel::snapshot {
namespace {

TEST(PackedBytes, TakeNoMoreMemoryThanTheirPackedSize) {
  const std::vector<uint8_t> bytes(1 << 20, 7);
  for (const auto pack : {pack_bytes, pack_bytes_with_checksum}) {
    const std::string blob = pack("TEST", bytes);
    EXPECT_EQ(unpack_bytes("TEST", blob).value(), bytes);
    EXPECT_LT(blob.capacity(), 2 * blob.size());
  }
}

}  // namespace
}  // namespace kestrel::snapshot
