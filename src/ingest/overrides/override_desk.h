#pragma once

#include "ingest/orders.h"
#include "ingest/overrides/closure_guard.h"
#include "ingest/workers.h"
#include "map/library.h"
#include "snapshot/calendar.h"
#include "snapshot/service/switcher.h"
#include "snapshot/spreading/bulletin.h"

namespace kestrel::ingest {

// Each is listed in every manifest.
constexpr size_t kMaxOverrides = 2'000;
// So are the names of those that have lately ended or been removed. This counts both.
constexpr size_t kMaxOverrideNames = 6'000;

// Serves SetOverride, RemoveOverride and ListOverrides.
//
// Copies of one request may reach several desks at once, and each dates its own. They agree on one date as in Paxos. A
// desk stores a claim with a new ballot, and then reads the orders. It stores its copy under that ballot, with the
// times of any copy that it has read. A copy counts for good once a read that began after it was stored has no higher
// ballot.
//
// Belongs to its loop, apart from the constructor. Borrows its arguments.
class OverrideDesk {
 public:
  OverrideDesk(net::Loop& loop, net::Router& router, const map::Library& maps, OrderBook& book, Workers& workers,
               ClosureGuard& closures, const snapshot::Calendar& calendar, const snapshot::Bulletin& bulletin,
               const snapshot::Switcher& switcher);

 private:
  net::Task<Result<v1::SetOverrideResponse>> set(const v1::SetOverrideRequest& request, net::Exchange& exchange);
  net::Task<Result<v1::RemoveOverrideResponse>> remove(const v1::RemoveOverrideRequest& request,
                                                       net::Exchange& exchange);
  net::Task<Result<v1::ListOverridesResponse>> list();
  template <typename In, typename Out>
  net::Task<> answer(net::Call<In, Out> call, net::Task<Result<Out>> work);

  Result<map::Map> served_map() const;
  net::Task<Result<Moment>> sure_time();
  // Gives the change its version.
  template <typename Request>
  net::Task<Result<>> number(snapshot::pb::Override& change, const Request& request, net::Exchange& exchange);
  // These return the orders as they are afterwards.
  net::Task<Result<OrderBook::Orders>> store_for_good(snapshot::pb::Order& change);
  net::Task<Result<OrderBook::Orders>> bid(snapshot::pb::Order& change);
  net::Task<Result<OrderBook::Orders>> store(const snapshot::pb::Order& change);
  net::Task<Result<OrderBook::Orders>> claim_place(const snapshot::pb::Override& change);

  const map::Library& maps_;
  OrderBook& book_;
  Workers& workers_;
  ClosureGuard& closures_;
  const snapshot::Calendar& calendar_;
  const snapshot::Bulletin& bulletin_;
  const snapshot::Switcher& switcher_;
  int planning_ = 0;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
