// The public calls, and what clients and nodes must agree on about them.
#pragma once

#include "base/metric.h"
#include "client/routing.pb.h"
#include "kestrel/v1/kestrel.pb.h"
#include "map/region_grid.h"
#include "net/method.h"

namespace kestrel::client {

// The table of queries: the calls that are answered under a snapshot. A line here gives a query its constant, such as
// kMatrix, and has every node serve it. What is its own goes into methods.cc, query/limits.cc and its query::Job.
#define KESTREL_FOR_EACH_QUERY(DO) DO(Matrix) DO(Place) DO(Route) DO(Navigate) DO(Match) DO(Isochrone)

#define KESTREL_NAME_QUERY(Name)                                                                     \
  constexpr net::Method<v1::Name##Request, v1::Name##Response> k##Name{"/kestrel.v1.Kestrel/" #Name, \
                                                                       net::Access::kQuery};
KESTREL_FOR_EACH_QUERY(KESTREL_NAME_QUERY)
// It is served like them, but has no job of its own.
KESTREL_NAME_QUERY(Batch)
#undef KESTREL_NAME_QUERY

constexpr net::Method<v1::PushProbesRequest, v1::PushProbesResponse> kPushProbes{
    "/kestrel.v1.Kestrel/PushProbes", net::Access::kIngest, net::Lane::kBulk};
constexpr net::Method<v1::CheckReceiptRequest, v1::CheckReceiptResponse> kCheckReceipt{
    "/kestrel.v1.Kestrel/CheckReceipt", net::Access::kIngest};
constexpr net::Method<v1::SetOverrideRequest, v1::SetOverrideResponse> kSetOverride{"/kestrel.v1.Kestrel/SetOverride",
                                                                                    net::Access::kAdmin};
constexpr net::Method<v1::RemoveOverrideRequest, v1::RemoveOverrideResponse> kRemoveOverride{
    "/kestrel.v1.Kestrel/RemoveOverride", net::Access::kAdmin};
constexpr net::Method<v1::DrawVersionRequest, v1::DrawVersionResponse> kDrawVersion{"/kestrel.v1.Kestrel/DrawVersion",
                                                                                    net::Access::kAdmin};
constexpr net::Method<v1::ListOverridesRequest, v1::ListOverridesResponse> kListOverrides{
    "/kestrel.v1.Kestrel/ListOverrides", net::Access::kAdmin};
constexpr net::Method<pb::GetRegionGridRequest, pb::GetRegionGridResponse> kGetRegionGrid{
    "/kestrel.client.pb.Routing/GetRegionGrid", net::Access::kView, net::Lane::kBulk};

// On an answer this header gives its snapshot, and on a query it gives the oldest snapshot that will do.
constexpr std::string_view kSnapshotHeader = "Kestrel-Snapshot";
// A response has this header if its snapshot has `no_lease`, so that a caller can tell without reading the body.
constexpr std::string_view kNoLeaseHeader = "Kestrel-No-Lease";
// On a request that carries Kestrel-Call: its caller will try no other node.
constexpr std::string_view kPassOnHeader = "Kestrel-Pass-On";
// This header marks a call that a query node passes on. If another query node gets it, that one tries once, and does
// not let it wait.
constexpr std::string_view kRelayedHeader = "Kestrel-Relayed";
// On a Batch of calls that were made apart. One that needs another node gets `aborted`, and so holds up no other.
constexpr std::string_view kGatheredHeader = "Kestrel-Gathered";
// A large call that has this header gets `aborted` at once. So a balancer needs no rule of its own for which calls
// deserve its short tries.
constexpr std::string_view kOnlySmallHeader = "Kestrel-Only-Small";

// Whether a call is a tour, each of whose legs has a metric of its own. The dwells of a matrix's `via` make none.
bool has_dwells(const v1::RouteRequest& request);
bool has_dwells(const v1::NavigateRequest& request);
bool has_dwells(const auto& /*request*/) { return false; }

// Whether a node may have to customize a metric for a call.
bool may_wait_for_costs(const auto& request) { return !asks_for_live_costs(request) || has_dwells(request); }
bool may_wait_for_costs(const v1::BatchRequest& request);

// The points in all its sources' `via`.
uint32_t via_in(const v1::MatrixRequest& request);
// What a small call costs a node, roughly, counted in single trips.
uint32_t work_of(const v1::MatrixRequest& request);
uint32_t work_of(const v1::RouteRequest& request);
// Counts only until it is over kMostQuickWork, as it is with any large call.
uint32_t work_of(const v1::BatchRequest& request);
// About 0.4 ms. A batch of more is a large call.
constexpr uint32_t kMostQuickWork = 64;

// A Place of more points is a large call.
constexpr int kMostQuickPlacings = 256;

// Whether a call is too large to share a thread, or a deadline, with matching calls.
bool is_bulk(const v1::MatrixRequest& request);
bool is_bulk(const v1::PlaceRequest& request);
bool is_bulk(const v1::RouteRequest& request);
bool is_bulk(const v1::NavigateRequest& request);
inline bool is_bulk(const v1::MatchRequest& /*request*/) { return true; }
inline bool is_bulk(const v1::IsochroneRequest& /*request*/) { return true; }
inline bool is_bulk(const v1::BatchRequest& request) { return work_of(request) > kMostQuickWork; }

// Whether a call that is not large still takes as long as many matching calls. It has their deadline, but must not hold
// them up, on a node's thread or in a sender's accounts.
bool is_long(const v1::PlaceRequest& request);
bool is_long(const auto& /*request*/) { return false; }

// How hard a sender tries with a call. A node ranks the calls that it gets by its own rules (query/engine/glance.h).
enum class Urgency { kBulk, kOrdinary, kMatching };

template <typename Request>
Urgency urgency_of(const Request& request) {
  if (is_bulk(request)) return Urgency::kBulk;
  if constexpr (std::is_same_v<Request, v1::MatrixRequest>) {
    if (request.sources_size() > 1 && request.targets_size() == 1) return Urgency::kMatching;
  }
  return std::is_same_v<Request, v1::PlaceRequest> ? Urgency::kMatching : Urgency::kOrdinary;
}
// A small batch of matching calls, and of nothing else, is as urgent as they are.
Urgency urgency_of(const v1::BatchRequest& request);

// The region whose replicas can best answer a call. Only a guess, and not valid if the call is far from any road.
RegionId home_region(const map::RegionGrid& grid, const v1::MatrixRequest& request);
RegionId home_region(const map::RegionGrid& grid, const v1::PlaceRequest& request);
RegionId home_region(const map::RegionGrid& grid, const v1::RouteRequest& request);
RegionId home_region(const map::RegionGrid& grid, const v1::NavigateRequest& request);
RegionId home_region(const map::RegionGrid& grid, const v1::MatchRequest& request);
RegionId home_region(const map::RegionGrid& grid, const v1::IsochroneRequest& request);
RegionId home_region(const map::RegionGrid& grid, const v1::BatchRequest& request);

// The region at a call's other end, likewise. A replica that holds it too answers without asking another.
RegionId far_region(const map::RegionGrid& grid, const v1::MatrixRequest& request);
RegionId far_region(const map::RegionGrid& grid, const v1::RouteRequest& request);
RegionId far_region(const map::RegionGrid& grid, const v1::NavigateRequest& request);
inline RegionId far_region(const map::RegionGrid& /*grid*/, const v1::PlaceRequest& /*request*/) { return {}; }
inline RegionId far_region(const map::RegionGrid& /*grid*/, const v1::MatchRequest& /*request*/) { return {}; }
inline RegionId far_region(const map::RegionGrid& /*grid*/, const v1::IsochroneRequest& /*request*/) { return {}; }
inline RegionId far_region(const map::RegionGrid& /*grid*/, const v1::BatchRequest& /*request*/) { return {}; }

// The grid that a call is sent by. A mixed fleet goes by its first source, and a batch by its first call.
const map::RegionGrid& grid_for(const map::RegionGrids& grids, const v1::MatrixRequest& request);
const map::RegionGrid& grid_for(const map::RegionGrids& grids, const v1::BatchRequest& request);
const map::RegionGrid& grid_for(const map::RegionGrids& grids, const auto& request) {
  return grids[profile_in(request)];
}

}  // namespace kestrel::client
