#pragma once

#include "ingest/orders.h"
#include "snapshot/week/week_methods.h"

namespace kestrel::ingest {

// Whether a week can be imported into that map now.
Result<> check_takes_history(const snapshot::pb::Manifest& manifest, const std::string& map_id);

// Serves those two. Belongs to its loop, apart from the constructor. Borrows its arguments.
class HistoryDesk {
 public:
  HistoryDesk(net::Loop& loop, net::Router& router, store::StoreClient& store, const snapshot::Calendar& calendar,
              OrderBook& book);

  // Stores an offer for a region's owner, which lapses unless that takes it soon.
  net::Task<Result<>> give(snapshot::pb::WeekOffer offer);
  void drop_lapsed_offers(snapshot::pb::Manifest& manifest) const;

 private:
  net::Task<> put(net::Call<snapshot::pb::PutWeekBlobRequest, snapshot::pb::Empty> call);
  net::Task<> offer(net::Call<snapshot::pb::WeekOffer, snapshot::pb::Empty> call);

  store::StoreClient& store_;
  const snapshot::Calendar& calendar_;
  OrderBook& book_;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
