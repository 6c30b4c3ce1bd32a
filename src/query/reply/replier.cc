#include "query/reply/replier.h"

#include "client/error_details.h"

#include "match/tidy.h"

namespace kestrel::query {

// It goes by the snapshot's time, so that every node gives the same list.
void Replier::list_old_fixes(const snapshot::pb::Manifest& manifest, const v1::MatrixRequest& request,
                             v1::MatrixResponse& response) {
  // A phone that stands may report only every few minutes.
  constexpr int64_t kOldMs = to_ms(5min);
  if (snapshot::level_of(manifest) < 4) return;
  if (std::exchange(dated_, manifest.id()) != manifest.id()) made_ms_ = snapshot::made_unix_ms_of(manifest);
  for (int source = 0; source < request.sources_size(); ++source) {
    const int64_t stated = request.sources(source).unix_ms();
    const int64_t age_ms = stated > 0 ? made_ms_ - match::in_ms(stated) : 0;
    if (age_ms <= kOldMs) continue;
    list_point(*response.mutable_old_fixes(), "source", source,
               fmt::format("its fix is {} minutes older than the snapshot", age_ms / to_ms(1min)));
  }
}

Error Replier::lack_of_profile(const Staged& staged, const std::string& name) {
  return client::with_reason(client::pb::Refusal::NO_SUCH_PROFILE, staged.costs.map().profile_named(name).error());
}

void Replier::cite_in(Error& answer, const Staged& staged, const Grounds& grounds, bool refuse_degraded,
                      Instant now) const {
  v1::Snapshot citation;
  cite(*staged.snapshot, grounds, now, degraded_after_, citation);
  if (citation.degraded() && refuse_degraded && answer.code != Code::kInvalidArgument) {
    answer = client::refusal_of_degraded(citation);
    return;
  }
  answer.message += fmt::format(" (snapshot {}{})", citation.id(), citation.degraded() ? ", degraded" : "");
  client::set_detail(answer, citation);
}

Error below_floor(SnapshotId floor, SnapshotId newest) {
  return {Code::kUnavailable,
          fmt::format("snapshot {} or later is asked for, and this node's newest is {}", floor, newest)};
}

Error for_lack_of_region(Error piece) {
  if (piece.code != Code::kResourceExhausted) piece.code = Code::kUnavailable;
  piece.message = "a region of this call cannot answer: " + piece.message;
  return piece;
}

}  // namespace kestrel::query
