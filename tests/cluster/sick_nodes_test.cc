#include "cluster/control/sick_nodes.h"

#include <gmock/gmock.h>

namespace kestrel::cluster {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class Sickness : public testing::Test {
 protected:
  // In a second, in which a node sends 1,000 packets.
  struct Trouble {
    uint64_t stalls = 0;
    uint64_t resent = 0;
    uint64_t starved_ms = 0;
  };

  // As many query nodes live as there are troubles.
  void run(int seconds, const std::vector<Trouble>& troubles) {
    for (; seconds > 0; --seconds) {
      now_ += 1s;
      std::vector<const Member*> living;
      for (const Trouble trouble : troubles) {
        Member& member = members_[living.size()];
        member.node.set_name(fmt::format("q{}", living.size()));
        member.node.set_role(pb::QUERY);
        member.heard = now_;
        pb::Symptoms& totals = *member.report.mutable_symptoms();
        totals.set_stalls(totals.stalls() + trouble.stalls);
        totals.set_packets(totals.packets() + 1000);
        totals.set_resent_packets(totals.resent_packets() + trouble.resent);
        totals.set_starved_ms(totals.starved_ms() + trouble.starved_ms);
        living.push_back(&member);
      }
      nodes.observe(living, now_);
    }
  }

  SickNodes nodes;

 private:
  std::map<size_t, Member> members_;
  Instant now_;
};

TEST_F(Sickness, ALossyNodeIsNamedAndAvoidedUntilItHasBeenWellForAWhile) {
  run(7, {{0, 2}, {0, 20}, {0, 3}});
  EXPECT_THAT(nodes.describe(), ElementsAre("q1 is sick: it resends 2% of its packets; check its link"));
  run(25, {{}, {}, {}});
  EXPECT_EQ(nodes.avoided(), "q1");
  run(12, {{}, {}, {}});
  EXPECT_EQ(nodes.avoided(), "");
  EXPECT_THAT(nodes.describe(), IsEmpty());
}

TEST_F(Sickness, TroubleThatAllShareIsNobodys) {
  run(20, {{6, 50}, {9, 90}, {5, 40}});
  EXPECT_THAT(nodes.describe(), IsEmpty());
}

TEST_F(Sickness, AStarvedNodeIsAvoidedUnlessAllAreStarved) {
  run(20, {{.starved_ms = 900}, {.starved_ms = 600}, {.starved_ms = 800}});
  EXPECT_THAT(nodes.describe(), IsEmpty());
  run(7, {{}, {}, {}});
  run(7, {{.starved_ms = 100}, {.starved_ms = 900}, {}});
  EXPECT_THAT(nodes.describe(), ElementsAre(testing::StartsWith("q1 is sick: it waits for a core 90% of the time")));
  EXPECT_EQ(nodes.avoided(), "q1");
}

TEST_F(Sickness, OnlyTheFirstOfSeveralIsAvoided) {
  run(7, {{}, {}, {}, {9, 0}});
  run(7, {{9, 0}, {}, {}, {9, 0}});
  EXPECT_THAT(nodes.describe(), SizeIs(2));
  EXPECT_EQ(nodes.avoided(), "q3");
}

TEST_F(Sickness, OneOfTwoIsNamedButNotAvoided) {
  run(7, {{}, {9, 0}});
  EXPECT_THAT(nodes.describe(), ElementsAre("q1 is sick: it stalls 9 times a second; check its CPU limit"));
  EXPECT_EQ(nodes.avoided(), "");
}

TEST_F(Sickness, ResendingToANodeThatIsThenLostIsNone) {
  run(7, {{}, {}, {}, {}});
  run(1, {{0, 50}, {}, {}, {}});
  run(1, {{0, 50}, {}, {}});
  run(7, {{}, {}, {}});
  EXPECT_THAT(nodes.describe(), IsEmpty());
}

}  // namespace
}  // namespace kestrel::cluster
