#pragma once

#include <memory>
#include <mutex>

#include "ingest/intake/admission.h"
#include "ingest/intake/probes.h"
#include "snapshot/bulletin.h"
#include "snapshot/peers.h"
#include "store/replica.h"

namespace kestrel::ingest {

// Serves PushProbes and CheckReceipt, on the threads that they come in on. Borrows its arguments.
class Intake {
 public:
  Intake(net::Loop& loop, net::Router& router, map::Map map, store::Replica& replica, const snapshot::Peers& peers,
         const snapshot::Bulletin& bulletin);

  // Fails if the cluster's data is of another map, in which case no snapshot could ever cover a batch. Any thread.
  Result<> check_map() const;

 private:
  void push(const net::ExchangePtr& exchange);
  Result<PackedBatch> decode_and_pack(net::Exchange& exchange) const;
  Result<v1::CheckReceiptResponse> check(const v1::CheckReceiptRequest& request) const;
  Result<> admit(std::span<const RegionId> regions) const;
  void refresh();

  const map::Map map_;
  store::Replica& replica_;
  const snapshot::Peers& peers_;
  const snapshot::Bulletin& bulletin_;

  mutable std::mutex mutex_;
  Admission admission_;
  // The manifest that was last checked, and the verdict.
  mutable store::ManifestPtr checked_;
  mutable Result<> same_map_;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
