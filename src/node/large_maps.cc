#include "node/large_maps.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <fstream>

#include "base/memory.h"
#include "base/remove_file.h"
#include "cluster/share.h"
#include "map/map_file.h"
#include "map/paging/pager.h"
#include "node/map_neighbours.h"

namespace kestrel::node {
namespace {

namespace fs = std::filesystem;

constexpr Duration kSharePeriod = 5s;
constexpr Duration kSweepPeriod = 5min;
constexpr Duration kReadBackPeriod = 250ms;
constexpr uint64_t kReadBackBytes = 32 << 20;
// In one such period.
constexpr int64_t kFewDiskFaults = 5;

// The kernel may then drop the pages at no cost to anyone. They come back from the file when they are read.
void leave_memory(const map::Map& map) {
  madvise(const_cast<char*>(map.file_bytes().data()), map.file_bytes().size(), MADV_DONTNEED);
}

// Its lease would refuse the remover, who does not wait. An ordinary reader waits until the lease has been given up.
std::error_code remove_parts(const fs::path& file) {
  std::ifstream{file}.close();
  return remove_file(file);
}

void hold_share(const map::Library& library, const cluster::pb::Share& share) {
  const Result<map::Map> map = library.find(share.map());
  if (map && map->pager() != nullptr) map->pager()->hold_only(*map, cluster::regions_in(share, map->regions().size()));
}

bool is_due(Instant& last, Duration period) {
  const Instant now = BootClock::now();
  if (now < last + period) return false;
  last = now;
  return true;
}

}  // namespace

LargeMaps::LargeMaps(fs::path folder, const LargeMapOptions& options)
    : folder_(std::move(folder)),
      whole_bytes_(options.whole_bytes),
      in_parts_(options.in_parts),
      unused_layouts_(options.unused_layouts),
      sources_(std::make_shared<PageSources>(options.ingest_urls, options.credentials)) {}

std::shared_ptr<const std::string> LargeMaps::index_bytes(const std::string& map_id) const {
  const std::scoped_lock lock{mutex_};
  return indexes_.contains(map_id) ? indexes_.at(map_id) : nullptr;
}

map::Map LargeMaps::open(map::pb::Index index) {
  const std::string id = index.map();
  keep_index(index);
  {
    const std::scoped_lock lock{mutex_};
    store_inodes_.erase(id);
  }
  const auto source = [sources = sources_, id](const map::PagedFile::Fetch& fetch) {
    return sources->fetch(id, fetch);
  };
  return map::Pager::open(std::move(index), better_store(id), source, folder_ / (id + ".parts"), unused_layouts_);
}

map::Map LargeMaps::open_from(const fs::path& whole_file) {
  const std::string id = map::read_map_id(whole_file);
  sources_->add_file(id, whole_file);
  std::optional<map::pb::Index> index = kept_index(id);
  if (!index) index = sources_->index(id);
  if (!index) {
    const TurnAmongNeighbours turn{folder_};
    index = kept_index(id);
    if (!index) index = map::index_of(map::Map::open(whole_file));
    keep_index(*index);
  }
  return open(std::move(*index));
}

std::optional<map::Map> LargeMaps::reopen(const std::string& map_id) {
  if (!in_parts_ || !fs::exists(folder_ / (map_id + ".index"))) return std::nullopt;
  std::optional<map::pb::Index> index = kept_index(map_id);
  if (!index || !is_large(index->file_bytes())) return std::nullopt;
  return open(std::move(*index));
}

void LargeMaps::note(const map::Map& map) {
  if (map.pager() != nullptr) return;
  std::ignore = remove_parts(folder_ / (map.id() + ".parts"));
  if (!is_large(map.file_bytes().size())) return;
  const std::optional<map::pb::Index> kept = kept_index(map.id());
  keep_index(kept ? *kept : map::index_of(map));
  leave_memory(map);
}

void LargeMaps::remove(const std::string& map_id) {
  remove_or_throw(folder_ / (map_id + ".index"));
  const fs::path parts = folder_ / (map_id + ".parts");
  if (const std::error_code failure = remove_parts(parts)) throw fs::filesystem_error{"cannot remove", parts, failure};
  const std::scoped_lock lock{mutex_};
  indexes_.erase(map_id);
  store_inodes_.erase(map_id);
}

std::optional<map::pb::Index> LargeMaps::kept_index(const std::string& map_id) const {
  const fs::path file = folder_ / (map_id + ".index");
  if (inode_of(file) == 0 && !share_with_neighbours(file)) return std::nullopt;
  std::ifstream in{file, std::ios::binary};
  Result<map::pb::Index> index = map::index_from_bytes(std::string{std::istreambuf_iterator{in}, {}}, map_id);
  return index ? std::optional{std::move(*index)} : std::nullopt;
}

// A node whose disk is full must still start.
void LargeMaps::keep_index(const map::pb::Index& index) {
  const auto bytes = std::make_shared<const std::string>(map::to_bytes(index));
  {
    const std::scoped_lock lock{mutex_};
    indexes_[index.map()] = bytes;
  }
  try {
    fs::create_directories(folder_);
    if (kept_index(index.map())) return;
    const DraftFile draft{folder_ / (index.map() + ".index")};
    if (!(std::ofstream{draft.path(), std::ios::binary} << *bytes).flush()) draft.fail_to_write();
    draft.put_in_place(DraftFile::kSynced);
  } catch (const std::runtime_error& problem) {
    spdlog::warn("the index of map {} is not kept: {}", index.map(), problem.what());
  }
}

std::shared_ptr<const map::PageStore> LargeMaps::better_store(const std::string& map_id) {
  const fs::path whole = folder_ / (map_id + ".map");
  const fs::path parts = folder_ / (map_id + ".parts");
  const bool has_whole = inode_of(whole) != 0 || share_with_neighbours(whole);
  if (has_whole) {
    std::ignore = remove_parts(parts);
  } else {
    share_with_neighbours(parts);
  }
  const fs::path& best = has_whole ? whole : parts;
  std::unique_lock lock{mutex_};
  if (store_inodes_.contains(map_id) && store_inodes_.at(map_id) == inode_of(best)) return nullptr;
  lock.unlock();  // A neighbour may have to give up its lease first.
  auto store = std::make_shared<map::PageStore>(best, has_whole ? map::PageStore::kWhole : map::PageStore::kPartial);
  lock.lock();
  store_inodes_[map_id] = inode_of(best);
  return store;
}

// While the held pages do not all fit, reading more of them would push out those that are in use.
bool LargeMaps::should_read_back(const map::Library& library) {
  if (!is_due(read_back_at_, kReadBackPeriod)) return false;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  if (usage.ru_majflt - std::exchange(disk_faults_, usage.ru_majflt) <= kFewDiskFaults) return false;
  const MemoryUse use = memory_use();
  const uint64_t held = status_of_maps(library).held_bytes;
  return held < use.available && held + use.allocated < use.limit;
}

void LargeMaps::tend(const map::Library& library, const cluster::Directory& directory) {
  if (!in_parts_) return;
  const cluster::ViewPtr view = directory.view();
  if (view->empty()) return hold_share(library, directory.last_share());
  sources_->set_view(view);
  const bool shares = is_due(shared_at_, kSharePeriod);
  const bool sweeps = is_due(swept_at_, kSweepPeriod);
  const bool reads_back = should_read_back(library);
  for (const std::string& id : library.ids()) {
    const Result<map::Map> map = library.find(id);
    map::Pager* const pager = map ? map->pager() : nullptr;
    if (pager == nullptr) continue;
    const MapKey key = key_of_map(id);
    pager->hold_only(*map, view->places(key) ? view->regions_of(directory.self_name(), key) : std::vector<RegionId>{});
    if (const auto store = shares ? better_store(id) : nullptr) pager->file().move_to(store);
    if (sweeps) pager->file().sweep();
    if (reads_back) pager->file().read_back(kReadBackBytes);
  }
}

map::PagedFile::Status status_of_maps(const map::Library& library) {
  map::PagedFile::Status all;
  for (const std::string& id : library.ids()) {
    const Result<map::Map> map = library.find(id);
    if (!map) continue;
    const map::PagedFile::Status one = map->pager() != nullptr
                                           ? map->pager()->file().status()
                                           : map::PagedFile::Status{.present_bytes = map->file_bytes().size()};
    all.present_bytes += one.present_bytes;
    all.unstored_bytes += one.unstored_bytes;
    all.held_bytes += one.held_bytes;
    all.faults += one.faults;
    if (all.problem.empty()) all.problem = one.problem;
  }
  return all;
}

}  // namespace kestrel::node
