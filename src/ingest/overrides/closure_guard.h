#pragma once

#include "ingest/overrides/named_roads.h"
#include "ingest/workers.h"
#include "map/library.h"
#include "net/scope.h"
#include "snapshot/overrides/override_log.h"
#include "snapshot/spreading/bulletin.h"

namespace kestrel::ingest {

// Keeps a change of maps from reopening a closed road: one that the next map lacks may only have been drawn anew.
// Each side first stores what it means to do, and then reads the other's orders from a majority. So of a closure and a
// change of maps that conflict, at least one sees the other, and fails with `failed_precondition`.
//
// Belongs to its loop, apart from the constructor. Borrows its arguments. The bulletin must have a snapshot.
class ClosureGuard {
 public:
  ClosureGuard(net::Loop& loop, const map::Library& maps, store::StoreClient& store, Workers& workers,
               const snapshot::Bulletin& bulletin)
      : maps_(maps), store_(store), workers_(workers), bulletin_(bulletin), scope_(loop) {}

  // The map that would be served in the end, were this order added to `orders`. Empty if it surely changes nothing.
  static std::string outcome_of(const snapshot::pb::MapOrder& order, snapshot::pb::Manifest orders);
  // Call it once a proposal of that map is stored, and give the order only if it passes.
  net::Task<Result<>> check_proposal(std::string map_id);
  // Call it with orders that were read after the override was stored. A call before that spares most refused ones from
  // being stored at all.
  net::Task<Result<>> check_override(const snapshot::pb::Order& change, const snapshot::pb::Manifest& orders);

 private:
  // The newest manifest, with every order that was acknowledged before the call, and its blobs stored.
  net::Task<Result<snapshot::pb::Manifest>> with_acknowledged();
  // Names the closed ways that the second map lacks. Empty if there are none.
  net::Task<Result<std::string>> lost_ways(std::string from_id, std::string to_id, v1::Override about,
                                           std::string roads, Going going);

  const map::Library& maps_;
  store::StoreClient& store_;
  Workers& workers_;
  const snapshot::Bulletin& bulletin_;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
