#pragma once

#include "ingest/history/history_desk.h"
#include "ingest/workers.h"
#include "map/library.h"
#include "snapshot/week/week_format.h"

namespace kestrel::ingest {

// Brings back what the weeks had learned on the lost side of a fork (store/replica/forks.h). It offers each region's
// owner the tables that the region's week misses, carried over if the map has changed since.
//
// Belongs to its loop, apart from the constructor. Borrows its arguments.
class WeekRescue {
 public:
  WeekRescue(net::Loop& loop, const map::Library& maps, store::StoreClient& store, Workers& workers,
             const snapshot::Bulletin& bulletin, HistoryDesk& desk)
      : maps_(maps), store_(store), workers_(workers), bulletin_(bulletin), desk_(desk), scope_(loop) {}

  // False until the cluster's upgrade is finished.
  bool is_possible() const;
  // Succeeds once the newest snapshot has all that the weeks of this manifest can give it. It is safe to repeat.
  net::Task<Result<>> rescue(snapshot::pb::Manifest left_behind);

 private:
  // The result has no tables if the region's week misses nothing. Otherwise the store has its blobs.
  net::Task<Result<snapshot::pb::Week>> prepare_offer(const snapshot::pb::Manifest& left_behind,
                                                      const snapshot::pb::Manifest& present, RegionId region);
  // Adds the week's blobs, and cuts out of the week those that every node has lost.
  net::Task<Result<>> fetch(snapshot::pb::Week& week, snapshot::Blobs& blobs);

  const map::Library& maps_;
  store::StoreClient& store_;
  Workers& workers_;
  const snapshot::Bulletin& bulletin_;
  HistoryDesk& desk_;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
