#include "snapshot/spreading/bulletin.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "snapshot/format.h"
#include "snapshot/methods.h"
#include "snapshot/overrides/overdue.h"

namespace kestrel::snapshot {
namespace {

constexpr Duration kHoldWatch = 1s;
// Also the most that one hop can add to an age.
constexpr Duration kWatchTimeout = 3s;
constexpr Duration kRetryPause = 200ms;
// How long other sources wait for the one that is asked for a manifest.
constexpr Duration kFetchPatience = 300ms;

// The instant of the same fixes is kept, so that their age does not waver with each snapshot's time on the wire. But
// a step of the calendar may have cast doubt on it since.
void keep_instant(std::optional<Instant> was, const Snapshot& earlier, Snapshot& later, RegionId region) {
  const Stamp fixes = stamp_from_ms(later.seal(region).fixes_stamp_ms());
  const auto earliest_in = [fixes](const Snapshot& one) {
    return timeline_of(one.manifest.timeline()).earliest(fixes);
  };
  if (was) later.freshness[region].fixes_as_of = *was - std::max(earliest_in(earlier) - earliest_in(later), 0ms);
}

void inherit_ages_on_one_map(const Snapshot& earlier, Snapshot& later) {
  for (const RegionId region : later.freshness.ids()) {
    const Freshness& was = earlier.freshness[region];
    Freshness& is = later.freshness[region];
    is.complete_as_of = std::max(is.complete_as_of, was.complete_as_of);
    const int64_t newer_by_ms = later.seal(region).fixes_stamp_ms() - earlier.seal(region).fixes_stamp_ms();
    if (newer_by_ms == 0 || (newer_by_ms > 0 && !is.fixes_as_of)) keep_instant(was.fixes_as_of, earlier, later, region);
  }
}

// Each region of a new map covers all that any region of the old one did.
void inherit_ages_across_maps(const Snapshot& earlier, Snapshot& later) {
  std::optional<Instant> complete_as_of;
  std::map<int64_t, std::optional<Instant>> fixes_as_of;
  for (const RegionId region : earlier.freshness.ids()) {
    complete_as_of = std::max(complete_as_of, earlier.freshness[region].complete_as_of);
    fixes_as_of.emplace(earlier.seal(region).fixes_stamp_ms(), earlier.freshness[region].fixes_as_of);
  }
  for (const RegionId region : later.freshness.ids()) {
    Freshness& is = later.freshness[region];
    is.complete_as_of = std::max(is.complete_as_of, complete_as_of);
    const auto same_fixes = fixes_as_of.find(later.seal(region).fixes_stamp_ms());
    if (same_fixes != fixes_as_of.end()) keep_instant(same_fixes->second, earlier, later, region);
  }
}

void inherit_ages(const Snapshot& earlier, Snapshot& later) {
  if (!later.calendar_offset_ms) later.calendar_offset_ms = earlier.calendar_offset_ms;
  const bool same_map = earlier.manifest.map() == later.manifest.map();
  same_map ? inherit_ages_on_one_map(earlier, later) : inherit_ages_across_maps(earlier, later);
}

}  // namespace

Bulletin::Bulletin(net::Loop& loop, std::function<std::vector<std::string>()> sources, size_t recent)
    : find_sources_(std::move(sources)), most_recent_(recent), scope_(loop) {
  scope_.every(1s, [this] { update_sources(); });
}

void Bulletin::serve(net::Router& router) {
  scope_.serve(router, kWatch, [this](const Watcher& watcher) {
    newest_id() > watcher.request().after() ? answer(watcher) : hold(watcher);
  });
}

SnapshotPtr Bulletin::newest() const {
  const std::lock_guard lock{mutex_};
  return recent_.empty() ? nullptr : recent_.back();
}

void Bulletin::on_newest(std::function<void(const SnapshotPtr&)> listener) {
  const std::lock_guard lock{mutex_};
  listeners_.push_back(std::move(listener));
}

SnapshotPtr Bulletin::recent(SnapshotId id) const {
  const auto found = std::ranges::find(recent_, id, &Snapshot::id);
  return found == recent_.end() ? nullptr : *found;
}

std::vector<SnapshotPtr> Bulletin::between(SnapshotId after, SnapshotId before) const {
  std::vector<SnapshotPtr> found;
  std::ranges::copy_if(recent_, std::back_inserter(found),
                       [&](const SnapshotPtr& one) { return one->id() > after && one->id() < before; });
  return found;
}

std::vector<std::string> Bulletin::sources(size_t turn, const std::vector<std::string>& near) const {
  std::vector<std::string> urls;
  urls.reserve(sources_.size());
  for (const auto& [url, source] : sources_) urls.push_back(url);
  const auto silent = std::ranges::stable_partition(
      urls, [this](const std::string& url) { return sources_.at(url).answered > scope_.now() - kHoldWatch * 3 / 2; });
  if (const size_t lively = urls.size() - silent.size()) {
    std::rotate(urls.begin(), urls.begin() + turn % lively, silent.begin());
  }
  std::stable_partition(urls.begin(), silent.begin(),
                        [&](const auto& url) { return std::ranges::count(near, url) > 0; });
  return urls;
}

void Bulletin::lend_ages(Snapshot& undated) const {
  const auto later = std::ranges::upper_bound(recent_, undated.id(), {}, &Snapshot::id);
  if (later == recent_.begin()) return;
  const Snapshot& known = **std::prev(later);
  if (std::ranges::none_of(known.freshness, &Freshness::clocks_disagree)) inherit_ages(known, undated);
}

void Bulletin::post(Snapshot snapshot) {
  if (snapshot.id() <= newest_id()) return;
  drop_wrapped_keys(snapshot.manifest);
  if (!recent_.empty()) inherit_ages(*recent_.back(), snapshot);
  snapshot.index_places();
  note_missed_closures(snapshot, recent_);
  const auto posted = std::make_shared<const Snapshot>(std::move(snapshot));

  std::unique_lock lock{mutex_};
  recent_.push_back(posted);
  if (recent_.size() > most_recent_) recent_.pop_front();
  const auto listeners = listeners_;
  lock.unlock();

  serialized_.clear();
  fetching_until_ = {};
  for (const auto& [number, watcher] : std::exchange(watchers_, {})) answer(watcher);
  for (const auto& listener : listeners) listener(posted);
}

void Bulletin::update_sources() {
  for (auto& [url, source] : sources_) source.wanted = false;
  for (const std::string& url : find_sources_()) {
    const auto [source, is_new] = sources_.try_emplace(url);
    source->second.wanted = true;
    if (is_new) scope_.spawn(watch(url));
  }
}

net::Task<> Bulletin::watch(std::string url) {
  Source& source = sources_.at(url);
  pb::NewsRequest request;
  while (source.wanted) {
    request.set_after(std::max(request.after(), newest_id()));
    const Instant sent = scope_.now();
    Result<pb::News> news = co_await scope_.call(url, kWatch, request, kWatchTimeout);
    source.answered = news ? std::optional{scope_.now()} : std::nullopt;
    request.set_only_id(true);
    if (!news) {
      co_await scope_.sleep(kRetryPause);
    } else if (!news->manifest().empty()) {
      request.set_after(take(url, std::move(*news), sent));
    } else if (news->id() != 0) {
      const bool fetches = co_await is_own_turn_to_fetch(news->id());
      request.set_only_id(!fetches);
    }
  }
  sources_.erase(url);
}

SnapshotId Bulletin::take(const std::string& url, pb::News news, Instant asked) {
  if (news.id() != 0 && news.id() <= newest_id()) return news.id();
  pb::SnapshotReply reply;
  if (reply.mutable_manifest()->ParseFromString(news.manifest())) reply.mutable_ages()->Swap(news.mutable_ages());
  reply.set_unix_ms(news.unix_ms());
  const SnapshotId id = std::max(news.id(), reply.manifest().id());
  Result<Snapshot> snapshot = from_reply(std::move(reply), asked);
  snapshot ? post(std::move(*snapshot)) : spdlog::warn("from {}: {}", url, snapshot.error().message);
  return id;
}

net::Task<bool> Bulletin::is_own_turn_to_fetch(SnapshotId id) {
  if (id > newest_id() && fetching_until_ > scope_.now()) co_await scope_.sleep(fetching_until_ - scope_.now());
  if (id > newest_id()) fetching_until_ = scope_.now() + kFetchPatience;
  co_return id > newest_id();
}

void Bulletin::hold(const Watcher& watcher) {
  watchers_.emplace(++watchers_seen_, watcher);
  scope_.after(kHoldWatch, [this, number = watchers_seen_] {
    if (const auto held = watchers_.extract(number)) answer(held.mapped());
  });
}

void Bulletin::answer(const Watcher& watcher) {
  pb::News news;
  if (newest_id() > watcher.request().after()) news.set_id(newest_id());
  if (news.id() != 0 && !watcher.request().only_id()) {
    if (serialized_.empty()) serialized_ = recent_.back()->manifest.SerializeAsString();
    news.set_manifest(serialized_);
    news.set_unix_ms(calendar_for_reply(*recent_.back(), watcher.exchange().arrived()));
    for (const Freshness& region : recent_.back()->freshness)
      *news.add_ages() = to_ages(region, watcher.exchange().arrived());
  }
  watcher.reply(news);
}

}  // namespace kestrel::snapshot
