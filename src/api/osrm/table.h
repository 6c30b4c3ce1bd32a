#pragma once

#include "api/osrm/url.h"
#include "api/osrm/writer.h"
#include "client/methods.h"

namespace kestrel::api::osrm {

// OSRM's table service, as one Matrix call.
class Table {
 public:
  static constexpr const auto& kMethod = client::kMatrix;

  explicit Table(Url url);
  void write(Writer& json, const map::Map& map, const v1::MatrixResponse& answer) const;

  v1::MatrixRequest request;

 private:
  template <typename F>
  void write_rows(Writer& json, F write_cell) const;
  // The straight distance that stands in for a pair with no route, if the caller wants one.
  std::optional<double> fallback_m(const v1::MatrixResponse& answer, int row, int column) const;

  Url url_;
  std::vector<size_t> sources_;
  std::vector<size_t> destinations_;
  bool with_durations_ = false;
  std::optional<double> fallback_speed_;
  bool fallback_from_roads_ = false;
  double scale_factor_ = 1;
};

}  // namespace kestrel::api::osrm
