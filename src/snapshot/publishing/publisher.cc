#include "snapshot/publishing/publisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/timers.h"
#include "snapshot/format.h"
#include "snapshot/map_history.h"
#include "snapshot/overrides/lifetimes.h"
#include "snapshot/overrides/overdue.h"
#include "snapshot/overrides/overrides.h"
#include "snapshot/overrides/slot_overrides.h"
#include "snapshot/overrides/void_names.h"
#include "snapshot/publishing/snapshot_ids.h"
#include "snapshot/week/week_damage.h"
#include "snapshot/weights/forecast.h"
#include "snapshot/weights/forecast_seals.h"

namespace kestrel::snapshot {
namespace {

constexpr Duration kRetryPause = 250ms;
// The least time from a snapshot to one that comes early.
constexpr Duration kLeastGap = 1s;
// How long a new leader's first round waits for seals.
constexpr Duration kFirstPatience = 300ms;
// This limit applies to each period.
constexpr int kMostExtras = 2;
// How long a round goes on entering orders. The rest wait for the next.
constexpr Duration kOrdersTime = 1s;
// How long it waits for the store to give it orders that an accepted manifest counts.
constexpr Duration kOrdersPatience = 3s;
constexpr Duration kReadPause = 20ms;
constexpr size_t kMostKnownIds = 1000;

void enter_drains(pb::Manifest& manifest, const cluster::Mandate& mandate) {
  const auto names = cluster::with_drains({manifest.drained().begin(), manifest.drained().end()}, mandate.drains);
  manifest.mutable_drained()->Assign(names.begin(), names.end());
}

net::Task<> cut_lost_blobs_from_weeks(store::StoreClient& store, pb::MapHistory& maps) {
  for (pb::Week& week : *maps.mutable_previous_weeks()) {
    for (const store::BlobHash blob : blobs_of(week)) {
      const bool is_lost = co_await store.is_blob_lost(blob);
      if (is_lost && cut_out({&blob, 1}, week))
        spdlog::error("part of a week of map {} is lost from every ingest node, so no roll-back brings it back",
                      maps.previous());
    }
  }
}

// The served map's checkpoints move on while the next map's owners start.
void keep_probes_for(const SealOrders& next, store::Manifest& stored) {
  std::optional<store::Coverage> dispensable = next.dispensable();
  if (!dispensable) return;
  dispensable->intersect(stored.dispensable());
  stored.replayed_from = std::move(dispensable);
}

// Below feature level 3 no timeline says that the calendar cannot date the vendors' files that came before this time.
// So they are given a tag that no run has, and date no place.
void undate_vendors(Stamp before, pb::OverrideTable& table) {
  for (pb::Override& entry : *table.mutable_overrides()) {
    const Moment received = received_at(entry);
    if (entry.about().action() == kVendorAction && received.stamp < before)
      set_received({received.stamp, received.unix_ms, kOfAnotherCalendar}, entry);
  }
}

}  // namespace

Publisher::Publisher(net::Loop& loop, store::StoreClient& store, Bulletin& bulletin, Calendar& calendar,
                     const cluster::ViewSource& views, const cluster::Leadership& leadership, const map::Library& maps,
                     OwnPlace own_place, HighestNamed highest_named, MayHaveForked may_have_forked,
                     FitOverrides fit_overrides, Duration period, size_t least_segments_for_forecasts)
    : store_(store),
      bulletin_(bulletin),
      calendar_(calendar),
      views_(views),
      leadership_(leadership),
      maps_(maps),
      own_place_(std::move(own_place)),
      highest_named_(std::move(highest_named)),
      may_have_forked_(std::move(may_have_forked)),
      fit_overrides_(std::move(fit_overrides)),
      period_(period),
      least_segments_for_forecasts_(least_segments_for_forecasts),
      bridge_(maps),
      announcer_(loop, bulletin, calendar),
      switcher_(loop, calendar, views, maps, bridge_, fit_overrides_),
      closures_(loop, store, bulletin, calendar, leadership, period),
      orders_(std::make_unique<SealOrders>(loop, views, calendar, period)),
      scope_(loop) {
  scope_.every(timers::kHeartbeatPeriod, [this] { share_verdicts(); });
  scope_.spawn(run());
}

void Publisher::note_committed(const store::ManifestPtr& stored) {
  stored_term_ = std::max(stored_term_.load(), stored->term);
  announcer_.note_committed(stored);
}

void Publisher::add_to(cluster::pb::Report& report) const {
  report.set_stored_term(stored_term_);
  if (const SnapshotPtr newest = bulletin_.newest()) {
    const Instant now = scope_.now();
    Instant complete = now;
    for (const Freshness& region : newest->freshness)
      complete = std::min(complete, region.complete_as_of.value_or(now));
    report.set_behind_ms(to_ms(now - complete));
    report.set_is_resting(rested_at_.load() > now - timers::kHeartbeatPeriod);
    report.set_cluster_level(level_of(newest->manifest));
  }
  const std::lock_guard lock{verdicts_mutex_};
  report.mutable_slow_owners()->Add(verdicts_.begin(), verdicts_.end());
  report.set_week_awaited(week_awaited_);
}

void Publisher::share_verdicts() {
  const std::lock_guard lock{verdicts_mutex_};
  verdicts_ = orders_->verdicts();
  const SealOrders* const next = switcher_.orders();
  if (next != nullptr) std::ranges::move(next->verdicts(), std::back_inserter(verdicts_));
  week_awaited_ = next != nullptr ? next->week_awaited() : "";
}

net::Task<> Publisher::run() {
  while (true) {
    co_await scope_.sleep(timers::kLeaderTick);
    const std::optional<cluster::Mandate> mandate = leadership_.mandate();
    levels_.observe(*views_.view(), scope_.now());
    if (!mandate || views_.view()->empty()) {
      stand_down();
    } else if (is_round_due(*mandate)) {
      co_await publish_on_schedule(*mandate);
    } else if (scope_.now() - last_commit_ >= kLeastGap && closures_.take_early_round()) {
      pace_.note_news("a road is to be closed", scope_.now());
      co_await publish_on_schedule(*mandate);
    } else if (extras_left_ > 0 && scope_.now() - last_commit_ >= kLeastGap && is_extra_due()) {
      --extras_left_;
      co_await publish(*mandate, Kind::kExtra);  // If it fails, the seals go into the next round's.
    }
  }
}

void Publisher::stand_down() {
  orders_->reset();
  switcher_.release_orders();
  next_round_ = scope_.now();
  pace_.note_trouble("", scope_.now());
}

bool Publisher::is_round_due(const cluster::Mandate& mandate) {
  const Instant now = scope_.now();
  const SnapshotPtr newest = bulletin_.newest();
  pace_.aim_at(mandate.calm_period, period_);
  const std::string_view trouble = !newest                     ? "there has been none"
                                   : !orders_->are_calm()      ? "a region is changing hands, or lacks an override"
                                   : !calendar_.check_agreed() ? "the ingest nodes' clocks disagree"
                                                               : trouble_in(*newest);
  if (!trouble.empty()) pace_.note_trouble(trouble, now);
  if (now < next_round_) return false;
  if (pace_.rest() == 0s) return true;
  if (orders_->were_late() && now >= next_round_ + timers::seal_patience(period_ + pace_.rest()) - period_) {
    pace_.note_trouble("a seal is very late", now);
    return true;
  }
  if (now >= next_round_ + pace_.rest()) return true;
  const std::set<std::string> drained{newest->manifest.drained().begin(), newest->manifest.drained().end()};
  const std::string_view news =
      cluster::with_drains(drained, mandate.drains) != drained ? "a drain has begun or ended" : closures_.news();
  if (!news.empty()) {
    pace_.note_news(news, now);
    return true;
  }
  rested_at_ = now;
  return false;
}

// Owners that are only slow would be slower still with no rest. Their seals need not wait for its end, as an extra
// snapshot has only their regions staged.
bool Publisher::is_extra_due() const {
  return orders_->have_latecomers_arrived() || (pace_.rest() > 0s && orders_->were_late() && !orders_->are_late());
}

net::Task<> Publisher::publish_on_schedule(const cluster::Mandate& mandate) {
  const Instant started = scope_.now();
  const Result<> published = co_await publish(mandate, Kind::kRegular);
  next_round_ = published && !is_behind_ ? started + period_ - timers::kLeaderTick : scope_.now() + kRetryPause;
  if (!published || is_behind_) pace_.note_trouble(published ? "orders are waiting" : "a round failed", scope_.now());
  extras_left_ = published ? kMostExtras : 0;
  const std::string complaint = published ? "" : published.error().message;
  if (std::exchange(last_complaint_, complaint) != complaint && !published) spdlog::info("no snapshot: {}", complaint);
}

net::Task<Result<>> Publisher::publish(const cluster::Mandate& mandate, Kind kind) {
  const std::optional<size_t> own_place = own_place_();
  if (!own_place) co_return error(Code::kUnavailable, "this node is not a member of the store yet");
  const Named named = highest_named_();
  const Result<store::Accepted> accepted = co_await store_.accepted();
  if (!accepted) co_return error_of(accepted);
  if (accepted->newest_committed) note_committed(accepted->newest_committed);
  Result<Basis> basis = Basis::from(*accepted, maps_.initial());
  if (!basis) co_return error_of(basis);
  stored_term_ = std::max(stored_term_.load(), basis->last_term());
  if (note_manifests(*accepted)) {
    // The seals that this node has ordered may cover more than that leader's, and yet have older overrides.
    stand_down();
    pace_.note_trouble("the leader is new", scope_.now());
    if (kind == Kind::kExtra) co_return error(Code::kAborted, "another leader has published");
  }
  if (basis->last_term() > mandate.term) co_return error(Code::kAborted, "a leader with a later term has published");

  const SnapshotId highest = std::max(basis->last_id(), accepted->given_up);
  if (const SnapshotId needed = std::max(named.own, accepted->missing); needed > highest) {
    co_return error(Code::kUnavailable, "the store lacks snapshot {}", needed);
  }

  // The id is drawn first, so that a round that is paused from here on loses to any that began later.
  const std::optional<Calendar::Bounds> now = calendar_.bounds();
  if (!now) co_return error(Code::kUnavailable, "the other ingest nodes' clocks have yet to be read");
  calendar_.note_committed(basis->committed());
  const Result<Calendar::Now> time = calendar_.now();
  if (!time) co_return error_of(time);
  // Ids never come back from the future, so they follow no clock that a majority does not bear out.
  const int64_t unix_ms = calendar_.check_agreed() ? calendar_.unix_ms() : now->earliest_ms;
  const SnapshotId id = draw_id(*basis, *accepted, named.foreign, unix_ms, *own_place);
  const Round round{std::move(*basis), period_, bulletin_.newest(), blobs_lost_};
  levels_.recall(round.basis.committed(), scope_.now());
  pb::Manifest manifest = begin_manifest(round.basis, mandate, id);
  if (kind == Kind::kRegular) pace_.begin_round(manifest, scope_.now());
  note_provenance(accepted->era, unix_ms, manifest);
  if (level_of(manifest) >= kClusterTimeLevel)
    extend_timeline(time->moment, time->resumed, calendar_.senders_at(*time), *manifest.mutable_timeline());
  const pb::Manifest without_news = kind == Kind::kExtra ? manifest : pb::Manifest{};
  const Result<> entered = co_await enter_orders(round.basis, *now, manifest);
  if (!entered) co_return entered;
  if (level_of(manifest) < kClusterTimeLevel)
    undate_vendors(time->set_back > 0ms ? Stamp::max() : time->resumed, *manifest.mutable_overrides());
  if (kind == Kind::kRegular) co_return co_await seal_and_commit(round, manifest);
  if (!orders_->are_for(manifest.map()) || !switcher_.may_put_off(round.basis, manifest)) {
    co_return error(Code::kAborted, "the map is being switched");
  }
  // Once this snapshot lists an order, no look finds it to be news. Yet only a regular round has it sealed.
  if (!says_the_same(without_news, manifest)) pace_.note_news("an order came with the late seals", scope_.now());
  manifest.set_rest_ms(to_ms(pace_.rest()));
  co_return co_await commit_seals(round, manifest);
}

bool Publisher::note_manifests(const store::Accepted& accepted) {
  bool has_news = false;
  for (const store::ManifestPtr& manifest : accepted.furthest) has_news |= known_ids_.insert(manifest->id).second;
  if (const store::ManifestPtr& committed = accepted.newest_committed)
    has_news |= known_ids_.insert(committed->id).second;
  while (known_ids_.size() > kMostKnownIds) known_ids_.erase(known_ids_.begin());
  return has_news;
}

pb::Manifest Publisher::begin_manifest(const Basis& basis, const cluster::Mandate& mandate, SnapshotId id) const {
  pb::Manifest manifest = basis.committed();
  manifest.set_id(id);
  const auto last_level = basis.last_id() == 0 ? std::nullopt : std::optional{level_of(manifest)};
  manifest.set_version(manifest_version(levels_.next(last_level, scope_.now())));
  manifest.set_term(mandate.term);
  enter_drains(manifest, mandate);
  levels_.write(manifest, scope_.now());
  return manifest;
}

net::Task<Result<>> Publisher::enter_orders(const Basis& basis, Calendar::Bounds calendar, pb::Manifest& manifest) {
  pb::OverrideTable& overrides = *manifest.mutable_overrides();
  const Stamp began = stamp_from_ms(manifest.timeline().noted_stamp_ms());
  const Instant began_at = scope_.now();
  const Result<OrdersRead> read = co_await read_orders(basis, manifest);
  if (!read) co_return error_of(read);
  if (blobs_lost_) co_await drop_lost_overrides(store_, overrides);
  if (blobs_lost_) co_await drop_lost_void_names(store_, overrides);
  if (blobs_lost_) co_await cut_lost_blobs_from_weeks(store_, *manifest.mutable_maps());
  is_behind_ = read->more;
  overrides.clear_behind_since_stamp_ms();
  // The leader may have read all that its own copy of the logs has, and that copy lag.
  if (read->complete_as_of < scope_.now() - timers::kSnapshotPeriod) {
    std::optional<Stamp> complete;
    if (read->complete_as_of)
      complete = began - std::chrono::ceil<ClusterClock::duration>(began_at - *read->complete_as_of);
    note_unread_orders(complete, basis.committed(), period_, manifest);
    pace_.note_trouble("orders are waiting", scope_.now());
  }
  time_overrides(manifest, basis.committed().timeline(), calendar, began);
  const uint64_t settled = refused_versions_.settled(overrides.refused_through(), *read, scope_.now());
  if (may_have_forked_()) {
    const Result<> kept = co_await keep_void_names(store_, overrides, settled);
    if (!kept) co_return kept;
  } else {
    overrides.clear_void_names();
  }
  void_versions(overrides, settled);
  void_proposals(manifest, refused_tickets_.settled(manifest.maps().order().refused_through(), *read, scope_.now()));
  co_return co_await fit_overrides_(manifest);
}

// Gets at least as far as every accepted manifest, which the next must follow.
net::Task<Result<OrdersRead>> Publisher::read_orders(const Basis& basis, pb::Manifest& manifest) {
  const store::Coverage needed = basis.orders_at_least(manifest);
  for (const Instant started = scope_.now();;) {
    const Result<OrdersRead> read =
        co_await read_override_changes(scope_, store_, manifest, started + kOrdersTime, needed);
    if (!read || orders_covered(manifest).covers(basis.covered_anywhere())) co_return read;
    const bool is_enough = orders_covered(manifest).covers(needed);
    // A node that is alone knows that whatever it lacks is lost for good.
    const store::Coverage lost = calendar_.is_alone() ? basis.covered_anywhere() : basis.lost();
    if (is_enough && (read->more || orders_covered(manifest).covers(lost))) co_return read;
    // No majority holds the rest, as after a salvage.
    if (read->complete_as_of >= started) {
      basis.hand_orders_to(manifest);
      skip_orders(manifest, lost);
      co_return read;
    }
    if (scope_.now() > started + kOrdersPatience) co_return error(Code::kUnavailable, "cannot read the newest orders");
    co_await scope_.sleep(kReadPause);
  }
}

net::Task<Result<>> Publisher::seal_and_commit(const Round& round, const pb::Manifest& manifest) {
  // A new leader's term does not wait for owners that were reading from the old one. An extra snapshot takes their
  // seals.
  const SnapshotPtr last = bulletin_.newest();
  const bool takes_over = round.basis.last_term() < manifest.term() && last && last->as_of();
  const bool was_paused = pause_.is_on();
  pause_.begin_round(round, switcher_.is_nearly_done(manifest), scope_.now());
  if (pause_.is_on() && was_paused)
    spdlog::info("snapshot {} takes in no probes, so that the next map's seals can catch up", manifest.id());
  const auto sealing = orders_->order(round.seal_requests(manifest, next_map(manifest), bridge_),
                                      takes_over ? kFirstPatience : timers::seal_patience(period_), Haste::kPromised,
                                      pause_.is_on() ? Need::kCoverage : Need::kNewSeals);
  // The first snapshot of another map must cover every order that the last one's seals have passed.
  Result<Snapshot> switched = error(Code::kUnavailable, "orders are still being entered");
  if (orders_covered(manifest).covers(round.basis.covered_anywhere()) ||
      !switcher_.may_put_off(round.basis, manifest)) {
    switched = co_await switcher_.try_switch(round, manifest, sealing, pause_.is_on() && was_paused);
  }
  if (switched) {
    const Result<> committed = co_await commit(round, std::move(*switched));
    if (committed) orders_ = switcher_.release_orders();
    co_return committed;
  }
  if (!switcher_.may_put_off(round.basis, manifest)) co_return error_of(switched);
  co_await sealing;
  co_return co_await commit_seals(round, manifest);
}

net::Task<Result<>> Publisher::commit_seals(const Round& round, const pb::Manifest& manifest) {
  Result<Snapshot> snapshot = round.with_seals(manifest, *orders_);
  if (!snapshot) co_return error_of(snapshot);
  orders_->note_used();
  co_return co_await commit(round, std::move(*snapshot));
}

// A forecast's blobs may be among those that are lost, and its age cannot be told without an agreed time.
void Publisher::name_forecasts(Snapshot& snapshot) const {
  pb::Manifest& manifest = snapshot.manifest;
  const Result<map::Map> map = maps_.find(manifest.map());
  const Result<Calendar::Now> now = calendar_.now();
  // It is read second, so that a pause in between can only make a forecast count as older.
  const Instant instant = scope_.now();
  if (level_of(manifest) < kClusterTimeLevel || !map || map->segments().size() < least_segments_for_forecasts_ ||
      blobs_lost_ || !now || !calendar_.check_agreed()) {
    return manifest.clear_forecasts();
  }
  std::vector<std::optional<Stamp>> complete(manifest.seals_size());
  for (const RegionId region : snapshot.freshness.ids()) {
    if (const std::optional<Instant> then = snapshot.freshness[region].complete_as_of)
      complete[region.value] = now->moment.stamp - std::chrono::ceil<std::chrono::milliseconds>(instant - *then);
  }
  advance_forecasts(*map, manifest, now->moment.stamp, complete);
}

net::Task<Result<>> Publisher::commit(const Round& round, Snapshot snapshot) {
  note_lingering(round.basis.committed().overrides(), snapshot.manifest);
  if (blobs_lost_) forget_ended_speeds(*snapshot.manifest.mutable_overrides());
  name_forecasts(snapshot);
  store::Manifest stored = to_stored(snapshot.manifest);
  if (const SealOrders* next = switcher_.orders()) keep_probes_for(*next, stored);
  known_ids_.insert(stored.id);
  // One that was accepted during the round may name voters that this one lacks.
  stored.seen_below = round.basis.last_id() + 1;
  stored.built_in = round.basis.era();
  const Result<> committed = co_await store_.commit(std::move(stored));
  if (committed) {
    blobs_lost_.reset();
    last_commit_ = scope_.now();
    announcer_.announce(std::move(snapshot));
  } else if (committed.error().code == Code::kNotFound) {
    blobs_lost_ = scope_.now();
  }
  co_return committed;
}

}  // namespace kestrel::snapshot
