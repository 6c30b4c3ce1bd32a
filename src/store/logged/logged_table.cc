#include "store/logged/logged_table.h"

#include <algorithm>

#include "base/hash.h"

namespace kestrel::store::logged {
namespace {

constexpr const char* kFormatKey = "F";
constexpr const char* kCheckpointKey = "%";
constexpr std::string_view kFormat = "kestrel store 2";
constexpr std::string_view kFormatWithoutLog = "kestrel store 1";

constexpr uint64_t kReadAheadBytes = uint64_t{256} << 10;
// Small rows hold no positions, so they are purged only to keep their files few.
constexpr uint64_t kPurgeRowsEvery = 16;

Bytes share(std::string bytes) { return std::make_shared<const std::string>(std::move(bytes)); }

Result<LoggedTable::Rows> find_row(Medium& medium, const std::string& key) {
  return medium.scan_rows(key, key + '\0', 1);
}

// Of two rows with one key, the newer stays.
LoggedTable::Rows merge(LoggedTable::Rows newer, LoggedTable::Rows older, size_t max_bytes) {
  LoggedTable::Rows rows;
  std::set_union(std::move_iterator{newer.begin()}, std::move_iterator{newer.end()}, std::move_iterator{older.begin()},
                 std::move_iterator{older.end()}, std::back_inserter(rows),
                 [](const Disk::Row& a, const Disk::Row& b) { return a.key < b.key; });
  size_t count = 0;
  for (size_t bytes = 0; count < rows.size() && bytes < max_bytes; ++count) bytes += rows[count].value.size();
  rows.resize(count);
  return rows;
}

}  // namespace

Result<> LoggedTable::open() {
  return check_format()
      .and_then([this] { return look_for_old_bulk(); })
      .and_then([this] { return load_checkpoint(); })
      .and_then([this] { return replay(); })
      .and_then([this] { return checkpoint(); });
}

Result<> LoggedTable::write(const std::vector<Disk::Change>& changes) {
  const std::lock_guard lock{write_mutex_};
  if (!outcome_) return outcome_;
  Result<Record> record = append_record(medium_, end_, sequence_ + 1, changes);
  outcome_ = record ? medium_.sync(end_.segment) : error_of(record);
  if (outcome_) outcome_ = medium_.set_mark(record->sequence);
  if (outcome_) apply(*record);
  return outcome_;
}

Result<LoggedTable::Rows> LoggedTable::scan(const std::string& from, const std::string& until, size_t max_bytes) {
  if (!is_bulk(from)) return scan_rows(from, until, max_bytes);
  Result<Rows> old = has_old_bulk_ ? scan_rows(from, until, max_bytes) : Rows{};
  if (!old) return old;
  return scan_log(from, until, max_bytes).map([&](Rows rows) {
    return merge(std::move(rows), std::move(*old), max_bytes);
  });
}

void LoggedTable::purge() {
  const std::lock_guard lock{rows_mutex_};
  if (const std::lock_guard memory{memory_mutex_}; !std::exchange(has_news_, false)) return;
  if (!note_outcome(checkpoint()) || (purges_++ % kPurgeRowsEvery != 0 && !has_old_bulk_)) return;
  medium_.purge_rows();
  std::ignore = note_outcome(look_for_old_bulk());
}

// The first checkpoint changes the name, so no release that would overlook the log runs on a table that has one.
Result<> LoggedTable::check_format() {
  const Result<Rows> rows = find_row(medium_, kFormatKey);
  if (!rows) return error_of(rows);
  const std::string_view format = rows->empty() ? kFormat : rows->front().value;
  if (format != kFormat && format != kFormatWithoutLog) {
    return error(Code::kFailedPrecondition,
                 "the data is in the format '{}' and this program reads '{}'; run the version that wrote it", format,
                 kFormat);
  }
  unsaved_rows_[kFormatKey] = share(std::string{kFormat});
  return {};
}

Result<> LoggedTable::load_checkpoint() {
  const Result<Rows> rows = find_row(medium_, kCheckpointKey);
  if (!rows) return error_of(rows);
  has_checkpoint_ = !rows->empty();
  if (!has_checkpoint_) return {};
  pb::Checkpoint stored;
  if (!stored.ParseFromString(rows->front().value)) return error(Code::kDataLoss, "the log's checkpoint is malformed");
  end_ = {stored.salt(), stored.segment()};
  sequence_ = stored.sequence();
  lost_writes_ = stored.lost_writes();
  times_copied_ = stored.times_copied();

  const Result<Rows> indexes = medium_.scan_rows(BulkIndex::kFirstKey, BulkIndex::kEndKey, SIZE_MAX);
  if (!indexes) return error_of(indexes);
  for (const Disk::Row& index : *indexes) {
    if (Result<> loaded = index_.load(index); !loaded) return loaded;
  }
  return look_for_copies(stored.place());
}

// A checkpoint's segment is removed only after a later checkpoint, so old files bring it back as a new file.
Result<> LoggedTable::look_for_copies(uint64_t stored_place) {
  const Result<uint64_t> place = medium_.place_of(end_.segment);
  if (!place && place.error().code != Code::kDataLoss) return error_of(place);
  if (place && stored_place != 0 && *place != stored_place) ++times_copied_;
  return {};
}

Result<> LoggedTable::replay() {
  const Result<std::vector<SegmentNumber>> segments = medium_.segments();
  if (!segments) return error_of(segments);
  const SegmentNumber first = end_.segment;
  bool is_whole = !has_checkpoint_ || std::ranges::count(*segments, first) > 0;
  for (const SegmentNumber segment : *segments) {
    if (segment < first) continue;
    const Result<bool> follows = replay(segment);
    if (!follows) return error_of(follows);
    is_whole &= *follows;
  }
  if (!is_whole || sequence_ < medium_.mark() || medium_.has_lost_rows()) lost_writes_ = true;
  return {};
}

Result<bool> LoggedTable::replay(SegmentNumber segment) {
  // The last process may have ended between a write and its sync.
  const Result<std::string> bytes =
      medium_.sync(segment).and_then([&] { return medium_.read(segment, 0, UINT64_MAX); });
  if (!bytes) return error_of(bytes);
  if (!has_checkpoint_ && !bytes->empty()) return error(Code::kDataLoss, "the log's checkpoint is missing");
  end_.segment = segment;
  end_.offset = 0;
  while (std::optional<Record> record = parse_record(*bytes, end_)) {
    if (record->sequence != sequence_ + 1) return false;
    apply(*record);
  }
  return true;
}

void LoggedTable::apply(Record& record) {
  sequence_ = record.sequence;
  end_.offset = record.end;
  lost_writes_ = false;
  const std::lock_guard lock{memory_mutex_};
  has_news_ = true;
  for (pb::Change& change : *record.changes.mutable_changes()) {
    const std::string& key = change.key();
    if (change.has_hash()) {
      index_.put(end_.segment, std::move(change));
    } else if (change.has_value()) {
      unsaved_rows_[key] = share(std::move(*change.mutable_value()));
    } else {
      index_.erase(key, change.until());
      unsaved_rows_.erase(unsaved_rows_.lower_bound(key), unsaved_rows_.lower_bound(change.until()));
      if (!is_bulk(key) || has_old_bulk_) unsaved_erasures_.push_back({.key = key, .until = change.until()});
    }
  }
}

Result<> LoggedTable::checkpoint() {
  const SegmentNumber next = end_.segment + 1;
  const Result<uint64_t> place = medium_.create(next).and_then([&] { return medium_.place_of(next); });
  if (!place) return error_of(place);
  std::vector<Disk::Change> changes;
  {
    const std::scoped_lock lock{write_mutex_, memory_mutex_};
    if (!outcome_) return outcome_;
    end_.segment = next;
    end_.offset = 0;
    changes = take_unsaved();
    index_.save(changes);
    pb::Checkpoint stored;
    stored.set_salt(end_.salt);
    stored.set_sequence(sequence_);
    stored.set_segment(next);
    stored.set_lost_writes(lost_writes_);
    stored.set_place(*place);
    stored.set_times_copied(times_copied_);
    changes.push_back({kCheckpointKey, share(stored.SerializeAsString())});
  }
  return medium_.write_rows(changes).and_then([&] { return remove_segments_before(next); });
}

Result<> LoggedTable::remove_segments_before(SegmentNumber first_replayed) {
  Result<std::vector<SegmentNumber>> segments = medium_.segments();
  if (!segments) return error_of(segments);
  {
    // A scan that began before its rows were erased must end first.
    const std::scoped_lock lock{read_mutex_, memory_mutex_};
    std::erase_if(*segments, [&](SegmentNumber segment) { return segment >= first_replayed || index_.needs(segment); });
  }
  for (const SegmentNumber segment : *segments) medium_.remove(segment);
  return {};
}

std::vector<Disk::Change> LoggedTable::take_unsaved() {
  std::vector<Disk::Change> changes = std::exchange(unsaved_erasures_, {});
  for (auto& [key, value] : std::exchange(unsaved_rows_, {})) changes.push_back({key, std::move(value)});
  return changes;
}

Result<> LoggedTable::look_for_old_bulk() {
  return medium_.scan_rows({Disk::kBulkPrefix}, {Disk::kBulkPrefix + 1}, 1).map([this](const Rows& rows) {
    has_old_bulk_ = !rows.empty();
  });
}

Result<> LoggedTable::note_outcome(Result<> outcome) {
  if (outcome) return outcome;
  const std::lock_guard lock{write_mutex_};
  return outcome_ = std::move(outcome);
}

// The rows may get ahead of the checkpoint, since replaying the log over them leads to the same end.
Result<LoggedTable::Rows> LoggedTable::scan_rows(const std::string& from, const std::string& until, size_t max_bytes) {
  const std::lock_guard lock{rows_mutex_};
  std::unique_lock memory{memory_mutex_};
  const std::vector<Disk::Change> changes = take_unsaved();
  memory.unlock();
  const Result<> saved = changes.empty() ? Result<>{} : note_outcome(medium_.write_rows(changes));
  return saved.and_then([&] { return medium_.scan_rows(from, until, max_bytes); });
}

Result<LoggedTable::Rows> LoggedTable::scan_log(const std::string& from, const std::string& until, size_t max_bytes) {
  const std::shared_lock lock{read_mutex_};
  std::unique_lock memory{memory_mutex_};
  const std::vector<BulkIndex::Found> found = index_.find(from, until, max_bytes);
  memory.unlock();

  Rows rows;
  Place start;
  std::string bytes;
  for (const auto& [segment, row] : found) {
    if (segment != start.segment || row.offset() < start.offset ||
        row.offset() + row.size() > start.offset + bytes.size()) {
      start = {.segment = segment, .offset = row.offset()};
      Result<std::string> read = medium_.read(segment, row.offset(), row.size() + kReadAheadBytes);
      if (!read) return error_of(read);
      bytes = std::move(*read);
    }
    rows.push_back({row.key(), bytes.substr(row.offset() - start.offset, row.size())});
    if (hash64(rows.back().value) != row.hash())
      return error(Code::kDataLoss, "segment {} of the log is damaged at byte {}", segment, row.offset());
  }
  return rows;
}

}  // namespace kestrel::store::logged
