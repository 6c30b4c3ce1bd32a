#include "ingest/backup_desk.h"

#include "snapshot/confirmed.h"
#include "snapshot/dates.h"
#include "snapshot/format.h"
#include "snapshot/overrides/lifetimes.h"
#include "snapshot/overrides/override_log.h"
#include "snapshot/overrides/overrides.h"
#include "store/admin.h"

namespace kestrel::ingest {
namespace {

constexpr Duration kSnapshotPatience = 20s;
constexpr Duration kPollPeriod = 50ms;
constexpr Duration kRetryPause = 250ms;
constexpr uint64_t kMostUnstoredBytes = uint64_t{64} << 20;
// The old cluster went on after the backup. Its clocks may have been ahead, and a salvage skips 17 minutes of ids.
constexpr SnapshotId kLaterIds = SnapshotId{to_ms(20min)} << snapshot::kPublisherBits;

bool is_first(const snapshot::pb::Manifest& manifest) {
  return manifest.maps().switched_at() == 0 && !manifest.maps().has_order() &&
         std::ranges::all_of(manifest.seals(), snapshot::is_blank);
}

void restore_overrides(const snapshot::pb::Backup& backup, const snapshot::Calendar& calendar,
                       snapshot::pb::Manifest& manifest) {
  snapshot::pb::OverrideTable table = backup.overrides();
  *table.mutable_coverage() = manifest.overrides().coverage();
  for (snapshot::pb::Override& entry : *table.mutable_overrides()) snapshot::note_restored(entry);
  *manifest.mutable_overrides() = std::move(table);
  if (const auto now = calendar.bounds())
    snapshot::time_overrides(manifest, manifest.timeline(), *now, stamp_from_ms(manifest.timeline().noted_stamp_ms()));
}

void restore_weeks(const snapshot::pb::Backup& backup, snapshot::pb::Manifest& manifest) {
  for (int region = 0; region < std::min(backup.weeks_size(), manifest.seals_size()); ++region) {
    if (backup.weeks(region).generation() != 0) *manifest.mutable_seals(region)->mutable_week() = backup.weeks(region);
  }
}

}  // namespace

BackupDesk::BackupDesk(net::Loop& loop, net::Router& router, const map::Library& maps, const store::Replica& replica,
                       store::StoreClient& store, const snapshot::Calendar& calendar,
                       const snapshot::Bulletin& bulletin, OrderBook& book)
    : maps_(maps),
      replica_(replica),
      store_(store),
      calendar_(calendar),
      bulletin_(bulletin),
      book_(book),
      scope_(loop) {
  scope_.serve(router, snapshot::kTakeBackup, [this](const auto& call) { scope_.spawn(answer(call)); });
  scope_.serve(router, snapshot::kRestore, [this](const auto& call) { scope_.spawn(answer_restore(call)); });
}

net::Task<> BackupDesk::answer(net::Call<snapshot::pb::Empty, snapshot::pb::Backup> call) {
  const Result<snapshot::pb::Backup> backup = co_await take();
  call.reply(backup);
}

// The backup is of a snapshot that has every order which was acknowledged before the call.
net::Task<Result<snapshot::pb::Backup>> BackupDesk::take() {
  if (const auto known = book_.newest_snapshot(); !known) co_return error_of(known);
  const Result<OrderBook::Orders> orders = co_await book_.read();
  if (!orders) co_return error_of(orders);
  for (const Instant until = scope_.now() + kSnapshotPatience; scope_.now() < until;) {
    const snapshot::SnapshotPtr newest = bulletin_.newest();
    if (snapshot::orders_covered(newest->manifest).covers(snapshot::orders_covered(**orders)))
      co_return snapshot::backup_of(newest->manifest);
    co_await scope_.sleep(kPollPeriod);
  }
  co_return error(Code::kUnavailable, "no snapshot has the newest overrides yet; see `kestrel status`");
}

// A node that has just restarted has heard of no snapshot, so only the store can say that a cluster has yet to begin.
net::Task<> BackupDesk::answer_restore(net::Call<snapshot::pb::RestoreRequest, snapshot::pb::RestoreReply> call) {
  bool has_begun = bulletin_.newest() != nullptr;
  if (!has_begun && call.request().is_after_init()) {
    const Result<store::Accepted> accepted = co_await store_.accepted();
    if (!accepted) co_return call.reply(error_of(accepted));
    has_begun = accepted->newest_committed != nullptr;
  }
  call.reply(receive(call.request(), has_begun));
}

Result<snapshot::pb::RestoreReply> BackupDesk::receive(const snapshot::pb::RestoreRequest& request, bool has_begun) {
  snapshot::pb::RestoreReply reply;
  if (has_begun) {
    arrival_.reset();
    reply.set_has_begun(true);
    return reply;
  }
  if (const std::string own = maps_.initial().id(); own != request.map()) {
    return error(Code::kFailedPrecondition,
                 "it has map {}; start the nodes with empty folders and with the backup's {}.map", own, request.map());
  }
  if (const uint64_t cluster = replica_.status()->cluster; !arrival_ || arrival_->cluster != cluster) {
    arrival_ = std::make_shared<Arrival>();
    arrival_->cluster = cluster;
  }
  if (!arrival_->storing)
    return error(Code::kUnavailable, "it cannot store the backup: {}", arrival_->storing.error().message);
  if (!request.part().empty() && !arrival_->whole) {
    if (const Result<> taken = take_part(request); !taken) return error_of(taken);
  }
  reply.set_has_backup(arrival_->whole.has_value());
  reply.set_bytes_received(arrival_->reader.bytes_read());
  reply.set_blobs_stored(arrival_->blobs_stored);
  return reply;
}

Result<> BackupDesk::take_part(const snapshot::pb::RestoreRequest& request) {
  Arrival& arrival = *arrival_;
  if (store::origin_of(arrival.cluster) != store::Origin::kBackup)
    return error(Code::kFailedPrecondition, "its cluster was made with no backup; empty the nodes' folders first");
  const uint64_t received = arrival.reader.bytes_read();
  if (request.offset() > received) return error(Code::kAborted, "it has restarted during the restore");
  if (request.offset() + request.part().size() <= received) return {};
  if (arrival.unstored_bytes > kMostUnstoredBytes) return error(Code::kUnavailable, "it is still storing the backup");

  const bool was_idle = arrival.unstored.empty();
  for (std::string& blob : arrival.reader.read(std::string_view{request.part()}.substr(received - request.offset())))
    arrival.unstored_bytes += arrival.unstored.emplace_back(std::move(blob)).size();
  if (was_idle && !arrival.unstored.empty()) scope_.spawn(store_blobs(arrival_));
  if (!request.is_last()) return {};
  Result<snapshot::pb::Backup> backup = arrival.reader.finish();
  if (!backup) {
    arrival_.reset();
    return error_of(backup);
  }
  arrival.whole = std::move(*backup);
  return {};
}

net::Task<> BackupDesk::store_blobs(std::shared_ptr<Arrival> arrival) {
  while (arrival == arrival_ && !arrival->unstored.empty() && !bulletin_.newest()) {
    const Result<store::BlobHash> stored = co_await store_.put_blob(arrival->unstored.front());
    arrival->storing = stored.map([](store::BlobHash) {});
    if (!stored) {
      co_await scope_.sleep(kRetryPause);
      continue;
    }
    arrival->unstored_bytes -= arrival->unstored.front().size();
    arrival->unstored.pop_front();
    ++arrival->blobs_stored;
  }
  if (bulletin_.newest()) arrival_.reset();
}

Result<> BackupDesk::restore_into(snapshot::pb::Manifest& manifest) const {
  const uint64_t cluster = replica_.status()->cluster;
  if (store::origin_of(cluster) != store::Origin::kBackup || !is_first(manifest)) return {};
  if (!arrival_ || arrival_->cluster != cluster || !arrival_->whole)
    return error(Code::kUnavailable, "the restore is unfinished; run `kestrel init --from` again if it has ended");
  if (!arrival_->unstored.empty()) return error(Code::kUnavailable, "the backup is still being stored");
  const std::optional<snapshot::pb::Backup>& backup = arrival_->whole;
  for (const snapshot::Confirmed kind : snapshot::kAllConfirmed) {
    switch (kind) {
      case snapshot::Confirmed::kOverrides:
        restore_overrides(*backup, calendar_, manifest);
        break;
      case snapshot::Confirmed::kWeeks:
        restore_weeks(*backup, manifest);
        break;
      // The nodes have started with the backup's map, and none of them is drained.
      case snapshot::Confirmed::kMaps:
      case snapshot::Confirmed::kDrains:
        break;
    }
  }
  const size_t publisher = snapshot::publisher_of(manifest.id());
  manifest.set_id(snapshot::next_id(std::max(manifest.id(), backup->snapshot()), 0, publisher) + kLaterIds);
  return {};
}

}  // namespace kestrel::ingest
