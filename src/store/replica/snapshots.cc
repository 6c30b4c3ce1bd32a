#include "store/replica/snapshots.h"

#include <unordered_set>

namespace kestrel::store {
namespace {

constexpr Duration kShareTimeout = 2s;
// Ends before the client has given up on this node.
constexpr Duration kListTimeout = 1s;
// These may have to fetch blobs.
constexpr Duration kVoteTimeout = 5s;
constexpr Duration kRescuePatience = 15s;
constexpr Duration kFollowPeriod = 1s;
constexpr Duration kBackfillPeriod = 3s;
constexpr Duration kScrubPeriod = 5s;

}  // namespace

Snapshots::Snapshots(net::Scope& scope, Storage& storage, Roster& roster, MemberLinks& peers, Catalog& catalog,
                     Blobs& blobs)
    : scope_(scope), storage_(storage), roster_(roster), peers_(peers), catalog_(catalog), blobs_(blobs) {}

void Snapshots::start() {
  scope_.spawn(follow_catalogs());
  scope_.spawn(fetch_named_blobs());
  scope_.spawn(scrub_live_blobs());
}

size_t Snapshots::blobs_to_copy() const {
  if (holds_history()) return 0;
  std::unordered_set<BlobHash> lacking;
  for (const BlobHash blob : catalog_.named_blobs()) {
    if (!blobs_.has(blob)) lacking.insert(blob);
  }
  return lacking.size();
}

net::Task<Result<pb::PeerReply>> Snapshots::on_hold(pb::HoldRequest& request) {
  const Result<> held = co_await blobs_.hold(request.blob(), sender_of(request.header()));
  co_return held.map([] { return pb::PeerReply{}; });
}

net::Task<Result<pb::PeerReply>> Snapshots::on_propose(pb::ProposeRequest& request) {
  // A node that is catching up may not know yet what it has accepted before.
  if (!peers_.counts()) co_return error(Code::kUnavailable, "an ingest node is still catching up");
  Manifest manifest = Manifest::from(request.manifest());
  std::vector<BlobHash> named = manifest.blobs;
  named.insert(named.end(), manifest.recent_blobs.begin(), manifest.recent_blobs.end());
  for (const BlobHash blob : named) {
    const Result<> held = co_await blobs_.hold(blob, sender_of(request.header()));
    if (!held && !(manifest.is_fleeting(blob) && held.error().code == Code::kNotFound)) co_return error_of(held);
  }
  if (!std::ranges::all_of(named, [&](BlobHash blob) { return blobs_.has(blob) || manifest.is_fleeting(blob); })) {
    co_return error(Code::kUnavailable, "a blob of manifest {} was dropped while the others were fetched", manifest.id);
  }
  if (const Result<> allowed = catalog_.may_accept(manifest); !allowed) co_return error_of(allowed);
  catalog_.add(std::move(manifest), pb::STAGE_ACCEPTED);
  co_await storage_.synced();
  co_return pb::PeerReply{};
}

net::Task<Result<pb::ShareReply>> Snapshots::on_share(pb::ShareRequest& request) {
  catalog_.merge(request.offered());
  // One with only a header is from Replica::spread_progress().
  if (!request.has_offered() && !request.has_summary()) roster_.save_sequences();
  co_await storage_.synced();
  if (request.sync_anchor()) co_await storage_.sync_anchor();
  pb::ShareReply reply;
  if (request.has_summary()) *reply.mutable_catalog() = catalog_.missing_from(request.summary());
  if (request.list_blobs()) {
    for (const BlobHash blob : blobs_.hashes()) reply.add_blobs(blob);
  }
  co_return reply;
}

// Peers fetch the blob from here, so that nothing large waits in a queue for one that is frozen. All write it at
// once, so a slow disk here holds up no majority.
net::Task<Result<pb::BlobName>> Snapshots::on_put_blob(pb::Blob& blob) {
  const Bytes bytes = std::make_shared<const std::string>(std::move(*blob.mutable_data()));
  const BlobHash hash = hash64(*bytes);
  blobs_.offer(hash, bytes);
  pb::HoldRequest request;
  request.set_blob(hash);
  const auto held = co_await peers_.poll(wire::kHold, request, kVoteTimeout, peers_.quorum());
  if (!held) co_return error(Code::kUnavailable, "no majority stored the blob: {}", held.error().message);
  pb::BlobName name;
  name.set_hash(hash);
  co_return name;
}

net::Task<Result<pb::Blob>> Snapshots::on_get_blob(pb::BlobName& name) {
  Result<std::string> bytes = co_await blobs_.get(name.hash());
  if (!bytes) co_return error_of(bytes);
  pb::Blob blob;
  blob.set_data(std::move(*bytes));
  co_return blob;
}

net::Task<Result<pb::AcceptedReply>> Snapshots::on_accepted(pb::Nothing&) {
  const Result<> learnt = co_await learn_newest();
  if (!learnt) co_return error_of(learnt);

  // A snapshot without the batches that are on their way back would claim to be fresher than it is.
  if (!std::ranges::any_of(roster_.rescues(), &Rescue::is_storing)) {
    rescue_awaited_since_.reset();
  } else {
    rescue_awaited_since_ = rescue_awaited_since_.value_or(scope_.now());
    if (scope_.now() < *rescue_awaited_since_ + kRescuePatience)
      co_return error(Code::kUnavailable, "an ingest node is bringing batches back");
  }

  pb::AcceptedReply reply;
  roster_.era().save(*reply.mutable_era());
  reply.set_salvaged_after(roster_.salvaged_after());
  *reply.mutable_missing() = roster_.missing();
  // A publisher only needs to know which ids to stay above.
  reply.mutable_missing()->set_settled(std::max(roster_.missing().settled(), roster_.missing().skipped()));
  for (const Gap& loss : roster_.losses()) wire::save(loss, *reply.add_losses());
  for (const ManifestPtr& manifest : catalog_.furthest()) manifest->save(*reply.add_furthest());
  if (const ManifestPtr newest = catalog_.newest(pb::STAGE_PUBLISHED)) newest->save(*reply.mutable_newest_committed());
  co_return reply;
}

// The first round commits the manifest. The second makes sure that whoever has seen it can find it again by its id.
net::Task<Result<pb::Nothing>> Snapshots::on_commit(pb::Manifest& manifest) {
  if (manifest.id() == 0 || manifest.id() >> 53 != 0) {
    co_return error(Code::kInvalidArgument, "the snapshot id {} is not between 1 and 2^53", manifest.id());
  }
  // A publisher tries every node that it knows, and after two salvages some are in a rival store.
  if (const Era built_in = Era::from(manifest.built_in()); built_in.cluster != 0 && built_in != roster_.era())
    co_return error(Code::kUnavailable, "snapshot {} was built on another store, or before a salvage", manifest.id());
  manifest.clear_built_in();
  pb::ProposeRequest request;
  *request.mutable_manifest() = manifest;
  const auto accepted = co_await peers_.poll(wire::kPropose, request, kVoteTimeout, peers_.quorum());
  if (!accepted) co_return error_of(accepted);
  const Result<pb::Nothing> decided = co_await spread(manifest, pb::STAGE_DECIDED);
  if (!decided) co_return decided;
  co_return co_await spread(manifest, pb::STAGE_PUBLISHED);
}

net::Task<Result<pb::Manifest>> Snapshots::on_committed(pb::ManifestName& name) {
  const ManifestPtr manifest = name.id() == 0 ? catalog_.newest(pb::STAGE_PUBLISHED) : catalog_.committed(name.id());
  if (!manifest && name.id() == 0) co_return error(Code::kNotFound, "no snapshot has been committed yet");
  if (!manifest)
    co_return error(Code::kNotFound, "no snapshot {}; the oldest that is kept is {}", name.id(), catalog_.oldest_id());
  pb::Manifest found;
  manifest->save(found);
  co_return found;
}

net::Task<pb::ManifestNames> Snapshots::committed_ids() {
  pb::ManifestNames names;
  const Result<SnapshotId> left_out = co_await learn_from_quorum(kListTimeout);
  names.set_may_lack_some(!left_out || *left_out != 0);
  for (const SnapshotId id : catalog_.committed_ids()) names.add_ids(id);
  co_return names;
}

net::Task<Result<>> Snapshots::learn_newest() {
  while (true) {
    const Result<SnapshotId> left_out = co_await learn_from_quorum(kShareTimeout);
    if (!left_out) co_return error_of(left_out);
    const ManifestPtr newest = catalog_.newest(pb::STAGE_PUBLISHED);
    if (*left_out == 0 || (newest && newest->id > *left_out)) co_return Result<>{};
  }
}

net::Task<Result<SnapshotId>> Snapshots::learn_from_quorum(Duration timeout) {
  pb::ShareRequest request;
  *request.mutable_summary() = catalog_.summary();
  const auto shared = co_await peers_.poll(wire::kShare, request, timeout, peers_.quorum());
  if (!shared) co_return error_of(shared);
  SnapshotId left_out = 0;
  for (const pb::ShareReply& peer : *shared) {
    catalog_.merge(peer.catalog());
    left_out = std::max(left_out, peer.catalog().continues_at());
  }
  co_return left_out;
}

net::Task<Result<pb::Nothing>> Snapshots::spread(const pb::Manifest& manifest, pb::Stage stage) {
  pb::ShareRequest request;
  pb::StagedManifest& offered = *request.mutable_offered()->add_manifests();
  *offered.mutable_manifest() = manifest;
  offered.set_stage(stage);
  const auto shared = co_await peers_.poll(wire::kShare, request, kShareTimeout, peers_.quorum());
  if (!shared) co_return error_of(shared);
  co_return pb::Nothing{};
}

net::Task<> Snapshots::follow_catalogs() {
  bool has_more = false;
  for (size_t turn = 0;; turn += has_more ? 0 : 1) {
    if (!std::exchange(has_more, false)) co_await scope_.sleep(kFollowPeriod);
    co_await storage_.synced();
    const Members up = peers_.others_up();
    if (up.empty()) continue;
    pb::ShareRequest request;
    *request.mutable_summary() = catalog_.summary();
    const Result<pb::ShareReply> reply =
        co_await peers_.call(up[turn % up.size()], wire::kShare, request, kShareTimeout);
    if (!reply) continue;
    catalog_.merge(reply->catalog());
    lacks_manifests_ = has_more = reply->catalog().continues_at() != 0;
  }
}

// Owners keep overrides and weeks in memory, so nothing else would read them before a peer rebuilds from them.
net::Task<> Snapshots::scrub_live_blobs() {
  while (true) {
    co_await scope_.sleep(kScrubPeriod);
    co_await blobs_.scrub(catalog_.live_blobs());
  }
}

// One at a time and newest first, so that a node that was away takes little from the others.
net::Task<> Snapshots::fetch_named_blobs() {
  std::set<BlobHash> lost;  // No member has these, so nothing is gained by waiting for them.
  while (true) {
    co_await blobs_.retry_writing();
    bool is_whole = true;
    const std::set<BlobHash> lost_before = std::exchange(lost, {});
    const std::vector<BlobHash> named = catalog_.named_blobs();
    for (const BlobHash blob : named) {
      if (blobs_.has(blob)) continue;
      if (!lost_before.contains(blob)) holds_history_ = false;
      const Result<> held = co_await blobs_.hold(blob);  // If no peer has it now, the next round asks again.
      if (held) continue;
      const bool is_lost = held.error().code == Code::kNotFound && peers_.others_up() == peers_.others();
      if (is_lost || lost_before.contains(blob)) lost.insert(blob);
      is_whole &= lost.contains(blob);
    }
    holds_history_ = is_whole;
    co_await scope_.sleep(kBackfillPeriod);
  }
}

}  // namespace kestrel::store
