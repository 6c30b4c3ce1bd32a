#include "snapshot/service/process.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <future>

#include "support/known_bug.h"
#include "support/temp_dir.h"

namespace kestrel::snapshot {
namespace {

class EndOfAVoter : public testing::Test {
 protected:
  static pb::Voter seen_from_afar(const ThisVoter& node) {
    pb::Voter voter = node.voter();
    voter.set_life(1);
    return voter;
  }

  test::TempDir folder;
  const std::filesystem::path data = folder.path() / "data";
  std::optional<ThisVoter> first{std::in_place, "q", "http://q:1", data};
  const pb::Voter voter = seen_from_afar(*first);
};

TEST_F(EndOfAVoter, IsProvedByTheNextProcessInItsFolder) {
  first.reset();
  EXPECT_TRUE(has_ended(voter, ThisVoter{"other", "http://elsewhere:2", data}.voter()));
}

TEST_F(EndOfAVoter, IsNotProvedByItsNameAndUrl) {
  EXPECT_FALSE(has_ended(voter, ThisVoter{"q", "http://q:1", folder.path() / "empty"}.voter()));
}

TEST_F(EndOfAVoter, IsNotProvedByACopyOfItsFolder) {
  std::filesystem::copy(data, folder.path() / "copy");
  EXPECT_FALSE(has_ended(voter, ThisVoter{"q", "http://q:1", folder.path() / "copy"}.voter()));
}

TEST_F(EndOfAVoter, IsProvedByACopyThatIsMadeAfterItHasStopped) {
  for (int starts = 0; starts < 3; ++starts) first.emplace("q", "http://q:1", data);
  first.reset();
  std::filesystem::copy(data, folder.path() / "copy");
  EXPECT_TRUE(has_ended(voter, ThisVoter{"q", "http://q:1", folder.path() / "copy"}.voter()));
}

TEST_F(EndOfAVoter, IsNotProvedByTheEndOfARunInACopyOfItsFolder) {
  std::filesystem::copy(data, folder.path() / "copy");
  for (int starts = 0; starts < 2; ++starts) {
    EXPECT_FALSE(has_ended(voter, ThisVoter{"q", "http://q:1", folder.path() / "copy"}.voter()));
  }
}

TEST_F(EndOfAVoter, IsNotProvedBySharingItsFolderWhileItRuns) {
  EXPECT_FALSE(has_ended(voter, ThisVoter{"q", "http://q:1", data}.voter()));
}

// A clone has the same files and inodes, but runs on another boot, and has no record of the end of the original.
TEST_F(EndOfAVoter, IsProvedAfterABootOnlyOnTheSameDisk) {
  first.reset();
  struct stat facts{};
  ASSERT_EQ(::stat(data.c_str(), &facts), 0);
  const std::filesystem::path device =
      folder / fmt::format("dev/block/{}:{}", major(facts.st_dev), minor(facts.st_dev));
  std::filesystem::create_directories(device);
  const auto boot_on = [&](const char* serial, uint64_t life) {
    std::ofstream{device / "serial"} << serial;
    pb::Voter booted = ThisVoter{"q", "http://q:1", data, {}, false, folder.path()}.voter();
    booted.set_life(life);
    booted.mutable_process()->mutable_claims()->Truncate(1);
    booted.mutable_process()->clear_ended_runs();
    return booted;
  };
  const pb::Voter original = boot_on("vol-1", 1);
  EXPECT_TRUE(has_ended(original, boot_on("vol-1", 2)));
  EXPECT_FALSE(has_ended(original, boot_on("vol-2", 2)));
  const pb::Voter with_no_serial = boot_on("", 1);
  test::expect_known_bug("service-reused-url-turns-answers-back", !has_ended(with_no_serial, boot_on("", 2)));
}

TEST_F(EndOfAVoter, IsNotProvedByItself) { EXPECT_FALSE(has_ended(voter, voter)); }

TEST_F(EndOfAVoter, FollowsFromAnUpgrade) {
  pb::Voter old = voter;
  old.mutable_process()->clear_claims();
  EXPECT_FALSE(has_ended(old, first->voter()));
  old.mutable_process()->set_pid(7);
  EXPECT_TRUE(has_ended(old, first->voter()));
}

class KeptVote : public testing::Test {
 protected:
  ThisVoter start() const { return {"i", "http://i:1", data, anchor, true}; }
  // In a process of its own.
  void save(const Vote& vote) const {
    const ThisVoter node = start();
    std::promise<bool> saved;
    node.votes()->save(vote, thread.loop(), [&](bool is_saved) { saved.set_value(is_saved); });
    EXPECT_TRUE(saved.get_future().get());
  }
  Vote found() const { return start().votes()->found(); }
  // Gives a function that puts the file's present bytes back.
  static auto back_up(const std::filesystem::path& file) {
    std::ifstream in{file};
    return [file, bytes = std::string{std::istreambuf_iterator<char>{in}, {}}] { std::ofstream{file} << bytes; };
  }

  test::TempDir folder;
  const std::filesystem::path data = folder.path() / "data";
  const std::filesystem::path anchor = folder.path() / "anchors/i";
  const std::array<std::filesystem::path, 2> files{data / "vote", folder.path() / "anchors/i.vote"};
  const Vote early{7, 100, 90, 5};
  const Vote late{7, 200, 190, 5};
  net::LoopThread thread{"test"};
};

TEST_F(KeptVote, OutlastsTheRestoreOfEitherVolume) {
  for (const std::filesystem::path& file : files) {
    save(early);
    const auto restore = back_up(file);
    save(late);
    restore();
    EXPECT_EQ(found(), late);
  }
}

TEST_F(KeptVote, IsNotBroughtBackByEitherOnceItIsErased) {
  for (const std::filesystem::path& file : files) {
    save(early);
    const auto restore = back_up(file);
    save({});
    restore();
    EXPECT_EQ(found(), Vote{});
  }
}

TEST_F(KeptVote, IsLostForGoodOnceAProcessHasRunWithoutEitherFile) {
  for (const std::filesystem::path& file : files) {
    save(early);
    const auto restore = back_up(file);
    std::ofstream{file} << "Something else";
    EXPECT_EQ(found(), Vote{});
    restore();
    EXPECT_EQ(found(), Vote{});
  }
}

TEST_F(KeptVote, IsKeptAgainAfterAFileWasCutShort) {
  save(early);
  std::filesystem::resize_file(files[0], 100);
  save(late);
  EXPECT_EQ(found(), late);
}

TEST_F(KeptVote, IsLostWithTheAnchorsOptionOrTheUrl) {
  save(early);
  EXPECT_EQ(ThisVoter("i", "http://i:1", data, {}, true).votes()->found(), Vote{});
  EXPECT_EQ(found(), Vote{});
  save(early);
  EXPECT_EQ(ThisVoter("i", "http://elsewhere:1", data, anchor, true).votes()->found(), Vote{});
  EXPECT_EQ(found(), Vote{});
}

TEST_F(KeptVote, IsErasedByAProcessThatKeepsNone) {
  save(early);
  const auto restore = back_up(files[0]);
  EXPECT_EQ(ThisVoter("i", "http://i:1", data, anchor, false).votes(), nullptr);
  restore();
  EXPECT_EQ(found(), Vote{});
}

TEST_F(KeptVote, IsNeitherResumedNorEndedByACopyOfItsFolder) {
  save(early);
  pb::Voter named = start().voter();
  named.set_life(early.life);
  std::filesystem::copy(data, folder.path() / "copy");
  std::filesystem::copy(files[1], folder.path() / "other.vote");
  const ThisVoter copy{"i", "http://i:1", folder.path() / "copy", folder.path() / "other", true};
  EXPECT_EQ(copy.votes()->found(), Vote{});
  EXPECT_FALSE(has_ended(named, copy.voter()));
  EXPECT_EQ(found(), early);
}

}  // namespace
}  // namespace kestrel::snapshot
