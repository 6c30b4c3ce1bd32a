// One owner starts on a slow node, with a minute of probes to replay. All times are simulated.
#include <gmock/gmock.h>

#include "base/hash.h"
#include "ingest/owner/owners.h"
#include "ingest/simulated_cluster.h"
#include "snapshot/methods.h"
#include "store/wire.h"
#include "traffic/fix.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;

constexpr store::MemberId kWriter{1};
constexpr Duration kBatchEvery = 250ms;
// An owner matches twelve reads in one job.
constexpr Duration kFeedInJob = 12 * kBatchEvery;
constexpr Duration kJobTakes = 500ms;
constexpr Duration kRestoreTakes = 9s;
constexpr Duration kPutTakes = 1500ms;

store::Coverage up_to(uint64_t batch) {
  store::Coverage coverage;
  coverage.extend({kWriter, {1, batch}});
  return coverage;
}

// Its log grows steadily, and each read gives one batch, which has one probe.
struct GrowingStore {
  explicit GrowingStore(Machine& machine) : scope(machine), began(machine.now()), began_ms(machine.unix_ms()) {
    scope.serve(machine.router(), store::wire::kRead, [this](const auto& call) {
      ++reads;
      call.reply(reply_to(call.request().cursors(0)));
    });
    scope.serve(machine.router(), store::wire::kPutBlob, [this](const auto& call) {
      ++puts;
      store::pb::BlobName name;
      name.set_hash(damages_blobs ? 0 : hash64(call.request().data()));
      scope.after(kPutTakes, [call, name] { call.reply(name); });
    });
  }

  uint64_t batches() const { return (scope.now() - began) / kBatchEvery; }

  store::pb::ReadReply reply_to(const store::pb::Cursor& cursor) const {
    const uint64_t next = store::Coverage{cursor.from()}.of(kWriter).index + 1;
    store::pb::ReadReply reply;
    up_to(batches()).save(*reply.mutable_limits());
    reply.set_complete_age_us(1);
    store::pb::RegionRead& read = *reply.add_regions();
    up_to(std::min(next, batches())).save(*read.mutable_coverage());
    read.set_more(next < batches());
    if (next > batches()) return reply;
    const int64_t received_ms = began_ms + to_ms(kBatchEvery) * static_cast<int64_t>(next);
    traffic::pack_fix({.unix_ms = received_ms}, received_ms, *reply.mutable_data());
    store::pb::Run& run = *read.add_runs();
    run.set_writer(kWriter.value);
    run.set_epoch(1);
    run.add_indexes(next);
    run.add_sizes(reply.data().size());
    return reply;
  }

  net::Scope scope;
  const Instant began;
  const int64_t began_ms;
  size_t reads = 0;
  size_t puts = 0;
  bool damages_blobs = false;
};

// Its first job is the restore.
struct SlowWorkers final : Workers {
  explicit SlowWorkers(Machine& on) : machine(on) {}

  int threads() const override { return 1; }
  // An owner times each job that it really does.
  Duration thread_time() const override {
    has_worked = true;
    return {};
  }
  void start(Callback<void()> job, Pace pace) override {
    machine.after(paces.empty() ? kRestoreTakes : kJobTakes, std::move(job));
    paces.push_back(pace);
  }

  Machine& machine;
  std::vector<Pace> paces;
  mutable bool has_worked = false;
};

struct SlowNode {
  explicit SlowNode(Machine& machine)
      : store(machine, {"http://store:1"}),
        workers(machine),
        owners(machine, machine.router(), maps, store, workers, views, machine.url()) {}

  map::Library maps{SimulatedCluster::map()};
  store::StoreClient store;
  SlowWorkers workers;
  cluster::ViewSource views;
  Owners owners;
};

class FirstSeal : public testing::Test {
 protected:
  enum class After : uint8_t { kPowerCut, kMove };

  // The last seal covers all that is stored by now, and its checkpoint only the first batch.
  void ask(After after, Duration hold = 1min) {
    world_.run_for(1min);
    stored_at_start_ = store_.batches();
    snapshot::pb::SealRequest& request = request_;
    request.set_map(SimulatedCluster::map().id());
    request.set_hold_ms(to_ms(hold));
    request.set_undated(after == After::kPowerCut);
    up_to(stored_at_start_).save(*request.mutable_previous()->mutable_coverage());
    up_to(1).save(*request.mutable_previous()->mutable_checkpoint()->mutable_coverage());
    *request.mutable_at_least() = request.previous().coverage();
    send();
  }
  void send() {
    reply_.reset();
    request_.set_unix_ms(leader_.unix_ms());
    net::call(leader_, "http://owner:1", snapshot::kSeal, request_, 2min,
              [this](Result<snapshot::pb::SealReply> reply) { reply_ = std::move(reply); });
  }
  bool is_answered() {
    return world_.run_until([this] { return reply_.has_value(); }, 2min) && reply_->has_value();
  }
  // How much of the feed since the start the seal covers.
  Duration new_feed() const {
    const uint64_t covered = store::Coverage{(*reply_)->seal().coverage()}.of(kWriter).index;
    return kBatchEvery * static_cast<int64_t>(covered - stored_at_start_);
  }
  size_t jobs_while_seal_is_stored() {
    EXPECT_TRUE(world_.run_until([this] { return store_.puts > 0; }, 2min));
    const size_t before = workers_.paces.size();
    world_.run_for(kPutTakes - 100ms);
    return workers_.paces.size() - before;
  }

  simulation::World world_{1};
  Machine& leader_ = world_.add_machine("http://store:1", [](Machine& m) { return std::make_shared<GrowingStore>(m); });
  GrowingStore& store_ = *leader_.program<GrowingStore>();
  SlowWorkers& workers_ = world_.add_machine("http://owner:1", [](Machine& m) { return std::make_shared<SlowNode>(m); })
                              .program<SlowNode>()
                              ->workers;
  uint64_t stored_at_start_ = 0;
  snapshot::pb::SealRequest request_;
  std::optional<Result<snapshot::pb::SealReply>> reply_;
};

TEST_F(FirstSeal, AfterAPowerCutComesOnceItHasEightSecondsOfNewProbesThoughTheOwnerIsBehind) {
  ask(After::kPowerCut);
  ASSERT_TRUE(is_answered());
  EXPECT_GE(to_seconds(new_feed()), 8);
  EXPECT_LE(to_seconds(new_feed()), to_seconds(kRestoreTakes + kFeedInJob));
}

TEST_F(FirstSeal, AfterAMoveComesOnceItHasWhatWasStoredAtTheStart) {
  ask(After::kMove);
  ASSERT_TRUE(is_answered());
  EXPECT_LE(to_seconds(new_feed()), to_seconds(kFeedInJob));
}

TEST_F(FirstSeal, AfterAPowerCutPausesMatchingAndWaitsBehindNoReplay) {
  ask(After::kPowerCut);
  EXPECT_EQ(jobs_while_seal_is_stored(), 0);
  // The last two jobs have drafted and made the seal.
  std::vector<Workers::Pace> expected(workers_.paces.size() - 2, Workers::Pace::kStarting);
  expected.insert(expected.end(), 2, Workers::Pace::kLive);
  EXPECT_EQ(workers_.paces, expected);

  ASSERT_TRUE(is_answered());
  world_.run_for(1s);
  EXPECT_GT(workers_.paces.size(), expected.size());
}

TEST_F(FirstSeal, ThatHasFailedIsMadeAgainBesideMatching) {
  store_.damages_blobs = true;
  ask(After::kPowerCut);
  ASSERT_FALSE(is_answered());
  store_.puts = 0;
  send();
  EXPECT_GT(jobs_while_seal_is_stored(), 0);
}

TEST_F(FirstSeal, AfterAMoveIsMadeBesideMatching) {
  ask(After::kMove);
  EXPECT_GT(jobs_while_seal_is_stored(), 0);
}

TEST_F(FirstSeal, ItsProbesAreReadWhileTheRegionIsRestoredButOnlyAsFarAsThereIsRoom) {
  ask(After::kPowerCut);
  world_.run_for(kRestoreTakes - 1s);
  ASSERT_FALSE(workers_.has_worked);
  const size_t room_bytes = 24 * SimulatedCluster::map().region(RegionId{0}).segments.size();
  EXPECT_GT(store_.reads, kFeedInJob / kBatchEvery);
  EXPECT_LE(store_.reads, room_bytes / traffic::kPackedFixBytes + 1);
}

TEST_F(FirstSeal, AnOwnerThatHasEndedIsNotRestored) {
  ask(After::kPowerCut, /*hold=*/2s);
  world_.run_for(2 * kRestoreTakes);
  EXPECT_EQ(workers_.paces.size(), 1);
  EXPECT_FALSE(workers_.has_worked);
}

}  // namespace
}  // namespace kestrel::ingest
