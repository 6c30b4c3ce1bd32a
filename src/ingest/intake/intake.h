#pragma once

#include <memory>
#include <mutex>

#include "base/features.h"
#include "ingest/intake/admission.h"
#include "ingest/intake/driver_key.h"
#include "ingest/intake/probe_counts.h"
#include "ingest/intake/probes.h"
#include "map/library.h"
#include "snapshot/calendar.h"
#include "snapshot/service/switcher.h"
#include "snapshot/spreading/bulletin.h"
#include "store/replica.h"

namespace kestrel::ingest {

// Serves PushProbes and CheckReceipt, on the threads that they come in on. Borrows its arguments.
class Intake {
 public:
  Intake(net::Loop& loop, net::Router& router, const map::Library& maps, store::Replica& replica,
         const snapshot::Calendar& calendar, const snapshot::Bulletin& bulletin, const snapshot::Switcher& switcher,
         Secrets secrets, CarLabels cars);

  // Whether it knows and has the map to pack batches by. Any thread.
  bool has_map() const { return packing().has_value(); }
  // Any thread may call this.
  ProbeCounts counts() const;
  std::vector<std::string> ignored_labels() const;
  const CarLabels& labels() const { return cars_; }

 private:
  // The map by whose regions batches are packed, and what names their drivers.
  struct Packing {
    map::Map map;
    MapKey stored_key;
    DriverHasher hasher;
    FeatureLevel level = 0;
  };

  Result<Packing> packing() const;
  void push(const net::ExchangePtr& exchange);
  Result<PackedBatch> decode_and_pack(net::Exchange& exchange);
  net::Task<> answer(net::Call<v1::CheckReceiptRequest, v1::CheckReceiptResponse> call);
  // Empty while another node may have seen the end of a switch to a snapshot that covers the batch.
  std::optional<Result<v1::CheckReceiptResponse>> check(const v1::CheckReceiptRequest& request) const;
  bool is_up_to_date(const snapshot::SnapshotPtr& newest) const;
  Result<> admit(const PackedBatch& batch);
  void count(const v1::PushProbesResponse& reply);
  void refresh();

  const map::Library& maps_;
  store::Replica& replica_;
  const snapshot::Calendar& calendar_;
  const snapshot::Bulletin& bulletin_;
  const Secrets secrets_;
  const snapshot::Switcher& switcher_;
  const CarLabels cars_;

  SparseDrivers sparse_drivers_;
  // When the replica was last seen not to count.
  std::atomic<Instant> last_unfit_;
  // When it was last seen to hear a majority, and when that was last long ago, as in a cut or after a pause.
  Instant majority_heard_;
  Instant last_outage_;

  mutable std::mutex mutex_;
  Admission admission_;
  PromisedWork promised_work_;
  ProbeCounts counts_;
  IgnoredLabels ignored_labels_;
  // The last manifest whose map was found, and that map.
  mutable store::ManifestPtr packing_for_;
  mutable Packing packing_;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
