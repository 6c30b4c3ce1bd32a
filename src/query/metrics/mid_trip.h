// Which slot a trip is answered under: the one that holds its departure plus half of its time under the departure's
// slot, or the same backwards from its arrival. Each pair of a matrix is a trip, and so is a whole route.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/metric.h"
#include "kestrel/v1/kestrel.pb.h"

namespace kestrel::query {

// Puts a call's answer together from its answers under several slots. Give it the one under the asked time's slot, and
// then one under each slot that it returns.
template <typename In, typename Out>
class MidTrip {
 public:
  std::optional<TimeSlot> accept(const In& request, TimeSlot slot, Result<Out> reply) {
    const bool is_first = !std::exchange(answer_, std::move(reply));
    if (!is_first || !*answer_) return std::nullopt;
    const int64_t half_ms = trip_ms(request, **answer_) / 2;
    const TimeSlot middle = TimeSlot::at(asked_unix_ms(request) + (request.depart_unix_ms() != 0 ? half_ms : -half_ms));
    return middle == slot ? std::nullopt : std::optional{middle};
  }
  Result<Out> take_answer() { return std::move(answer_.value()); }

 private:
  static int64_t trip_ms(const In& request, const Out& reply) {
    if constexpr (requires { reply.duration_ms(); }) {
      return reply.duration_ms();
    } else if constexpr (requires { reply.best(); }) {
      return reply.best().duration_ms();
    } else {
      return int64_t{*std::max_element(request.seconds().begin(), request.seconds().end())} * 1000;
    }
  }

  std::optional<Result<Out>> answer_;
};

template <>
class MidTrip<v1::MatrixRequest, v1::MatrixResponse> {
 public:
  std::optional<TimeSlot> accept(const v1::MatrixRequest& request, TimeSlot slot, Result<v1::MatrixResponse> reply);
  Result<v1::MatrixResponse> take_answer() { return std::move(answer_); }

 private:
  void take_pairs(TimeSlot slot, const v1::MatrixResponse& reply);

  Result<v1::MatrixResponse> answer_;
  // For each pair.
  std::vector<TimeSlot> slots_;
};

}  // namespace kestrel::query
