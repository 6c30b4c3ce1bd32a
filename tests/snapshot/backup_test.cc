#include "snapshot/backup.h"

#include <gmock/gmock.h>

#include "support/known_bug.h"

namespace kestrel::snapshot {
namespace {

TEST(Backup, OfOver2GiBIsWholeOrSaysWhyNot) {
  pb::Backup backup;
  for (const uint64_t hash : {1, 2}) (*backup.mutable_blobs())[hash].resize(size_t{1} << 30);
  bool is_written = false;
  try {
    EXPECT_GT(encode_backup(backup).size(), size_t{2} << 30);
    is_written = true;
  } catch (const Failure& failure) {
    EXPECT_THAT(failure.what(), testing::HasSubstr("too large for a backup, which holds 2 GiB"));
  }
  test::expect_known_bug("store-backup-holds-2-gib", is_written);
}

}  // namespace
}  // namespace kestrel::snapshot
