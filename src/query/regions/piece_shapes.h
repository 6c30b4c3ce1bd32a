// Whether another node's reply has the shape that its piece asked for, and names only what is on the map. One that has
// can be read with no further checks.
#pragma once

#include "query/regions/region_work.h"

namespace kestrel::query {

bool fits(const map::Map& map, const pb::LabelRequest& piece, const pb::LabelResponse& reply);
bool fits(const map::Map& map, const pb::BlockRequest& piece, const pb::BlockResponse& reply);
bool fits(const map::Map& map, const pb::LegRequest& piece, const pb::LegResponse& reply);
bool fits(const map::Map& map, const pb::FillRequest& piece, const pb::FillResponse& reply);
bool fits(const map::Map& map, const pb::WeighRequest& piece, const pb::WeighResponse& reply);
bool fits(const map::Map& map, const pb::PlateauRequest& piece, const pb::PlateauResponse& reply);
bool fits(const map::Map& map, const pb::DrawRequest& piece, const pb::DrawResponse& reply);

inline tl::unexpected<Error> misshapen_reply() { return error(Code::kUnavailable, "a replica's reply is misshapen"); }

}  // namespace kestrel::query
