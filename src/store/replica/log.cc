#include "store/replica/log.h"

#include <algorithm>

#include "store/wire.h"

namespace kestrel::store {
namespace {

constexpr Duration kStretchTime = 250ms;
constexpr uint64_t kStretchBytes = uint64_t{8} << 20;
constexpr size_t kDiskPageBytes = size_t{4} << 20;

Position position_of(const EntryPtr& entry) { return entry->position(); }

}  // namespace

net::Task<> Log::load(std::string bounds, Position unneeded) {
  pb::LogBounds stored;
  bool whole = stored.ParseFromString(bounds);
  floor_ = wire::position_in(stored.floor());
  unchained_ = wire::position_in(stored.unchained());
  end_ = synced_end_ = uncached_ = wire::position_in(stored.end());
  if (whole && unneeded <= end_) trim(unneeded);

  Position last = floor_;
  while (whole && last < end_) {
    const std::vector<EntryPtr> entries = co_await read_disk(last, end_, kDiskPageBytes);
    whole = !entries.empty();
    for (const EntryPtr& entry : entries) {
      whole &= entry->previous() <= last || entry->position() <= unchained_;
      last = entry->position();
      tally(*entry);
    }
  }
  if (!whole) storage_.fail({Code::kDataLoss, fmt::format("the log of {:08x} has a gap", writer_.value)});
}

void Log::settle(Position position) {
  const Position held = std::min(position, last_up_to(position));
  if (held.epoch == position.epoch) settled_ = std::max(settled_, std::min(held, synced_end_));
}

void Log::append(std::span<const EntryPtr> entries) {
  if (entries.empty()) return;
  for (const EntryPtr& entry : entries) {
    KESTREL_CHECK(entry->position() > end_);
    const Position previous = entry->previous();
    if (previous < end_) {
      drop_orphans(last_up_to(previous));
      if (end_ < previous) break;
    }
    if (previous > end_ || previous.epoch != end_.epoch) unchained_ = entry->position();
    end_ = entry->position();
    storage_.put(key_of(end_), Bytes{entry, &entry->bytes()});
    cache_.push_back(entry);
    cache_bytes_ += entry->bytes().size();
    tally(*entry);
  }
  save_bounds();
}

void Log::trim(Position floor) {
  if (floor <= floor_) return;
  storage_.erase(key_of(floor_), keys::after(key_of(floor)));
  floor_ = floor;
  end_ = std::max(end_, floor);
  epoch_ends_.erase(epoch_ends_.begin(), epoch_ends_.lower_bound(floor.epoch));
  while (!stretches_.empty() && stretches_.front().last <= floor) stretches_.pop_front();
  save_bounds();
}

net::Task<Log::Page> Log::read(Position after, Position limit, size_t max_bytes) {
  KESTREL_CHECK(limit <= end_);
  Page page{.after = std::max(after, floor_)};
  if (page.after < uncached_) {
    limit = std::min(limit, uncached_);
    max_bytes = std::min(max_bytes, kDiskPageBytes);
    page.entries = co_await read_disk(page.after, limit, max_bytes);
    page.after = std::max(page.after, floor_);  // Entries may have been trimmed from under the scan.
  } else {
    page.entries = read_cache(page.after, limit, max_bytes);
  }
  size_t bytes = 0;
  for (const EntryPtr& entry : page.entries) bytes += entry->bytes().size();
  page.through = std::max(page.after, bytes >= max_bytes ? page.entries.back()->position() : limit);
  std::erase_if(page.entries, [&](const EntryPtr& entry) { return entry->position() <= page.after; });
  co_return page;
}

Position Log::pass_over(Position after, Position limit, const std::function<bool(const Stretch&)>& needs) const {
  if (after < floor_) return after;  // Only a read tells the reader that it has missed entries.
  auto stretch = std::ranges::upper_bound(stretches_, after, {}, &Stretch::last);
  for (; after < limit && stretch != stretches_.end() && !needs(*stretch); ++stretch)
    after = std::min(stretch->last, limit);
  return after;
}

void Log::shrink_cache(uint64_t max_bytes) {
  while (!cache_.empty()) {
    const Position oldest = cache_.front()->position();
    if (oldest > synced_end_ || (cache_bytes_ <= max_bytes && oldest > floor_)) return;
    uncached_ = std::max(uncached_, oldest);
    cache_bytes_ -= cache_.front()->bytes().size();
    cache_.pop_front();
  }
}

std::string Log::key_of(Position position) const {
  return keys::make(keys::kEntry, {writer_.value, position.epoch, position.index});
}

net::Task<std::vector<EntryPtr>> Log::read_disk(Position after, Position limit, size_t max_bytes) {
  std::vector<EntryPtr> entries;
  if (after >= limit) co_return entries;
  Storage::Rows rows = co_await storage_.scan(keys::after(key_of(after)), keys::after(key_of(limit)), max_bytes);
  for (Disk::Row& row : rows) {
    Result<Entry> entry = Entry::parse(std::move(row.value));
    if (!entry) {
      storage_.fail(entry.error());
      co_await storage_.synced();  // Which now never comes.
    }
    entries.push_back(std::make_shared<const Entry>(std::move(*entry)));
  }
  co_return entries;
}

std::vector<EntryPtr> Log::read_cache(Position after, Position limit, size_t max_bytes) const {
  std::vector<EntryPtr> entries;
  size_t bytes = 0;
  for (auto entry = std::ranges::upper_bound(cache_, after, {}, position_of);
       entry != cache_.end() && position_of(*entry) <= limit && bytes < max_bytes; ++entry) {
    bytes += entries.emplace_back(*entry)->bytes().size();
  }
  return entries;
}

Position Log::last_up_to(Position limit) const {
  const auto later = epoch_ends_.upper_bound(limit.epoch);
  if (later == epoch_ends_.begin()) return floor_;
  const auto [epoch, index] = *std::prev(later);
  return std::max(floor_, std::min(limit, {epoch, index}));
}

// The writer restarted without these entries, so they were never acknowledged or read.
void Log::drop_orphans(Position last_kept) {
  storage_.erase(keys::after(key_of(last_kept)), keys::after(key_of(end_)));
  while (!cache_.empty() && cache_.back()->position() > last_kept) {
    cache_bytes_ -= cache_.back()->bytes().size();
    cache_.pop_back();
  }
  epoch_ends_.erase(epoch_ends_.lower_bound(last_kept.epoch), epoch_ends_.end());
  epoch_ends_[last_kept.epoch] = last_kept.index;
  for (Stretch& stretch : stretches_) stretch.last = std::min(stretch.last, last_kept);
  for (Position* bound : {&end_, &synced_end_, &settled_, &uncached_}) *bound = std::min(*bound, last_kept);
  ++drops_;
}

void Log::tally(const Entry& entry) {
  epoch_ends_[entry.position().epoch] = entry.position().index;
  const Instant now = scope_.now();
  if (stretches_.empty() || now - stretches_.back().arrived > kStretchTime || stretches_.back().bytes > kStretchBytes ||
      stretches_.back().map != entry.map()) {
    stretches_.push_back({.arrived = now, .map = entry.map()});
  }
  Stretch& stretch = stretches_.back();
  stretch.last = entry.position();
  stretch.bytes += entry.bytes().size();
  for (size_t index = 0; index < entry.part_count(); ++index) {
    const Part part = entry.part(index);
    if (part.region.value >= stretch.region_bytes.size()) stretch.region_bytes.resize(part.region.value + 1);
    stretch.region_bytes[part.region] += part.bytes.size();
  }
}

void Log::save_bounds() {
  pb::LogBounds bounds;
  wire::save(floor_, *bounds.mutable_floor());
  wire::save(end_, *bounds.mutable_end());
  wire::save(unchained_, *bounds.mutable_unchained());
  storage_.put(keys::make(keys::kLogBounds, {writer_.value}), bounds.SerializeAsString());
  storage_.after_sync([this, end = end_, drops = drops_] {
    if (drops == drops_) synced_end_ = end;
  });
}

}  // namespace kestrel::store
