// Which slot a trip is answered under. It is timed under its *first* slot, in which it starts, or for an arrival ends.
// That gives the slot of its middle, which answers unless its own trip would be too short to get there. So a trip is
// always under way in its slot. Each pair of a matrix is a trip, and so are a whole route and each area of an
// isochrone.
//
// Below feature level 2, a trip gets the slot that 0.9.0 gives it, if it is under way in that.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/metric.h"
#include "kestrel/v1/kestrel.pb.h"
#include "query/metrics/slot_places.h"

namespace kestrel::query {

// The slot that a trip is in, so long after its departure or before its arrival. It is over at the instant of arrival.
TimeSlot slot_after(const auto& request, int64_t ms) {
  return TimeSlot::at(asked_unix_ms(request) + (request.depart_unix_ms() != 0 ? ms : -std::max<int64_t>(ms, 1)));
}

bool is_under_way_in(TimeSlot slot, const auto& request, int64_t trip_ms) {
  const int64_t start_ms = asked_unix_ms(request) - (request.depart_unix_ms() != 0 ? 0 : trip_ms);
  return start_ms < slot.end_unix_ms() && start_ms + trip_ms > slot.start_unix_ms;
}

// Puts a call's answer together from its answers under several slots. Give it the one under the first slot, and then
// one under each slot that it returns.
template <typename In, typename Out>
class MidTrip {
 public:
  std::optional<TimeSlot> accept(const In& request, TimeSlot slot, Result<Out> reply) {
    const TimeSlot first = slot_after(request, 0);
    if (slot != first && reply && !is_under_way_in(slot, request, trip_ms(*reply)))
      return answer_ ? std::nullopt : std::optional{first};
    answer_ = std::move(reply);
    if (std::exchange(knows_middle_, true) || !*answer_) return std::nullopt;
    const TimeSlot middle = slot_after(request, trip_ms(**answer_) / 2);
    return middle == slot ? std::nullopt : std::optional{middle};
  }
  Result<Out> take_answer() { return std::move(answer_.value()); }

 private:
  static int64_t trip_ms(const v1::RouteResponse& reply) { return reply.duration_ms(); }
  static int64_t trip_ms(const v1::NavigateResponse& reply) { return reply.best().duration_ms(); }

  std::optional<Result<Out>> answer_;
  bool knows_middle_ = false;
};

// Each pair gets the slot that it would get alone, and the answer has the places that its pairs have used.
template <>
class MidTrip<v1::MatrixRequest, v1::MatrixResponse> {
 public:
  // Before version 7 of placing, a reply has one place for each point. So unless all pairs take one slot, a pair keeps
  // its first slot if that of its middle moves either of its points elsewhere.
  void keep_one_place_a_point() { places_.reset(); }

  std::optional<TimeSlot> accept(const v1::MatrixRequest& request, TimeSlot slot, Result<v1::MatrixResponse> reply);
  Result<v1::MatrixResponse> take_answer() { return std::move(answer_); }

 private:
  void take_pairs(const v1::MatrixRequest& request, TimeSlot slot, v1::MatrixResponse reply);

  std::optional<SlotPlaces> places_{std::in_place};
  Result<v1::MatrixResponse> answer_;
  // For each pair, this has the time slot in which the middle of its trip falls.
  std::vector<TimeSlot> slots_;
};

template <>
class MidTrip<v1::IsochroneRequest, v1::IsochroneResponse> {
 public:
  std::optional<TimeSlot> accept(const v1::IsochroneRequest& request, TimeSlot slot,
                                 Result<v1::IsochroneResponse> reply);
  Result<v1::IsochroneResponse> take_answer() { return std::move(answer_.value()); }

 private:
  std::optional<Result<v1::IsochroneResponse>> answer_;
  // For each area, once its slot has answered. It names its metric.
  std::vector<std::string> features_;
};

}  // namespace kestrel::query
