// A node with no lease cannot tell that there is a newer snapshot. A client can, if its view names one or
// it has held one back (holdout.h).
#pragma once

#include "client/batches.h"
#include "client/error_details.h"

namespace kestrel::client {

// For each call of a request, whether it is to fail rather than be degraded.
using Refusals = std::vector<bool>;

template <typename In>
Refusals refusals_of(const In& request) {
  if constexpr (std::is_same_v<In, v1::BatchRequest>) {
    Refusals refusals;
    for (const v1::BatchCall& call : request.calls())
      refusals.push_back(with_request(call, [](const auto& one) { return one.refuse_degraded(); }));
    return refusals;
  } else if constexpr (std::is_same_v<In, v1::MatchRequest> || std::is_same_v<In, v1::PlaceRequest>) {
    return {};
  } else {
    return Refusals(request.refuse_degraded() ? 1 : 0, true);
  }
}

// Degrades an answer that has no lease and is from a snapshot before `newest_known`.
template <typename Out>
void mark_if_stale(Result<Out>& answer, SnapshotId newest_known, const Refusals& refusals, size_t call = 0) {
  if (newest_known == 0 || std::is_same_v<Out, v1::MatchResponse> || std::is_same_v<Out, v1::PlaceResponse>) return;
  std::optional<v1::Snapshot> of_error = answer ? std::nullopt : detail_of<v1::Snapshot>(answer.error());
  if (!answer && !of_error) return;
  v1::Snapshot& snapshot = answer ? *answer->mutable_snapshot() : *of_error;
  if (!snapshot.no_lease() || snapshot.id() >= newest_known || snapshot.degraded()) return;
  snapshot.set_degraded(true);
  snapshot.set_degraded_reason(fmt::format(
      "the cluster is split: snapshot {} may have newer closures, but no node that has it can answer this client",
      newest_known));
  if (call < refusals.size() && refusals[call]) {
    answer = tl::unexpected{refusal_of_degraded(snapshot)};
  } else if (!answer) {
    set_detail(answer.error(), snapshot);
  }
}

inline void mark_if_stale(Result<v1::BatchResponse>& batch, SnapshotId newest_known, const Refusals& refusals) {
  if (!batch || batch->snapshot_id() >= newest_known) return;
  for (size_t call = 0; v1::BatchResult & result : *batch->mutable_results()) {
    const auto mark = [&]<typename Out>(Result<Out> answer) {
      mark_if_stale(answer, newest_known, refusals, call++);
      set_result(std::move(answer), result);
    };
    if (result.has_error()) {
      mark(Result<v1::RouteResponse>{tl::unexpected{error_in(result.error())}});
    } else if (result.has_route()) {
      mark(Result<v1::RouteResponse>{std::move(*result.mutable_route())});
    } else if (result.has_navigate()) {
      mark(Result<v1::NavigateResponse>{std::move(*result.mutable_navigate())});
    } else {
      mark(Result<v1::MatrixResponse>{std::move(*result.mutable_matrix())});
    }
  }
}

}  // namespace kestrel::client
