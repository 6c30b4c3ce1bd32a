#include "ingest/backup_desk.h"

#include "snapshot/format.h"
#include "snapshot/override_log.h"
#include "snapshot/overrides.h"
#include "store/admin.h"

namespace kestrel::ingest {
namespace {

namespace pb = snapshot::pb;

constexpr Duration kSnapshotPatience = 20s;
constexpr Duration kPollPeriod = 50ms;
// The old cluster went on after the backup. Its clocks may have been ahead, and a salvage skips 17 minutes of ids.
constexpr SnapshotId kLaterIds = SnapshotId{to_ms(20min)} << snapshot::kPublisherBits;

bool is_first(const pb::Manifest& manifest) {
  return manifest.maps().switched_at() == 0 && !manifest.maps().has_order() &&
         std::ranges::all_of(manifest.seals(), snapshot::is_blank);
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
  scope_.serve(router, snapshot::kRestore, [this](const auto& call) { call.reply(receive(call.request())); });
}

net::Task<> BackupDesk::answer(net::Call<pb::Empty, pb::Backup> call) {
  const Result<pb::Backup> backup = co_await take();
  call.reply(backup);
}

// Of a snapshot that has every order which was acknowledged before the call.
net::Task<Result<pb::Backup>> BackupDesk::take() {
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

Result<pb::RestoreReply> BackupDesk::receive(const pb::RestoreRequest& request) {
  pb::RestoreReply reply;
  if (bulletin_.newest()) {
    backup_.reset();
    reply.set_has_begun(true);
    return reply;
  }
  if (const std::string own = maps_.initial().id(); own != request.map()) {
    return error(Code::kFailedPrecondition,
                 "it has map {}; start the nodes with empty folders and with the backup's {}.map", own, request.map());
  }
  if (!request.part().empty()) {
    if (store::origin_of(replica_.status()->cluster) != store::Origin::kBackup)
      return error(Code::kFailedPrecondition, "its cluster was made with no backup; empty the nodes' folders first");
    if (request.offset() > arriving_.size()) return error(Code::kAborted, "it has restarted during the restore");
    arriving_.replace(request.offset(), std::string::npos, request.part());
  }
  if (request.is_last()) {
    Result<pb::Backup> backup = snapshot::decode_backup(std::exchange(arriving_, {}));
    if (!backup) return error_of(backup);
    backup_ = std::make_shared<const pb::Backup>(std::move(*backup));
  }
  reply.set_has_backup(backup_ != nullptr);
  return reply;
}

net::Task<Result<>> BackupDesk::restore_into(pb::Manifest& manifest) {
  if (store::origin_of(replica_.status()->cluster) != store::Origin::kBackup || !is_first(manifest))
    co_return Result<>{};
  const std::shared_ptr<const pb::Backup> backup = backup_;
  if (!backup) co_return error(Code::kUnavailable, "the restore is unfinished; run `kestrel init --from` again");
  for (const auto& [hash, blob] : backup->blobs()) {
    const Result<store::BlobHash> stored = co_await store_.put_blob(blob);
    if (!stored) co_return error_of(stored);
  }
  pb::OverrideTable table = backup->overrides();
  *table.mutable_coverage() = manifest.overrides().coverage();
  if (const auto now = calendar_.bounds()) snapshot::expire_overrides(table, now->earliest_ms);
  *manifest.mutable_overrides() = std::move(table);
  for (int region = 0; region < std::min(backup->weeks_size(), manifest.seals_size()); ++region) {
    if (backup->weeks(region).generation() != 0)
      *manifest.mutable_seals(region)->mutable_week() = backup->weeks(region);
  }
  const size_t publisher = snapshot::publisher_of(manifest.id());
  manifest.set_id(snapshot::next_id(std::max(manifest.id(), backup->snapshot()), 0, publisher) + kLaterIds);
  co_return Result<>{};
}

}  // namespace kestrel::ingest
