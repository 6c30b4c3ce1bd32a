#include "query/reply/ranges.h"

#include "snapshot/format.h"
#include "snapshot/weights/forecast.h"

namespace kestrel::query {
namespace {

int64_t horizon_ms(const Staged& staged, const MetricId& metric) {
  if (!metric.slot) return 0;
  // Below feature level 4 the id stands for the time, as on nodes of earlier releases.
  const snapshot::pb::Manifest& manifest = staged.snapshot->manifest;
  const int64_t made_ms =
      snapshot::level_of(manifest) < 4 ? snapshot::rough_unix_ms_of(staged.id()) : snapshot::made_unix_ms_of(manifest);
  return std::max<int64_t>(0, metric.slot->start_unix_ms - made_ms);
}

// Only the driving is unsure. So an arrival's range is that of all the driving before it, plus the dwells.
void set_range(const Staged& staged, const v1::Snapshot& cited, auto& trip) {
  int64_t ahead_ms = horizon_ms(staged, staged.metric);
  const auto set = [&](auto& timed, uint32_t driving_ms, uint32_t dwells_ms) {
    const snapshot::LikelyRange range = snapshot::likely_range(driving_ms, ahead_ms, cited.degraded());
    timed.set_low_ms(range.low_ms + dwells_ms);
    timed.set_high_ms(range.high_ms + dwells_ms);
  };
  for (uint32_t driving_ms = 0; v1::Leg & leg : *trip.mutable_legs()) {
    driving_ms += leg.duration_ms();
    // Until an upgrade from 0.10.0 is complete, legs have no arrivals.
    if (leg.arrival_ms() == 0) continue;
    if (!leg.metric().empty()) ahead_ms = horizon_ms(staged, MetricId::parse(leg.metric()).value());
    set(leg, driving_ms, leg.arrival_ms() - driving_ms);
  }
  set(trip, trip.duration_ms(), 0);
}

}  // namespace

void add_range(const Staged& staged, v1::MatrixResponse& reply) {
  const int64_t ahead_ms = horizon_ms(staged, staged.metric);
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
