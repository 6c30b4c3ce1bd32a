// Divides a Place whose roads this node has only in part. See journal/place-by-region.md.
#pragma once

#include "query/job_tools.h"
#include "query/staging/shelf.h"

namespace kestrel::query {

// Sends each far point to a replica of its region in a Place of its own, places the others meanwhile, and joins the
// replies. The answer is the one that a node with the whole map gives under this snapshot.
//
// Gives nothing if the replicas cannot do that, as when they answer under another snapshot. The far points then need
// hints (query/regions/far_points.h), which hold under any. Borrows its arguments.
net::Task<std::optional<Result<v1::PlaceResponse>>> place_by_region(const v1::PlaceRequest& request,
                                                                    const Staged& staged, const JobTools& tools,
                                                                    Instant deadline);

}  // namespace kestrel::query
