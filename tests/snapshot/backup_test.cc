#include "snapshot/archive/backup.h"

#include <gmock/gmock.h>

#include "base/hash.h"

namespace kestrel::snapshot {
namespace {

// One message, whose blobs lie between its other fields.
std::string file_of_0_9_0() {
  pb::Backup backup;
  backup.set_snapshot(7);
  backup.set_map("town");
  backup.add_weeks()->set_generation(3);
  backup.add_weeks();
  for (const std::string& blob : {std::string(200, 'w'), std::string{"closure"}})
    (*backup.mutable_blobs())[hash64(blob)] = blob;
  const std::string body = backup.SerializeAsString();
  return fmt::format("KBK1{:016x}{}", hash64(body), body);
}

TEST(Backup, OfOver2GiBIsReadBackWhole) {
  constexpr int kBlobs = 2200;
  constexpr size_t kBlobBytes = 1'000'000;
  pb::Backup backup;
  backup.set_map("town");
  const auto write = [&](const auto& take) {
    BackupWriter writer;
    for (int blob = 0; blob < kBlobs; ++blob) take(writer.add_blob(blob, std::string(kBlobBytes + blob, 'w')));
    take(writer.add(backup));
    return writer.head();
  };

  BackupReader reader;
  reader.read(write([](std::string_view) {}));
  int blobs = 0;
  write([&](std::string_view piece) {
    for (const std::string& blob : reader.read(piece)) EXPECT_EQ(blob.size(), kBlobBytes + blobs++);
  });
  EXPECT_EQ(blobs, kBlobs);
  EXPECT_GT(reader.bytes_read(), uint64_t{2} << 30);
  EXPECT_EQ(value_or_fail(reader.finish()).map(), "town");
}

TEST(Backup, OfAnEarlierReleaseIsReadInPartsOfAnyLength) {
  const std::string file = file_of_0_9_0();
  for (size_t length = 1; length <= file.size(); ++length) {
    BackupReader reader;
    std::vector<std::string> blobs;
    for (size_t at = 0; at < file.size(); at += length)
      std::ranges::move(reader.read(file.substr(at, length)), std::back_inserter(blobs));
    EXPECT_THAT(blobs, testing::UnorderedElementsAre(std::string(200, 'w'), "closure"));
    EXPECT_EQ(value_or_fail(reader.finish()).ShortDebugString(),
              R"(snapshot: 7 map: "town" weeks { generation: 3 } weeks { })");
  }
}

TEST(Backup, ThatIsCutOrChangedAnywhereIsRefused) {
  const auto is_taken = [](std::string_view bytes) {
    BackupReader reader;
    reader.read(bytes);
    return reader.finish().has_value();
  };
  const std::string file = file_of_0_9_0();
  for (size_t at = 0; at < file.size(); ++at) {
    std::string changed = file;
    changed[at] ^= 1;
    EXPECT_FALSE(is_taken(changed) || is_taken(file.substr(0, at))) << at;
  }
}

}  // namespace
}  // namespace kestrel::snapshot
