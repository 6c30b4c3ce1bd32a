#include "query/matrix/matrix_job.h"

#include <algorithm>
#include <set>

#include "closures/arrival_copies.h"
#include "map/open_turns.h"
#include "map/placing/just_past.h"

namespace kestrel::query {
namespace {

using overlay::kNoPath;

void list_places(std::span<const map::Snap> snaps, std::span<const std::string> hints,
                 google::protobuf::RepeatedPtrField<v1::Placement>& placements) {
  for (const map::Snap& snap : snaps) {
    v1::Placement& placement = *placements.Add();
    if (snap.placed()) write_place(snap, hints[placements.size() - 1], placement);
  }
}

// So that a target's first position is one that cars can get to, at the place that is listed for it.
void put_cut_off_last(const overlay::Costs& costs, v1::Placement& target) {
  std::stable_partition(target.mutable_positions()->pointer_begin(), target.mutable_positions()->pointer_end(),
                        [&](const v1::Position* at) {
                          return !costs.barriers.is_cut_off(costs.map(),
                                                            costs.map().original_of(SegmentId{at->segment()}));
                        });
}

Snaps clear_all(const overlay::Costs& costs, const v1::MatrixRequest& request, Snapped& snapped, MovedPoints& moved) {
  const int sources = request.sources_size();
  if (costs.barriers.any() || std::ranges::any_of(snapped.pins, &map::Pin::trail)) {
    for (int i = 0; i < sources; ++i) snapped.clear_barriers(costs, i, Role::kStart, "source", i, moved);
  }
  for (int i = 0; i < request.targets_size(); ++i) {
    snapped.clear_barriers(costs, sources + i, Role::kEnd, "target", i, moved);
  }
  return std::move(snapped.snaps);
}

std::string why_no_way_from(const overlay::Costs& costs, const map::Snap& source) {
  const map::Map& map = costs.map();
  const auto is_stuck = [&](map::Position at) { return map::is_stuck(map, costs.barriers, at.segment); };
  const auto leads_nowhere = [&](map::Position at) { return map::leads_nowhere(map, at.segment); };
  return fmt::format("no open road leads from it to any target{}",
                     std::ranges::all_of(source.positions(), leads_nowhere)
                         ? ": its road leaves the map, or joins no other"
                     : std::ranges::all_of(source.positions(), is_stuck) ? ": closures shut it in"
                                                                         : "");
}

double furthest_m(const Snaps& snaps, Coordinate from) {
  double furthest = 0;
  for (const map::Snap& snap : snaps) furthest = std::max(furthest, snap.placed() ? distance_m(from, snap.place) : 0);
  return furthest;
}

}  // namespace

MatrixJob::MatrixJob(const overlay::Costs& costs, const Request& request, const map::SnapRule& rule,
                     const snapshot::PlaceIndex* places)
    : MatrixJob(costs, request, Placer{costs, rule}.snap_all(request), places) {}

MatrixJob::MatrixJob(const overlay::Costs& costs, const Request& request, Snapped&& snapped,
                     const snapshot::PlaceIndex* places)
    : costs_(costs),
      request_(request),
      snaps_(clear_all(costs, request, snapped, moved_)),
      hints_(std::move(snapped.hints)),
      pairs_(costs.map(), source_snaps(), target_snaps()),
      places_(places),
      errands_(
          Errands::of(costs, request, span_of(snapped.pins), {snaps_.data(), source_snaps().size()}, pairs_.sources)),
      measures_(request.with_distances() || should_measure()) {
  pairs_.start(costs, measures_);
  for (int source = 0; source < request.sources_size(); ++source) {
    if (snapped.pins[source].leeway.stands && request.sources(source).via().empty())
      find_targets_reached(source, snapped.pins[source]);
  }
  if (errands_) errands_->plan_legs(costs, measures_);
}

void MatrixJob::find_targets_reached(int source, const map::Pin& driver) {
  for (size_t pair = source * target_snaps().size(); const map::Snap& target : target_snaps()) {
    if (const auto behind = map::end_just_behind(costs_.map(), costs_.barriers, driver, target, snaps_[source]))
      reached_.push_back({pair, *behind});
    ++pair;
  }
}

uint32_t MatrixJob::own_lag_ms() const {
  uint32_t most = 0;
  for (const Side* side : {&pairs_.sources, &pairs_.targets}) {
    for (const Part& part : side->parts()) most = std::max(most, places_->lag_ms_at(part.place));
  }
  return most;
}

// Lengths rule out far more places than times do, but they double the work. A region that is only changing owner is
// not worth that, since a zone's query nodes may have been lost with its last one.
bool MatrixJob::should_measure() const {
  constexpr size_t kMostPairs = 2'500;
  constexpr double kLikelyDetourM = 30'000;
  constexpr uint32_t kWorthRulingOutMs = 120'000;
  if (places_ == nullptr || !places_->has_stale() || !pairs_.has_pairs()) return false;
  const size_t rows = pairs_.sources.point_count();
  const size_t columns = pairs_.targets.point_count();
  if (std::min(rows, columns) > 1 && rows * columns > kMostPairs) return false;
  const Coordinate hub = (rows < columns ? pairs_.sources : pairs_.targets).parts().front().place;
  const double near_m = 3 * furthest_m(snaps_, hub) + kLikelyDetourM;
  const auto any = [](Square) { return true; };
  if (places_->oldest_stale_near(hub, near_m, own_lag_ms() + kWorthRulingOutMs, any)) return true;
  // An answer for a place of unknown age is degraded whatever other such places its paths pass.
  const auto has_undated = [this](const Side& side) {
    return std::ranges::any_of(side.parts(), [this](const Part& part) { return places_->is_undated(part.place); });
  };
  return !has_undated(pairs_.targets) && !has_undated(pairs_.sources) && places_->undated_near(hub, near_m, any);
}

bool MatrixJob::solve_here(const overlay::Costs& costs, overlay::Search& search) {
  if (places_ != nullptr) {
    for (const map::Snap& snap : snaps_) places_->expect(snap.place);
  }
  return errands_ ? errands_->solve_here(costs, search, pairs_) : pairs_.solve_here(costs, search);
}

net::Task<Result<>> MatrixJob::solve(AcrossRegions& regions) {
  return errands_ ? errands_->solve(regions, pairs_) : pairs_.solve(regions);
}

void MatrixJob::list_points_without_answers(Response& response) const {
  const size_t columns = pairs_.targets.point_count();
  std::vector<bool> source_joined(request_.sources_size());
  std::vector<bool> target_joined(columns);
  for (size_t pair = 0; pair < matrix_.times_ms.size(); ++pair) {
    if (matrix_.times_ms[pair] != kNoPath) source_joined[pair / columns] = target_joined[pair % columns] = true;
  }
  const auto list = [&](const char* side, int index, bool is_joined, std::string why_unplaced, const auto& why_no_way) {
    if (!why_unplaced.empty()) return list_point(*response.mutable_unplaced(), side, index, std::move(why_unplaced));
    if (!is_joined && pairs_.has_pairs()) list_point(*response.mutable_unreachable(), side, index, why_no_way());
  };
  for (int i = 0; i < request_.sources_size(); ++i) {
    const map::Snap& snap = source_snaps()[i];
    const bool has_via = !request_.sources(i).via().empty();
    list("source", i, source_joined[i],
         !snap.placed() ? off_map_reason(request_.sources(i))
         : has_via      ? errands_->why_unplaced(i)
                        : "",
         [&] { return has_via ? errands_->why_unreachable(i) : why_no_way_from(costs_, snap); });
  }
  for (int i = 0; i < request_.targets_size(); ++i) {
    list("target", i, target_joined[i], target_snaps()[i].placed() ? "" : off_map_reason(request_.targets(i)),
         [] { return "no open road leads to it from any source"; });
  }
}

Result<v1::MatrixResponse> MatrixJob::reply() {
  matrix_ = pairs_.take(places_, passed_, errands_ ? errands_->sources() : std::span<const uint32_t>{});
  if (errands_) errands_->fold_into(matrix_, places_, passed_);
  if (!request_.with_distances()) matrix_.lengths_cm.clear();
  for (const Reached& one : reached_) {
    matrix_.times_ms[one.pair] = 0;
    if (!matrix_.lengths_cm.empty()) matrix_.lengths_cm[one.pair] = 0;
  }
  Result<Response> response;
  const std::vector<uint32_t>& times_ms = matrix_.times_ms;
  response->mutable_durations_ms()->Resize(static_cast<int>(times_ms.size()), 0);
  std::ranges::transform(times_ms, response->mutable_durations_ms()->begin(),
                         [](uint32_t ms) { return ms == kNoPath ? -1 : static_cast<int32_t>(ms); });
  response->mutable_distances_m()->Reserve(static_cast<int>(matrix_.lengths_cm.size()));
  for (size_t pair = 0; pair < matrix_.lengths_cm.size(); ++pair) {
    response->add_distances_m(times_ms[pair] == kNoPath ? -1 : static_cast<double>(matrix_.lengths_cm[pair]) / 100);
  }
  if (std::ranges::find(times_ms, kNoPath) != times_ms.end()) list_points_without_answers(*response);
  for (const auto& [side, snaps] : {std::pair{"source", source_snaps()}, {"target", target_snaps()}}) {
    for (size_t i = 0; i < snaps.size(); ++i) list_if_off_road(snaps[i], side, i, *response->mutable_off_road());
  }
  if (!moved_.empty()) response->mutable_moved()->Swap(&moved_);
  if (errands_) errands_->list_points(*response);
  if (request_.with_positions()) list_placements(*response);
  return response;
}

bool MatrixJob::may_pass(size_t source, Coordinate place) const {
  // A point's positions may lie some way from its place.
  constexpr double kSpareM = 200;
  const double there_m = distance_m(source_snaps()[source].place, place) - kSpareM;
  for (size_t pair = source * target_snaps().size(); const map::Snap& target : target_snaps()) {
    const double longest_m = longest_m_in(matrix_.times_ms[pair++]);
    if (longest_m > 0 && there_m <= longest_m && there_m + distance_m(place, target.place) <= longest_m) return true;
  }
  return false;
}

void MatrixJob::list_by_shut_ways(const ShutPlaces& shut, Response& response) const {
  const auto list = [&](const char* side, size_t index, const char* reason) {
    list_point(*response.mutable_by_shut_ways(), side, index, reason);
  };
  for (int source = 0; source < request_.sources_size(); ++source) {
    const auto is_on_the_way = [&](const ShutPlaces::Passage& passage) {
      return passage.profile == profile_in(request_) && may_pass(source, passage.place);
    };
    const auto is_by_one = [&](const Stop& stop) {
      return shut.may_reach(stop.snap.positions()) || shut.may_leave(stop.snap.positions());
    };
    if (shut.may_leave(source_snaps()[source].positions())) {
      list("source", source, "a trip from it may pass a shut gate or road");
    } else if (!request_.sources(source).via().empty() && std::ranges::any_of(errands_->stops_of(source), is_by_one)) {
      list("source", source, "a trip by its via may pass a shut gate or road");
    } else if (std::ranges::any_of(shut.passages(), is_on_the_way)) {
      list("source", source, "a shut gate or road may lie on its way");
    }
  }
  for (size_t target = 0; target < target_snaps().size(); ++target) {
    if (shut.may_reach(target_snaps()[target].positions()))
      list("target", target, "a trip to it may pass a shut gate or road");
  }
}

void MatrixJob::list_placements(Response& response) const {
  const size_t columns = target_snaps().size();
  list_places(source_snaps(), hints_, *response.mutable_source_positions());
  list_places(target_snaps(), std::span{hints_}.last(columns), *response.mutable_target_positions());
  for (int source = 0; const map::Snap& snap : source_snaps())
    to_wire(snap.positions(), *response.mutable_source_positions(source++)->mutable_positions());
  std::set<std::tuple<size_t, SegmentId, uint16_t>> behind;
  for (const auto& [pair, at] : reached_) {
    if (behind.emplace(pair / columns, at.segment, at.offset).second)
      to_wire(at, *response.mutable_source_positions(static_cast<int>(pair / columns))->add_positions());
  }
  const auto positions_of = [&](const Part& part) -> auto& {
    return *response.mutable_target_positions(static_cast<int>(part.point))->mutable_positions();
  };
  for (const Part& part : pairs_.targets.parts()) to_wire(pairs_.targets.positions(part), positions_of(part));
  for (const Part& part : pairs_.targets.parts())
    to_wire(closures::on_arrival_copies(costs_.map(), costs_.barriers, pairs_.targets.positions(part)),
            positions_of(part));
  const auto is_cut_off = [&](map::Position at) { return costs_.barriers.is_cut_off(costs_.map(), at.segment); };
  for (int column = 0; column < response.target_positions_size() && costs_.barriers.any(); ++column) {
    if (std::ranges::any_of(target_snaps()[column].positions(), is_cut_off))
      put_cut_off_last(costs_, *response.mutable_target_positions(column));
  }
}

}  // namespace kestrel::query
