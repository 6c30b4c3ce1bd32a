#include "store/replica/storage.h"

#include <algorithm>
#include <limits>

namespace kestrel::store {
namespace {

// A sync costs about the same whatever it holds, so under load they are spaced out. Pushes then slow down with them.
// Senders that wait for each reply get no more into a later one, so the spacing grows only with the batches in each.
constexpr Duration kLeastSyncInterval = 4ms;
constexpr Duration kSyncIntervalPerBatch = 1ms;
constexpr Duration kMostSyncInterval = 16ms;
// Beside so many bytes, the sync's own cost is small.
constexpr uint64_t kLargeWriteBytes = uint64_t{1} << 20;
constexpr Duration kHangsAfter = 10s;
// A sound disk must not stand still for an anchor that takes longer.
constexpr Duration kAnchorPatience = 200ms;
constexpr uint64_t kMaxUnsyncedStorageBytes = uint64_t{64} << 20;

Bytes share(std::string bytes) { return std::make_shared<const std::string>(std::move(bytes)); }

}  // namespace

std::string keys::make(char kind, std::initializer_list<uint64_t> numbers) {
  std::string key{kind};
  for (const uint64_t number : numbers) {
    for (int shift = 56; shift >= 0; shift -= 8) key.push_back(static_cast<char>(number >> shift));
  }
  return key;
}

uint64_t keys::number_in(std::string_view key, size_t index) {
  uint64_t number = 0;
  for (const char byte : key.substr(std::min(1 + 8 * index, key.size()), 8))
    number = number << 8 | static_cast<uint8_t>(byte);
  return number;
}

std::string keys::after_all(const std::string& prefix) { return prefix + std::string(32, '\xff'); }

Storage::Storage(net::Scope& scope, Disk& disk, std::function<void(const Error&)> on_failure)
    : scope_(scope), disk_(disk), on_failure_(std::move(on_failure)) {}

net::Task<Disk::Opened> Storage::open(bool afresh) {
  const net::Future<Disk::Opened> opening;
  disk_.open(afresh, deliver_to(opening));
  Disk::Opened opened = co_await opening;
  anchor_can_vouch_ = opened.anchor && !opened.anchor->shares_volume;

  const Rows sequence = co_await scan_all(keys::kSequence);
  if (!sequence.empty()) sequence_ = keys::number_in(sequence[0].value, 0);
  co_return opened;
}

net::Future<Storage::Rows> Storage::scan(std::string from, std::string until, size_t max_bytes) {
  net::Future<Rows> rows;
  disk_.scan(std::move(from), std::move(until), max_bytes, deliver_to(rows));
  return rows;
}

net::Future<Storage::Rows> Storage::scan_all(char kind) {
  return scan(keys::make(kind), keys::after_all(keys::make(kind)), std::numeric_limits<size_t>::max());
}

void Storage::fail(const Error& cause) {
  if (!std::exchange(failed_, true)) on_failure_(cause);
}

void Storage::put(std::string key, Bytes value) {
  next_.bytes += value->size();
  next_.advances_sequence = mark_.has_value();
  add({.key = std::move(key), .value = std::move(value)});
}

void Storage::put(std::string key, std::string value) { put(std::move(key), share(std::move(value))); }
void Storage::put_hint(std::string key, std::string value) {
  add({.key = std::move(key), .value = share(std::move(value))});
}
void Storage::erase(std::string from, std::string until) { add({.key = std::move(from), .until = std::move(until)}); }

void Storage::after_sync(Callback<void()> work) {
  if (failed_) return;
  if (!next_.changes.empty()) return next_.waiters.push_back(std::move(work));
  if (writing_) return writing_->waiters.push_back(std::move(work));
  work();
}

net::Future<std::monostate> Storage::synced() {
  net::Future<std::monostate> done;
  after_sync([done] { done.set({}); });
  return done;
}

net::Future<Result<>> Storage::sync_anchor() {
  net::Future<Result<>> synced;
  disk_.sync_anchor(scope_.guard([this, synced, began = scope_.now()](Result<> result) {
    is_anchor_prompt_ = scope_.now() - began < kAnchorPatience;
    synced.set(std::move(result));
  }));
  return synced;
}

bool Storage::is_congested() const { return next_.bytes + (writing_ ? writing_->bytes : 0) > kMaxUnsyncedStorageBytes; }

Duration Storage::busy_for() const { return writing_ ? scope_.now() - last_write_ : Duration{}; }

Duration Storage::usual_sync_time() const {
  auto times = sync_times_;
  std::ranges::sort(times);
  return times[times.size() / 2];
}

bool Storage::hangs() const { return !failed_ && busy_for() > kHangsAfter; }

void Storage::add(Disk::Change change) {
  if (next_.changes.empty() && !writing_) schedule_write();
  next_.changes.push_back(std::move(change));
}

void Storage::schedule_write() {
  scope_.after(last_write_ + sync_interval_ - scope_.now(), [this] { write_next(); });
}

void Storage::write_next() {
  if (failed_) return;
  last_write_ = scope_.now();
  writing_ = std::exchange(next_, {});
  std::vector<Disk::Change>& changes = writing_->changes;
  const auto is_batch = [](const Disk::Change& change) { return change.value && change.key[0] == keys::kEntry; };
  const int64_t batches = writing_->bytes < kLargeWriteBytes ? std::ranges::count_if(changes, is_batch) : 0;
  const Duration wanted = std::clamp(batches * kSyncIntervalPerBatch, kLeastSyncInterval, kMostSyncInterval);
  sync_interval_ += (wanted - sync_interval_) / 4;
  if (writing_->advances_sequence) {
    changes.push_back({keys::make(keys::kSequence), share(keys::make(keys::kSequence, {sequence_ + 1}))});
    mark_->sequence = sequence_ + 1;
  }
  disk_.write(std::move(changes), writing_->advances_sequence ? mark_ : std::nullopt,
              scope_.guard([this](const Result<>& result) { on_written(result); }));
}

void Storage::on_written(const Result<>& result) {
  if (!result) fail(result.error());
  if (failed_) return;
  sync_times_[syncs_++ % sync_times_.size()] = busy_for();
  sequence_ += writing_->advances_sequence;
  if (!writing_->advances_sequence || !anchor_can_vouch_ || !is_anchor_prompt_) return finish_write();
  // After a power cut, an anchor that lacks this write would vouch for a volume's snapshot that lacks it too.
  const auto finish = [this, sequence = sequence_](bool is_prompt) {
    if (failed_ || anchored_through_ >= sequence) return;
    anchored_through_ = sequence;
    is_anchor_prompt_ = is_prompt;
    finish_write();
  };
  const net::TimerId timer = scope_.after(kAnchorPatience, [finish] { finish(false); });
  disk_.sync_anchor(scope_.guard([this, finish, timer](const Result<>&) {
    scope_.cancel(timer);
    finish(true);
  }));
}

void Storage::finish_write() {
  // A waiter may add others, which must not pass the ones before them.
  for (size_t index = 0; index < writing_->waiters.size(); ++index) {
    const Callback<void()> waiter = std::move(writing_->waiters[index]);
    waiter();
  }
  writing_.reset();
  if (!next_.changes.empty()) schedule_write();
}

}  // namespace kestrel::store
