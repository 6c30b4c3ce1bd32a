#include "snapshot/service/leases.h"

#include <gtest/gtest.h>

#include "snapshot/service/contacts.h"

namespace kestrel::snapshot {
namespace {

pb::Voter voter(const std::string& url, uint64_t life) {
  pb::Voter one;
  one.set_url(url);
  one.set_life(life);
  return one;
}

// Three ingest nodes are the only voters, and snapshot 1 is in service.
class ReusedIngestUrl : public testing::Test {
 protected:
  ReusedIngestUrl() {
    for (Leases* node : {&old, &witness, &third}) {
      node->set_member(true, first_epochs, now);
      node->begin(switch_to(1), now);
    }
    for (int round = 0; round < 2; ++round) {
      for (Leases* node : {&old, &witness, &third}) ask(near, *node);
      for (Leases* node : {&old, &witness, &third}) ask(far, *node);
    }
    now += 10s;
  }

  pb::Switch switch_to(SnapshotId id) const {
    pb::Switch to;
    to.set_snapshot(id);
    pb::VoterGroup& group = *to.mutable_electorate()->add_current();
    for (const Leases* node : {&old, &witness, &third}) *group.add_voters() = node->self();
    return to;
  }
  void ask(Leases& asker, Leases& asked) const { asker.hear_reply(asked.reply_to(asker.request(now), now), now, now); }
  bool near_answers_from_the_old_snapshot() const {
    const Timetable::Slot slot = near.timetable(now).current;
    return slot.snapshot == 1 && slot.is_sure(now);
  }

  // The network splits just as a node that was started at the first one's URL has caught up, and its side switches.
  void expect_one_snapshot_in_service() {
    Leases successor{voter("a", 6), false, now - 5s};
    successor.set_member(true, later_epochs, now);
    successor.begin(switch_to(2), now);
    for (const Instant split = now; now < split + 5s; now += 10ms) {
      successor.set_member(true, later_epochs, now);
      witness.set_member(true, later_epochs, now);
      ask(successor, third);
      for (Leases* node : {&successor, &third}) ask(far, *node);
      for (Leases* node : {&old, &witness}) ask(near, *node);
      const bool has_switched =
          far.timetable(now).current.snapshot == 2 || successor.timetable(now).current.snapshot == 2;
      ASSERT_FALSE(has_switched && near_answers_from_the_old_snapshot()) << to_ms(now - split) << " ms after the split";
    }
    EXPECT_EQ(far.timetable(now).current.snapshot, 2);
  }

  const Epochs first_epochs{{"a", 10}, {"b", 10}, {"c", 10}};
  const Epochs later_epochs{{"a", 20}, {"b", 10}, {"c", 10}};
  Instant now{1h};
  Leases old{voter("a", 1), false, now};
  Leases witness{voter("b", 2), false, now};
  Leases third{voter("c", 3), false, now};
  Leases near{voter("q", 4), true, now};
  Leases far{voter("r", 5), true, now};
};

TEST_F(ReusedIngestUrl, TheNodeThatWasReplacedGivesNoLease) { expect_one_snapshot_in_service(); }

TEST_F(ReusedIngestUrl, NorDoGrantsFromBeforeTheWitnessKnewOutlastTheSwitch) {
  third.begin(switch_to(2), now - 5s);
  for (Leases* node : {&old, &witness}) ask(near, *node);
  ASSERT_TRUE(near_answers_from_the_old_snapshot());
  // The witness is not heard again.
  Leases successor{voter("a", 6), false, now - 5s};
  for (; near_answers_from_the_old_snapshot(); now += 10ms) {
    successor.set_member(true, later_epochs, now);
    ask(successor, third);
    for (Leases* node : {&successor, &third}) ask(far, *node);
    for (const Leases* node : {&successor, &third, &far}) ASSERT_NE(node->timetable(now).current.snapshot, 2);
  }
}

TEST_F(ReusedIngestUrl, NorDoesAnEarlierGrantOfItsOwnOnceTheWitnessIsHeardAgain) {
  witness.set_member(true, later_epochs, now);
  ask(near, old);
  now += 250ms;
  ask(near, witness);
  EXPECT_FALSE(near_answers_from_the_old_snapshot());
}

TEST_F(ReusedIngestUrl, ButARestartCutsNoLeaseShort) {
  for (Leases* node : {&old, &witness}) ask(near, *node);
  const Instant ends = near.timetable(now).current.lease_until;
  now += 250ms;
  witness.set_member(true, later_epochs, now);
  ask(near, witness);
  EXPECT_GT(ends, now);
  EXPECT_EQ(near.timetable(now).current.lease_until, ends);
}

// The query voters stop granting when they hear of the switch's instant, and their grants last for one lease.
TEST_F(ReusedIngestUrl, NorIsASwitchSetForOverALeaseAhead) {
  third.begin(switch_to(2), now - 5s);
  Leases successor{voter("a", 6), false, now - 5s};
  for (; far.timetable(now).next.snapshot != 2 && now < Instant{2h}; now += 10ms) {
    successor.set_member(true, later_epochs, now);
    for (Leases* node : {&third, &successor}) ask(far, *node);
  }
  EXPECT_LE(far.timetable(now).next.from, now + kLease + 10ms);
}

TEST_F(ReusedIngestUrl, ButANodeThatHasCaughtUpAgainInTheSameProcessGrants) {
  witness.set_member(true, later_epochs, now);
  for (const bool has_caught_up : {false, true}) {
    old.set_member(has_caught_up, later_epochs, now);
    for (Leases* node : {&old, &witness}) ask(near, *node);
    EXPECT_EQ(near_answers_from_the_old_snapshot(), has_caught_up);
  }
}

TEST_F(ReusedIngestUrl, AndSoDoesOneThatNamesNoEpoch) {
  Leases earlier_release{old.self(), false, now - 5s};
  earlier_release.begin(switch_to(1), now - 5s);
  witness.set_member(true, later_epochs, now);
  for (Leases* node : {&earlier_release, &witness}) ask(near, *node);
  EXPECT_TRUE(near_answers_from_the_old_snapshot());
}

TEST_F(ReusedIngestUrl, TheNodeThatWasReplacedConfirmsNoSeat) {
  pb::Electorate electorate = switch_to(1).electorate();
  electorate.set_sitting(1);
  pb::VoterGroup& query_nodes = *electorate.add_current();
  query_nodes.set_of_query_nodes(true);
  query_nodes.set_sitting(1);
  Seats seats;
  const auto renew = [&] {
    for (Leases* node : {&old, &witness}) {
      node->note_committed(electorate, now);
      seats.hear_reply(node->reply_to(near.request(now), now), now, now + 100ms);
    }
    seats.renew(electorate);
    return seats.end_of(electorate);
  };
  const Instant first_end = renew();
  EXPECT_EQ(first_end, now + at_least(kSeat));
  now += 5s;
  witness.set_member(true, later_epochs, now);
  EXPECT_EQ(renew(), first_end);
}

// Its last process had promised snapshot 9 and sitting 8, and all that it hears now is older.
class ResumedLife : public testing::Test {
 protected:
  ResumedLife() {
    member.resume({.life = 1, .snapshot = 9, .sitting = 8}, now);
    member.end_resuming();
    hear_of(5);
  }

  void hear_of(SnapshotId id) {
    pb::Switch to;
    to.set_snapshot(id);
    to.mutable_electorate()->set_sitting(id);
    *to.mutable_electorate()->add_current()->add_voters() = member.self();
    member.begin(to, now);
  }
  pb::Note reply() { return member.reply_to(holder.request(now), now); }

  const Instant now{1h};
  Leases member{voter("a", 1), false, now};
  Leases holder{voter("q", 2), true, now};
};

TEST_F(ResumedLife, GrantsAndConfirmsNothingBeforeItsPromises) {
  const pb::Note note = reply();
  ASSERT_TRUE(note.grants());
  EXPECT_EQ(note.own().snapshot(), 9);
  EXPECT_EQ(note.previous(), 9);
  EXPECT_EQ(note.confirms(), 8);
}

TEST_F(ResumedLife, RetiresNoSittingUntilItsDiskHasThat) {
  hear_of(12);
  EXPECT_EQ(member.sitting(), 8);
  member.promise_up_to(member.vote(), now);
  EXPECT_EQ(reply().confirms(), 12);
}

TEST_F(ResumedLife, MakesNoOtherNodeSureOfAnOlderSnapshot) {
  Contacts contacts{voter("b", 3), now};
  contacts.hear_reply(reply(), now, now);
  EXPECT_EQ(contacts.informed(member.self()), Instant::min());
  hear_of(9);
  contacts.hear_reply(reply(), now, now);
  EXPECT_EQ(contacts.informed(member.self()), now);
}

}  // namespace
}  // namespace kestrel::snapshot
