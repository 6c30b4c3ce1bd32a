#include "store/replica/forks.h"

#include <spdlog/spdlog.h>

namespace kestrel::store {
namespace {

constexpr uint64_t kPutBy = uint64_t{1} << 32;
constexpr size_t kForkPageBytes = size_t{2} << 20;
constexpr Duration kCheckPeriod = 50ms;
constexpr Duration kForkRetryPause = 500ms;
constexpr Duration kWarnFor = 1h;

net::Future<Result<Receipt>> outcome_of(const Forks::Append& append, Entry entry) {
  net::Future<Result<Receipt>> outcome;
  append(std::move(entry), [outcome](Result<Receipt> stored) { outcome.set(std::move(stored)); });
  return outcome;
}

// Gives all that the coverage has of each log, apart from the gaps that it has passed over.
pb::Missing stretches_read(const Coverage& covered, std::vector<Gap> gaps) {
  std::ranges::sort(gaps, {}, &Gap::after);
  pb::Missing read;
  for (const auto& [writer, end] : covered.ends()) {
    Position after;
    const auto add_through = [&, writer = writer](Position last) {
      if (after < last) wire::save(Gap{{last.epoch, last.index + 1}, after, writer}, *read.add_read_back());
    };
    for (const Gap& gap : gaps) {
      if (gap.writer != writer || gap.before > end) continue;
      add_through(gap.after);
      after = std::max(after, {gap.before.epoch, std::max<uint64_t>(gap.before.index, 1) - 1});
    }
    add_through(end);
  }
  return read;
}

}  // namespace

Forks::Forks(net::Scope& scope, Storage& storage, Roster& roster, Logs& logs, Catalog& catalog, Snapshots& snapshots,
             MissingSnapshots& missing)
    : scope_(scope),
      storage_(storage),
      roster_(roster),
      logs_(logs),
      catalog_(catalog),
      snapshots_(snapshots),
      missing_(missing) {
  roster_.on_fork = [this](MemberId member) { note(member); };
  catalog.on_fork = [this] {
    warn(
        "the newest snapshots have not built on this node's, as after a node went on from an old copy of its disk; "
        "this "
        "node gives again the orders that they lack");
    keep_newest_manifest();
  };
}

net::Task<> Forks::load() {
  const Storage::Rows rows = co_await storage_.scan_all(keys::kLeftBehind);
  for (const Disk::Row& row : rows) {
    if (pb::Manifest stored; stored.ParseFromString(row.value))
      left_behind_[stored.id()] = std::make_shared<const Manifest>(Manifest::from(stored));
  }
  const Storage::Rows stretches = co_await storage_.scan_all(keys::kReadByLeftBehind);
  for (const Disk::Row& row : stretches) {
    if (pb::Missing read; read.ParseFromString(row.value)) read_by_[keys::number_in(row.key, 0)] = read;
  }
  for (const auto& [writer, epoch] : roster_.forks()) scope_.spawn(put_by(writer));
}

void Forks::start(Append append) {
  scope_.spawn(append_again(std::move(append)));
  scope_.spawn(write_off_floors());
}

ManifestPtr Forks::next_to_rescue() const {
  for (const auto& [id, manifest] : left_behind_) {
    if (!settled_.contains(id)) return manifest;
  }
  return left_behind_.empty() ? nullptr : left_behind_.begin()->second;
}

void Forks::settle_left_behind(SnapshotId id, SnapshotId back_in, bool is_kept) {
  if (!left_behind_.contains(id)) return;
  if (settled_.insert(id).second) missing_.settle(*left_behind_.at(id), read_by_[id], back_in);
  if (is_kept) return;
  settled_.erase(id);
  left_behind_.erase(id);
  const std::string row = keys::make(keys::kLeftBehind, {id});
  storage_.erase(row, keys::after(row));
  // Release 0.10.0 kept one, under a key with no id.
  if (left_behind_.empty()) storage_.erase(keys::make(keys::kLeftBehind), row);
  read_by_.erase(id);
  const std::string stretches = keys::make(keys::kReadByLeftBehind, {id});
  storage_.erase(stretches, keys::after(stretches));
}

std::string Forks::warning() const { return scope_.now() - warned_ < kWarnFor ? warning_ : ""; }

// The header that tells of a fork comes before any manifest from after it.
void Forks::note(MemberId member) {
  const Members members = roster_.membership().everyone();
  const auto found = std::ranges::find(members, member, &Member::id);
  warn(
      fmt::format("{} went on from an old copy of its disk while this node was away; this node stores again the "
                  "orders and the newest batches that it lacked, and its log names any order that it cannot",
                  found == members.end() ? "an ingest node" : found->url));
  keep_newest_manifest();
  roster_.note_rescue({.writer = member, .epoch = roster_.forks().at(member), .successor = {roster_.self().id}});
  scope_.spawn(put_by(member));
}

void Forks::keep_newest_manifest() {
  logs_.uncover();
  const ManifestPtr newest = catalog_.newest(pb::STAGE_DECIDED);
  if (!newest || !left_behind_.emplace(newest->id, newest).second) return;
  pb::Manifest stored;
  newest->save(stored);
  storage_.put(keys::make(keys::kLeftBehind, {newest->id}), stored.SerializeAsString());
  read_by_[newest->id] = stretches_read(newest->covered_everywhere(), logs_.gaps());
  storage_.put(keys::make(keys::kReadByLeftBehind, {newest->id}), read_by_[newest->id].SerializeAsString());
}

void Forks::warn(std::string words) {
  spdlog::error("store: {}", words);
  if (warning().empty()) warning_ = std::move(words);
  warned_ = scope_.now();
}

net::Task<> Forks::put_by(MemberId writer) {
  const uint64_t epoch = roster_.forks().at(writer);
  while (roster_.cutoff(writer).epoch < epoch) co_await scope_.sleep(kCheckPeriod);
  const std::vector<Cutoff> cutoffs = roster_.recent_cutoffs(writer);
  Log& log = logs_.of(writer);
  const Cutoff cutoff = *std::ranges::lower_bound(cutoffs, epoch, {}, &Cutoff::epoch);
  roster_.note_loss({{cutoff.epoch, 0}, cutoff.last, writer});
  for (Position after = cutoff.last; after < log.end();) {
    const Log::Page page = co_await log.read(after, log.end(), kForkPageBytes);
    for (const EntryPtr& entry : page.entries) {
      if (entry->part_count() == 0) continue;
      const Position at = entry->position();
      storage_.put(keys::make(keys::kEntry, {kPutBy + writer.value, at.epoch, at.index}),
                   Bytes{entry, &entry->bytes()});
    }
    after = page.through;
    co_await storage_.synced();
  }
  pb::LogBounds bounds;
  wire::save(log.floor(), *bounds.mutable_floor());
  wire::save(log.end(), *bounds.mutable_end());
  storage_.put(keys::make(keys::kPutByBounds, {writer.value, epoch}), bounds.SerializeAsString());
  may_have_entries_ = true;
  roster_.forget_fork(writer);
}

// A batch that is stored twice does no harm, as a sender may repeat one too.
net::Task<> Forks::append_again(Append append) {
  const std::string first_key = keys::make(keys::kEntry, {kPutBy});
  const std::string end_key = keys::after_all(keys::make(keys::kEntry));
  while (true) {
    co_await scope_.sleep(kForkRetryPause);
    while (std::exchange(may_have_entries_, false)) {
      const Storage::Rows rows = co_await storage_.scan(first_key, end_key, kForkPageBytes);
      std::vector<net::Future<Result<Receipt>>> appending;
      for (const Disk::Row& row : rows) {
        Result<Entry> entry = Entry::parse(row.value);
        if (!entry) co_return storage_.fail(entry.error());
        appending.push_back(outcome_of(append, std::move(*entry)));
      }
      bool has_failed = false;
      for (size_t row = 0; row < rows.size(); ++row) {
        const Result<Receipt> stored = co_await appending[row];
        if (stored) storage_.erase(rows[row].key, keys::after(rows[row].key));
        has_failed |= !stored;
      }
      co_await storage_.synced();
      may_have_entries_ |= !rows.empty();
      if (has_failed) break;
    }
    const std::vector<Rescue> rescues = roster_.rescues();
    for (const Rescue& rescue : rescues) {
      if (may_have_entries_ || !roster_.forks().empty()) break;
      if (!rescue.is_finished && rescue.successor.writer == roster_.self().id) co_await finish_rescue(rescue, append);
    }
  }
}

// The entries that this copy had trimmed are back only if the snapshots went on from one that covered them. That shows
// once a snapshot has passed over the gap. If this node has lost its disk meanwhile, it vouches for nothing.
net::Task<> Forks::finish_rescue(Rescue rescue, Append append) {
  if (rescue.is_storing()) {
    const Result<Receipt> successor = co_await outcome_of(append, Entry{std::span<const Part>{}});
    if (!successor) co_return;
    rescue.successor = *successor;
    roster_.note_rescue(rescue);
  }
  const Receipt beyond_gap{rescue.writer, {rescue.epoch, 0}};
  if (!logs_.covered_anywhere().covers(beyond_gap)) co_return;
  const std::string key = keys::make(keys::kPutByBounds, {rescue.writer.value, rescue.epoch});
  const Storage::Rows rows = co_await storage_.scan(key, keys::after(key), kForkPageBytes);
  if (pb::LogBounds bounds; !rows.empty() && bounds.ParseFromString(rows[0].value)) {
    const Position floor = wire::position_in(bounds.floor());
    const ManifestPtr basis = catalog_.last_before(beyond_gap);
    if (!basis || basis->covered_everywhere().of(rescue.writer) < floor) rescue.after = floor;
    rescue.through = wire::position_in(bounds.end());
  }
  rescue.is_finished = true;
  roster_.note_rescue(rescue);
  storage_.erase(key, keys::after(key));
}

// A floor comes from a manifest that a majority knew to be committed. So if a majority now knows none that covers it,
// that manifest was lost, and this node is not merely behind. But a store that is stopped still waits for it.
net::Task<> Forks::write_off_floors() {
  while (true) {
    co_await scope_.sleep(kForkRetryPause);
    const Coverage floors = logs_.floors();
    Coverage explained = logs_.written_off();
    explained.extend(logs_.covered());
    if (explained.covers(floors)) continue;
    const Result<> learnt = co_await snapshots_.learn_newest();
    if (const ManifestPtr newest = catalog_.newest(pb::STAGE_DECIDED)) explained.extend(newest->covered_everywhere());
    if (!learnt || missing_.is_ahead() || explained.covers(floors)) continue;
    warn(
        "the newest snapshots lack batches that an earlier one had, as after a start from an old copy of a disk; "
        "snapshots go on without them");
    for (const auto& [writer, floor] : floors.ends()) {
      if (floor > explained.of(writer))
        roster_.note_loss({{floor.epoch, floor.index + 1}, explained.of(writer), writer});
    }
    // A snapshot that passes over the batches must find every node's status showing their loss.
    const Result<> told = co_await snapshots_.learn_newest();
    co_await scope_.sleep(kForkRetryPause);
    if (told) logs_.write_off(floors);
  }
}

}  // namespace kestrel::store
