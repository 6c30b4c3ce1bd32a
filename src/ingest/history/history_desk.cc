#include "ingest/history/history_desk.h"

#include "snapshot/format.h"
#include "snapshot/map_history.h"
#include "snapshot/week/old_format.h"

namespace kestrel::ingest {
namespace {

namespace pb = snapshot::pb;

// Within the time for which the store keeps blobs that no manifest names.
constexpr int64_t kOfferLastsMs = 45'000;

}  // namespace

Result<> check_takes_history(const pb::Manifest& manifest, const std::string& map_id) {
  if (snapshot::level_of(manifest) < snapshot::kWeekTablesLevel)
    return error(Code::kFailedPrecondition,
                 "history needs every node to run release 0.11.0 or later; finish the upgrade");
  if (manifest.map() != map_id)
    return error(Code::kFailedPrecondition, "the cluster now serves map {}; import again", manifest.map());
  if (!snapshot::next_map(manifest).empty()) return error(Code::kUnavailable, "the map is being switched");
  return {};
}

HistoryDesk::HistoryDesk(net::Loop& loop, net::Router& router, store::StoreClient& store,
                         const snapshot::Calendar& calendar, OrderBook& book)
    : store_(store), calendar_(calendar), book_(book), scope_(loop) {
  scope_.serve(router, snapshot::kPutWeekBlob, [this](const auto& call) { scope_.spawn(put(call)); });
  scope_.serve(router, snapshot::kOfferWeek, [this](const auto& call) { scope_.spawn(offer(call)); });
}

net::Task<> HistoryDesk::put(net::Call<pb::PutWeekBlobRequest, pb::Empty> call) {
  if (call.request().blob().empty()) co_return call.reply(error(Code::kInvalidArgument, "the blob is empty"));
  const Result<store::BlobHash> stored = co_await store_.put_blob(call.request().blob());
  stored ? call.reply(pb::Empty{}) : call.reply(error_of(stored));
}

net::Task<> HistoryDesk::offer(net::Call<pb::WeekOffer, pb::Empty> call) {
  const Result<> takes = book_.newest_snapshot().and_then(
      [&](const snapshot::SnapshotPtr& newest) { return check_takes_history(newest->manifest, call.request().map()); });
  if (!takes) co_return call.reply(error_of(takes));
  // The command of 0.10.0 offers means that can no longer be told apart by road and hour. It would wait for minutes to
  // see them in a week of its own format.
  if (const pb::Week& week = call.request().week(); snapshot::is_of_old_release(week) && !week.is_reset()) {
    co_return call.reply(error(
        Code::kFailedPrecondition,
        "this cluster takes history only from a command of release 0.11.0 or later; import the same files with that"));
  }
  const Result<> stored = co_await give(call.request());
  stored ? call.reply(pb::Empty{}) : call.reply(error_of(stored));
}

net::Task<Result<>> HistoryDesk::give(pb::WeekOffer offer) {
  offer.set_until_unix_ms(calendar_.unix_ms() + kOfferLastsMs);
  pb::Order order;
  *order.mutable_week() = std::move(offer);
  return book_.append(std::move(order));
}

// The calendar may have stepped either way.
void HistoryDesk::drop_lapsed_offers(pb::Manifest& manifest) const {
  const auto has_lapsed = [now = calendar_.unix_ms()](const pb::WeekOffer& offer) {
    return offer.until_unix_ms() < now || offer.until_unix_ms() > now + 2 * kOfferLastsMs;
  };
  auto& offers = *manifest.mutable_week_offers();
  offers.erase(std::remove_if(offers.begin(), offers.end(), has_lapsed), offers.end());
}

}  // namespace kestrel::ingest
