// What a large call will cost, and so which threads it runs on.
#pragma once

#include <array>
#include <atomic>

#include "base/clock.h"
#include "kestrel/v1/kestrel.pb.h"

namespace kestrel::query {

namespace pb {
class LabelRequest;
class BlockRequest;
}  // namespace pb

// The work of a call, as far as its request shows it.
struct Workload {
  enum class Kind : uint8_t { kMatrix, kPlace, kRoute, kNavigate, kMatch, kIsochrone, kBatch, kSmallCalls, kOther };

  Kind kind = Kind::kOther;
  // This is what the work would cost on a usual map and machine.
  Duration nominal_cost = 2ms;
  // Whether it is a batch of nothing but matching calls, or the decoding of one.
  bool is_matching = false;
};

Workload workload_of(const v1::MatrixRequest& request);
Workload workload_of(const v1::PlaceRequest& request);
Workload workload_of(const v1::RouteRequest& request);
Workload workload_of(const v1::NavigateRequest& request);
Workload workload_of(const v1::MatchRequest& request);
Workload workload_of(const v1::IsochroneRequest& request);
Workload workload_of(const v1::BatchRequest& request);
Workload workload_of(const pb::LabelRequest& request);
Workload workload_of(const pb::BlockRequest& request);
Workload workload_of(const auto& /*piece*/) { return {}; }
// Estimates the work of reading a large body, or of passing it on.
Workload workload_of_decoding(size_t bytes, bool is_matching);
// Likewise for reading a batch that is sure to run among those of small calls. It waits its turn there, since a whole
// round's bodies would hold up every Place, and take several times their memory until they are begun.
Workload workload_of_decoding_round(size_t bytes);

// Each lane has threads of its own, among which the kernel shares out the cores in slices of a millisecond or so. A
// call therefore waits only for calls of about its own cost, and even the longest always has a share of the time.
enum class BulkLane : uint8_t {
  // A batch of small calls goes on in many short steps, and none of them should wait for a table to end.
  kSmallCalls,
  kShort,
  kMedium,
  kLong,
};
constexpr size_t kBulkLanes = 4;

// Learns how this node's costs differ from the nominal ones. Safe to share between threads.
class CostMeter {
 public:
  Duration cost_of(const Workload& workload) const;
  BulkLane lane_of(const Workload& workload) const;
  // BulkQueue explains how a large call gives way to others.
  Duration gives_way_for(const Workload& workload) const;
  // Takes the processor time that a whole call has had.
  void note(const Workload& workload, Duration cost);

 private:
  // For each kind, the measured cost over the nominal one, less 1. An update that a race loses does no harm.
  std::array<std::atomic<double>, static_cast<size_t>(Workload::Kind::kOther) + 1> excess_{};
};

}  // namespace kestrel::query
