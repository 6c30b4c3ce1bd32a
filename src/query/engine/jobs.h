// Makes the Job of each query.
#pragma once

#include "query/isochrone/isochrone_job.h"
#include "query/match/match_job.h"
#include "query/matrix/mixed_matrix_job.h"
#include "query/navigate/navigate_job.h"
#include "query/place/place_job.h"
#include "query/route/route_job.h"
#include "snapshot/format.h"

namespace kestrel::query {

inline const map::SnapRule& rule_of(const Staged& staged) { return snapshot::snap_rule_of(staged.snapshot->manifest); }

inline MixedMatrixJob job_for(const Staged& staged, const v1::MatrixRequest& call) { return {staged, call}; }
inline PlaceJob job_for(const Staged& staged, const v1::PlaceRequest& call) {
  return {staged.costs, call, rule_of(staged)};
}
inline RouteJob job_for(const Staged& staged, const v1::RouteRequest& call) { return {staged, call}; }
inline NavigateJob job_for(const Staged& staged, const v1::NavigateRequest& call) { return {staged, call}; }
inline IsochroneJob job_for(const Staged& staged, const v1::IsochroneRequest& call) {
  return {staged.costs, call, rule_of(staged)};
}
inline MatchJob job_for(const Staged& staged, const v1::MatchRequest& call) {
  return {staged.costs, call, rule_of(staged)};
}

}  // namespace kestrel::query
