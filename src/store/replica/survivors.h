#pragma once

#include "store/replica/blobs.h"
#include "store/replica/catalog.h"

namespace kestrel::store {

// Before a salvage, copies what the other nodes that are left hold beyond this one: the ends of the logs, and the blobs
// of the newest snapshots. It needs no majority, and what it has copied is kept if it fails.
class Survivors {
 public:
  Survivors(net::Scope& scope, Storage& storage, const Roster& roster, Logs& logs, const Catalog& catalog, Blobs& blobs)
      : scope_(scope), storage_(storage), roster_(roster), logs_(logs), catalog_(catalog), blobs_(blobs) {}

  net::Task<Result<>> copy_from(const std::vector<Result<pb::HelloReply>>& hellos);
  net::Task<Result<pb::Page>> on_get_page(pb::Receipt& after);

  // Has the others promise not to be salvaged, so that two salvages at once cannot leave two stores. Both may fail.
  net::Task<Result<>> take_precedence(const std::vector<Result<pb::HelloReply>>& hellos);
  net::Task<Result<pb::Nothing>> on_give_way(pb::Nothing&);

 private:
  net::Task<Result<>> copy_logs(const pb::HelloReply& peer);
  net::Task<Result<>> copy_blobs(std::string url);

  net::Scope& scope_;
  Storage& storage_;
  const Roster& roster_;
  Logs& logs_;
  const Catalog& catalog_;
  Blobs& blobs_;
  bool has_precedence_ = false;
  Instant gives_way_until_ = Instant::min();
};

}  // namespace kestrel::store
