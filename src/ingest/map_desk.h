#pragma once

#include "ingest/orders.h"
#include "ingest/overrides/closure_guard.h"
#include "map/library.h"
#include "snapshot/bulletin.h"
#include "snapshot/calendar.h"

namespace kestrel::ingest {

// Serves OrderMap. Belongs to its loop, apart from the constructor. Borrows its arguments.
class MapDesk {
 public:
  MapDesk(net::Loop& loop, net::Router& router, const map::Library& maps, store::Replica& replica,
          ClosureGuard& closures, const snapshot::Calendar& calendar, const snapshot::Bulletin& bulletin);

 private:
  using Call = net::Call<snapshot::pb::OrderMapRequest, snapshot::pb::Empty>;

  net::Task<> answer(Call call);
  // Succeeds if the order may be given, as it reopens no closed road. The order then ends the proposal.
  net::Task<Result<>> propose(snapshot::pb::MapOrder& order);
  net::Future<Result<store::Receipt>> append(const snapshot::pb::MapOrder& order);
  Result<snapshot::pb::MapOrder> plan(const snapshot::pb::OrderMapRequest& request,
                                      const snapshot::pb::Manifest& known);
  Result<> check_switch(const snapshot::pb::OrderMapRequest& request, const snapshot::pb::Manifest& known) const;

  const map::Library& maps_;
  store::Replica& replica_;
  ClosureGuard& closures_;
  const snapshot::Calendar& calendar_;
  const snapshot::Bulletin& bulletin_;
  OrderVersions versions_;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
