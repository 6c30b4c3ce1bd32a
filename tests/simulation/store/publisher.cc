#include "simulation/store/publisher.h"

namespace kestrel::simulation {

ToyPublisher::ToyPublisher(Machine& machine, std::vector<std::string> ingest_urls, History& history,
                           const bool& publishes)
    : machine_(machine),
      history_(history),
      publishes_(publishes),
      client_(machine, std::move(ingest_urls)),
      scope_(machine) {
  for (size_t region = 0; region < kRegions; ++region) cursors_.push_back({RegionId{region}, {}});
  scope_.spawn(read_on());
  scope_.spawn(publish_on());
}

net::Task<> ToyPublisher::read_on() {
  World& world = machine_.world();
  while (true) {
    co_await scope_.sleep(world.between(10ms, 200ms));
    // Leaving some regions out lets the cursors drift apart.
    std::vector<store::Cursor> asked = cursors_;
    std::erase_if(asked, [&](const store::Cursor&) { return world.random().chance(0.3); });
    const auto reads = co_await client_.read(asked);
    if (!reads) continue;
    for (const store::RegionRead& read : *reads) {
      store::Coverage& cursor = cursors_[read.region.value].from;
      const std::optional<Instant> as_of =
          read.complete_as_of ? std::optional{machine_.true_time_of(*read.complete_as_of)} : std::nullopt;
      history_.read(fmt::format("{} {} {}", machine_.url(), machine_.life(), read.region), cursor, read, as_of);
      cursor = read.coverage;
    }
  }
}

net::Task<> ToyPublisher::publish_on() {
  while (true) {
    co_await scope_.sleep(machine_.world().between(1ms, 1500ms));
    if (publishes_) co_await publish();
  }
}

net::Task<> ToyPublisher::publish() {
  World& world = machine_.world();
  const SnapshotId newest_before = history_.newest_committed();
  const Result<store::Accepted> accepted = co_await client_.accepted();
  if (!accepted) co_return;
  history_.saw_accepted(*accepted, newest_before);

  // Ids come close together and coverage is often too low, so that it is the store that has to say no.
  store::Manifest manifest{.id = 1, .payload = std::to_string(world.random()())};
  for (const store::ManifestPtr& earlier : accepted->furthest) manifest.id = std::max(manifest.id, earlier->id + 1);
  manifest.id += world.random().below(2);
  for (const store::Cursor& cursor : cursors_) manifest.coverage.push_back(cursor.from);
  for (std::vector<store::BlobHash>* blobs : {&manifest.blobs, &manifest.recent_blobs}) {
    const Result<store::BlobHash> blob = co_await client_.put_blob(std::to_string(world.random()()));
    if (!blob) co_return;
    blobs->push_back(*blob);
  }
  co_await scope_.sleep(world.between(0ms, 300ms));
  const Result<> committed = co_await client_.commit(manifest);
  if (committed) history_.saw_committed(manifest);
}

}  // namespace kestrel::simulation
