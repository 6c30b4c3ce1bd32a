#pragma once

#include "ingest/orders.h"
#include "ingest/overrides/closure_guard.h"
#include "map/library.h"

namespace kestrel::ingest {

// Serves OrderMap. Belongs to its loop, apart from the constructor. Borrows its arguments.
class MapDesk {
 public:
  MapDesk(net::Loop& loop, net::Router& router, const map::Library& maps, OrderBook& book, ClosureGuard& closures);

  // Enters the orders of a manifest that a fork has left behind, under their old versions. Fails with
  // `failed_precondition` if its switch would now reopen a closed road. The book must have been read.
  net::Task<Result<>> give_again(snapshot::pb::MapOrder order);

 private:
  using Call = net::Call<snapshot::pb::OrderMapRequest, snapshot::pb::Empty>;

  net::Task<> answer(Call call);
  net::Task<Result<>> give(const Call& call);
  // Succeeds if the order may be given, as it reopens no closed road. The order then ends the proposal.
  net::Task<Result<>> propose(snapshot::pb::MapOrder& order);
  // Stores the order, and fails if its proposal may have lapsed before that.
  net::Task<Result<>> conclude(const snapshot::pb::MapOrder& order);
  net::Task<Result<>> append(const snapshot::pb::MapOrder& order);
  Result<> check(const snapshot::pb::OrderMapRequest& request, const snapshot::pb::Manifest& known) const;
  Result<> check_switch(const snapshot::pb::OrderMapRequest& request, const snapshot::pb::Manifest& known) const;

  const map::Library& maps_;
  OrderBook& book_;
  ClosureGuard& closures_;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
