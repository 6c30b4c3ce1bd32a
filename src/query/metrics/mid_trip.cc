#include "query/metrics/mid_trip.h"

#include "query/isochrone/area_features.h"
#include "query/matrix/errands.h"
#include "query/reply/joint_age.h"

namespace kestrel::query {
namespace {

using MatrixMidTrip = MidTrip<v1::MatrixRequest, v1::MatrixResponse>;
using AreaMidTrip = MidTrip<v1::IsochroneRequest, v1::IsochroneResponse>;

std::optional<TimeSlot> next_of(const std::vector<TimeSlot>& slots, TimeSlot after) {
  std::optional<TimeSlot> next;
  for (const TimeSlot own : slots) {
    if (own > after) next = std::min(own, next.value_or(own));
  }
  return next;
}

// A pair's slot goes by its driving alone, as that of a route through the same points does.
int32_t driving_ms(const v1::MatrixRequest& request, const v1::MatrixResponse& reply, int pair) {
  const int32_t ms = reply.durations_ms(pair);
  return ms < 0 ? ms : static_cast<int32_t>(ms - dwell_ms_of(request.sources(pair / request.targets_size())));
}

std::pair<double, double> place_of(const v1::Moved& moved) { return {moved.lon(), moved.lat()}; }

auto moves_in(const v1::MatrixRequest& request, const v1::MatrixResponse& reply) {
  std::vector<std::vector<std::pair<double, double>>> places(request.sources_size() + request.targets_size());
  for (const v1::Moved& moved : reply.moved()) places[number_of(request, moved)].push_back(place_of(moved));
  return places;
}

const std::string& metric_of_pair(const v1::MatrixResponse& reply, int pair) {
  return reply.metrics().empty() ? reply.snapshot().metric()
                                 : reply.metrics(static_cast<int>(reply.metric_indexes(pair)));
}

void copy_pair(const v1::MatrixResponse& reply, int pair, v1::MatrixResponse& answer) {
  answer.set_durations_ms(pair, reply.durations_ms(pair));
  if (!reply.distances_m().empty()) answer.set_distances_m(pair, reply.distances_m(pair));
  if (!reply.low_ms().empty()) {
    answer.set_low_ms(pair, reply.low_ms(pair));
    answer.set_high_ms(pair, reply.high_ms(pair));
  }
  const std::string& name = metric_of_pair(reply, pair);
  const auto index = std::find(answer.metrics().begin(), answer.metrics().end(), name) - answer.metrics().begin();
  if (index == answer.metrics_size()) answer.add_metrics(name);
  answer.set_metric_indexes(pair, index);
}

void list_unreachable_again(const v1::MatrixRequest& request, v1::MatrixResponse& answer) {
  const int sources = request.sources_size();
  std::vector<std::string> reasons(sources, "no open road leads from it to any target");
  reasons.resize(sources + request.targets_size(), "no open road leads to it from any source");
  for (const v1::Unplaced& point : answer.unreachable()) reasons[number_of(request, point)] = point.reason();
  for (const v1::Unplaced& point : answer.unplaced()) reasons[number_of(request, point)].clear();
  for (int pair = 0; pair < answer.durations_ms_size(); ++pair) {
    if (answer.durations_ms(pair) < 0) continue;
    for (const int point : points_of(request, pair)) reasons[point].clear();
  }
  answer.clear_unreachable();
  for (int point = 0; point < std::ssize(reasons); ++point) {
    if (reasons[point].empty()) continue;
    v1::Unplaced& listed = *answer.add_unreachable();
    listed.set_side(point < sources ? "source" : "target");
    listed.set_index(point < sources ? point : point - sources);
    listed.set_reason(reasons[point]);
  }
}

}  // namespace

std::optional<TimeSlot> MatrixMidTrip::accept(const v1::MatrixRequest& request, TimeSlot slot,
                                              Result<v1::MatrixResponse> reply) {
  if (reply && !slots_.empty()) {
    take_pairs(request, slot, std::move(*reply));
    const std::optional<TimeSlot> next = next_of(slots_, slot);
    if (!next && places_) places_->write(request, *answer_);
    return next;
  }
  answer_ = std::move(reply);
  if (!answer_) return std::nullopt;
  slots_.reserve(answer_->durations_ms_size());
  for (int pair = 0; pair < answer_->durations_ms_size(); ++pair)
    slots_.push_back(slot_after(request, std::max(driving_ms(request, *answer_, pair), 0) / 2));
  return next_of(slots_, slot);
}

void MatrixMidTrip::take_pairs(const v1::MatrixRequest& request, TimeSlot slot, v1::MatrixResponse reply) {
  std::vector<int> pairs;
  for (int pair = 0; pair < reply.durations_ms_size(); ++pair) {
    const int32_t ms = driving_ms(request, reply, pair);
    if (slots_[pair] == slot && (ms < 0 || is_under_way_in(slot, request, ms))) pairs.push_back(pair);
  }
  v1::MatrixResponse& answer = *answer_;
  if (pairs.size() == slots_.size()) return answer.Swap(&reply);
  if (!places_) {
    const auto listed = moves_in(request, answer), own = moves_in(request, reply);
    std::erase_if(pairs, [&](int pair) {
      return std::ranges::any_of(points_of(request, pair), [&](int point) { return own[point] != listed[point]; });
    });
  }
  if (pairs.empty()) return;
  if (places_) places_->take(reply, pairs);
  if (answer.metrics().empty()) answer.add_metrics(answer.snapshot().metric());
  answer.mutable_metric_indexes()->Resize(answer.durations_ms_size(), 0);
  add_age(reply.snapshot(), *answer.mutable_snapshot());
  for (const int pair : pairs) copy_pair(reply, pair, answer);
  list_unreachable_again(request, answer);
}

std::optional<TimeSlot> AreaMidTrip::accept(const v1::IsochroneRequest& request, TimeSlot slot,
                                            Result<v1::IsochroneResponse> reply) {
  if (!reply) {
    answer_ = std::move(reply);
    return std::nullopt;
  }
  std::vector<TimeSlot> slots;
  for (const int64_t seconds : request.seconds()) slots.push_back(slot_after(request, seconds * 1000 / 2));
  if (std::ranges::count(slots, slot) == 0) return next_of(slots, slot);
  std::vector<std::string> drawn = features_with_metric(reply->geojson(), reply->snapshot().metric());
  features_.resize(slots.size());
  for (size_t area = 0; area < slots.size(); ++area) {
    if (slots[area] == slot) features_[area] = std::move(drawn.at(area));
  }
  if (!answer_) {
    answer_ = std::move(reply);
    return next_of(slots, slot);
  }
  v1::IsochroneResponse& answer = **answer_;
  answer.set_geojson(feature_collection(features_));
  add_age(reply->snapshot(), *answer.mutable_snapshot());
  for (const v1::Moved& moved : reply->moved()) {
    if (answer.moved().empty() || place_of(answer.moved(0)) != place_of(moved)) *answer.add_moved() = moved;
  }
  return next_of(slots, slot);
}

}  // namespace kestrel::query
