// Regions read a long backlog from a store that gives each of them one batch a call.
#include "ingest/owner/region_reader.h"

#include <gtest/gtest.h>

#include "simulation/world/world.h"
#include "store/wire.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;

constexpr store::MemberId kWriter{1};
constexpr uint64_t kBatches = 60;
constexpr size_t kBatchBytes = 100'000;
constexpr size_t kRoomBytes = 2 * kBatches * kBatchBytes;

store::Coverage up_to(uint64_t batch) {
  store::Coverage coverage;
  coverage.extend({kWriter, {1, batch}});
  return coverage;
}

struct SlowStore {
  using ReadCall = net::Call<store::pb::ReadRequest, store::pb::ReadReply>;

  explicit SlowStore(Machine& machine) : scope(machine) {
    scope.serve(machine.router(), store::wire::kRead, [this](const ReadCall& call) {
      ++calls;
      scope.after(100ms, [call] { call.reply(reply_to(call.request())); });
    });
  }

  static store::pb::ReadReply reply_to(const store::pb::ReadRequest& request) {
    store::pb::ReadReply reply;
    up_to(kBatches).save(*reply.mutable_limits());
    reply.set_complete_age_us(1);
    // These bytes are another region's. Each byte of a batch is its number.
    reply.mutable_data()->resize(kBatchBytes);
    for (const store::pb::Cursor& cursor : request.cursors()) {
      const uint64_t next = store::Coverage{cursor.from()}.of(kWriter).index + 1;
      store::pb::RegionRead& read = *reply.add_regions();
      up_to(std::min(next, kBatches)).save(*read.mutable_coverage());
      read.set_more(next < kBatches);
      if (next > kBatches) continue;
      store::pb::Run& run = *read.add_runs();
      run.set_writer(kWriter.value);
      run.set_epoch(1);
      run.add_indexes(next);
      run.add_sizes(kBatchBytes);
      run.set_offset(reply.data().size());
      reply.mutable_data()->append(kBatchBytes, static_cast<char>(next));
    }
    return reply;
  }

  net::Scope scope;
  size_t calls = 0;
};

struct Readers {
  explicit Readers(Machine& machine) : client(machine, {"http://store:1"}), lanes(machine, client), scope(machine) {}

  // The region's last seal covers the whole log, and its checkpoint none of it.
  RegionReader& start(uint32_t region, size_t room_bytes) {
    snapshot::pb::Seal seal;
    up_to(kBatches).save(*seal.mutable_coverage());
    RegionReader& reader = all.emplace_back(scope.loop(), lanes, RegionId{region}, seal);
    scope.spawn(read_ahead(reader, room_bytes));
    return reader;
  }
  static net::Task<> read_ahead(RegionReader& reader, size_t room_bytes) {
    Result<> going = co_await reader.read(true);
    while (going && reader.can_read_ahead(room_bytes)) going = co_await reader.read(true);
    EXPECT_TRUE(going);
  }

  store::StoreClient client;
  ReadLanes lanes;
  std::deque<RegionReader> all;
  net::Scope scope;
};

class Backlog : public testing::Test {
 protected:
  simulation::World world_{1};
  SlowStore& store_ = *world_.add_machine("http://store:1", [](Machine& m) { return std::make_shared<SlowStore>(m); })
                           .program<SlowStore>();
  Readers& readers_ =
      *world_.add_machine("http://owner:1", [](Machine& m) { return std::make_shared<Readers>(m); }).program<Readers>();
};

TEST_F(Backlog, RegionsThatStartAtOddMomentsComeToShareTheirCalls) {
  for (uint32_t region = 0; region < 10; region += 2) {
    readers_.start(region, kRoomBytes);
    world_.run_for(20ms);
  }
  world_.run_for(1min);
  for (RegionReader& reader : readers_.all) EXPECT_EQ(reader.take_reads(SIZE_MAX).front().items.size(), 1);
  EXPECT_GE(store_.calls, kBatches);
  EXPECT_LE(store_.calls, kBatches + 5);
}

TEST_F(Backlog, IsReadAheadOnlyAsFarAsThereIsRoom) {
  readers_.start(0, kRoomBytes / 4);
  world_.run_for(1min);
  EXPECT_EQ(store_.calls, kBatches / 2);
}

TEST_F(Backlog, BeyondOneTurnKeepsOnlyTheRegionsOwnBytes) {
  RegionReader& reader = readers_.start(0, kRoomBytes);
  world_.run_for(1min);
  reader.take_reads(SIZE_MAX);
  size_t batch = 12;
  while (reader.has_reads()) {
    for (const store::RegionRead& read : reader.take_reads(SIZE_MAX)) {
      EXPECT_EQ(read.storage->size(), kBatchBytes);
      EXPECT_TRUE(read.items.at(0).bytes == std::string(kBatchBytes, static_cast<char>(++batch)));
    }
  }
  EXPECT_EQ(batch, kBatches);
}

TEST_F(Backlog, ThatWasReadAheadIsTakenOnceInShortTurnsOfWhichOnlyTheLastEndsIt) {
  RegionReader& reader = readers_.start(0, kRoomBytes);
  world_.run_for(1min);
  // What it has read by now is old, though that reached the log's end.
  ASSERT_TRUE(reader.can_read_ahead(kRoomBytes));
  readers_.scope.spawn(Readers::read_ahead(reader, kRoomBytes));
  world_.run_for(1s);
  ASSERT_FALSE(reader.can_read_ahead(kRoomBytes));

  uint64_t batches = 0;
  while (reader.has_reads()) {
    const std::vector<store::RegionRead> turn = reader.take_reads(SIZE_MAX);
    EXPECT_LE(turn.size(), 12);
    for (const store::RegionRead& read : turn) {
      for (const store::RegionRead::Item& item : read.items) EXPECT_EQ(item.receipt.position.index, ++batches);
    }
    EXPECT_EQ(turn.back().more, reader.has_reads());
  }
  EXPECT_EQ(batches, kBatches);
}

}  // namespace
}  // namespace kestrel::ingest
