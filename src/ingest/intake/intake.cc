#include "ingest/intake/intake.h"

#include "client/methods.h"
#include "ingest/intake/receipt.h"
#include "net/sync_wait.h"
#include "snapshot/format.h"

namespace kestrel::ingest {
namespace {

constexpr Duration kSwitchPatience = 1s;
constexpr Duration kSwitchPause = 10ms;
constexpr Duration kSyncWaitWorthTelling = 100ms;
constexpr Duration kWitnessesHeardWithin = 5s;

// Another node may have said that the batch is covered.
tl::unexpected<Error> cannot_tell() {
  return tl::unexpected{Error{Code::kUnavailable, "this ingest node cannot tell which snapshot is in service", 500ms}};
}

}  // namespace

Intake::Intake(net::Loop& loop, net::Router& router, const map::Library& maps, store::Replica& replica,
               const snapshot::Calendar& calendar, const snapshot::Bulletin& bulletin,
               const snapshot::Switcher& switcher, Secrets secrets, CarLabels cars)
    : maps_(maps),
      replica_(replica),
      calendar_(calendar),
      bulletin_(bulletin),
      secrets_(std::move(secrets)),
      switcher_(switcher),
      cars_(std::move(cars)),
      last_unfit_(loop.now()),
      scope_(loop) {
  router.handle_call(client::kPushProbes.path, client::kPushProbes.access,
                     [this](const auto& exchange) { push(exchange); });
  router.pace(client::kPushProbes.path);
  router.handle(client::kCheckReceipt, [this](const auto& call) {
    if (const auto reply = check(call.request())) return call.reply(*reply);
    scope_.post([this, call] { scope_.spawn(answer(call)); });
  });
  scope_.every(250ms, [this] { refresh(); });
}

// It need not be the map of the newest snapshot, since an entry says what it was packed for. But only a node that has
// caught up can know that there is no snapshot, and so that the map that it was started with is the first.
Result<Intake::Packing> Intake::packing() const {
  const auto status = replica_.status();
  const store::ManifestPtr committed = replica_.newest_committed();
  if (!committed && status->counts)
    return Packing{maps_.initial(), store::kFirstMap, DriverHasher{driver_key({}, secrets_, status->cluster)}};
  if (!committed) {
    return tl::unexpected{Error{Code::kUnavailable, "this ingest node is not ready: " + status->state, 500ms}};
  }

  const std::lock_guard lock{mutex_};
  if (committed != packing_for_) {
    const Result<snapshot::pb::Manifest> manifest = snapshot::from_stored(*committed);
    const Result<map::Map> map = manifest.and_then([this](const auto& newest) { return maps_.find(newest.map()); });
    // The fault is this node's, so the sender should try another.
    if (!map) return tl::unexpected{Error{Code::kUnavailable, map.error().message, 500ms}};
    if (awaits_driver_key(*manifest, secrets_)) {
      return tl::unexpected{
          Error{Code::kUnavailable, "the secret has changed, and no snapshot has been made under the new one", 500ms}};
    }
    packing_ = {*map, committed->map, DriverHasher{driver_key(*manifest, secrets_, status->cluster)},
                snapshot::level_of(*manifest)};
    packing_for_ = committed;
  }
  return packing_;
}

void Intake::push(const net::ExchangePtr& exchange) {
  if (const Result<> whole = replica_.status()->check_whole(); !whole) return exchange->fail(whole.error());
  Result<PackedBatch> batch = decode_and_pack(*exchange);
  if (!batch) return exchange->fail(batch.error());
  calendar_.note_senders(batch->times);
  if (const Result<> admitted = admit(*batch); !admitted) return exchange->fail(admitted.error());

  auto acknowledge = [this, exchange, regions = std::move(batch->regions), map = batch->entry.map(),
                      reply = std::move(batch->reply)](const Result<store::Receipt>& stored) mutable {
    if (!stored) return exchange->fail(stored.error());
    count(reply);
    reply.set_receipt(BatchReceipt{*stored, std::move(regions), map}.text());
    // Encoding the reply and freeing the request are no work for the replica's loop.
    exchange->loop().post([exchange, reply = std::move(reply), wait = replica_.status()->sync_wait] {
      net::Headers headers;
      if (wait >= kSyncWaitWorthTelling) headers.add(net::kSyncWaitHeader, std::to_string(to_ms(wait)));
      exchange->respond(reply, std::move(headers));
    });
  };
  replica_.append(std::move(batch->entry), std::move(acknowledge));
}

Result<PackedBatch> Intake::decode_and_pack(net::Exchange& exchange) {
  const Result<Packing> by = packing();
  if (!by) return error_of(by);
  // A sender repeats a batch that was refused, but no probe that a wrong clock has rejected or misdated.
  if (const Result<> agreed = calendar_.check_agreed(); !agreed) return error_of(agreed);
  const Result<Moment> now =
      by->level < snapshot::kClusterTimeLevel ? Moment{calendar_.unix_ms()} : calendar_.now_for_fixes();
  if (!now) return error_of(now);
  const DriverHasher& hasher = by->hasher;
  if (!exchange.request().has_type(net::kJsonType)) {
    return pack_encoded_batch(by->map, exchange.request().body, *now, by->stored_key, hasher, &sparse_drivers_, cars_,
                              by->level);
  }
  // A message that is used again keeps its probes and their strings, so decoding an ordinary batch allocates nothing.
  constexpr size_t kMaxReusedBytes = 1 << 20;
  thread_local v1::PushProbesRequest reused;
  v1::PushProbesRequest large;
  v1::PushProbesRequest& request = exchange.request().body.size() <= kMaxReusedBytes ? reused : large;
  request.Clear();
  return exchange.decode(request).and_then(
      [&] { return pack_batch(by->map, request, *now, by->stored_key, hasher, &sparse_drivers_, cars_, by->level); });
}

net::Task<> Intake::answer(net::Call<v1::CheckReceiptRequest, v1::CheckReceiptResponse> call) {
  for (const Instant until = scope_.now() + kSwitchPatience; scope_.now() < until;) {
    co_await scope_.sleep(kSwitchPause);
    if (const auto reply = check(call.request())) co_return call.reply(*reply);
  }
  call.reply(cannot_tell());
}

std::optional<Result<v1::CheckReceiptResponse>> Intake::check(const v1::CheckReceiptRequest& request) const {
  Result<BatchReceipt> receipt = BatchReceipt::parse(request.receipt());
  if (!receipt) return error_of(receipt);
  const auto status = replica_.status();
  // Until it has caught up, it may not have heard of a gap, or of a rescue.
  if (!status->counts) return tl::unexpected{Error{Code::kUnavailable, "this ingest node is " + status->state, 500ms}};
  if (const Result<> whole = status->check_whole(); !whole) return error_of(whole);
  const snapshot::SnapshotPtr newest = bulletin_.newest();
  const snapshot::Switcher::Status service = switcher_.status();
  const bool is_sure = service.is_sure(scope_.now());
  const Result<store::Receipt> stored = status->follow(receipt->stored, scope_.now());
  // A query node that has not been heard yet may stop the store, which then waits for the batch.
  const bool may_stop = scope_.now() < last_unfit_.load() + kWitnessesHeardWithin || !replica_.is_whole();
  if (!stored) return may_stop ? cannot_tell() : error_of(stored);
  const bool has_moved = *stored != receipt->stored;
  receipt->stored = *stored;
  const bool is_committed = newest && receipt->is_covered_by(*newest);
  v1::CheckReceiptResponse response;
  if (service.in_service && receipt->is_covered_by(*service.in_service)) {
    response.set_snapshot_id(service.in_service->id());
  } else if (is_committed && service.is_stalled && (service.in_service || is_sure)) {
    // A node that hears no query node may itself be the one that is cut off.
    response.set_snapshot_id(newest->id());
    response.set_not_in_service(true);
  } else if (has_moved || !is_sure || (!service.in_service && (is_committed || !is_up_to_date(newest)))) {
    return cannot_tell();
  } else if ((service.given_in_stall && receipt->is_covered_by(*service.given_in_stall)) ||
             (scope_.now() >= service.unswitched_until &&
              (is_committed || !newest || newest->id() < service.switching_to))) {
    return std::nullopt;
  }
  return response;
}

bool Intake::is_up_to_date(const snapshot::SnapshotPtr& newest) const {
  const store::ManifestPtr committed = replica_.newest_committed();
  return !committed || (newest && newest->id() >= committed->id);
}

Result<> Intake::admit(const PackedBatch& batch) {
  const snapshot::SnapshotPtr newest = batch.extra_work.empty() ? nullptr : bulletin_.newest();
  const std::lock_guard lock{mutex_};
  Result<> admitted = admission_.admit(batch.entry, scope_.now());
  if (!admitted || batch.extra_work.empty()) return admitted;
  return promised_work_.admit(batch.extra_work, newest.get(), scope_.now());
}

void Intake::count(const v1::PushProbesResponse& reply) {
  const std::lock_guard lock{mutex_};
  counts_.accepted += reply.accepted() - reply.ignored();
  counts_.rejected += reply.rejected_size();
  counts_.ignored += reply.ignored();
  for (const std::string& label : reply.ignored_vehicles()) ignored_labels_.note(label, scope_.now());
}

std::vector<std::string> Intake::ignored_labels() const {
  const std::lock_guard lock{mutex_};
  return ignored_labels_.list(scope_.now());
}

ProbeCounts Intake::counts() const {
  const std::lock_guard lock{mutex_};
  return counts_;
}

void Intake::refresh() {
  const auto status = replica_.status();
  if (!status->counts) last_unfit_ = scope_.now();
  constexpr Duration kShortestOutage = 5s;
  if (scope_.now() - majority_heard_ > kShortestOutage) last_outage_ = scope_.now();
  if (status->hears_majority) majority_heard_ = scope_.now();
  const snapshot::SnapshotPtr newest = bulletin_.newest();
  const std::lock_guard lock{mutex_};
  admission_.update(status->backlog, newest.get(), scope_.now(), scope_.now() - last_outage_);
}

}  // namespace kestrel::ingest
