#include "ingest/intake/intake.h"

#include "client/methods.h"
#include "ingest/intake/receipt.h"
#include "snapshot/format.h"

namespace kestrel::ingest {

Intake::Intake(net::Loop& loop, net::Router& router, map::Map map, store::Replica& replica,
               const snapshot::Peers& peers, const snapshot::Bulletin& bulletin)
    : map_(std::move(map)), replica_(replica), peers_(peers), bulletin_(bulletin), scope_(loop) {
  router.handle_call(client::kPushProbes.path, client::kPushProbes.access,
                     [this](const auto& exchange) { push(exchange); });
  router.handle(client::kCheckReceipt, [this](const auto& call) { call.reply(check(call.request())); });
  scope_.every(250ms, [this] { refresh(); });
}

// Not on a timer: a node that has just started knows the newest manifest only a moment before it counts.
Result<> Intake::check_map() const {
  const store::ManifestPtr committed = replica_.newest_committed();
  const std::lock_guard lock{mutex_};
  if (committed && std::exchange(checked_, committed) != committed) {
    same_map_ = snapshot::from_stored(*committed).and_then([this](const snapshot::pb::Manifest& manifest) {
      return snapshot::check_map(manifest, map_.id());
    });
  }
  return same_map_;
}

void Intake::push(const net::ExchangePtr& exchange) {
  Result<PackedBatch> batch = decode_and_pack(*exchange);
  if (!batch) return exchange->fail(batch.error());
  if (const Result<> admitted = admit(batch->regions); !admitted) return exchange->fail(admitted.error());

  auto acknowledge = [exchange, regions = std::move(batch->regions),
                      reply = std::move(batch->reply)](const Result<store::Receipt>& stored) mutable {
    if (!stored) return exchange->fail(stored.error());
    reply.set_receipt(BatchReceipt{*stored, std::move(regions)}.text());
    // Encoding the reply and freeing the request are no work for the replica's loop.
    exchange->loop().post([exchange, reply = std::move(reply)] { exchange->respond(reply, {}); });
  };
  replica_.append(std::move(batch->entry), std::move(acknowledge));
}

Result<PackedBatch> Intake::decode_and_pack(net::Exchange& exchange) const {
  // A message that is used again keeps its probes and their strings, so decoding an ordinary batch allocates nothing.
  constexpr size_t kMaxReusedBytes = 1 << 20;
  thread_local v1::PushProbesRequest reused;
  v1::PushProbesRequest large;
  v1::PushProbesRequest& request = exchange.request().body.size() <= kMaxReusedBytes ? reused : large;
  request.Clear();
  return exchange.decode(request).and_then([&] { return pack_batch(map_, request, peers_.unix_ms()); });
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
  // The fault is this node's, so the sender should try another.
  if (const Result<> same_map = check_map(); !same_map)
    return error(Code::kUnavailable, "{}", same_map.error().message);
  const std::lock_guard lock{mutex_};
  return admission_.admit(regions);
}

void Intake::refresh() {
  Admission admission{replica_.status()->backlog, bulletin_.newest().get()};
  const std::lock_guard lock{mutex_};
  admission_ = std::move(admission);
}

}  // namespace kestrel::ingest
