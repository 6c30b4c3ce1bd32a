#include "snapshot/spreading/relay.h"

#include "snapshot/format.h"
#include "snapshot/methods.h"
#include "snapshot/spreading/private_blobs.h"

namespace kestrel::snapshot {
namespace {

constexpr Duration kKeepBlobs = 8s;
constexpr size_t kMaxKeptBytes = size_t{128} << 20;
constexpr size_t kMostBytesInBundle = size_t{4} << 20;

}  // namespace

Relay::Relay(net::Loop& loop, const Bulletin& bulletin, Origin& origin)
    : bulletin_(bulletin), origin_(origin), scope_(loop) {
  scope_.every(1s, [this] { evict(); });
}

void Relay::serve(net::Router& router) {
  const auto start_answer = [this](auto call) { scope_.spawn(answer(std::move(call))); };
  scope_.serve(router, kGetSnapshot, start_answer);
  scope_.serve(router, kListSnapshots, start_answer);
  scope_.serve(router, kGetBlob, start_answer);
}

net::Task<Result<SnapshotPtr>> Relay::snapshot(SnapshotId id) {
  if (SnapshotPtr known = id == 0 ? bulletin_.newest() : bulletin_.recent(id)) co_return known;
  Result<Snapshot> fetched = co_await origin_.snapshot(id);
  if (!fetched) co_return error_of(fetched);
  fetched->index_places();
  co_return std::make_shared<const Snapshot>(std::move(*fetched));
}

net::Future<Result<store::Bytes>> Relay::blob(const pb::GetBlobRequest& request) {
  if (const auto kept = blobs_.find(request.hash()); kept != blobs_.end()) {
    const net::Future<Result<store::Bytes>> future;
    future.set(kept->second);
    return future;
  }
  const auto wait = fetches_.join(request.hash());
  if (wait.is_first) scope_.spawn(fetch(request));
  return wait.outcome;
}

net::Task<> Relay::fetch(pb::GetBlobRequest request) {
  Result<std::string> fetched = co_await origin_.blob(request);
  if (fetched && is_private(*fetched))
    fetched = error(Code::kPermissionDenied, "that blob tells of drivers, and is only for a region's next owner");
  const Result<store::Bytes> blob =
      std::move(fetched).map([](std::string bytes) { return std::make_shared<const std::string>(std::move(bytes)); });
  if (blob) {
    blobs_.emplace(request.hash(), *blob);
    oldest_first_.push_back({request.hash(), scope_.now()});
    bytes_ += (*blob)->size();
    evict();
  }
  fetches_.finish(request.hash(), blob);
}

void Relay::evict() {
  while (!oldest_first_.empty() &&
         (bytes_ > kMaxKeptBytes || scope_.now() - oldest_first_.front().since > kKeepBlobs)) {
    bytes_ -= blobs_.extract(oldest_first_.front().hash).mapped()->size();
    oldest_first_.pop_front();
  }
}

net::Task<> Relay::answer(net::Call<pb::GetSnapshotRequest, pb::SnapshotReply> call) {
  const Result<SnapshotPtr> found = co_await snapshot(call.request().id());
  call.reply(found.map([&](const SnapshotPtr& known) { return to_reply(*known, call.exchange().arrived()); }));
}

net::Task<> Relay::answer(net::Call<pb::Empty, pb::SnapshotIds> call) {
  const Result<pb::SnapshotIds> ids = co_await origin_.ids();
  call.reply(ids);
}

net::Task<> Relay::answer(net::Call<pb::GetBlobRequest, pb::GetBlobReply> call) {
  std::vector fetches{blob(call.request())};
  for (const pb::GetBlobRequest& more : call.request().more()) {
    if (fetches.size() < kMostBlobsInBundle) fetches.push_back(blob(more));
  }
  const Result<store::Bytes> first = co_await fetches.front();
  if (!first) co_return call.reply(error_of(first));
  pb::GetBlobReply reply;
  reply.set_blob(**first);
  for (size_t next = 1, bytes = reply.blob().size(); next < fetches.size(); ++next) {
    const Result<store::Bytes> found = co_await fetches[next];
    if (!found) break;
    bytes += (*found)->size();
    if (bytes > kMostBytesInBundle) break;
    reply.add_more(**found);
  }
  call.reply(reply);
}

}  // namespace kestrel::snapshot
