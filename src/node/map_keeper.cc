#include "node/map_keeper.h"

#include <spdlog/spdlog.h>

#include "base/memory.h"
#include "node/map_copies.h"
#include "snapshot/format.h"
#include "snapshot/map_history.h"

namespace kestrel::node {
namespace {

constexpr Duration kPeriod = 100ms;
constexpr Duration kPauseAfterFailure = 1s;
// Owners let go of a map at the next round of seals, and query nodes at the next snapshot.
constexpr Duration kOldMapGoneAfter = 15s;
// A map's last holder may be missing from a new leader's first views.
constexpr Duration kGiveUpAfter = 5s;

std::string map_of(const store::Manifest& stored) {
  return snapshot::from_stored(stored).value_or(snapshot::pb::Manifest{}).map();
}

cluster::pb::MapShape shape_of(const map::Map& map) {
  cluster::pb::MapShape shape;
  shape.set_map(map.id());
  for (const RegionId region : map.regions()) shape.add_region_segments(map.region(region).segments.size());
  return shape;
}

}  // namespace

MapKeeper::MapKeeper(MapFolder& folder, net::Router& router, const cluster::Directory& directory,
                     std::function<snapshot::SnapshotPtr()> newest, StoreStatus store_status,
                     const net::Credentials& credentials)
    : folder_(folder),
      directory_(directory),
      newest_(std::move(newest)),
      store_status_(std::move(store_status)),
      caller_("map-fetch", credentials),
      thread_([this](const std::stop_token& stop) { run(stop); }) {
  router.handle(kOldMaps, [this](const auto& call) { call.reply(old_maps()); });
}

void MapKeeper::add_to(cluster::pb::Report& report) const {
  const cluster::pb::Maps& maps = *report.mutable_maps() = known_maps();
  for (const std::string& id : folder_.library().ids()) report.add_maps_held(id);
  report.set_room_wanted(folder_.room_wanted());
  const map::PagedFile::Status pages = status_of_maps(folder_.library());
  const std::lock_guard lock{mutex_};
  report.mutable_shapes()->Add(shapes_.begin(), shapes_.end());
  report.set_fetching(fetching_);
  if (!folder_.library().find(maps.committed())) {
    report.set_problem(failure_.empty() ? fmt::format("it is getting map {}", maps.committed()) : failure_);
  } else if (!failure_.empty()) {
    report.set_warning(failure_);
  } else if (!pages.problem.empty()) {
    report.set_warning(pages.problem);
  } else if (pages.unstored_bytes > 0) {
    report.set_warning(
        fmt::format("its disk did not take {} MiB of the map, which it keeps in memory", pages.unstored_bytes >> 20));
  }
}

cluster::pb::Maps MapKeeper::known_maps() const {
  cluster::pb::Maps maps;
  const snapshot::SnapshotPtr newest = newest_();
  maps.set_committed(newest ? newest->manifest.map() : folder_.library().initial().id());
  if (!newest) return maps;
  const snapshot::pb::MapHistory& history = newest->manifest.maps();
  maps.set_as_of(newest->id());
  maps.set_switched_at(history.switched_at());
  maps.set_wanted(std::string{snapshot::next_map(newest->manifest)});
  maps.set_previous(history.previous());
  maps.set_rollback_to(history.order().last_switch().from());
  maps.set_rolled_back(snapshot::is_rolled_back(newest->manifest));
  if (history.order().staged().map() != maps.committed()) maps.set_staged(history.order().staged().map());
  return maps;
}

// The previous map is fetched only once it is wanted again. But an ingest node needs it to check a roll-back against
// the closures.
std::vector<std::string> MapKeeper::missing(const cluster::pb::Maps& maps) const {
  std::vector<std::string> ids{maps.committed(), maps.wanted(), maps.staged()};
  if (directory_.self().role() == cluster::pb::INGEST &&
      !holders_of(*directory_.view(), maps.rollback_to(), {}).empty())
    ids.push_back(maps.rollback_to());
  std::erase_if(ids, [this](const std::string& id) { return id.empty() || folder_.library().find(id); });
  return ids;
}

void MapKeeper::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "map-keeper");
  while (!stop.stop_requested()) {
    Result<> tended;
    try {
      tended = tend(stop);
    } catch (const std::runtime_error& problem) {
      tended = error(Code::kFailedPrecondition, "{}", problem.what());
    }
    release_memory_after_switch();
    set_state({}, tended ? "" : "it cannot get a map: " + tended.error().message);
    std::unique_lock lock{mutex_};
    never_.wait_for(lock, stop, tended ? kPeriod : kPauseAfterFailure, [] { return false; });
  }
}

// Gets at most one map. One that cannot be had holds up no other.
Result<> MapKeeper::tend(const std::stop_token& stop) {
  const cluster::pb::Maps maps = known_maps();
  describe_shapes(maps);
  folder_.large_maps().tend(folder_.library(), directory_);
  if (maps.as_of() == 0) {
    // Most likely the one to serve. After a power cut it takes seconds to read, and so does the store to open.
    folder_.reopen_newest();
    return {};
  }
  if (!std::exchange(has_heard_, true) && maps.committed() != folder_.library().initial().id()) {
    spdlog::info("the cluster's map is {}, not that of --map; only `kestrel map stage` changes it", maps.committed());
  }
  const std::string served = directory_.view()->layout().map();
  const snapshot::SnapshotPtr newest = newest_();
  const auto has_snapshots = [&, store = store_status_()](const std::string& id) {
    // A manifest that a fork has left behind may name any map.
    return !newest || (store && (!store->counts || store->left_behind ||
                                 store->maps.contains(snapshot::stored_key(newest->manifest, id))));
  };
  folder_.keep_only({maps.committed(), maps.wanted(), maps.staged(), maps.previous(), maps.rollback_to(), served},
                    has_snapshots);

  Result<> outcome;
  for (const std::string& id : missing(maps)) {
    const Result<> fetched = folder_.reopen(id) ? Result<>{} : fetch(id, stop);
    if (fetched) return outcome;
    if (outcome) outcome = fetched;
  }
  folder_.reopen(maps.previous());
  folder_.reopen(maps.rollback_to());
  fetch_for_history(stop);
  return outcome;
}

// The holes that one map's arrays leave in the heap seldom fit the next one's, so every switch would add to the
// process.
void MapKeeper::release_memory_after_switch() {
  const Instant now = BootClock::now();
  if (directory_.view()->placed_maps().size() > 1) switching_at_ = now;
  // It can hold calls up for a moment, so the replicas of a region take turns.
  const Duration own_turn = 100ms * static_cast<int64_t>(hash64(directory_.self().name()) % 100);
  if (!switching_at_ || now - *switching_at_ < kOldMapGoneAfter + own_turn) return;
  switching_at_.reset();
  release_free_memory();
  spdlog::info("released the memory of the other map in {} ms", to_ms(BootClock::now() - now));
}

void MapKeeper::describe_shapes(const cluster::pb::Maps& maps) {
  const map::Library& library = folder_.library();
  const std::string served = directory_.view()->layout().map();
  std::vector<std::string> basis = library.ids();
  basis.insert(basis.end(), {maps.committed(), maps.wanted(), served});
  if (std::exchange(shapes_basis_, basis) == basis) return;

  std::vector<cluster::pb::MapShape> shapes;
  for (const std::string& id : std::set{maps.committed(), maps.wanted(), served}) {
    const Result<map::Map> map = library.find(id);
    if (map) shapes.push_back(shape_of(*map));
  }
  const std::lock_guard lock{mutex_};
  shapes_ = std::move(shapes);
}

Result<> MapKeeper::fetch(const std::string& map_id, const std::stop_token& stop) {
  const auto sources = [&] { return holders_of(*directory_.view(), map_id, directory_.ingest_urls()); };
  const std::vector<std::string> missing_at_first = missing(known_maps());
  const auto go_on = [&](double done) {
    if (done > 0) {
      set_state(fmt::format("{:.0f}%", done * 100), {});
      const std::lock_guard lock{mutex_};
      for (const std::string& id : missing_at_first) hopeless_since_.erase(id);
      old_map_done_ = done;
    }
    const cluster::pb::Maps maps = known_maps();
    describe_shapes(maps);
    return !stop.stop_requested() && missing(maps) == missing_at_first;
  };
  try {
    folder_.fetch(caller_, {folder_.place_for(map_id), map_id, sources, go_on, folder_.reserve_bytes()});
    spdlog::info("map {} has been fetched", map_id);
    note_attempt(map_id, false);
  } catch (const NoRoom& want) {
    folder_.note_want(want);
    return error(want.code(), "{}", want.what());
  } catch (const Failure& failure) {
    note_attempt(map_id, failure.code() == Code::kNotFound);
    if (failure.code() != Code::kCanceled) return error(failure.code(), "{}", failure.what());
  }
  return {};
}

// Old snapshots are only for export, so their maps ask for no room, and one that cannot be had is no problem. They give
// way to any other map that can be had.
void MapKeeper::fetch_for_history(const std::stop_token& stop) {
  const auto store = store_status_();
  if (!store) return;
  const auto sources = [&] {
    const cluster::ViewPtr view = directory_.view();
    std::vector<std::string> urls;
    for (const cluster::pb::Node& node : view->nodes()) {
      if (node.role() == cluster::pb::INGEST) urls.push_back(node.url());
    }
    return urls;
  };
  const auto go_on = [&](double done) {
    {
      const std::lock_guard lock{mutex_};
      old_map_done_ = done;
    }
    const cluster::pb::Maps maps = known_maps();
    describe_shapes(maps);
    const auto is_held = [this](const std::string& id) { return !holders_of(*directory_.view(), id, {}).empty(); };
    return !stop.stop_requested() && std::ranges::none_of(missing(maps), is_held) && folder_.room_wanted() == 0;
  };
  for (const auto& [key, stored] : store->maps) {
    auto& [id, next_try] = history_[key];
    if (id.empty()) id = map_of(*stored);
    if (id.empty() || folder_.reader_of(id) || BootClock::now() < next_try || directory_.view()->empty()) continue;
    bool is_hopeless = false;
    try {
      download_map(caller_, {folder_.place_for(id), id, sources, go_on, folder_.reserve_bytes()});
      spdlog::info("map {} has been fetched for old snapshots", id);
    } catch (const Failure& failure) {
      if (next_try == Instant{}) spdlog::info("map {} of old snapshots is not fetched yet: {}", id, failure.what());
      is_hopeless = failure.code() == Code::kNotFound || dynamic_cast<const NoRoom*>(&failure) != nullptr ||
                    folder_.room_wanted() != 0;
    }
    next_try = BootClock::now() + kPauseAfterFailure;
    note_attempt(id, is_hopeless);
  }
}

void MapKeeper::note_attempt(const std::string& map_id, bool is_hopeless) {
  const std::lock_guard lock{mutex_};
  old_map_done_ = 0;
  if (is_hopeless) {
    hopeless_since_.try_emplace(map_id, BootClock::now());
  } else {
    hopeless_since_.erase(map_id);
  }
}

Result<pb::OldMapsResponse> MapKeeper::old_maps() const {
  const auto store = store_status_();
  if (!store || !store->counts) return error(Code::kUnavailable, "this node does not count in the store");
  const cluster::pb::Maps maps = known_maps();
  if (maps.as_of() == 0 && !store->maps.empty()) return error(Code::kUnavailable, "this node has no snapshot yet");
  const std::vector<std::string> named = missing(maps);
  std::set<std::string> lacking{named.begin(), named.end()};
  for (const auto& [key, stored] : store->maps) {
    if (const std::string id = map_of(*stored); !id.empty() && !folder_.reader_of(id)) lacking.insert(id);
  }
  pb::OldMapsResponse response;
  const std::lock_guard lock{mutex_};
  for (const std::string& id : lacking) {
    const bool is_given_up = hopeless_since_.contains(id) && BootClock::now() > hopeless_since_.at(id) + kGiveUpAfter;
    if (!is_given_up) response.add_awaited(id);
  }
  response.set_share_done(old_map_done_);
  return response;
}

void MapKeeper::set_state(std::string fetching, std::string failure) {
  const std::lock_guard lock{mutex_};
  if (!failure.empty() && failure != failure_) spdlog::warn("{}: {}", directory_.self().name(), failure);
  fetching_ = std::move(fetching);
  failure_ = std::move(failure);
}

}  // namespace kestrel::node
