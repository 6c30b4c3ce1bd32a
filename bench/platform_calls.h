// The calls of `kestrel load --platform --placing hints`, made with no cluster and no clock.
#pragma once

#include <map>

#include "client/methods.h"
#include "query/place/place_job.h"
#include "tools/sim/demand.h"
#include "tools/sim/fleet.h"
#include "tools/sim/roster.h"

namespace kestrel::bench {

// The same seed gives the same calls. Borrows the costs, which need no region.
class PlatformCalls {
 public:
  PlatformCalls(const overlay::Costs& costs, uint64_t seed)
      : costs_(costs),
        places_(costs.map()),
        world_(places_, seed),
        demand_(places_),
        fleet_(world_, {.drivers = costs.map().segments().size() / kSegmentsADriver}, now_ms_),
        roster_(costs.map().segments().size() / kSegmentsADriver, Profile::kCar, sim::Placing::kHints,
                sim::Finishing::kVia),
        random_(seed) {
    demand_.add_venues(seed);
  }

  // Drives on for one fix of every driver, and returns the calls that have placed those who are not busy.
  std::vector<v1::PlaceRequest> drive() {
    std::vector<sim::Upload> uploads;
    fleet_.advance(now_ms_ += sim::FleetOptions{}.fix_interval_ms, uploads);
    std::vector<v1::PlaceRequest> calls;
    std::map<const sim::Metro*, std::vector<sim::Upload>> waiting;
    for (const sim::Upload& upload : uploads) {
      if (sim::duty_of(upload.driver, upload.truth.unix_ms) == sim::Duty::kBusy) {
        roster_.take(upload.truth.member, upload, places_);
      } else if (roster_.is_news(upload.truth.member, upload)) {
        std::vector<sim::Upload>& city = waiting[&places_.metro_at(upload.reading.place)];
        city.push_back(upload);
        if (city.size() == client::kMostQuickPlacings) calls.push_back(place(std::exchange(city, {})));
      }
    }
    for (const auto& [metro, city] : waiting) {
      if (!city.empty()) calls.push_back(place(city));
    }
    return calls;
  }

  v1::MatrixRequest matching_call() {
    v1::MatrixRequest call;
    while (call.sources().empty()) call = roster_.matching_call(demand_.pickup(random_));
    return call;
  }

 private:
  // As 8 M drivers on 120 M segments.
  static constexpr uint32_t kSegmentsADriver = 15;

  v1::PlaceRequest place(const std::vector<sim::Upload>& uploads) {
    v1::PlaceRequest call;
    for (const sim::Upload& upload : uploads) {
      v1::Point& point = *call.add_points();
      sim::write_reading(upload.reading, point);
      point.set_previous_hint(roster_.latest_hint(upload.truth.member, upload.driver));
    }
    const v1::PlaceResponse reply = value_or_fail(query::PlaceJob{costs_, call}.reply());
    for (int i = 0; const sim::Upload& upload : uploads)
      roster_.take(upload.truth.member, upload, places_, reply.placements(i++).hint());
    return call;
  }

  const overlay::Costs& costs_;
  int64_t now_ms_ = 1'800'000'000'000;
  const sim::Places places_;
  const sim::World world_;
  sim::Demand demand_;
  sim::Fleet fleet_;
  sim::Roster roster_;
  Random random_;
};

}  // namespace kestrel::bench
