#include "ingest/intake.h"

#include "client/methods.h"
#include "ingest/probes.h"
#include "ingest/receipt.h"
#include "snapshot/format.h"

namespace kestrel::ingest {

Intake::Intake(net::Loop& loop, net::Router& router, map::Map map, store::Replica& replica,
               const snapshot::Peers& peers, const snapshot::Bulletin& bulletin)
    : map_(std::move(map)), replica_(replica), peers_(peers), bulletin_(bulletin), scope_(loop) {
  router.handle(client::kPushProbes, [this](const auto& call) { push(call); });
  router.handle(client::kCheckReceipt, [this](const auto& call) { call.reply(check(call.request())); });
  scope_.every(250ms, [this] { refresh(); });
}

Result<> Intake::check_map() const {
  const std::lock_guard lock{mutex_};
  return same_map_;
}

void Intake::push(const net::Call<v1::PushProbesRequest, v1::PushProbesResponse>& call) {
  Result<PackedBatch> batch = pack_batch(map_, call.request(), peers_.unix_ms());
  if (!batch) return call.reply(error_of(batch));
  if (const Result<> admitted = admit(batch->regions); !admitted) return call.reply(error_of(admitted));

  auto acknowledge = [call, regions = std::move(batch->regions),
                      reply = std::move(batch->reply)](const Result<store::Receipt>& stored) mutable {
    if (!stored) return call.reply(error_of(stored));
    reply.set_receipt(BatchReceipt{*stored, std::move(regions)}.text());
    // Encoding the reply and freeing the request are no work for the replica's loop.
    call.loop().post([call, reply = std::move(reply)] { call.reply(reply); });
  };
  replica_.append(std::move(batch->entry), std::move(acknowledge));
}

Result<v1::CheckReceiptResponse> Intake::check(const v1::CheckReceiptRequest& request) const {
  return BatchReceipt::parse(request.receipt()).map([this](const BatchReceipt& receipt) {
    v1::CheckReceiptResponse response;
    const snapshot::SnapshotPtr newest = bulletin_.newest();
    if (newest && receipt.is_covered_by(*newest)) response.set_snapshot_id(newest->id());
    return response;
  });
}

Result<> Intake::admit(std::span<const RegionId> regions) const {
  const std::lock_guard lock{mutex_};
  return same_map_ ? admission_.admit(regions) : same_map_;
}

void Intake::refresh() {
  Admission admission{replica_.status()->backlog, bulletin_.newest().get()};
  const store::ManifestPtr committed = replica_.newest_committed();
  const std::lock_guard lock{mutex_};
  admission_ = std::move(admission);
  if (std::exchange(checked_, committed) == committed || !committed) return;
  same_map_ = snapshot::from_stored(*committed).and_then([this](const snapshot::pb::Manifest& manifest) {
    return snapshot::check_map(manifest, map_.id());
  });
}

}  // namespace kestrel::ingest
