#include "query/matrix/mixed_matrix_job.h"

#include <algorithm>

#include "client/methods.h"
#include "map/placing/hints.h"
#include "query/reply/joint_age.h"
#include "query/request_traits.h"
#include "snapshot/format.h"

namespace kestrel::query {
namespace {

using Response = v1::MatrixResponse;
using Rows = MixedMatrixJob::Rows;
template <typename T>
using List = google::protobuf::RepeatedPtrField<T>;

void start(std::optional<MatrixJob>& job, const Staged& staged, const v1::MatrixRequest& request) {
  job.emplace(staged.costs, request, snapshot::snap_rule_of(staged.snapshot->manifest),
              &staged.places_for(profile_in(request)));
}

bool is_target(const auto& entry) { return entry.side() == "target"; }
int via_of(const v1::Unplaced& /*entry*/) { return -1; }
int via_of(const auto& entry) { return entry.has_via() ? static_cast<int>(entry.via()) : -1; }

template <typename T>
void paste_rows(const google::protobuf::RepeatedField<T>& part, std::span<const int> sources, int pairs,
                google::protobuf::RepeatedField<T>& whole) {
  if (part.empty()) return;
  whole.Resize(pairs, 0);
  const size_t columns = part.size() / sources.size();
  for (size_t row = 0; row < sources.size(); ++row)
    std::copy_n(part.data() + row * columns, columns, whole.mutable_data() + sources[row] * columns);
}

// A target is listed once, by the profile whose road is furthest from it.
template <typename Entry>
void paste_entries(const List<Entry>& part, std::span<const int> sources, List<Entry>& whole) {
  const auto rank = [](const Entry& entry) { return std::tuple{is_target(entry), entry.index(), via_of(entry)}; };
  for (Entry entry : part) {
    if (!is_target(entry)) entry.set_index(sources[entry.index()]);
    const auto place = std::ranges::lower_bound(whole, rank(entry), {}, rank);
    if (place == whole.end() || rank(*place) != rank(entry)) {
      const auto index = place - whole.begin();
      whole.Add(std::move(entry));
      std::rotate(whole.pointer_begin() + index, whole.pointer_end() - 1, whole.pointer_end());
    } else if constexpr (requires { entry.distance_m(); }) {
      if (entry.distance_m() > place->distance_m()) *place = std::move(entry);
    }
  }
}

void paste_placements(Rows& rows, const v1::MatrixRequest& request, Response& whole) {
  if (!request.with_positions()) return;
  while (whole.source_positions_size() < request.sources_size()) whole.add_source_positions();
  while (whole.target_positions_size() < request.targets_size()) whole.add_target_positions();
  for (int row = 0; row < rows.response.source_positions_size(); ++row)
    whole.mutable_source_positions(rows.sources[row])->Swap(rows.response.mutable_source_positions(row));
  for (int column = 0; column < request.targets_size(); ++column) {
    const v1::Placement& own = rows.response.target_positions(column);
    v1::Placement& all = *whole.mutable_target_positions(column);
    if (all.positions().empty()) {
      all = own;
    } else if (!own.positions().empty()) {
      all.mutable_positions()->MergeFrom(own.positions());
      *all.mutable_hint() += map::kBetweenHints + own.hint();
    }
  }
}

void paste_age(v1::Snapshot part, v1::Snapshot& whole) {
  whole.set_with_trails(whole.with_trails() || part.with_trails());
  if (part.degraded())
    part.set_degraded_reason(
        fmt::format("for a {}, {}", name_of(*parse_profile(part.metric())), part.degraded_reason()));
  add_age(part, whole);
}

// A target is off the map only if it is for every profile. Any other point with no answer at all is unreachable.
void list_points_without_answers(std::span<const Rows> all, size_t columns, Response& whole) {
  std::vector<size_t> times_unplaced(columns);
  std::vector<bool> is_reached(columns);
  for (int pair = 0; pair < whole.durations_ms_size(); ++pair) {
    if (whole.durations_ms(pair) >= 0) is_reached[pair % columns] = true;
  }
  for (const Rows& rows : all) {
    for (const v1::Unplaced& one : rows.response.unplaced()) {
      if (is_target(one)) ++times_unplaced[one.index()];
    }
  }
  for (const Rows& rows : all) {
    List<v1::Unplaced> unplaced, unreachable;
    std::vector<bool> is_listed(rows.sources.size());
    size_t targets_off = 0;
    for (const v1::Unplaced& one : rows.response.unplaced()) {
      if (is_target(one)) ++targets_off;
      if (!is_target(one)) is_listed[one.index()] = true;
      const bool is_off = !is_target(one) || times_unplaced[one.index()] == all.size();
      if (is_off || !is_reached[one.index()]) *(is_off ? unplaced : unreachable).Add() = one;
    }
    for (const v1::Unplaced& one : rows.response.unreachable()) {
      if (!is_target(one) || !is_reached[one.index()]) *unreachable.Add() = one;
    }
    const bool lacks_targets = targets_off == columns && std::ranges::min(times_unplaced) < all.size();
    for (size_t row = 0; lacks_targets && row < is_listed.size(); ++row) {
      if (is_listed[row]) continue;
      v1::Unplaced& source = *unreachable.Add();
      source.set_side("source");
      source.set_index(row);
      source.set_reason("no target is near a road of its profile");
    }
    paste_entries(unplaced, rows.sources, *whole.mutable_unplaced());
    paste_entries(unreachable, rows.sources, *whole.mutable_unreachable());
  }
}

}  // namespace

MixedMatrixJob::MixedMatrixJob(const Staged& staged, const Request& request) : request_(request) {
  is_mixed(request) ? share_out(staged) : start(whole_, staged, request);
}

MixedMatrixJob::MixedMatrixJob(const Staged& staged, const Request& request, Snapped&& snapped) : request_(request) {
  if (is_mixed(request)) {
    share_out(staged);
  } else {
    whole_.emplace(staged.costs, request, std::move(snapped), &staged.places_for(profile_in(request)));
  }
}

void MixedMatrixJob::share_out(const Staged& staged) {
  ByProfile<std::vector<int>> sources;
  const Profile of_call = profile_in(request_);
  for (int i = 0; i < request_.sources_size(); ++i) sources[profile_in(request_.sources(i), of_call)].push_back(i);
  Request rest = request_;
  Points points;
  points.Swap(rest.mutable_sources());
  for (const Profile profile : kProfiles) {
    if (sources[profile].empty()) continue;
    Share& share = shares_.emplace_back();
    share.sources = std::move(sources[profile]);
    share.request = rest;
    share.request.set_profile(std::string{name_of(profile)});
    for (const int source : share.sources) share.request.add_sources()->Swap(&points[source]);
    start(share.job, staged, share.request);
  }
}

bool MixedMatrixJob::solve_here(const overlay::Costs& costs, overlay::Search& search) {
  if (whole_) return whole_->solve_here(costs, search);
  for (Share& share : shares_) share.is_solved = share.job->solve_here(costs, search);
  return std::ranges::all_of(shares_, &Share::is_solved);
}

net::Task<Result<>> MixedMatrixJob::solve(AcrossRegions& regions) {
  if (whole_) co_return co_await whole_->solve(regions);
  for (Share& share : shares_) {
    if (share.is_solved) continue;
    const Result<> solved = co_await share.job->solve(regions);
    if (!solved) co_return solved;
    share.is_solved = true;
  }
  co_return Result<>{};
}

Response MixedMatrixJob::join(std::span<Rows> all) const {
  const int columns = request_.targets_size();
  const int pairs = request_.sources_size() * columns;
  Response whole;
  v1::Snapshot& snapshot = *whole.mutable_snapshot();
  snapshot.set_id(all.front().response.snapshot().id());
  snapshot.set_map(all.front().response.snapshot().map());
  if (profile_in(request_) != Profile::kCar) snapshot.set_metric(request_.profile());
  whole.mutable_metric_indexes()->Resize(pairs, 0);
  for (Rows& rows : all) {
    const Response& part = rows.response;
    for (const ptrdiff_t source : rows.sources)
      std::fill_n(whole.mutable_metric_indexes()->begin() + source * columns, columns, whole.metrics_size());
    whole.add_metrics(part.snapshot().metric());
    paste_age(part.snapshot(), snapshot);
    paste_rows(part.durations_ms(), rows.sources, pairs, *whole.mutable_durations_ms());
    paste_rows(part.distances_m(), rows.sources, pairs, *whole.mutable_distances_m());
    paste_rows(part.low_ms(), rows.sources, pairs, *whole.mutable_low_ms());
    paste_rows(part.high_ms(), rows.sources, pairs, *whole.mutable_high_ms());
    paste_entries(part.moved(), rows.sources, *whole.mutable_moved());
    paste_entries(part.ignored_hints(), rows.sources, *whole.mutable_ignored_hints());
    paste_entries(part.old_fixes(), rows.sources, *whole.mutable_old_fixes());
    paste_entries(part.by_shut_ways(), rows.sources, *whole.mutable_by_shut_ways());
    paste_entries(part.off_road(), rows.sources, *whole.mutable_off_road());
    paste_placements(rows, request_, whole);
  }
  if (std::ranges::count(whole.durations_ms(), -1) > 0) list_points_without_answers(all, columns, whole);
  return whole;
}

}  // namespace kestrel::query
