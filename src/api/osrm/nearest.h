#pragma once

#include "api/osrm/url.h"
#include "api/osrm/writer.h"
#include "client/methods.h"

namespace kestrel::api::osrm {

// OSRM's nearest service. The Matrix call from the points to themselves places them as any other call would, and names
// a snapshot.
class Nearest {
 public:
  static constexpr const auto& kMethod = client::kMatrix;

  explicit Nearest(Url url);
  void write(Writer& json, const map::Map& map, const v1::MatrixResponse& answer) const;

  v1::MatrixRequest request;

 private:
  void write_roads(Writer& json, const map::Map& map, const v1::MatrixResponse& answer, int point) const;

  size_t number_ = 1;
  bool skip_waypoints_;
  bool with_hints_;
};

}  // namespace kestrel::api::osrm
