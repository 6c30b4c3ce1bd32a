#include "store/replica/logs.h"

#include <algorithm>
#include <ranges>

namespace kestrel::store {
namespace {

// Whether the writer's latest start goes on from the entry. Each cutoff names the last entry that a start has kept,
// and so the start before it. After a fork, such an entry takes the place of those that only the lost side had settled.
bool is_kept_by_writer(const Roster& roster, const Receipt& entry) {
  Cutoff cutoff = roster.cutoff(entry.writer);
  if (entry.position.epoch >= cutoff.epoch) return true;
  const std::vector<Cutoff> recent = roster.recent_cutoffs(entry.writer);
  for (const Cutoff& earlier : recent | std::views::reverse) {
    if (cutoff.last.epoch > entry.position.epoch && earlier.epoch == cutoff.last.epoch) cutoff = earlier;
  }
  return entry.position.epoch == cutoff.last.epoch && entry.position <= cutoff.last;
}

}  // namespace

net::Task<> Logs::load(Coverage unneeded) {
  const Storage::Rows rows = co_await storage_.scan_all(keys::kLogBounds);
  for (const Disk::Row& row : rows) {
    const MemberId writer{keys::number_in(row.key, 0)};
    co_await of(writer).load(row.value, roster_.forks().contains(writer) ? Position{} : unneeded.of(writer));
  }
}

Log& Logs::of(MemberId writer) { return logs_.try_emplace(writer, scope_, storage_, writer).first->second; }

Coverage Logs::synced_ends() const {
  Coverage ends;
  for (const auto& [writer, log] : logs_) ends.extend(Receipt{writer, log.synced_end()});
  return ends;
}

Coverage Logs::floors() const {
  Coverage floors;
  for (const auto& [writer, log] : logs_) floors.extend(Receipt{writer, log.floor()});
  return floors;
}

std::vector<Gap> Logs::gaps() const {
  std::vector<Gap> gaps{roster_.losses().begin(), roster_.losses().end()};
  for (const auto& [writer, log] : logs_) {
    for (const Cutoff& cutoff : roster_.recent_cutoffs(writer))
      gaps.push_back({{cutoff.epoch, 0}, cutoff.last, writer});
  }
  return gaps;
}

bool Logs::has_held_probes() const {
  return std::ranges::any_of(logs_, [](const auto& named) {
    const auto has_probes = [](const Log::Stretch& stretch) { return !stretch.region_bytes.empty(); };
    return named.second.floor() != Position{} || std::ranges::any_of(named.second.stretches(), has_probes);
  });
}

uint64_t Logs::bytes() const {
  uint64_t bytes = 0;
  for (const auto& [writer, log] : logs_) {
    for (const Log::Stretch& stretch : log.stretches()) bytes += stretch.bytes;
  }
  return bytes;
}

uint64_t Logs::highest_own_epoch() const {
  const MemberId self = roster_.self().id;
  return std::max(covered_anywhere_.of(self).epoch, logs_.contains(self) ? logs_.at(self).end().epoch : 0);
}

net::Task<pb::Page> Logs::page_for_peer(MemberId writer, Position after, size_t max_bytes) {
  Log& log = of(writer);
  const Log::Page read = co_await log.read(std::max(after, dispensable_.of(writer)), log.end(), max_bytes);
  pb::Page page;
  page.set_writer(writer.value);
  wire::save(read.after, *page.mutable_after());
  page.set_covered(read.after > after);
  for (const EntryPtr& entry : read.entries) page.add_entries(entry->bytes());
  co_return page;
}

void Logs::take(pb::Page& page) {
  const MemberId writer{page.writer()};
  if (storage_.is_congested() || is_frozen(writer)) return;
  Log& log = of(writer);
  if (const Position after = wire::position_in(page.after()); log.end() < after) {
    if (!page.covered()) return;
    log.trim(after);
  }
  std::vector<EntryPtr> fresh;
  for (std::string& bytes : *page.mutable_entries()) {
    Result<Entry> entry = Entry::parse(std::move(bytes));
    if (!entry || !has_room()) break;
    if (entry->position() <= (fresh.empty() ? log.end() : fresh.back()->position())) continue;
    // A page that was long on its way may hold orphans of an earlier start, which must not displace settled entries.
    if (entry->previous() < log.settled() && !is_kept_by_writer(roster_, {writer, entry->position()})) break;
    room_ -= std::min<uint64_t>(room_, entry->bytes().size());
    fresh.push_back(std::make_shared<const Entry>(std::move(*entry)));
  }
  log.append(fresh);
}

// Entries may take much of the reserve, as the snapshot that would cover them may need this node's vote. They stop a
// quarter of it short of where blobs then do, because only a new snapshot lets them be trimmed. On a disk that
// something else has filled, the logs may still hold a few, so that the node can start and take orders.
void Logs::note_free_bytes(uint64_t free_bytes) {
  const auto excess = [](uint64_t amount, uint64_t limit) { return amount - std::min(amount, limit); };
  const uint64_t few = std::min(budgets_.reserve_bytes / 32, free_bytes / 4);
  room_ = std::max(excess(free_bytes, budgets_.reserve_bytes / 8 * 3), excess(few, bytes()));
}

void Logs::cover(ManifestPtr committed) {
  covered_ = committed->covered_everywhere();
  dispensable_ = committed->dispensable();
  note_read(*committed);
  committed_ = std::move(committed);
}

void Logs::trim(bool short_of_space) {
  std::vector<std::pair<const Log::Stretch*, MemberId>> covered;
  for (const auto& [writer, log] : logs_) {
    for (const Log::Stretch& stretch : log.stretches()) {
      if (stretch.last <= covered_.of(writer)) covered.emplace_back(&stretch, writer);
    }
  }
  std::ranges::sort(covered, {}, [](const auto& entry) { return std::pair{entry.first->arrived, entry.first->last}; });

  Coverage floors;
  uint64_t kept_bytes = bytes();
  for (const auto& [stretch, writer] : covered) {
    const bool has_room = !short_of_space && kept_bytes <= budgets_.probe_bytes;
    if (has_room && scope_.now() - stretch->arrived <= budgets_.probe_time) break;
    if (stretch->last > dispensable_.of(writer) && scope_.now() - stretch->arrived <= kKeptForReplay) continue;
    floors.extend(Receipt{writer, stretch->last});
    kept_bytes -= stretch->bytes;
  }
  for (const Receipt& floor : floors.ends()) {
    if (!is_frozen(floor.writer)) of(floor.writer).trim(floor.position);
  }
}

void Logs::drop(const Coverage& covered) {
  for (auto& [writer, log] : logs_) {
    if (!roster_.forks().contains(writer)) log.trim(std::min(covered.of(writer), log.end()));
  }
}

void Logs::shrink_caches() {
  const auto is_active = [](const auto& named) { return !named.second.stretches().empty(); };
  const size_t active = std::max<size_t>(std::ranges::count_if(logs_, is_active), 1);
  for (auto& [writer, log] : logs_) log.shrink_cache(budgets_.cache_bytes / active);
}

IdVector<RegionId, Backlog> Logs::backlog() const {
  const Instant now = scope_.now();
  const auto coverage_of = [this](RegionId region) -> const Coverage& {
    return committed_ && committed_->coverage.ids().contains(region) ? committed_->coverage[region] : covered_;
  };
  IdVector<RegionId, Backlog> backlog;
  for (const auto& [writer, log] : logs_) {
    for (const Log::Stretch& stretch : log.stretches()) {
      const Position last = roster_.cut_off({writer, stretch.last});
      if (last <= covered_.of(writer) || stretch.map != committed_map()) continue;
      backlog.resize(std::max(backlog.size(), stretch.region_bytes.size()));
      for (const RegionId region : stretch.region_bytes.ids()) {
        if (stretch.region_bytes[region] == 0 || last <= coverage_of(region).of(writer)) continue;
        backlog[region].bytes += stretch.region_bytes[region];
        backlog[region].age = std::max(backlog[region].age, now - stretch.arrived);
      }
    }
  }
  return backlog;
}

uint64_t Logs::bytes_beyond(const Coverage& coverage, MapKey map, RegionId region) const {
  uint64_t bytes = 0;
  for (const auto& [writer, log] : logs_) {
    for (const Log::Stretch& stretch : log.stretches()) {
      if (stretch.last > coverage.of(writer) && stretch.map == map && stretch.region_bytes.ids().contains(region))
        bytes += stretch.region_bytes[region];
    }
  }
  return bytes;
}

uint64_t Logs::uncovered_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [writer, log] : logs_) {
    for (const Log::Stretch& stretch : log.stretches()) bytes += stretch.last > covered_.of(writer) ? stretch.bytes : 0;
  }
  return bytes;
}

// Until its cutoff, a start writes nothing that could displace an entry.
bool Logs::is_frozen(MemberId writer) const {
  const auto fork = roster_.forks().find(writer);
  return fork != roster_.forks().end() && roster_.cutoff(writer).epoch >= fork->second;
}

}  // namespace kestrel::store
