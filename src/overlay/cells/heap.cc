#include "overlay/cells/heap.h"

#include <sys/mman.h>

#include <algorithm>
#include <new>
#include <utility>

#include "base/priority.h"
#include "overlay/cells/pages.h"

namespace kestrel::overlay {
namespace {

constexpr size_t kHugePage = size_t{2} << 20;
constexpr uint8_t kIdleSnapshots = 12;
// A round has up to two extra snapshots, and one may be staged again for other regions.
constexpr uint32_t kStillAfter = 4;

constexpr size_t round_up(size_t bytes, size_t unit) { return (bytes + unit - 1) / unit * unit; }

void* reserve(size_t bytes) {
  void* const memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc{};
  return memory;
}

std::byte* first_huge_page(void* memory) {
  const auto address = reinterpret_cast<uintptr_t>(memory);
  return static_cast<std::byte*>(memory) + (round_up(address, kHugePage) - address);
}

struct AllHeaps {
  std::mutex mutex;
  std::set<Heap*> heaps;
};

// It is never destroyed, as threads may still drop heaps when the process exits.
AllHeaps& all_heaps() {
  static AllHeaps& all = *new AllHeaps;
  return all;
}

}  // namespace

Heap::Heap(size_t bytes, Kind kind)
    : kind_(kind),
      room_bytes_(bytes),
      bytes_(round_up(bytes, kHugePage)),
      mapping_(reserve(bytes_ + kHugePage)),
      first_(first_huge_page(mapping_)),
      idle_snapshots_(bytes_ / kHugePage, kIdleSnapshots) {
  if (bytes >= HeapSource::kSnapshotsInAHeap * kHugePage) madvise(first_, bytes_, MADV_HUGEPAGE);
  add_hole(0, bytes);
  const std::scoped_lock lock{all_heaps().mutex};
  all_heaps().heaps.insert(this);
}

Heap::~Heap() {
  {
    const std::scoped_lock lock{all_heaps().mutex};
    all_heaps().heaps.erase(this);
  }
  munmap(mapping_, bytes_ + kHugePage);
}

Heap::Use Heap::use_by(Kind kind) {
  Use use;
  const std::scoped_lock lock{all_heaps().mutex};
  for (Heap* const heap : all_heaps().heaps) {
    if (heap->kind_ != kind) continue;
    const std::scoped_lock own_lock{heap->mutex_};
    const size_t pages = std::ranges::count_if(heap->idle_snapshots_, [](int idle) { return idle < kIdleSnapshots; });
    use.taken += heap->taken_bytes_;
    use.idle += std::min(pages * kHugePage, heap->end_) - heap->taken_bytes_;
  }
  return use;
}

void Heap::release_all_idle_pages() {
  const std::scoped_lock lock{all_heaps().mutex};
  for (Heap* const heap : all_heaps().heaps) {
    if (!heap->awaits_snapshot()) heap->age_idle_pages(kIdleSnapshots);
  }
}

bool Heap::awaits_snapshot() {
  const std::scoped_lock lock{mutex_};
  const uint32_t before = std::exchange(untouched_for_, std::min(untouched_for_ + 1, kStillAfter));
  return before > 0 && before < kStillAfter;
}

size_t Heap::room_for(size_t bytes) { return round_up(bytes, kCacheLine) + kCacheLine; }

// The smallest hole that fits is most often the one that the same piece of an earlier snapshot left.
Heap::Piece Heap::take(size_t bytes) {
  let_calls_in();  // Staging takes a piece for each unit and block.
  bytes = room_for(bytes);
  const std::scoped_lock lock{mutex_};
  const auto hole = holes_by_size_.lower_bound({bytes, 0});
  if (hole == holes_by_size_.end()) throw Full{};
  const auto [size, offset] = *hole;
  remove_hole(offset, size);
  if (size > bytes) add_hole(offset + bytes, size - bytes);
  for (size_t page = offset / kHugePage; page * kHugePage < offset + bytes; ++page) idle_snapshots_[page] = 0;
  taken_bytes_ += bytes;
  untouched_for_ = 0;
  end_ = std::max(end_, offset + bytes);
  return {first_ + offset, {this, bytes}};
}

void Heap::give_back(size_t offset, size_t bytes) {
  const std::scoped_lock lock{mutex_};
  taken_bytes_ -= bytes;
  if (const auto after = holes_.find(offset + bytes); after != holes_.end()) {
    bytes += after->second;
    remove_hole(after->first, after->second);
  }
  if (auto before = holes_.lower_bound(offset); before != holes_.begin()) {
    if (const auto [first, size] = *--before; first + size == offset) {
      remove_hole(first, size);
      offset = first;
      bytes += size;
    }
  }
  add_hole(offset, bytes);
}

void Heap::release_idle_pages() { age_idle_pages(1); }

void Heap::age_idle_pages(uint8_t snapshots) {
  const std::scoped_lock lock{mutex_};
  for (auto hole = holes_by_size_.lower_bound({kHugePage, 0}); hole != holes_by_size_.end(); ++hole) {
    const auto [size, offset] = *hole;
    for (size_t page = round_up(offset, kHugePage) / kHugePage; (page + 1) * kHugePage <= offset + size; ++page) {
      uint8_t& idle = idle_snapshots_[page];
      if (idle == kIdleSnapshots) continue;
      idle = std::min<int>(idle + snapshots, kIdleSnapshots);
      if (idle == kIdleSnapshots) madvise(first_ + page * kHugePage, kHugePage, MADV_DONTNEED);
    }
  }
}

bool Heap::is_roomy() {
  const std::scoped_lock lock{mutex_};
  size_t free_bytes = 0;
  for (const auto& [offset, bytes] : holes_) free_bytes += bytes;
  return 2 * free_bytes >= room_bytes_;
}

void Heap::add_hole(size_t offset, size_t bytes) {
  holes_.emplace(offset, bytes);
  holes_by_size_.emplace(bytes, offset);
}

void Heap::remove_hole(size_t offset, size_t bytes) {
  holes_.erase(offset);
  holes_by_size_.erase({bytes, offset});
}

std::shared_ptr<Heap> HeapSource::new_heap() const {
  return std::make_shared<Heap>(std::min(kSnapshotsInAHeap * snapshot_bytes_, Heap::kMostBytes), kind_);
}

std::shared_ptr<Heap> HeapSource::other_than(const std::shared_ptr<Heap>& full) {
  const std::scoped_lock lock{mutex_};
  if (heap_ == full) heap_ = new_heap();
  return heap_;
}

}  // namespace kestrel::overlay
