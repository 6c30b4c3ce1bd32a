#include "query/route/alternatives.h"

#include "overlay/search/region_set.h"

namespace kestrel::query {
namespace {

using enum overlay::Direction;

constexpr uint64_t kMostPercentOfTime = 130;
constexpr uint64_t kMostPercentShared = 70;
constexpr uint64_t kPercentStraight = 25;
// Each try takes two routes. Once one has been found, another is worth less.
constexpr int kMostTries = 10;
constexpr int kMostTriesForMore = 4;

map::Path path_of(const overlay::Route& route) { return {route.segments, route.source.offset, route.target.offset}; }

Side part_with(const map::Map& map, const Side& side, map::Position used) {
  const Part& part = *std::ranges::find(side.parts(), map.region_of(used.segment), &Part::region);
  return {map, side.positions(part), part.place, side.direction()};
}

overlay::End end_of(const Side& side) { return side.end(side.parts().front()); }

// Whether the second comes to a junction that the first has passed.
bool comes_back(const map::Map& map, std::span<const SegmentId> there, std::span<const SegmentId> onward) {
  std::vector<JunctionId> passed(there.size());
  std::ranges::transform(there, passed.begin(), [&](SegmentId id) { return map.segment(id).head; });
  std::ranges::sort(passed);
  return std::ranges::any_of(onward.subspan(std::min<size_t>(2, onward.size())),
                             [&](SegmentId id) { return std::ranges::binary_search(passed, map.segment(id).tail); });
}

}  // namespace

Alternatives::Alternatives(const map::Map& map, const Side& source, const Side& target, const overlay::Route& fastest,
                           uint64_t tail_cm, uint32_t wanted)
    : map_(map),
      source_(part_with(map, source, fastest.source)),
      target_(part_with(map, target, fastest.target)),
      fastest_(fastest),
      tail_cm_(tail_cm),
      wanted_(std::min(wanted, kMost)),
      limit_ms_(std::min<uint64_t>(fastest.time_ms * kMostPercentOfTime / 100, overlay::kNoPath / 2)),
      straight_ms_(fastest.time_ms * kPercentStraight / 100),
      taken_{roads_of(fastest)} {}

Alternatives::Roads Alternatives::roads_of(const overlay::Route& route) const {
  Roads roads{route.segments, route.length_cm};
  for (SegmentId& id : roads.segments) id = map_.original_of(id);
  std::ranges::sort(roads.segments);
  return roads;
}

// Between these, the regions' borders show the plateaus.
std::vector<overlay::Detours> Alternatives::searches() const {
  std::vector<overlay::Detours> all;
  for (const size_t at : {size_t{0}, fastest_.segments.size() / 2, fastest_.segments.size() - 1}) {
    const RegionId region = map_.region_of(fastest_.segments[at]);
    if (std::ranges::count(all, region, &overlay::Detours::region) == 0)
      all.push_back({region, fastest_.time_ms, limit_ms_});
  }
  return all;
}

void Alternatives::add(std::span<const overlay::Plateau> plateaus) {
  for (const overlay::Plateau& more : plateaus) {
    const auto known = std::ranges::find(untried_, more.time_ms, &overlay::Plateau::time_ms);
    if (known == untried_.end() || more.time_ms == fastest_.time_ms) {
      untried_.push_back(more);
      continue;
    }
    if (more.to_first_ms < known->to_first_ms)
      std::tie(known->first, known->to_first_ms) = std::tie(more.first, more.to_first_ms);
    if (more.to_last_ms > known->to_last_ms)
      std::tie(known->last, known->to_last_ms) = std::tie(more.last, more.to_last_ms);
  }
  std::ranges::sort(untried_, std::greater{}, &overlay::Plateau::rank);
}

std::optional<map::Position> Alternatives::next_via() {
  while (!untried_.empty() && found_.size() < wanted_ && tries_ < (found_.empty() ? kMostTries : kMostTriesForMore)) {
    plateau_ = untried_.back();
    untried_.pop_back();
    const auto has_it = [&](const Roads& roads) {
      return std::ranges::binary_search(roads.segments, map_.original_of(plateau_.first));
    };
    if (std::ranges::any_of(taken_, has_it)) continue;
    ++tries_;
    return map::Position{plateau_.first, map::Position::kEnd};
  }
  return std::nullopt;
}

Side Alternatives::side_at(map::Position at, overlay::Direction direction) const {
  return {map_, {&at, 1}, map_.junction(map_.segment(at.segment).tail), direction};
}

bool Alternatives::shares_too_much(const Roads& other) const {
  const map::Path path = path_of(candidate_);
  uint64_t shared_cm = tail_cm_;
  for (size_t at = 0; at < path.segments.size(); ++at) {
    if (std::ranges::binary_search(other.segments, map_.original_of(path.segments[at])))
      shared_cm += path.length_cm(map_, at);
  }
  return 100 * shared_cm >= kMostPercentShared * (std::min(candidate_.length_cm, other.length_cm) + tail_cm_);
}

bool Alternatives::join(std::optional<overlay::Route> there, const std::optional<overlay::Route>& onward) {
  if (!there || !onward || there->time_ms + onward->time_ms > limit_ms_) return false;
  const size_t via = there->segments.size() - 1;
  candidate_ = std::move(*there);
  // Two sums may be equal by chance.
  if (candidate_.time_ms + onward->time_ms != plateau_.time_ms ||
      std::ranges::count(onward->segments, plateau_.last) == 0)
    plateau_.to_first_ms = plateau_.to_last_ms = candidate_.time_ms;
  candidate_.time_ms += onward->time_ms;
  candidate_.length_cm += onward->length_cm;
  candidate_.target = onward->target;
  candidate_.segments.insert(candidate_.segments.end(), onward->segments.begin() + 1, onward->segments.end());
  overlay::add_regions(candidate_.regions, onward->regions);
  return std::ranges::none_of(taken_, std::bind_front(&Alternatives::shares_too_much, this)) &&
         !comes_back(map_, std::span{candidate_.segments}.first(via + 1), onward->segments);
}

Alternatives::Stretch Alternatives::around_plateau(std::span<const map::Weight> weights) const {
  const map::Path path = path_of(candidate_);
  std::pair from{candidate_.source, 0U}, to{candidate_.target, candidate_.time_ms};
  uint32_t time_ms = 0;
  for (size_t at = 1; at < path.segments.size() && time_ms < to.second; ++at) {
    time_ms += path.driving_ms(at - 1, weights[at - 1]) + *path.turn_ms(map_, at - 1);
    const std::pair here{map::Position{path.segments[at], 0}, time_ms};
    if (time_ms + straight_ms_ <= plateau_.to_last_ms) from = here;
    if (time_ms >= plateau_.to_first_ms + straight_ms_) to = here;
  }
  return {side_at(from.first, kFromSource), side_at(to.first, kToTarget), to.second - from.second};
}

void Alternatives::accept() {
  taken_.push_back(roads_of(candidate_));
  found_.push_back(std::move(candidate_));
}

bool Alternatives::solve_here(const overlay::Costs& costs, overlay::Search& search) {
  for (const overlay::Detours& wanted : searches()) {
    const overlay::Plateaus found = search.plateaus(costs, end_of(source_), end_of(target_), wanted);
    add(found.best);
    overlay::add_regions(regions_, found.regions);
  }
  while (const std::optional<map::Position> via = next_via()) {
    const Side side = side_at(*via, kToTarget);
    if (!side.is_held(costs)) return false;
    std::optional<overlay::Route> there = search.route(costs, end_of(source_), end_of(side));
    const std::optional<overlay::Route> onward = search.route(costs, end_of(side), end_of(target_));
    if ((there && !there->gaps.empty()) || (onward && !onward->gaps.empty())) return false;
    if (!join(std::move(there), onward)) continue;
    if (may_have_detour()) {
      const Stretch stretch = around_plateau(*held_weights(costs, candidate_.segments));
      const overlay::Matrix direct =
          search.matrix(costs, span_of(stretch.from.ends()), span_of(stretch.to.ends()), false);
      if (direct.times_ms.front() < stretch.time_ms) continue;
    }
    accept();
  }
  return true;
}

net::Task<Result<>> Alternatives::solve(AcrossRegions& regions) {
  const std::vector<overlay::Detours> wanted = searches();
  const Result<std::vector<overlay::Plateau>> plateaus = co_await regions.plateaus(source_, target_, wanted);
  if (!plateaus) co_return error_of(plateaus);
  add(*plateaus);
  while (const std::optional<map::Position> via = next_via()) {
    const Side arrival = side_at(*via, kToTarget), departure = side_at(*via, kFromSource);
    Result<std::optional<overlay::Route>> there = co_await regions.leg(source_, arrival);
    if (!there) co_return error_of(there);
    const Result<std::optional<overlay::Route>> onward = co_await regions.leg(departure, target_);
    if (!onward) co_return error_of(onward);
    if (!join(std::move(*there), *onward)) continue;
    if (may_have_detour()) {
      const Result<std::vector<map::Weight>> weights = co_await regions.weights(candidate_.segments);
      if (!weights) co_return error_of(weights);
      const Stretch stretch = around_plateau(*weights);
      const Result<overlay::Matrix> direct = co_await regions.matrix(stretch.from, stretch.to, false);
      if (!direct) co_return error_of(direct);
      if (direct->times_ms.front() < stretch.time_ms) continue;
    }
    accept();
  }
  co_return Result<>{};
}

std::vector<overlay::Route> Alternatives::take() {
  std::ranges::stable_sort(found_, {}, &overlay::Route::time_ms);
  return std::move(found_);
}

}  // namespace kestrel::query
