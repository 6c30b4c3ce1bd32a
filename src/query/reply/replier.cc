#include "query/reply/replier.h"

#include "client/error_details.h"

namespace kestrel::query {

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
