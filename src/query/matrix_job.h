#pragma once

#include "query/across_regions.h"

namespace kestrel::query {

// One Matrix call, from its points to its reply. Borrows the map and the request. See Engine for how a job is run.
class MatrixJob {
 public:
  using Request = v1::MatrixRequest;
  using Response = v1::MatrixResponse;

  MatrixJob(const map::Map& map, const Request& request);

  // Solves it on this node alone, or returns false if that needs a region that is not held.
  bool solve_here(const overlay::Costs& costs, overlay::Search& search);
  net::Task<Result<>> solve(AcrossRegions& regions);

  // Once it is solved. The reply lacks only its snapshot.
  Result<Response> reply();
  // After reply().
  std::span<const RegionId> regions_used() const { return matrix_.regions; }

 private:
  bool has_pairs() const { return !sources_.parts().empty() && !targets_.parts().empty(); }
  void fold_parts();
  void list_points_without_answers(Response& response) const;

  const Request& request_;
  std::vector<map::Snap> source_snaps_;
  std::vector<map::Snap> target_snaps_;
  Side sources_;
  Side targets_;
  overlay::Matrix matrix_;
};

}  // namespace kestrel::query
