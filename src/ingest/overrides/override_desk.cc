#include "ingest/overrides/override_desk.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "client/methods.h"
#include "ingest/overrides/override_change.h"
#include "snapshot/overrides.h"

namespace kestrel::ingest {
namespace {

constexpr int kMaxPlanning = 64;

}  // namespace

OverrideDesk::OverrideDesk(net::Loop& loop, net::Router& router, const map::Library& maps, store::Replica& replica,
                           Workers& workers, ClosureGuard& closures, const snapshot::Calendar& calendar,
                           const snapshot::Bulletin& bulletin, const snapshot::Switcher& switcher)
    : maps_(maps),
      replica_(replica),
      workers_(workers),
      closures_(closures),
      calendar_(calendar),
      bulletin_(bulletin),
      scope_(loop) {
  scope_.serve(router, client::kSetOverride,
               [this](const auto& call) { scope_.spawn(answer(call, set(call.request()))); });
  scope_.serve(router, client::kRemoveOverride,
               [this](const auto& call) { scope_.spawn(answer(call, remove(call.request()))); });
  scope_.serve(router, client::kListOverrides, [this, &switcher](const auto& call) {
    const snapshot::SnapshotPtr in_service = switcher.status().in_service;
    call.reply(newest().map([&](const auto& known) { return snapshot::list_overrides(*known, in_service.get()); }));
  });
}

template <typename In, typename Out>
net::Task<> OverrideDesk::answer(net::Call<In, Out> call, net::Task<Result<Out>> work) {
  const Result<Out> result = co_await work;
  call.reply(result);
}

net::Task<Result<v1::SetOverrideResponse>> OverrideDesk::set(const v1::SetOverrideRequest& request) {
  if (planning_ >= kMaxPlanning) co_return error(Code::kResourceExhausted, "{} overrides are being set", planning_);
  const Result<map::Map> map = served_map();
  if (!map) co_return error_of(map);
  auto plan = [map = *map, request, now = calendar_.unix_ms()] { return plan_override(map, request, now); };
  const auto planning = workers_.run(scope_.loop(), std::move(plan));
  ++planning_;
  Result<PlannedOverride> planned = co_await planning;
  --planning_;
  if (!planned) co_return error_of(planned);

  const Result<snapshot::SnapshotPtr> known = newest();
  if (!known) co_return error_of(known);
  const auto& entries = (*known)->manifest.overrides().overrides();
  const auto stays = [&](const snapshot::pb::Override& entry) {
    return snapshot::is_active(entry) && entry.about().name() != request.name();
  };
  if (std::count_if(entries.begin(), entries.end(), stays) >= kMaxOverrides) {
    co_return error(Code::kFailedPrecondition, "there are {} overrides; remove some, or merge them", kMaxOverrides);
  }
  if (!(*known)->manifest.maps().order().staged().map().empty()) {
    const Result<> would_hold = co_await closures_.check_override(planned->change);
    if (!would_hold) co_return error(would_hold.error().code, "nothing is set: {}", would_hold.error().message);
  }

  const Result<store::Receipt> stored = co_await append(planned->change, **known);
  if (!stored) co_return error_of(stored);
  const Result<> holds = co_await closures_.check_override(planned->change);
  if (!holds) co_return error(holds.error().code, "the override is set, but may not last: {}", holds.error().message);
  const v1::Override& about = planned->reply.override();
  spdlog::info("override '{}' set: {} on {} segments for {} s", about.name(), about.action(), about.segments(),
               request.duration_s());
  co_return planned->reply;
}

net::Task<Result<v1::RemoveOverrideResponse>> OverrideDesk::remove(const v1::RemoveOverrideRequest& request) {
  Result<snapshot::pb::Order> change = served_map().and_then(
      [&](const map::Map& map) { return plan_removal(map, request.name(), calendar_.unix_ms()); });
  if (!change) co_return error_of(change);
  const Result<snapshot::SnapshotPtr> known = newest();
  if (!known) co_return error_of(known);

  const Result<store::Receipt> stored = co_await append(std::move(*change), **known);
  if (!stored) co_return error_of(stored);
  spdlog::info("override '{}' removed", request.name());
  const snapshot::pb::Override* listed = snapshot::find_override((*known)->manifest.overrides(), request.name());
  v1::RemoveOverrideResponse reply;
  reply.set_was_listed(listed != nullptr && snapshot::is_active(*listed));
  co_return reply;
}

Result<snapshot::SnapshotPtr> OverrideDesk::newest() const {
  if (snapshot::SnapshotPtr known = bulletin_.newest()) return known;
  return error(Code::kUnavailable, "this node has no snapshot yet");
}

Result<map::Map> OverrideDesk::served_map() const {
  return newest().and_then([this](const snapshot::SnapshotPtr& known) { return maps_.find(known->manifest.map()); });
}

net::Future<Result<store::Receipt>> OverrideDesk::append(snapshot::pb::Order change, const snapshot::Snapshot& known) {
  const snapshot::pb::Override* held =
      snapshot::find_override(known.manifest.overrides(), change.override().about().name());
  change.mutable_override()->set_version(versions_.next(held != nullptr ? held->version() : 0, calendar_.unix_ms()));
  return append_order(scope_.loop(), replica_, known.manifest, change);
}

}  // namespace kestrel::ingest
