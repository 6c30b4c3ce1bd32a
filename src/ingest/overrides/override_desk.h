#pragma once

#include "ingest/workers.h"
#include "map/map.h"
#include "snapshot/bulletin.h"
#include "snapshot/peers.h"
#include "store/replica.h"

namespace kestrel::ingest {

// Each is listed in every manifest.
constexpr int kMaxOverrides = 2'000;

// Serves SetOverride, RemoveOverride and ListOverrides.
//
// Belongs to its loop, apart from the constructor. Borrows its arguments.
class OverrideDesk {
 public:
  OverrideDesk(net::Loop& loop, net::Router& router, map::Map map, store::Replica& replica, Workers& workers,
               const snapshot::Peers& peers, const snapshot::Bulletin& bulletin);

 private:
  net::Task<Result<v1::SetOverrideResponse>> set(const v1::SetOverrideRequest& request);
  net::Task<Result<v1::RemoveOverrideResponse>> remove(const v1::RemoveOverrideRequest& request);
  template <typename In, typename Out>
  net::Task<> answer(net::Call<In, Out> call, net::Task<Result<Out>> work);

  Result<snapshot::SnapshotPtr> newest() const;
  net::Future<Result<store::Receipt>> append(snapshot::pb::OverrideChange change, const snapshot::Snapshot& known);

  const map::Map map_;
  store::Replica& replica_;
  Workers& workers_;
  const snapshot::Peers& peers_;
  const snapshot::Bulletin& bulletin_;
  uint64_t last_version_ = 0;
  int planning_ = 0;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
