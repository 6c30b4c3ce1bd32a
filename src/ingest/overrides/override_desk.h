#pragma once

#include "ingest/orders.h"
#include "ingest/overrides/closure_guard.h"
#include "ingest/workers.h"
#include "map/library.h"
#include "snapshot/bulletin.h"
#include "snapshot/calendar.h"
#include "snapshot/service/switcher.h"
#include "store/replica.h"

namespace kestrel::ingest {

// Each is listed in every manifest.
constexpr int kMaxOverrides = 2'000;

// Serves SetOverride, RemoveOverride and ListOverrides.
//
// Belongs to its loop, apart from the constructor. Borrows its arguments.
class OverrideDesk {
 public:
  OverrideDesk(net::Loop& loop, net::Router& router, const map::Library& maps, store::Replica& replica,
               Workers& workers, ClosureGuard& closures, const snapshot::Calendar& calendar,
               const snapshot::Bulletin& bulletin, const snapshot::Switcher& switcher);

 private:
  net::Task<Result<v1::SetOverrideResponse>> set(const v1::SetOverrideRequest& request);
  net::Task<Result<v1::RemoveOverrideResponse>> remove(const v1::RemoveOverrideRequest& request);
  template <typename In, typename Out>
  net::Task<> answer(net::Call<In, Out> call, net::Task<Result<Out>> work);

  Result<snapshot::SnapshotPtr> newest() const;
  Result<map::Map> served_map() const;
  net::Future<Result<store::Receipt>> append(snapshot::pb::Order change, const snapshot::Snapshot& known);

  const map::Library& maps_;
  store::Replica& replica_;
  Workers& workers_;
  ClosureGuard& closures_;
  const snapshot::Calendar& calendar_;
  const snapshot::Bulletin& bulletin_;
  OrderVersions versions_;
  int planning_ = 0;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
