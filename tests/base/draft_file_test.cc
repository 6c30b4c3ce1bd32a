#include "base/draft_file.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/error.h"
#include "support/temp_dir.h"

namespace kestrel {
namespace {

class Drafts : public testing::Test {
 protected:
  Drafts() { std::ofstream{file_} << "old"; }

  std::string content() const {
    std::string word;
    std::ifstream{file_} >> word;
    return word;
  }
  ptrdiff_t file_count() const { return std::distance(std::filesystem::directory_iterator{folder_.path()}, {}); }

  test::TempDir folder_;
  std::filesystem::path file_ = folder_ / "file";
};

TEST_F(Drafts, ReplaceTheFileOnlyWhenPutInPlace) {
  const DraftFile draft{file_};
  std::ofstream{draft.path()} << "new";
  EXPECT_EQ(content(), "old");
  draft.put_in_place(DraftFile::kSynced);
  EXPECT_EQ(content(), "new");
  EXPECT_EQ(file_count(), 1);
}

TEST_F(Drafts, LeaveNothingWhenGivenUp) {
  {
    const DraftFile draft{file_};
    std::ofstream{draft.path()} << "half";
  }
  EXPECT_EQ(content(), "old");
  EXPECT_EQ(file_count(), 1);
}

TEST_F(Drafts, OfOneFileDoNotDisturbEachOther) {
  const DraftFile kept{file_};
  std::ofstream{kept.path()} << "new";
  std::ofstream{DraftFile(file_).path()} << "half";
  kept.put_in_place(DraftFile::kUnsynced);
  EXPECT_EQ(content(), "new");
}

TEST_F(Drafts, ThatAKilledProgramLeftAreRemovedByTheNext) {
  for (const char* name : {"file.77-1.partial", "file.partial", "other.77-1.partial"})
    std::ofstream{folder_ / name} << "half";
  const DraftFile running{file_};
  EXPECT_FALSE(exists(folder_ / "file.77-1.partial"));
  EXPECT_TRUE(exists(folder_ / "other.77-1.partial"));
  DraftFile::remove_abandoned(folder_.path());
  EXPECT_FALSE(exists(folder_ / "other.77-1.partial"));
  EXPECT_TRUE(exists(folder_ / "file.partial"));
  EXPECT_TRUE(exists(running.path()));
}

TEST_F(Drafts, FailIfNothingWasWritten) { EXPECT_THROW(DraftFile{file_}.put_in_place(DraftFile::kUnsynced), Failure); }

}  // namespace
}  // namespace kestrel
