#include "snapshot/service/process.h"

#include <gtest/gtest.h>

#include "support/temp_dir.h"

namespace kestrel::snapshot {
namespace {

class EndOfAVoter : public testing::Test {
 protected:
  // A node that ran in a container of its own, so that its process id tells nothing.
  static pb::Voter seen_from_afar(const ThisVoter& node) {
    pb::Voter voter = node.voter();
    voter.set_life(1);
    voter.mutable_process()->set_pid_namespace(1);
    return voter;
  }

  test::TempDir folder;
  const std::filesystem::path data = folder.path() / "data";
  std::optional<ThisVoter> first{std::in_place, "q", "http://q:1", "http://0.0.0.0:1", data};
  const pb::Voter voter = seen_from_afar(*first);
};

TEST_F(EndOfAVoter, IsProvedByTheNextProcessInItsFolder) {
  first.reset();
  EXPECT_TRUE(has_ended(voter, ThisVoter{"other", "http://elsewhere:2", "http://0.0.0.0:2", data}.voter()));
}

TEST_F(EndOfAVoter, IsProvedByTheNextProcessAtItsPort) {
  first.reset();
  EXPECT_TRUE(has_ended(voter, ThisVoter{"q", "http://q:1", "http://0.0.0.0:1", folder.path() / "empty"}.voter()));
}

TEST_F(EndOfAVoter, IsNotProvedByItsNameAndUrl) {
  EXPECT_FALSE(has_ended(voter, ThisVoter{"q", "http://q:1", "http://0.0.0.0:2", folder.path() / "empty"}.voter()));
}

TEST_F(EndOfAVoter, IsNotProvedByACopyOfItsFolder) {
  std::filesystem::copy(data, folder.path() / "copy");
  EXPECT_FALSE(has_ended(voter, ThisVoter{"q", "http://q:1", "http://0.0.0.0:2", folder.path() / "copy"}.voter()));
}

TEST_F(EndOfAVoter, IsProvedByACopyThatIsMadeAfterItHasStopped) {
  for (int starts = 0; starts < 3; ++starts) first.emplace("q", "http://q:1", "http://0.0.0.0:1", data);
  first.reset();
  std::filesystem::copy(data, folder.path() / "copy");
  EXPECT_TRUE(has_ended(voter, ThisVoter{"q", "http://q:1", "http://0.0.0.0:2", folder.path() / "copy"}.voter()));
}

TEST_F(EndOfAVoter, IsNotProvedByTheEndOfARunInACopyOfItsFolder) {
  std::filesystem::copy(data, folder.path() / "copy");
  for (int starts = 0; starts < 2; ++starts) {
    EXPECT_FALSE(has_ended(voter, ThisVoter{"q", "http://q:1", "http://0.0.0.0:2", folder.path() / "copy"}.voter()));
  }
}

TEST_F(EndOfAVoter, IsNotProvedBySharingItsFolderWhileItRuns) {
  EXPECT_FALSE(has_ended(voter, ThisVoter{"q", "http://q:1", "http://0.0.0.0:2", data}.voter()));
}

class EndOfAVoterOnLoopback : public EndOfAVoter {
 protected:
  EndOfAVoterOnLoopback() { local.set_url("http://127.0.0.1:1"); }

  bool is_proved_at(const std::string& url, bool started_together) const {
    pb::Voter witness = ThisVoter{"i", url, url, folder.path() / "other"}.voter();
    witness.mutable_process()->set_started_together(started_together);
    return has_ended(local, witness);
  }

  pb::Voter local = voter;
};

TEST_F(EndOfAVoterOnLoopback, IsProvedByTheWholeClusterStartingInAnotherNetwork) {
  local.mutable_process()->set_started_together(true);
  EXPECT_FALSE(is_proved_at("http://127.0.0.1:2", true));
  local.mutable_process()->set_network(1);
  EXPECT_TRUE(is_proved_at("http://127.0.0.1:2", true));
  EXPECT_FALSE(is_proved_at("http://10.0.0.2:2", true));
}

TEST_F(EndOfAVoterOnLoopback, IsNotProvedFromTheOtherEndOfATunnel) {
  local.mutable_process()->set_network(1);
  EXPECT_FALSE(is_proved_at("http://127.0.0.1:2", false));
  EXPECT_FALSE(is_proved_at("http://127.0.0.1:2", true));
  local.mutable_process()->set_started_together(true);
  EXPECT_FALSE(is_proved_at("http://127.0.0.1:2", false));
}

TEST_F(EndOfAVoter, IsNotProvedByItself) { EXPECT_FALSE(has_ended(voter, voter)); }

TEST_F(EndOfAVoter, FollowsFromAnUpgrade) {
  pb::Voter old = voter;
  old.mutable_process()->clear_claims();
  EXPECT_TRUE(has_ended(old, first->voter()));
}

}  // namespace
}  // namespace kestrel::snapshot
