#include "snapshot/publisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "snapshot/format.h"
#include "snapshot/map_history.h"
#include "snapshot/override_log.h"
#include "snapshot/overrides.h"

namespace kestrel::snapshot {
namespace {

constexpr Duration kTick = 50ms;
constexpr Duration kRetryPause = 250ms;
// Between one ingest node's stepping in and the next one's.
constexpr Duration kTurn = 1500ms;
// Time for the publisher's own announcement, which alone has the new ages.
constexpr Duration kAnnounceWithin = 1s;
// A region that has just become complete after a restart stays degraded until the next snapshot, so that comes early.
// But only once all have: query nodes cannot keep in step through a quick succession of snapshots.
constexpr Duration kDateAfter = 1s;
// Owners keep working through a change of publisher.
constexpr Duration kOwnersHold = 20s;
// The ingest nodes' calendars differ by less, unless most of them have stepped.
constexpr int64_t kCalendarSlackMs = 5'000;

std::optional<Instant> instant_of(int64_t then_unix_ms, int64_t unix_ms, Instant now) {
  if (then_unix_ms == 0 || then_unix_ms > unix_ms + kCalendarSlackMs) return std::nullopt;
  return now - std::chrono::milliseconds{std::max<int64_t>(0, unix_ms - then_unix_ms)};
}

bool was_complete(const Freshness& freshness) { return freshness.complete_as_of.has_value(); }

// Until a region has been complete once since every node restarted, its fixes may be from before, and the calendar
// cannot date them: nothing shows how far it was set back meanwhile.
bool can_date_fixes(const Snapshot& earlier, const Snapshot& later, RegionId region) {
  return earlier.manifest.map() == later.manifest.map() ? was_complete(earlier.freshness[region])
                                                        : std::ranges::all_of(earlier.freshness, was_complete);
}

}  // namespace

Publisher::Publisher(net::Loop& loop, store::StoreClient& store, Bulletin& bulletin, const IngestGroup& peers,
                     const cluster::ViewSource& views, const map::Library& maps, FitOverrides fit_overrides,
                     Duration period)
    : store_(store),
      bulletin_(bulletin),
      peers_(peers),
      views_(views),
      maps_(maps),
      fit_overrides_(std::move(fit_overrides)),
      period_(period),
      bridge_(maps),
      orders_(std::make_unique<SealOrders>(loop, views, peers, period)),
      scope_(loop) {
  bulletin_.on_newest(scope_.guard([this](const SnapshotPtr& snapshot) { note_progress(snapshot->id()); }));
  scope_.spawn(run());
}

void Publisher::note_committed(const store::ManifestPtr& stored) {
  note_progress(stored->id);
  scope_.after(kAnnounceWithin, [this, stored] {
    if (const SnapshotPtr newest = bulletin_.newest(); newest && newest->id() >= stored->id) return;
    if (Result<pb::Manifest> manifest = from_stored(*stored)) announce({.manifest = std::move(*manifest)});
  });
}

void Publisher::note_progress(SnapshotId id) {
  if (id <= last_id_) return;
  last_id_ = id;
  last_progress_ = scope_.now();
}

std::optional<size_t> Publisher::own_number() const {
  const std::vector<std::string> members = peers_.members();
  const auto found = std::ranges::find(members, peers_.self_url());
  return found == members.end() ? std::nullopt : std::optional<size_t>{found - members.begin()};
}

// The line starts at the last publisher, and leaves out nodes that do not answer.
bool Publisher::is_my_turn() const {
  std::vector<std::string> line = peers_.members();
  if (line.empty()) return false;
  std::ranges::rotate(line, line.begin() + publisher_of(last_id_) % line.size());
  if (line.front() == peers_.self_url()) return true;

  const std::vector<std::string> lively = peers_.lively();
  const auto is_lively = [&](const std::string& url) { return std::ranges::count(lively, url) != 0; };
  const int ahead = std::count_if(line.begin(), std::ranges::find(line, peers_.self_url()), is_lively);
  const Duration usual_gap = period_ + (is_lively(line.front()) ? seal_patience() : 0s);
  return scope_.now() > *last_progress_ + (last_id_ == 0 ? kTurn : usual_gap) + kTurn * ahead;
}

net::Task<> Publisher::run() {
  std::string last_complaint;
  while (true) {
    co_await scope_.sleep(kTick);
    const std::optional<size_t> number = own_number();
    if (!number) continue;
    if (!last_progress_) last_progress_ = scope_.now();
    if (!is_my_turn()) {
      orders_->reset();
      next_orders_ = nullptr;
    }
    if (!is_my_turn() || scope_.now() < next_round_) continue;

    const Instant started = scope_.now();
    const Result<> published = co_await publish(*number);
    next_round_ = published ? started + period_ - kTick : scope_.now() + kRetryPause;
    if (std::exchange(awaits_dating_, false)) next_round_ = std::min(next_round_, scope_.now() + kDateAfter);
    const std::string complaint = published ? "" : published.error().message;
    if (std::exchange(last_complaint, complaint) != complaint && !published) spdlog::info("no snapshot: {}", complaint);
  }
}

net::Task<Result<>> Publisher::publish(size_t number) {
  const Result<store::Accepted> accepted = co_await store_.accepted();
  if (!accepted) co_return error_of(accepted);
  if (accepted->newest_committed) note_committed(accepted->newest_committed);
  if (!is_my_turn()) co_return error(Code::kAborted, "another node is publishing");
  const Result<Basis> basis = Basis::from(*accepted, maps_.initial());
  if (!basis) co_return error_of(basis);

  // The id is drawn first, so that a round that is paused from here on loses to any that began later.
  pb::Manifest begun = basis->committed();
  begun.set_id(next_id(basis->last_id(), peers_.unix_ms(), number));
  const Result<pb::Manifest> manifest = co_await enter_orders(std::move(begun));
  if (!manifest) co_return error_of(manifest);

  const auto sealing = orders_->order(seal_requests(*basis, *manifest, next_map(*manifest)), seal_patience(),
                                      SealOrders::Haste::kPromised);
  Result<Snapshot> switched = co_await try_switch(*basis, *manifest);
  if (switched) {
    const Result<> committed = co_await commit(std::move(*switched));
    if (committed) orders_ = std::move(next_orders_);
    co_return committed;
  }
  if (!may_put_off_switch(*basis, *manifest)) co_return error_of(switched);
  co_await sealing;
  Result<Snapshot> snapshot = with_seals(*basis, *manifest, *orders_);
  if (!snapshot) co_return error_of(snapshot);
  co_return co_await commit(std::move(*snapshot));
}

net::Task<Result<pb::Manifest>> Publisher::enter_orders(pb::Manifest manifest) {
  pb::OverrideTable& overrides = *manifest.mutable_overrides();
  if (blobs_lost_) co_await drop_lost_overrides(store_, overrides);
  const Result<> read = co_await read_override_changes(store_, manifest);
  if (!read) co_return error_of(read);
  expire_overrides(overrides, peers_.unix_ms());
  const Result<> fitted = co_await fit_overrides_(manifest);
  if (!fitted) co_return error_of(fitted);
  co_return manifest;
}

// Keeps the next map's owners at work, and gives its first snapshot once everything is ready for that.
net::Task<Result<Snapshot>> Publisher::try_switch(const Basis& basis, const pb::Manifest& served) {
  const std::string next_id{next_map(served)};
  const cluster::ViewPtr view = views_.view();
  const bool is_accepted = basis.has_manifest_of(next_id);
  if (next_id.empty() || !(is_accepted || view->places(key_of_map(next_id)))) {
    next_orders_ = nullptr;
    co_return error(Code::kUnavailable, "no next map is placed");
  }
  Result<pb::Manifest> next = co_await next_manifest(served, is_accepted);
  if (!next) co_return error_of(next);
  std::vector<pb::SealRequest> requests = seal_requests(basis, *next, served.map());
  for (pb::SealRequest& request : requests) {
    if (const Result<> inherited = bridge_.inherit(served, request); !inherited) co_return error_of(inherited);
  }

  if (!next_orders_) next_orders_ = std::make_unique<SealOrders>(scope_.loop(), views_, peers_, period_);
  // Until then, waiting for these seals would only delay the served map's.
  const bool is_due = is_accepted || (view->is_ready_for(key_of_map(next_id)) && next_orders_->all_have_started());
  const auto sealing = next_orders_->order(std::move(requests), seal_patience() * 3 / 2,
                                           is_accepted ? SealOrders::Haste::kPromised : SealOrders::Haste::kCanWait);
  if (is_due) co_await sealing;
  if (!is_accepted && !(is_due && next_orders_->all_are_met())) {
    co_return error(Code::kUnavailable, "map {} is not ready", next_id);
  }
  co_return with_seals(basis, std::move(*next), *next_orders_);
}

// With blank seals. Fitting all the overrides at once can take long, so it is done only if there is no way back.
net::Task<Result<pb::Manifest>> Publisher::next_manifest(const pb::Manifest& served, bool is_accepted) {
  const Result<map::Map> map = maps_.find(next_map(served));
  if (!map) co_return error_of(map);
  if (!is_accepted && !are_all_fitted(served.overrides(), map->id())) {
    co_return error(Code::kUnavailable, "the overrides are being fitted to map {}", map->id());
  }
  pb::Manifest next = switched_to(served, map->id(), map->regions().size());
  const Result<> fitted = co_await fit_overrides_(next);
  if (!fitted) co_return error_of(fitted);
  co_return next;
}

bool Publisher::may_put_off_switch(const Basis& basis, const pb::Manifest& served) const {
  const std::string_view next_id = next_map(served);
  if (next_id.empty()) return true;
  // An earlier publisher may have committed it, and nodes that have heard so should not have to go back.
  if (maps_.find(next_id) && maps_.find(served.map())) return !basis.has_manifest_of(next_id);
  // This node cannot carry the traffic over. Most others can, and step in if it publishes nothing.
  return !views_.view()->is_ready_for(key_of_map(next_id));
}

std::vector<pb::SealRequest> Publisher::seal_requests(const Basis& basis, const pb::Manifest& manifest,
                                                      std::string_view other_map) {
  std::vector<pb::SealRequest> requests;
  for (const pb::Seal& previous : manifest.seals()) {
    const RegionId region{requests.size()};
    pb::SealRequest& request = requests.emplace_back();
    request.set_map(manifest.map());
    request.set_region(region.value);
    *request.mutable_previous() = previous;
    basis.at_least(manifest.map(), region).save(*request.mutable_at_least());
    for (const uint64_t blob : overrides_for(manifest.overrides(), region)) request.add_overrides(blob);
    request.set_unix_ms(peers_.unix_ms());
    request.set_rewrite(blobs_lost_.has_value());
    request.set_hold_ms(to_ms(period_ + kOwnersHold));
    *request.mutable_selection() = bridge_.selection(manifest, region);
    request.set_other_map(std::string{other_map});
  }
  return requests;
}

// A region with no new seal keeps the furthest that it has, and holds nobody up.
Result<Snapshot> Publisher::with_seals(const Basis& basis, pb::Manifest manifest, const SealOrders& orders) const {
  IdVector<RegionId, Freshness> freshness(manifest.seals_size());
  for (const RegionId region : freshness.ids()) {
    const int index = static_cast<int>(region.value);
    const std::optional<Offer> offer = orders.best(region, basis.at_least(manifest.map(), region));
    const pb::Manifest* kept = basis.far_enough(manifest.map(), region);
    // Only the committed manifest's blobs are sure to be there.
    const bool can_keep = kept != nullptr && (!blobs_lost_ || kept->id() == basis.committed().id());
    if (offer && offer->ordered >= blobs_lost_) {
      *manifest.mutable_seals(index) = offer->seal;
      freshness[region].complete_as_of = offer->complete_as_of;
    } else if (can_keep) {
      *manifest.mutable_seals(index) = kept->seals(index);
    } else {
      return error(Code::kUnavailable, "waiting for the regions' seals");
    }
  }
  return Snapshot{std::move(manifest), std::move(freshness)};
}

net::Task<Result<>> Publisher::commit(Snapshot snapshot) {
  store::Manifest stored = to_stored(snapshot.manifest);
  const Result<> committed = co_await store_.commit(std::move(stored));
  if (committed) {
    blobs_lost_.reset();
    announce(std::move(snapshot));
  } else if (committed.error().code == Code::kNotFound) {
    blobs_lost_ = scope_.now();
  }
  co_return committed;
}

void Publisher::announce(Snapshot snapshot) {
  snapshot.freshness.resize(snapshot.manifest.seals_size());
  const SnapshotPtr earlier = bulletin_.newest();
  for (const RegionId region : snapshot.freshness.ids()) {
    if (!earlier || !can_date_fixes(*earlier, snapshot, region)) {
      awaits_dating_ |= snapshot.freshness[region].complete_as_of && snapshot.seal(region).fixes_unix_ms() != 0;
      continue;
    }
    snapshot.freshness[region].fixes_as_of =
        instant_of(snapshot.seal(region).fixes_unix_ms(), peers_.unix_ms(), scope_.now());
  }
  awaits_dating_ &= std::ranges::all_of(snapshot.freshness, was_complete);
  bulletin_.post(std::move(snapshot));
}

}  // namespace kestrel::snapshot
