#include "query/reply/replier.h"

#include "client/error_details.h"
#include "snapshot/format.h"

namespace kestrel::query {

constexpr std::string_view kWouldBeDegraded = "the answer would be degraded";

bool Replier::heeds_trails(const Staged& staged) { return snapshot::level_of(staged.snapshot->manifest) >= 1; }

Error Replier::refusal_of(const v1::Snapshot& degraded) {
  return {Code::kUnavailable, fmt::format("{}: {}", kWouldBeDegraded, degraded.degraded_reason())};
}

bool is_refusal_to_be_degraded(const Error& failure) { return failure.message.starts_with(kWouldBeDegraded); }

void Replier::cite_in(Error& answer, const Staged& staged, const Grounds& grounds, bool refuse_degraded,
                      Instant now) const {
  v1::Snapshot citation;
  cite(*staged.snapshot, grounds, now, degraded_after_, citation);
  if (citation.degraded() && refuse_degraded && answer.code != Code::kInvalidArgument) {
    answer = refusal_of(citation);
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
