// The overlay's searches as messages, so that a piece of a call can run on whichever node holds its region.
#pragma once

#include "net/method.h"
#include "overlay/search.h"
#include "query/isochrone/area.h"
#include "query/region_work.pb.h"
#include "query/staging/shelf.h"

namespace kestrel::query {

constexpr net::Method<pb::LabelRequest, pb::LabelResponse> kLabel{"/kestrel.query.pb.Region/Label"};
constexpr net::Method<pb::BlockRequest, pb::BlockResponse> kBlock{"/kestrel.query.pb.Region/Block"};
constexpr net::Method<pb::LegRequest, pb::LegResponse> kLeg{"/kestrel.query.pb.Region/Leg"};
constexpr net::Method<pb::FillRequest, pb::FillResponse> kFill{"/kestrel.query.pb.Region/Fill"};
constexpr net::Method<pb::WeighRequest, pb::WeighResponse> kWeigh{"/kestrel.query.pb.Region/Weigh"};
constexpr net::Method<pb::BorderRequest, pb::BorderResponse> kBorder{"/kestrel.query.pb.Region/Border"};
constexpr net::Method<pb::PlateauRequest, pb::PlateauResponse> kPlateaus{"/kestrel.query.pb.Region/Plateaus"};
constexpr net::Method<pb::DrawRequest, pb::DrawResponse> kDraw{"/kestrel.query.pb.Region/Draw"};
// Engine::answer_share serves this method.
constexpr net::Method<pb::ShareRequest, v1::BatchResponse> kShare{"/kestrel.query.pb.Region/Share"};
// Ingest nodes pass these on round a cut.
inline constexpr std::array kPiecePaths{kLabel.path,  kBlock.path,    kLeg.path,  kFill.path, kWeigh.path,
                                        kBorder.path, kPlateaus.path, kDraw.path, kShare.path};

Result<pb::LabelResponse> work_on(const pb::LabelRequest& request, const Staged& staged, overlay::Search& search);
Result<pb::BlockResponse> work_on(const pb::BlockRequest& request, const Staged& staged, overlay::Search& search);
Result<pb::LegResponse> work_on(const pb::LegRequest& request, const Staged& staged, overlay::Search& search);
Result<pb::FillResponse> work_on(const pb::FillRequest& request, const Staged& staged, overlay::Search& search);
Result<pb::WeighResponse> work_on(const pb::WeighRequest& request, const Staged& staged, overlay::Search& search);
Result<pb::PlateauResponse> work_on(const pb::PlateauRequest& request, const Staged& staged, overlay::Search& search);
Result<pb::DrawResponse> work_on(const pb::DrawRequest& request, const Staged& staged, overlay::Search& search);

// The segments' weights, unless one lies in a region that is not held.
std::optional<std::vector<map::Weight>> held_weights(const overlay::Costs& costs, std::span<const SegmentId> segments);

// Whether a piece is too large to share a thread with matching calls.
bool is_bulk(const pb::LabelRequest& request);
bool is_bulk(const pb::BlockRequest& request);
inline bool is_bulk(const pb::BorderRequest& /*request*/) { return true; }
inline bool is_bulk(const pb::PlateauRequest& /*request*/) { return true; }
inline bool is_bulk(const pb::DrawRequest& /*request*/) { return true; }
inline bool is_bulk(const pb::ShareRequest& request) { return request.bulk(); }
template <typename Request>
bool is_bulk(const Request& /*request*/) {
  return false;
}

// The region that a piece works in, or the first if there are several. Not valid for a malformed piece.
RegionId region_of(const map::Map& map, const pb::LabelRequest& request);
RegionId region_of(const map::Map& map, const pb::BlockRequest& request);
RegionId region_of(const map::Map& map, const pb::LegRequest& request);
RegionId region_of(const map::Map& map, const pb::FillRequest& request);
RegionId region_of(const map::Map& map, const pb::WeighRequest& request);
RegionId region_of(const map::Map& map, const pb::PlateauRequest& request);
RegionId region_of(const map::Map& map, const pb::DrawRequest& request);

using WirePositions = google::protobuf::RepeatedPtrField<v1::Position>;

void to_wire(map::Position position, v1::Position& wire);
void to_wire(std::span<const map::Position> positions, WirePositions& wire);
void to_wire(const overlay::Gap& gap, pb::Gap& wire);
std::optional<overlay::Route> from_wire(const pb::LegResponse& wire);
overlay::Stretch from_wire(const pb::FillResponse& wire);
void add_from_wire(const pb::PlateauResponse& wire, std::vector<overlay::Plateau>& plateaus);
AreaPart from_wire(const pb::DrawResponse& wire);

}  // namespace kestrel::query
