#include "ingest/overrides/override_fitter.h"

#include <spdlog/spdlog.h>

#include "ingest/overrides/named_roads.h"
#include "snapshot/format.h"
#include "snapshot/map_history.h"
#include "snapshot/overrides/override_log.h"

namespace kestrel::ingest {
namespace {

namespace pb = snapshot::pb;

// How long one snapshot may wait for work on a map that is not yet served. The rest is for later rounds.
constexpr Duration kWorkAheadFor = 1s;

// The map that the cluster may serve next, or else empty.
std::string coming_map(const pb::Manifest& manifest) {
  const std::string_view next = snapshot::next_map(manifest);
  return next.empty() ? manifest.maps().order().staged().map() : std::string{next};
}

// 0.9.0 fitted a speed file to the cars alone.
bool is_outdated(const pb::Override& entry, const pb::Manifest& manifest) {
  return snapshot::level_of(manifest) >= 2 && entry.about().action() == snapshot::kSpeedFileAction &&
         !snapshot::find_fit(entry, manifest.map())->lists_each_profile();
}

Result<std::string> name_segments(const map::Map& map, std::string_view speeds_blob) {
  return snapshot::decode_override(speeds_blob).map([&](const std::vector<snapshot::SetSpeed>& speeds) {
    std::vector<RoadSpeed> roads;
    roads.reserve(speeds.size());
    for (const snapshot::SetSpeed& set : speeds)
      roads.push_back({DirectedRoad::of(map.segment(set.segment)), set.speed});
    return name_roads(map, std::move(roads));
  });
}

}  // namespace

net::Task<Result<>> OverrideFitter::fit(pb::Manifest& manifest) {
  const std::string coming = coming_map(manifest);
  const Instant started = loop_.now();
  bool works_ahead = !coming.empty();
  for (pb::Override& entry : *manifest.mutable_overrides()->mutable_overrides()) {
    if (!snapshot::is_active(entry)) continue;
    if (snapshot::find_fit(entry, manifest.map()) == nullptr) {
      const Result<> fitted = co_await fit_one(entry, manifest.map());
      if (!fitted) co_return fitted;
    } else if (is_outdated(entry, manifest)) {
      // After a failure the old fit serves until the next round.
      const Result<> fitted = co_await fit_one(entry, manifest.map());
      if (!fitted)
        spdlog::warn("override '{}' is not yet fitted anew: {}", entry.about().name(), fitted.error().message);
    }
    snapshot::use_fit(entry, manifest.map(), coming);
    if (works_ahead && snapshot::find_fit(entry, coming) == nullptr) {
      // A staged map may still be on its way to this node. The switch waits for what is left undone here.
      const Result<> fitted = co_await fit_one(entry, coming, going_to(coming, manifest));
      works_ahead = fitted && loop_.now() < started + kWorkAheadFor;
    }
  }
  co_return Result<>{};
}

net::Task<Result<>> OverrideFitter::fit_one(pb::Override& entry, std::string map_id, Going going) {
  const Result<map::Map> map = maps_.find(map_id);
  if (!map) co_return error_of(map);
  Result<std::string> roads = co_await roads_of(entry);
  if (!roads) co_return error_of(roads);

  const Result<map::Map> served = entry.fits().empty() ? map : maps_.find(entry.fits(0).map());
  auto job = [map = *map, served, about = entry.about(), roads = std::move(*roads), going] {
    return fit_override(map, about, roads, served ? &*served : nullptr, going);
  };
  const auto fitting = workers_.run(loop_, std::move(job));
  Result<Fitted> fitted = co_await fitting;
  if (!fitted) co_return error_of(fitted);
  const Result<store::BlobHash> stored = co_await store_.put_blob(std::move(fitted->speeds));
  if (!stored) co_return error_of(stored);

  if (fitted->fit.missing_roads() > 0) {
    spdlog::warn("override '{}': map {} lacks {} of its roads; see kestrel override list", entry.about().name(), map_id,
                 fitted->fit.missing_roads());
  }
  const auto held = std::ranges::find(*entry.mutable_fits(), map_id, &pb::OverrideFit::map);
  (held != entry.mutable_fits()->end() ? *held : *entry.add_fits()) = std::move(fitted->fit);
  co_return Result<>{};
}

// An override that lacks its roads has them named again from its segments.
net::Task<Result<std::string>> OverrideFitter::roads_of(pb::Override& entry) {
  Result<std::string> roads = co_await snapshot::get_override_roads(store_, entry);
  if (roads || roads.error().code != Code::kNotFound) co_return roads;
  if (entry.fits().empty()) co_return roads;

  const Result<map::Map> map = maps_.find(entry.fits(0).map());
  if (!map) co_return error_of(map);
  Result<std::string> speeds = co_await store_.get_blob(entry.fits(0).blob());
  if (!speeds) co_return speeds;
  auto job = [map = *map, speeds = std::move(*speeds)] { return name_segments(map, speeds); };
  const auto naming = workers_.run(loop_, std::move(job));
  roads = co_await naming;
  if (!roads) co_return roads;
  const Result<> stored = co_await snapshot::put_override_roads(store_, *roads, entry);
  if (!stored) co_return error_of(stored);
  co_return roads;
}

}  // namespace kestrel::ingest
