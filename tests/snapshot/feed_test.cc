#include "snapshot/spreading/feed.h"

#include <gtest/gtest.h>

#include <future>

#include "base/hash.h"
#include "net/loop_thread.h"
#include "net/server.h"
#include "snapshot/format.h"
#include "snapshot/methods.h"
#include "support/free_ports.h"

namespace kestrel::snapshot {
namespace {

// A node shuts down by canceling the feed and stopping its loop, which drops the work that a caller is waiting for.
TEST(Feed, ACallThatWaitsThroughShutdownIsCanceled) {
  net::LoopThread thread{"feed"};
  Feed feed{thread.loop(), {.source_urls = {fmt::format("http://127.0.0.1:{}", test::free_ports(1))}}};
  // Holds the loop up, so that the call is still in its queue when it stops.
  std::promise<void> canceled;
  thread.loop().post([until = canceled.get_future().share()] {
    until.wait();
    std::this_thread::sleep_for(10ms);
  });
  auto waiting = std::async(std::launch::async, [&] {
    std::this_thread::sleep_for(5ms);
    return feed.find(1);
  });
  std::this_thread::sleep_for(10ms);
  feed.cancel();
  canceled.set_value();
  thread.stop();
  EXPECT_EQ(waiting.get().error().code, Code::kCanceled);
}

// As when a node was cut off while the snapshot that is now in service was announced.
TEST(Feed, ASnapshotThatWasMissedComesWithTheAgesOfItsPlaces) {
  const Square town = Square::at(Coordinate{});
  Snapshot missed;
  missed.manifest.set_version(kManifestVersion);
  missed.manifest.set_id(7);
  set_places(std::array{SquareFeed{town}}, *missed.manifest.add_seals());
  missed.freshness.add({BootClock::now(), BootClock::now()});
  net::Router router;
  router.handle(kGetSnapshot, [&](const auto& call) { call.reply(to_reply(missed, BootClock::now())); });
  net::Server source{{}};
  source.start(router);

  net::LoopThread thread{"feed"};
  const Feed feed{thread.loop(), {.source_urls = {source.url()}}};
  Result<SnapshotPtr> found = feed.find(7);
  for (int tries = 0; !found && tries < 600; ++tries, std::this_thread::sleep_for(100ms)) found = feed.find(7);
  thread.stop();
  source.stop();
  ASSERT_TRUE(found) << found.error().message;
  EXPECT_FALSE((*found)->places.oldest_of(std::array{town.centre()}).unknown);
}

Snapshot of_one_region(SnapshotId id, Freshness freshness) {
  Snapshot snapshot;
  snapshot.manifest.set_version(kManifestVersion);
  snapshot.manifest.set_id(id);
  snapshot.manifest.add_seals();
  snapshot.freshness.add(freshness);
  return snapshot;
}

// Finds a snapshot through two sources. The first that is asked has it only in its store, which holds no ages.
Result<SnapshotPtr> find_after_undated_reply(Freshness of_second) {
  std::atomic<int> calls = 0;
  net::Router router;
  router.handle(kGetSnapshot, [&](const auto& call) {
    call.reply(to_reply(of_one_region(7, calls++ == 0 ? Freshness{} : of_second), BootClock::now()));
  });
  net::Server one{{}};
  net::Server other{{}};
  one.start(router);
  other.start(router);

  net::LoopThread thread{"feed"};
  const Feed feed{thread.loop(), {.source_urls = {one.url(), other.url()}, .self_name = "query-0"}};
  Result<SnapshotPtr> found = feed.find(7);
  for (int tries = 0; calls == 0 && tries < 600; ++tries, std::this_thread::sleep_for(100ms)) found = feed.find(7);
  thread.stop();
  one.stop();
  other.stop();
  return found;
}

// A node may be told to stage a snapshot before the leader's announcement has reached it, or the source that it asks.
TEST(Feed, ANodeAsksAnotherSourceForAgesThatTheFirstLacks) {
  const Result<SnapshotPtr> found = find_after_undated_reply({BootClock::now(), BootClock::now()});
  ASSERT_TRUE(found) << found.error().message;
  EXPECT_TRUE((*found)->freshness[RegionId{0}].as_of());
}

TEST(Feed, ASnapshotWhoseAgesNobodyKnowsIsStillFound) {
  const Result<SnapshotPtr> found = find_after_undated_reply({});
  ASSERT_TRUE(found) << found.error().message;
  EXPECT_FALSE((*found)->freshness[RegionId{0}].as_of());
}

TEST(Feed, ASnapshotThatComesWithNoAgesIsAsOldAsTheOneBeforeIt) {
  const Instant then = BootClock::now() - 30s;
  const Snapshot heard = of_one_region(6, {then, then});
  net::Router router;
  router.handle(kWatch, [&](const auto& call) {
    pb::News news;
    news.set_manifest(heard.manifest.SerializeAsString());
    *news.add_ages() = to_ages(heard.freshness[RegionId{0}], BootClock::now());
    call.reply(news);
  });
  router.handle(kGetSnapshot, [](const auto& call) {
    call.reply(to_reply(of_one_region(call.request().id(), {}), BootClock::now()));
  });
  net::Server source{{}};
  source.start(router);

  net::LoopThread thread{"feed"};
  const Feed feed{thread.loop(), {.source_urls = {source.url()}, .self_name = "query-0"}};
  for (int tries = 0; !feed.newest() && tries < 600; ++tries) std::this_thread::sleep_for(100ms);
  const Result<SnapshotPtr> earlier = feed.find(5);
  const Result<SnapshotPtr> later = feed.find(7);
  thread.stop();
  source.stop();
  ASSERT_TRUE(earlier && later);
  EXPECT_FALSE((*earlier)->freshness[RegionId{0}].as_of());
  EXPECT_LE((*later)->freshness[RegionId{0}].as_of().value_or(Instant::max()), then);
}

TEST(Feed, HoldsNoMoreSnapshotsThanItIsAskedTo) {
  std::atomic<SnapshotId> newest = 6;
  net::Router router;
  router.handle(kWatch, [&](const auto& call) {
    const Snapshot heard = of_one_region(newest, {BootClock::now(), BootClock::now()});
    pb::News news;
    news.set_manifest(heard.manifest.SerializeAsString());
    *news.add_ages() = to_ages(heard.freshness[RegionId{0}], BootClock::now());
    call.reply(news);
  });
  net::Server source{{}};
  source.start(router);

  net::LoopThread thread{"feed"};
  const Feed feed{thread.loop(), {.source_urls = {source.url()}, .recent = 1}};
  const auto has_heard = [&] { return feed.newest() && feed.newest()->id() == newest; };
  for (int tries = 0; !has_heard() && tries < 6000; ++tries) std::this_thread::sleep_for(10ms);
  const std::weak_ptr<const Snapshot> earlier = feed.newest();
  ++newest;
  for (int tries = 0; !has_heard() && tries < 6000; ++tries) std::this_thread::sleep_for(10ms);
  thread.stop();
  source.stop();
  EXPECT_TRUE(has_heard());
  EXPECT_TRUE(earlier.expired());
}

// Fetches the borders of 100 regions.
int calls_for_borders(bool source_knows_bundles) {
  Snapshot snapshot;
  std::vector<RegionId> regions;
  std::vector<std::string> borders;
  std::map<uint64_t, std::string> blobs;
  for (const RegionId region : IdRange<RegionId>{RegionId{0}, RegionId{100}}) {
    regions.push_back(region);
    const std::string& border = borders.emplace_back(std::to_string(region.value));
    blobs[hash64(border)] = border;
    snapshot.manifest.add_seals()->set_border(hash64(border));
  }
  std::atomic<int> calls = 0;
  net::Router router;
  router.handle(kGetBlob, [&](const auto& call) {
    ++calls;
    pb::GetBlobReply reply;
    reply.set_blob(blobs.at(call.request().hash()));
    for (const pb::GetBlobRequest& more : call.request().more()) {
      if (source_knows_bundles) reply.add_more(blobs.at(more.hash()));
    }
    call.reply(reply);
  });
  net::Server source{{}};
  source.start(router);

  net::LoopThread thread{"feed"};
  const Feed feed{thread.loop(), {.source_urls = {source.url()}}};
  const Result<std::vector<std::string>> fetched = feed.borders(snapshot, regions);
  thread.stop();
  source.stop();
  EXPECT_TRUE(fetched && *fetched == borders);
  return calls;
}

TEST(Feed, BlobsThatAreWantedAtOnceComeInOneCall) { EXPECT_EQ(calls_for_borders(true), 1); }

TEST(Feed, ASourceThatIgnoresBundlesIsAskedForEachBlob) { EXPECT_EQ(calls_for_borders(false), 100); }

}  // namespace
}  // namespace kestrel::snapshot
