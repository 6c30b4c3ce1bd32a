#include "ingest/overrides/closure_guard.h"

#include <fmt/ranges.h>

#include "ingest/overrides/named_roads.h"
#include "snapshot/map_history.h"
#include "snapshot/override_log.h"

namespace kestrel::ingest {
namespace {

namespace pb = snapshot::pb;

constexpr size_t kMostWaysNamed = 5;
constexpr Duration kReadPatience = 2s;
constexpr Duration kReadPause = 50ms;

bool may_close(const pb::Override& entry) {
  return entry.about().action() == snapshot::kCloseAction || entry.about().action() == snapshot::kSpeedFileAction;
}

// The map that is served once all orders have been carried out.
std::string final_map(const pb::Manifest& manifest) {
  const std::string_view next = snapshot::next_map(manifest);
  return next.empty() ? manifest.map() : std::string{next};
}

}  // namespace

net::Task<Result<>> ClosureGuard::check_map_order(pb::Manifest manifest, pb::MapOrder order) {
  const Result<> read = co_await enter_acknowledged_orders(manifest);
  if (!read) co_return read;
  const std::string ordered_before = final_map(manifest);
  snapshot::enter_map_order(manifest, order);
  const std::string next_id = final_map(manifest);
  if (next_id == manifest.map() || next_id == ordered_before) co_return Result<>{};

  std::vector<std::string> reopened;
  for (const pb::Override& entry : manifest.overrides().overrides()) {
    if (!snapshot::is_active(entry) || !may_close(entry)) continue;
    Result<std::string> roads = co_await snapshot::get_override_roads(store_, entry);
    // The next snapshot names the roads of an override that has only segments.
    if (!roads) co_return error(Code::kUnavailable, "cannot check the closures yet: {}", roads.error().message);
    const Result<std::string> ways = co_await lost_ways(manifest.map(), next_id, std::move(*roads));
    if (!ways) co_return error_of(ways);
    if (!ways->empty()) reopened.push_back(fmt::format("override '{}' ({})", entry.about().name(), *ways));
  }
  if (reopened.empty()) co_return Result<>{};
  co_return error(
      Code::kFailedPrecondition,
      "map {} lacks roads that are closed by {}, and any that were drawn anew would reopen; close them with "
      "--box under the same name, or add --force",
      next_id, fmt::join(reopened, " and "));
}

net::Task<Result<>> ClosureGuard::check_override(pb::Manifest manifest, const pb::Order& change) {
  if (!may_close(change.override()) || manifest.maps().order().staged().map().empty()) co_return Result<>{};
  const Result<> read = co_await enter_acknowledged_orders(manifest);
  if (!read) co_return read;
  const std::string next_id = final_map(manifest);
  if (next_id == change.map()) co_return Result<>{};
  const Result<std::string> ways = co_await lost_ways(change.map(), next_id, change.roads());
  if (!ways) co_return error_of(ways);
  if (ways->empty()) co_return Result<>{};
  co_return error(Code::kFailedPrecondition,
                  "the cluster is switching to map {}, which lacks {}, so a road that was drawn anew would reopen; "
                  "nothing is set: close it with --box, or after the switch",
                  next_id, *ways);
}

// An order that was acknowledged a moment ago is in no snapshot yet.
net::Task<Result<>> ClosureGuard::enter_acknowledged_orders(pb::Manifest& manifest) {
  const store::Cursor cursor{snapshot::orders_region(manifest), store::Coverage{manifest.overrides().coverage()}};
  for (const Instant asked = scope_.now(); scope_.now() < asked + kReadPatience;) {
    std::vector<store::Cursor> cursors{cursor};
    const Result<std::vector<store::RegionRead>> reads = co_await store_.read(std::move(cursors));
    if (reads && reads->front().horizon && reads->front().horizon->as_of >= asked) {
      const Result<> entered = co_await snapshot::read_override_changes(store_, manifest);
      if (entered) co_return entered;
    }
    co_await scope_.sleep(kReadPause);
  }
  co_return error(Code::kUnavailable, "this node cannot read the newest orders from a majority of ingest nodes");
}

net::Task<Result<std::string>> ClosureGuard::lost_ways(std::string from_id, std::string to_id, std::string roads) {
  const Result<map::Map> from = maps_.find(from_id);
  const Result<map::Map> to = maps_.find(to_id);
  if (!from || !to) co_return error_of(from ? to : from);
  auto job = [from = *from, to = *to, roads = std::move(roads)] { return closed_ways_lost(from, to, roads); };
  const auto finding = workers_.run(scope_.loop(), std::move(job));
  const Result<std::vector<int64_t>> ways = co_await finding;
  if (!ways) co_return error_of(ways);
  if (ways->empty()) co_return std::string{};
  const auto named = std::span{*ways}.first(std::min(ways->size(), kMostWaysNamed));
  co_return fmt::format("OSM way {}{}", fmt::join(named, ", "), named.size() < ways->size() ? " and more" : "");
}

}  // namespace kestrel::ingest
