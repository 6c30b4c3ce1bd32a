#include "snapshot/spreading/feed.h"

#include <atomic>
#include <future>

#include "snapshot/barrier_format.h"
#include "snapshot/format.h"
#include "snapshot/spreading/remote_origin.h"

namespace kestrel::snapshot {
namespace {

std::vector<std::string> current_sources(const FeedOptions& options) {
  std::vector<std::string> urls = options.source_urls;
  if (options.views == nullptr) return urls;
  for (std::string& url : options.views->view()->urls_of(cluster::pb::INGEST)) urls.push_back(std::move(url));
  return urls;
}

net::Task<Result<std::vector<store::Bytes>>> fetch_all(Relay& relay, std::vector<pb::GetBlobRequest> requests) {
  std::vector<net::Future<Result<store::Bytes>>> started;
  std::vector<store::Bytes> blobs;
  while (blobs.size() < requests.size()) {
    while (started.size() < std::min(requests.size(), blobs.size() + kMostBlobsInBundle)) {
      started.push_back(relay.blob(requests[started.size()]));
    }
    const Result<store::Bytes> blob = co_await started[blobs.size()];
    if (!blob) co_return error_of(blob);
    blobs.push_back(*blob);
  }
  co_return blobs;
}

// The relay keeps them. A failure is met again by whoever wants the blob.
net::Task<> fetch_ahead(Relay& relay, std::vector<pb::GetBlobRequest> requests) {
  std::ignore = co_await fetch_all(relay, std::move(requests));
}

std::vector<pb::GetBlobRequest> speeds_requests(const Snapshot& snapshot, RegionId region, const SealedSpeeds& known) {
  std::vector<pb::GetBlobRequest> requests;
  for (const store::BlobHash hash : known.lacking(speed_blobs(snapshot.seal(region)))) {
    requests.emplace_back().set_hash(hash);
    requests.back().set_region(region.value);
  }
  return requests;
}

// Puts the call off until the task runs on the loop.
net::Task<Result<pb::SnapshotIds>> list(Origin& origin) { co_return co_await origin.ids(); }

template <typename T>
net::Task<> fulfil(net::Task<T> task, std::promise<T> promise) {
  T result = co_await task;
  promise.set_value(std::move(result));
}

}  // namespace

struct Feed::Parts {
  Parts(net::Loop& loop, const FeedOptions& options)
      : bulletin(
            loop, [options] { return current_sources(options); }, options.recent.value_or(Bulletin::kRecent)),
        origin(loop, bulletin, options.views, options.self_name),
        relay(loop, bulletin, origin),
        scope(loop) {}

  // Every task here ends by its calls' timeouts, unless the loop stops.
  template <typename T>
  Result<T> wait_for(net::Task<Result<T>> task) {
    if (!canceled) {
      std::promise<Result<T>> promise;
      std::future<Result<T>> result = promise.get_future();
      scope.spawn(fulfil(std::move(task), std::move(promise)));
      while (!canceled) {
        // Once canceled, the loop may have stopped and dropped the promise.
        if (result.wait_for(50ms) == std::future_status::ready && !canceled) return result.get();
      }
    }
    return error(Code::kCanceled, "the node is shutting down");
  }

  std::atomic<bool> canceled{false};
  Bulletin bulletin;
  RemoteOrigin origin;
  Relay relay;
  net::Scope scope;
};

Feed::Feed(net::Loop& loop, const FeedOptions& options) : parts_(std::make_unique<Parts>(loop, options)) {}

Feed::~Feed() = default;

void Feed::serve(net::Router& router) {
  parts_->bulletin.serve(router);
  parts_->relay.serve(router);
}

SnapshotPtr Feed::newest() const { return parts_->bulletin.newest(); }

void Feed::on_newest(std::function<void(const SnapshotPtr&)> listener) {
  parts_->bulletin.on_newest(std::move(listener));
}

void Feed::cancel() { parts_->canceled = true; }

Result<SnapshotPtr> Feed::find(SnapshotId id) const { return parts_->wait_for(parts_->relay.snapshot(id)); }

Result<pb::SnapshotIds> Feed::kept_ids() const { return parts_->wait_for(list(parts_->origin)); }

Result<RegionSpeeds> Feed::speeds(const map::Map& map, const Snapshot& snapshot, RegionId region) const {
  SealedSpeeds known;
  return update(map, snapshot, region, known).map([&] { return known.values(); });
}

Result<> Feed::update(const map::Map& map, const Snapshot& snapshot, RegionId region, SealedSpeeds& known) const {
  if (const Result<> same = check_map(snapshot.manifest, map.id()); !same) return same;
  const auto blobs = parts_->wait_for(fetch_all(parts_->relay, speeds_requests(snapshot, region, known)));
  if (!blobs) return error_of(blobs);
  for (const store::Bytes& blob : *blobs) {
    if (const Result<> added = known.add(map, region, *blob); !added) return added;
  }
  return {};
}

void Feed::prefetch(const Snapshot& snapshot, RegionId region, const SealedSpeeds& known) const {
  parts_->scope.spawn(fetch_ahead(parts_->relay, speeds_requests(snapshot, region, known)));
}

Result<std::vector<std::string>> Feed::borders(const Snapshot& snapshot, std::span<const RegionId> regions) const {
  std::vector<pb::GetBlobRequest> requests;
  for (const RegionId region : regions) requests.emplace_back().set_hash(snapshot.seal(region).border());
  const auto blobs = parts_->wait_for(fetch_all(parts_->relay, std::move(requests)));
  if (!blobs) return error_of(blobs);
  std::vector<std::string> borders;
  for (const store::Bytes& blob : *blobs) borders.push_back(*blob);
  return borders;
}

Result<std::shared_ptr<const map::Barriers>> Feed::barriers(const map::Map& map, const Snapshot& snapshot,
                                                            RegionId region) const {
  const store::BlobHash hash = snapshot.seal(region).barriers();
  if (hash == 0) return nullptr;
  return blob(hash).and_then([&](const store::Bytes& bytes) { return decode_barriers(map, *bytes); });
}

Result<store::Bytes> Feed::blob(store::BlobHash hash, RegionId region) const {
  pb::GetBlobRequest request;
  if (region.valid()) request.set_region(region.value);
  request.set_hash(hash);
  return parts_->wait_for(fetch_all(parts_->relay, {request})).map([](const auto& blobs) { return blobs.front(); });
}

}  // namespace kestrel::snapshot
