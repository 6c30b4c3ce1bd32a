#pragma once

#include "api/osrm/route_format.h"
#include "client/methods.h"

namespace kestrel::api::osrm {

// OSRM's match service, as one Match call.
class Match {
 public:
  static constexpr const auto& kMethod = client::kMatch;

  explicit Match(Url url);
  void write(Writer& json, const map::Map& map, const v1::MatchResponse& answer) const;

  v1::MatchRequest request;

 private:
  // A part of the trace that roads join.
  struct Matching {
    // The indexes of its fixes, and the indexes among those of the ones that legs run between.
    std::vector<int> fixes;
    std::vector<size_t> waypoints;
  };

  void take_timestamps(Url& url);
  std::vector<Matching> matchings_of(const v1::MatchResponse& answer) const;
  void write_tracepoints(Writer& json, const map::Map& map, const v1::MatchResponse& answer,
                         std::span<const Matching> matchings) const;

  std::vector<size_t> waypoints_;
  bool skip_waypoints_;
  bool with_hints_;
  RouteFormat format_;
};

}  // namespace kestrel::api::osrm
