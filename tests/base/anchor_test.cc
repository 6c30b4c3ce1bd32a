#include "base/anchor.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "support/temp_dir.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class AnchorTest : public testing::Test {
 protected:
  void SetUp() override { fs::create_directory(data_); }

  std::string refusal(const fs::path& file) const {
    try {
      const AnchorFile anchor{file, data_};
    } catch (const Failure& failure) {
      return failure.what();
    }
    return "";
  }

  static constexpr AnchorMark kMark{.cluster = 1, .node = 2, .epoch = 3, .sequence = 4};
  test::TempDir folder_;
  const fs::path data_ = folder_.path() / "data";
  const fs::path file_ = folder_.path() / "new/folders/anchor";
};

TEST_F(AnchorTest, KeepsItsLastMark) {
  {
    AnchorFile anchor{file_, data_};
    EXPECT_EQ(anchor.read().mark, std::nullopt);
    anchor.write({.cluster = 9});
    anchor.write(kMark);
    EXPECT_TRUE(anchor.sync());
  }
  const AnchorFacts facts = AnchorFile{file_, data_}.read();
  EXPECT_EQ(facts.mark, kMark);
  EXPECT_FALSE(facts.has_moved);
  EXPECT_TRUE(facts.shares_volume);
}

TEST_F(AnchorTest, ADamagedOneHasNoMarkAndCanBeWrittenAgain) {
  for (int offset = 0; offset < 56; ++offset) {
    AnchorFile{file_, data_}.write(kMark);
    ASSERT_EQ(AnchorFile(file_, data_).read().mark, kMark);
    {
      std::fstream bytes{file_};
      const char flipped = static_cast<char>(bytes.seekg(offset).get() ^ 1);
      bytes.seekp(offset).put(flipped);
    }
    EXPECT_EQ(AnchorFile(file_, data_).read().mark, std::nullopt) << offset;
  }
}

TEST_F(AnchorTest, IsMadeAgainWithItsMarkIfItIsDeleted) {
  {
    AnchorFile anchor{file_, data_};
    anchor.write(kMark);
    fs::remove_all(folder_.path() / "new");
    EXPECT_TRUE(anchor.sync());
    EXPECT_THAT(refusal(file_), HasSubstr("in use"));
  }
  AnchorFile anchor{file_, data_};
  EXPECT_EQ(anchor.read().mark, kMark);

  fs::remove_all(folder_.path() / "new");
  std::ofstream{folder_.path() / "new"} << "in the way";
  EXPECT_FALSE(anchor.sync());
}

TEST_F(AnchorTest, TheOneInMemoryIsFoundByTheDataFolder) {
  value_or_fail(open_anchor_in_memory(data_, folder_.path()))->write(kMark);
  EXPECT_EQ(value_or_fail(open_anchor_in_memory(data_ / "../data/", folder_.path()))->read().mark, kMark);
  EXPECT_EQ(value_or_fail(open_anchor_in_memory(folder_.path() / "other", folder_.path()))->read().mark, std::nullopt);
}

TEST_F(AnchorTest, TheOneInMemoryFollowsNoLink) {
  fs::create_directory(folder_.path() / "elsewhere");
  fs::create_directory_symlink("elsewhere", folder_.path() / fmt::format("kestrel-{}", ::geteuid()));
  EXPECT_FALSE(open_anchor_in_memory(data_, folder_.path()));
  EXPECT_TRUE(fs::is_empty(folder_.path() / "elsewhere"));
}

TEST_F(AnchorTest, RefusesAFileThatCannotBeOne) {
  fs::create_directory_symlink(data_, folder_.path() / "link");
  for (const char* inside : {"data", "data/anchor", "link/anchor", "other/../data/store/anchor"})
    EXPECT_THAT(refusal(folder_.path() / inside), HasSubstr("lies in the data folder")) << inside;
  EXPECT_EQ(refusal(folder_.path() / "data.anchor"), "");
  EXPECT_THAT(refusal(folder_.path()), HasSubstr("Is a directory"));

  const fs::path notes = folder_.path() / "notes.txt";
  std::ofstream{notes} << "somebody's notes";
  EXPECT_THAT(refusal(notes), HasSubstr("is not an anchor"));
  EXPECT_EQ(fs::file_size(notes), 16);

  const AnchorFile first{file_, data_};
  EXPECT_THAT(refusal(file_), HasSubstr("in use"));
}

}  // namespace
}  // namespace kestrel
