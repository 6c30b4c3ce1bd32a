#include "query/reply/ranges.h"

#include "snapshot/format.h"
#include "snapshot/weights/forecast.h"

namespace kestrel::query {
namespace {

int64_t horizon_ms(const Staged& staged) {
  if (!staged.metric.slot) return 0;
  return std::max<int64_t>(0, staged.metric.slot->start_unix_ms - snapshot::rough_unix_ms_of(staged.id()));
}

void set_range(const Staged& staged, const v1::Snapshot& cited, auto& trip) {
  const snapshot::LikelyRange range = snapshot::likely_range(trip.duration_ms(), horizon_ms(staged), cited.degraded());
  trip.set_low_ms(range.low_ms);
  trip.set_high_ms(range.high_ms);
}

}  // namespace

void add_range(const Staged& staged, v1::MatrixResponse& reply) {
  const int64_t ahead_ms = horizon_ms(staged);
  for (const int32_t ms : reply.durations_ms()) {
    const snapshot::LikelyRange range = snapshot::likely_range(std::max(ms, 0), ahead_ms, reply.snapshot().degraded());
    reply.add_low_ms(ms < 0 ? -1 : static_cast<int32_t>(range.low_ms));
    reply.add_high_ms(ms < 0 ? -1 : static_cast<int32_t>(std::min(range.high_ms, overlay::kNoPath)));
  }
}

void add_range(const Staged& staged, v1::RouteResponse& reply) {
  set_range(staged, reply.snapshot(), reply);
  for (v1::RouteResponse& other : *reply.mutable_alternatives()) set_range(staged, reply.snapshot(), other);
}

void add_range(const Staged& staged, v1::NavigateResponse& reply) {
  set_range(staged, reply.snapshot(), *reply.mutable_best());
  if (reply.current().problem().empty()) set_range(staged, reply.snapshot(), *reply.mutable_current());
}

}  // namespace kestrel::query
