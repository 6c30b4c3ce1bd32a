#include "snapshot/publisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "snapshot/format.h"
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
// Owners keep working through a change of publisher.
constexpr Duration kOwnersHold = 20s;
// The ingest nodes' calendars differ by less, unless most of them have stepped.
constexpr int64_t kCalendarSlackMs = 5'000;

std::optional<Instant> instant_of(int64_t then_unix_ms, int64_t unix_ms, Instant now) {
  if (then_unix_ms == 0 || then_unix_ms > unix_ms + kCalendarSlackMs) return std::nullopt;
  return now - std::chrono::milliseconds{std::max<int64_t>(0, unix_ms - then_unix_ms)};
}

// Until a region has been complete once since every node restarted, its fixes may be from before, and the calendar
// cannot date them: nothing shows how far it was set back meanwhile.
bool can_date_fixes(const Snapshot& earlier, const Snapshot& later, RegionId region) {
  const auto was_complete = [](const Freshness& freshness) { return freshness.complete_as_of.has_value(); };
  return earlier.manifest.map() == later.manifest.map() ? was_complete(earlier.freshness[region])
                                                        : std::ranges::all_of(earlier.freshness, was_complete);
}

}  // namespace

Publisher::Publisher(net::Loop& loop, store::Client& store, Bulletin& bulletin, const Peers& peers,
                     const cluster::ViewSource& views, PublisherOptions options)
    : store_(store),
      bulletin_(bulletin),
      peers_(peers),
      options_(std::move(options)),
      orders_(loop, views, peers, options_.period),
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
  const Duration usual_gap = options_.period + (is_lively(line.front()) ? seal_patience() : 0s);
  return scope_.now() > *last_progress_ + (last_id_ == 0 ? kTurn : usual_gap) + kTurn * ahead;
}

net::Task<> Publisher::run() {
  std::string last_complaint;
  while (true) {
    co_await scope_.sleep(kTick);
    const std::optional<size_t> number = own_number();
    if (!number) continue;
    if (!last_progress_) last_progress_ = scope_.now();
    if (!is_my_turn()) orders_.reset();
    if (!is_my_turn() || scope_.now() < next_round_) continue;

    const Instant started = scope_.now();
    const Result<> published = co_await publish(*number);
    next_round_ = published ? started + options_.period - kTick : scope_.now() + kRetryPause;
    const std::string complaint = published ? "" : published.error().message;
    if (std::exchange(last_complaint, complaint) != complaint && !published) spdlog::info("no snapshot: {}", complaint);
  }
}

net::Task<Result<>> Publisher::publish(size_t number) {
  const Result<store::Accepted> accepted = co_await store_.accepted();
  if (!accepted) co_return error_of(accepted);
  if (accepted->newest_committed) note_committed(accepted->newest_committed);
  if (!is_my_turn()) co_return error(Code::kAborted, "another node is publishing");
  const Result<Base> base = base_from(*accepted);
  if (!base) co_return error_of(base);

  // The id is drawn first, so that a round that is paused from here on loses to any that began later.
  Snapshot snapshot;
  snapshot.manifest = base->committed;
  snapshot.manifest.set_id(next_id(base->last_id, peers_.unix_ms(), number));
  pb::OverrideTable& overrides = *snapshot.manifest.mutable_overrides();
  if (blobs_lost_) co_await drop_lost_overrides(store_, overrides);
  const Result<> read = co_await read_override_changes(store_, snapshot.manifest);
  if (!read) co_return read;
  expire_overrides(overrides, peers_.unix_ms());

  std::vector<pb::SealRequest> requests = seal_requests(*base, overrides);
  co_await orders_.order(std::move(requests), seal_patience());
  if (const Result<> chosen = choose_seals(*base, snapshot); !chosen) co_return chosen;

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

Result<Publisher::Base> Publisher::base_from(const store::Accepted& accepted) const {
  Base base;
  base.at_least.resize(options_.region_count + 1);
  base.committed.set_version(kManifestVersion);
  base.committed.set_map(options_.map_id);
  for (size_t region = 0; region < options_.region_count; ++region) base.committed.add_seals();

  std::vector<store::ManifestPtr> known = accepted.furthest;
  if (accepted.newest_committed) known.push_back(accepted.newest_committed);
  for (const store::ManifestPtr& stored : known) {
    Result<pb::Manifest> manifest = from_stored(*stored);
    if (!manifest) return error_of(manifest);
    if (const Result<> same = check_map(*manifest, options_.map_id); !same) return error_of(same);
    base.last_id = std::max(base.last_id, stored->id);
    for (const RegionId region : base.at_least.ids()) base.at_least[region].extend(stored->coverage[region]);
    if (stored == accepted.newest_committed) base.committed = *manifest;
    base.further.push_back(std::move(*manifest));
  }
  return base;
}

std::vector<pb::SealRequest> Publisher::seal_requests(const Base& base, const pb::OverrideTable& overrides) const {
  std::vector<pb::SealRequest> requests;
  for (const pb::Seal& previous : base.committed.seals()) {
    const RegionId region{requests.size()};
    pb::SealRequest& request = requests.emplace_back();
    request.set_map(options_.map_id);
    request.set_region(region.value);
    *request.mutable_previous() = previous;
    base.at_least[region].save(*request.mutable_at_least());
    for (const uint64_t blob : overrides_for(overrides, region)) request.add_overrides(blob);
    request.set_unix_ms(peers_.unix_ms());
    request.set_rewrite(blobs_lost_.has_value());
    request.set_hold_ms(to_ms(options_.period + kOwnersHold));
  }
  return requests;
}

// A region with no new seal keeps the furthest that it has, and holds nobody up.
Result<> Publisher::choose_seals(const Base& base, Snapshot& snapshot) const {
  snapshot.freshness.resize(options_.region_count);
  for (const RegionId region : snapshot.freshness.ids()) {
    const int index = static_cast<int>(region.value);
    const store::Coverage& at_least = base.at_least[region];
    const auto goes_far_enough = [&](const pb::Manifest& earlier) {
      return store::Coverage{earlier.seals(index).coverage()}.covers(at_least);
    };
    // The committed manifest comes last, and only its blobs are sure to be there.
    const auto kept = std::find_if(base.further.rbegin(), base.further.rend(), goes_far_enough);
    const bool can_keep = kept != base.further.rend() && (!blobs_lost_ || kept->id() == base.committed.id());

    const std::optional<Offer> offer = orders_.best(region, at_least);
    if (offer && offer->ordered >= blobs_lost_) {
      *snapshot.manifest.mutable_seals(index) = offer->seal;
      snapshot.freshness[region].complete_as_of = offer->complete_as_of;
    } else if (can_keep) {
      *snapshot.manifest.mutable_seals(index) = kept->seals(index);
    } else {
      return error(Code::kUnavailable, "waiting for the regions' seals");
    }
  }
  return {};
}

void Publisher::announce(Snapshot snapshot) {
  snapshot.freshness.resize(snapshot.manifest.seals_size());
  const SnapshotPtr earlier = bulletin_.newest();
  for (const RegionId region : snapshot.freshness.ids()) {
    if (!earlier || !can_date_fixes(*earlier, snapshot, region)) continue;
    snapshot.freshness[region].fixes_as_of =
        instant_of(snapshot.seal(region).fixes_unix_ms(), peers_.unix_ms(), scope_.now());
  }
  bulletin_.post(std::move(snapshot));
}

}  // namespace kestrel::snapshot
