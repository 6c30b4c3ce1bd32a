// Stories of the query voters' seats, which expire.
#include "simulation/service_story.h"
#include "support/known_bug.h"

namespace kestrel::simulation {
namespace {

using snapshot::kSeat;
using testing::ElementsAre;
using testing::IsEmpty;

class SeatStory : public StoryOfLeases<3, 3> {
 protected:
  // Until the manifests name only the voters that run.
  void settle() { world.run_for(15s); }
  void lose_query_nodes() {
    for (Machine* node : cluster.query) node->cut_power();
  }
  // Within so long, the node is sure of a snapshot that was committed after now.
  bool is_fresh_within(Machine* node, Duration time) { return cluster.moves_on(*node, time); }
};
INSTANTIATE_TEST_SUITE_P(, SeatStory, testing::Values(0, 3, 5));

TEST_P(SeatStory, WithEveryVoterLostANewNodeAnswersAtOnceAndMovesOnWithNoOperator) {
  ASSERT_TRUE(moves_on(query[0]));
  lose_query_nodes();
  Machine* fresh = cluster.add_query_node();
  world.run_for(1s);
  EXPECT_GT(cluster.sure_share({fresh}, 50s), 0.998);
  EXPECT_TRUE(ServiceCluster::awaits_seats(*ingest[0]));
  EXPECT_TRUE(is_fresh_within(fresh, 19s));
  world.run_for(1s);
  EXPECT_EQ(ServiceCluster::status(*ingest[0]).problem, "");
}

TEST_P(SeatStory, ANewNodeWaitsToJoinTheVotersOnlyWhileOneOfThemAnswers) {
  for (const Machine* node : query) cluster.host(*node).staging_time = 1h;
  Machine* fresh = cluster.add_query_node();
  cluster.host(*fresh).staging_time = 1h;
  const auto has_joined = [&] { return ServiceCluster::has_joined(*fresh); };
  for (Machine* node : query) {
    EXPECT_FALSE(world.run_until(has_joined, 10s));
    node->cut_power();
  }
  EXPECT_TRUE(world.run_until(has_joined, 4s));
}

TEST_P(SeatStory, ANewNodeMovesOnIfEveryVoterDiedInTheMiddleOfASwitch) {
  stop_in_the_middle_of_a_switch(query);
  EXPECT_TRUE(is_fresh_within(cluster.add_query_node(), 70s));
}

TEST_P(SeatStory, LeadersThatEachReachAnotherNewNodeDoNotSeatThoseInTurnForEver) {
  cluster.stop(query);
  settle();
  ingest[2]->cut_power();
  Machine* drained = cluster.add_query_node();
  cluster.drained = {drained->url()};
  cluster.host(*drained).staging_time = 15s;
  for (Machine* leader : {ingest[0], ingest[1]}) {
    Machine* hidden = cluster.add_query_node();
    cluster.cut({leader}, {hidden});
    cluster.cut({hidden}, {leader});
  }
  world.run_for(60s);
  EXPECT_TRUE(is_fresh_within(drained, 120s));
}

TEST_P(SeatStory, SeatsExpireWhileNoQueryNodeRunsAndThatOutlastsARestart) {
  lose_query_nodes();
  world.run_for(75s);
  for (Machine* node : ingest) node->cut_power(), node->start();
  EXPECT_TRUE(is_fresh_within(cluster.add_query_node(), 10s));
}

TEST_P(SeatStory, SeatsExpireInTimeThoughOtherNodesKeepRestarting) {
  lose_query_nodes();
  Machine* fresh = cluster.add_query_node();
  Machine* unsteady = cluster.add_query_node();
  for (int turn = 0; turn < 11; ++turn) {
    world.run_for(5s);
    for (Machine* node : {unsteady, ingest[0]}) node->kill(), node->start();
  }
  EXPECT_TRUE(is_fresh_within(fresh, 25s));
}

TEST_P(SeatStory, TheVotersGoOnAloneForAMinuteAndAgainOnceTheIngestNodesWake) {
  ASSERT_TRUE(moves_on(query[0]));
  for (int outage = 0; outage < 2; ++outage) {
    for (Machine* node : ingest) node->pause();
    EXPECT_FALSE(world.run_until([&] { return std::ranges::any_of(query, has_lapsed); }, kSeat - 2s));
    world.run_for(3s);
    EXPECT_TRUE(std::ranges::all_of(query, has_lapsed));
    for (Machine* node : ingest) node->resume();
    world.run_for(1s);
  }
}

// A snapshot then comes into service after most of the ingest nodes' runs that it names have ended.
TEST_P(SeatStory, NoLeaseLapsesIfIngestNodesRestartInTurnFasterThanSnapshotsAreStaged) {
  const auto lapses_within = [&](Duration time) {
    return world.run_until([&] { return std::ranges::any_of(query, has_lapsed); }, time);
  };
  for (const Duration staging_time : {500ms, 2000ms, 4000ms, 8000ms}) {
    for (const Machine* node : query) cluster.host(*node).staging_time = staging_time;
    for (Machine* node : ingest) {
      node->kill();
      EXPECT_FALSE(lapses_within(500ms));
      node->start();
      EXPECT_FALSE(lapses_within(3s));
    }
    EXPECT_FALSE(lapses_within(25s)) << "staging takes " << to_seconds(staging_time);
  }
}

TEST_P(SeatStory, AStoppedStoresRestartedMembersGrantForAsLongAsItIsStopped) {
  ASSERT_TRUE(moves_on(query[0]));
  for (Machine* node : ingest) node->kill(), cluster.host(*node).is_stopped = true;
  for (Machine* node : {ingest[0], ingest[2]}) node->start();
  world.run_for(5s);
  EXPECT_GT(cluster.sure_share(query, 2 * kSeat), 0.998);
  query[0]->kill(), query[0]->start();
  world.run_for(3s);
  EXPECT_GT(cluster.sure_share(query, 10s), 0.998);

  ingest[1]->start();
  for (Machine* node : ingest) cluster.host(*node).is_stopped = false;
  EXPECT_TRUE(moves_on(query[0]));
}

TEST_P(SeatStory, LeasesLastWhileAStoreThatWasLongStoppedGoesOn) {
  ASSERT_TRUE(moves_on(query[0]));
  for (Machine* node : ingest) node->kill(), cluster.host(*node).is_stopped = true;
  for (Machine* node : ingest) node->start();
  world.run_for(2 * kSeat);
  ASSERT_GT(cluster.sure_share(query, 10s), 0.998);
  for (Machine* node : ingest) cluster.host(*node).is_stopped = false;
  const SnapshotId last = cluster.newest();
  EXPECT_GT(cluster.sure_share(query, 10s), 0.99);
  EXPECT_GT(ServiceCluster::slot_of(*query[0]).snapshot, last);
  EXPECT_GT(cluster.sure_share(query, 10s), 0.99);
}

TEST_P(SeatStory, LeasesLastWhileItGoesOnWithAMemberDown) {
  ASSERT_TRUE(moves_on(query[0]));
  for (Machine* node : ingest) node->kill(), cluster.host(*node).is_stopped = true;
  for (Machine* node : {ingest[0], ingest[2]}) node->start();
  world.run_for(2 * kSeat);
  ASSERT_GT(cluster.sure_share(query, 10s), 0.998);
  for (Machine* node : ingest) cluster.host(*node).is_stopped = false;
  EXPECT_GT(cluster.sure_share(query, 10s), 0.99);
  EXPECT_GT(cluster.sure_share(query, 10s), 0.99);
}

TEST_P(SeatStory, AStoppedStoreGrantsNothingOlderThanWhatItLacks) {
  ASSERT_TRUE(moves_on(query[0]));
  for (Machine* node : ingest) {
    node->kill();
    cluster.host(*node).is_stopped = true;
    cluster.host(*node).missing = UINT64_MAX;
  }
  for (Machine* node : {ingest[0], ingest[2]}) node->start();
  world.run_for(2 * kSeat);
  EXPECT_EQ(cluster.sure_share(query, 10s), 0);
}

TEST_P(SeatStory, AStoppedStoreThatLacksOnlyATargetGrantsTheSnapshotInService) {
  ASSERT_TRUE(moves_on(query[0]));
  for (Machine* node : query) cluster.host(*node).staging_time = 1h;
  world.run_for(8s);
  const snapshot::Timetable table = ServiceCluster::timetable_of(*query[0]);
  ASSERT_GT(table.target, table.switching_to);
  for (Machine* node : ingest) {
    node->kill();
    cluster.host(*node).is_stopped = true;
    cluster.host(*node).missing = table.target;
  }
  for (Machine* node : {ingest[0], ingest[2]}) node->start();
  world.run_for(2 * kSeat);
  EXPECT_GT(cluster.sure_share(query, 10s), 0.998);
}

TEST_P(SeatStory, ARestartedQueryNodeThatWasOnlyStagingEndsNoGrantsOfAStoppedStore) {
  ASSERT_TRUE(moves_on(query[0]));
  for (Machine* node : query) cluster.host(*node).staging_time = 1h;
  world.run_for(8s);
  const snapshot::Timetable table = ServiceCluster::timetable_of(*query[0]);
  ASSERT_GT(table.target, table.switching_to);
  for (Machine* node : ingest) {
    node->kill();
    cluster.host(*node).is_stopped = true;
    cluster.host(*node).missing = table.target;
  }
  for (Machine* node : {ingest[0], ingest[2]}) node->start();
  world.run_for(2 * kSeat);
  ASSERT_GT(cluster.sure_share({query[0]}, 10s), 0.998);
  cluster.host(*query[1]).witnessed.set_snapshot(table.target);
  query[1]->kill(), query[1]->start();
  EXPECT_GT(cluster.sure_share({query[0]}, 10s), 0.998);
}

// The members last heard of it as a target, and the only node that is left to know better has restarted.
TEST_P(SeatStory, AStoppedStoreGrantsNothingOlderThanWhatARestartedQueryNodeMayHaveServed) {
  ASSERT_TRUE(moves_on(query[0]));
  for (Machine* node : query) cluster.host(*node).staging_time = 1h;
  world.run_for(8s);
  const snapshot::Timetable table = ServiceCluster::timetable_of(*query[0]);
  ASSERT_GT(table.target, table.switching_to);
  query[1]->kill();
  for (Machine* node : ingest) {
    node->kill();
    cluster.host(*node).is_stopped = true;
    cluster.host(*node).missing = table.target;
  }
  cluster.host(*query[1]).witnessed.set_snapshot(table.target);
  for (Machine* node : {ingest[0], ingest[2], query[1]}) node->start();
  world.run_for(2 * kSeat);
  query[1]->kill(), query[1]->start();
  EXPECT_EQ(cluster.sure_share(query, 10s), 0);
}

TEST_P(SeatStory, AVoterThatIsCutOnlyFromTheIngestNodesKeepsItsLease) {
  cluster.cut(ingest, {query[0]});
  cluster.cut({query[0]}, ingest);
  world.run_for(2 * kSeat);
  EXPECT_GT(cluster.sure_share({query[0]}, 12s), 0.9);
}

TEST_P(SeatStory, VotersBeyondACutAnswerUntilTheirSeatsExpireAndVoteAgainAfterIt) {
  Machine* fresh = cluster.add_query_node();
  cluster.part(query);
  world.run_for(5s);
  EXPECT_GT(cluster.sure_share(query, 50s), 0.998);
  EXPECT_TRUE(is_fresh_within(fresh, 15s));
  EXPECT_TRUE(std::ranges::all_of(query, has_lapsed));
  cluster.heal();
  settle();
  EXPECT_EQ(cluster.query_voters(), cluster.query);
}

TEST_P(SeatStory, SeatsInALaterSittingGiveNoLeaseOnASnapshotOfARetiredOne) {
  for (const Machine* node : query) cluster.host(*node).staging_time = 1h;
  world.run_for(5s);
  Machine* fresh = cluster.add_query_node();
  cluster.host(*fresh).lost_up_to = UINT64_MAX;
  world.run_for(kSeat + 10s);
  ASSERT_EQ(cluster.query_voters(), cluster.query);
  cluster.part(query);
  cluster.host(*fresh).lost_up_to = 0;
  EXPECT_TRUE(moves_on(fresh));
  EXPECT_TRUE(std::ranges::all_of(query, has_lapsed));
}

TEST_P(SeatStory, IngestNodesThatHaveForgottenWhatTheyConfirmedWaitAWholeSeat) {
  for (const bool loses_disk : {false, true}) {
    const Machines voters = cluster.query;
    Machine* fresh = cluster.add_query_node();
    cluster.part({ingest[0], fresh});
    for (const Machine* node : {ingest[1], ingest[2]}) cluster.host(*node).lags = true;
    world.run_for(kSeat + 10s);
    cluster.heal();
    cluster.part(voters);
    for (Machine* node : {ingest[1], ingest[2]}) {
      cluster.host(*node).lags = false;
      loses_disk ? cluster.wipe(*node) : node->kill();
      node->start();
    }
    EXPECT_GT(cluster.sure_share(voters, 50s), 0.98);
    EXPECT_TRUE(is_fresh_within(fresh, 20s));
    cluster.heal();
    settle();
  }
}

TEST_P(SeatStory, NewMembersWaitForTheSeatsThatTheOldOnesConfirmed) {
  ASSERT_TRUE(moves_on(query[0]));
  const Machines successors{cluster.add_ingest_node(), cluster.add_ingest_node(), cluster.add_ingest_node()};
  Machine* fresh = cluster.add_query_node();
  ASSERT_TRUE(cluster.set_members(successors));
  cluster.part({ingest[0], ingest[1], ingest[2], query[0], query[1], query[2]});
  world.run_for(2 * kSeat);
  cluster.heal();
  cluster.part(query);
  cluster.stop(ingest);
  EXPECT_GT(cluster.sure_share(query, 50s), 0.98);
  EXPECT_TRUE(is_fresh_within(fresh, 20s));
}

TEST_P(SeatStory, VotersOfAnOldReleaseHoldUpSnapshotsUntilAnOperatorSaysThatTheyHaveStopped) {
  cluster.go_back_to_old_release(1);
  settle();
  ASSERT_TRUE(moves_on(query[0]));
  Machine* fresh = cluster.add_query_node();
  cluster.part(query);
  for (Machine* node : ingest) cluster.stop({node}), node->start(), world.run_for(5s);
  EXPECT_FALSE(is_fresh_within(fresh, 3 * kSeat));
  EXPECT_GT(cluster.sure_share(query, 5s), 0.998);
  EXPECT_THAT(ServiceCluster::named_as_lost(*ingest[0]),
              ElementsAre(query[0]->url(), query[1]->url(), query[2]->url()));

  for (Machine* node : query) node->cut_power();
  ServiceCluster::forget_voters(*ingest[0]);
  EXPECT_TRUE(moves_on(fresh));
  world.run_for(1s);
  EXPECT_THAT(ServiceCluster::named_as_lost(*ingest[0]), IsEmpty());
}

TEST_P(SeatStory, OldMembersThatDiedBeforeTheyHandedOverNeedAnOperatorToo) {
  ASSERT_TRUE(cluster.set_members({cluster.add_ingest_node(), cluster.add_ingest_node(), cluster.add_ingest_node()}));
  for (Machine* node : ingest) node->cut_power();
  world.run_for(20s);
  Machine& member = *cluster.members[0];
  EXPECT_THAT(ServiceCluster::named_as_lost(member), ElementsAre(ingest[0]->url(), ingest[1]->url(), ingest[2]->url()));
  test::expect_known_bug("service-old-members-hold-up-snapshots", is_fresh_within(query[0], 3 * kSeat));
  ServiceCluster::forget_voters(member);
  EXPECT_TRUE(moves_on(query[0]));
}

TEST_P(SeatStory, MembersThatLostTheirDisksHandOverWhileNoQueryNodeRuns) {
  ASSERT_TRUE(moves_on(query[0]));
  cluster.stop(query);
  settle();
  for (Machine* node : {ingest[0], ingest[1]}) {
    cluster.wipe(*node);
    node->start();
    settle();
  }
  const Machines former = cluster.members;
  ASSERT_TRUE(cluster.set_members({cluster.add_ingest_node(), cluster.add_ingest_node(), cluster.add_ingest_node()}));
  settle();
  cluster.stop(former);
  for (Machine* node : query) node->start();
  EXPECT_TRUE(is_fresh_within(query[0], 20s));
}

TEST_P(SeatStory, AnOperatorsWordDoesNotCutShortSeatsThatExpire) {
  cluster.add_query_node();
  cluster.part(query);
  world.run_for(15s);
  ServiceCluster::forget_voters(*ingest[0]);
  EXPECT_GT(cluster.sure_share(query, 20s), 0.998);
}

TEST_P(SeatStory, AVoterThatRunsCannotBeForgottenAndOneThatWasStopsVoting) {
  cluster.go_back_to_old_release(1);
  settle();
  ServiceCluster::forget_voters(*ingest[0]);
  world.run_for(10s);
  EXPECT_EQ(cluster.query_voters(), query);
  for (Machine* node : query) node->pause();
  Machine* fresh = cluster.add_query_node();
  world.run_for(3s);
  ServiceCluster::forget_voters(*ingest[0]);
  world.run_for(5s);
  cluster.heal();
  EXPECT_TRUE(moves_on(query[0]));
  EXPECT_THAT(cluster.query_voters(), ElementsAre(fresh));
}

class EndOfAStop : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, EndOfAStop, testing::ValuesIn(seeds(16)));

TEST_P(EndOfAStop, TurnsNoAnswerBackAmidFaults) {
  ServiceCluster cluster{GetParam(), GetParam() % 4 == 0 ? 5U : 3U, 3};
  World& world = cluster.world;
  const auto any_of = [&](const Machines& nodes) { return nodes[world.random().below(nodes.size())]; };
  cluster.let_clocks_drift();
  world.run_for(world.between(15s, 20s));
  for (Machine* node : cluster.ingest) node->kill(), cluster.host(*node).is_stopped = true;
  Machine* returning = any_of(cluster.ingest);
  for (Machine* node : cluster.ingest) {
    if (node != returning) node->start();
  }
  world.run_for(kSeat + 5s);
  returning->start();
  world.run_for(world.between(0s, 2s));
  for (Machine* node : cluster.ingest)
    world.after(world.between(0s, 500ms), [&cluster, node] { cluster.host(*node).is_stopped = false; });

  for (int fault = 0; fault < 6; ++fault) {
    world.run_for(world.between(0s, 2s));
    Machine* node = any_of(cluster.everyone());
    if (const uint64_t kind = world.random().below(4); kind == 0) {
      node->kill(), node->start();
    } else if (kind == 1) {
      cluster.part({any_of(cluster.ingest), any_of(cluster.query)});
    } else if (kind == 2) {
      cluster.cut({node}, {any_of(cluster.everyone())});
    } else {
      cluster.heal();
    }
  }
  world.run_for(10s);
  cluster.heal();
  EXPECT_TRUE(cluster.moves_on(*cluster.query[0]));
  EXPECT_THAT(cluster.violations(), IsEmpty());
}

}  // namespace
}  // namespace kestrel::simulation
