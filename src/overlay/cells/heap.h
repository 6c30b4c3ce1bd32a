// Memory in which snapshots share what has not changed between them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

namespace kestrel::overlay {

// One range of addresses, so that 32 bits lead from any piece of it to any other. It takes memory only as that is first
// written, and keeps what comes back: faulting in fresh pages would take as long as filling them. Safe to share between
// threads.
class Heap {
 public:
  // A heap can be only as large as a signed count of words can reach.
  static constexpr size_t kMostBytes = size_t{8} << 30;

  struct Full {};
  enum class Kind : uint8_t { kCosts, kLabels };
  // All of these amounts are in bytes.
  struct Use {
    uint64_t taken = 0;
    // Has been written, and is in no piece now.
    uint64_t idle = 0;
  };

  struct GiveBack {
    void operator()(std::byte* piece) const { heap->give_back(piece - heap->first_, bytes); }

    Heap* heap;
    size_t bytes;
  };
  // It must not outlive its heap.
  using Piece = std::unique_ptr<std::byte[], GiveBack>;

  explicit Heap(size_t bytes, Kind kind = Kind::kCosts);
  Heap(const Heap&) = delete;
  ~Heap();

  // These two are for all the heaps of the process.
  static Use use_by(Kind kind);
  // Call it just after a snapshot has been made. A heap that this did not touch keeps its pages for a few more calls,
  // as its own next snapshot needs them. Late regions come in a snapshot of their own, so regions may take turns.
  static void release_all_idle_pages();

  // How much of a heap a piece of this size takes.
  static size_t room_for(size_t bytes);

  // A piece starts on a cache line and is not cleared. The line after its last may be read. Throws Full.
  Piece take(size_t bytes);
  // Call it once for each snapshot. The system gets back the pages that have been unused for the last dozen.
  void release_idle_pages();

  // Whether at least half of it is free.
  bool is_roomy();

  std::byte* first() const { return first_; }

 private:
  void give_back(size_t offset, size_t bytes);
  bool awaits_snapshot();
  void age_idle_pages(uint8_t snapshots);
  void add_hole(size_t offset, size_t bytes);
  void remove_hole(size_t offset, size_t bytes);

  const Kind kind_;
  const size_t room_bytes_;
  const size_t bytes_;
  void* const mapping_;
  std::byte* const first_;

  std::mutex mutex_;
  // Sizes by offset, and both by size.
  std::map<size_t, size_t> holes_;
  std::set<std::pair<size_t, size_t>> holes_by_size_;
  size_t taken_bytes_ = 0;
  // Nothing beyond this has been handed out.
  size_t end_ = 0;
  // How often release_all_idle_pages() has been called since a piece was last taken.
  uint32_t untouched_for_ = 0;
  // This has one count for each huge page.
  std::vector<uint8_t> idle_snapshots_;
};

// The heap for the snapshots of one layout. Safe to share between threads.
class HeapSource {
 public:
  // A node usually holds two snapshots, and for a moment three. Other metrics share cells with them.
  static constexpr size_t kSnapshotsInAHeap = 8;

  // `snapshot_bytes` is the most room that one snapshot takes, and at most Heap::kMostBytes.
  explicit HeapSource(size_t snapshot_bytes, Heap::Kind kind = Heap::Kind::kCosts)
      : snapshot_bytes_(snapshot_bytes), kind_(kind) {}

  // Returns make(heap). If very many snapshots are alive and fill the heap, it starts again with a new one.
  auto with_room(const auto& make) {
    for (std::shared_ptr<Heap> heap;;) {
      heap = other_than(heap);
      heap->release_idle_pages();
      try {
        return make(heap);
      } catch (const Heap::Full&) {
        continue;
      }
    }
  }

  // The same for what must not crowd the snapshots out. It gets `near` if that has room to spare, and else a new heap.
  auto with_spare_room(std::shared_ptr<Heap> near, const auto& make) const {
    for (auto heap = near && near->is_roomy() ? std::move(near) : new_heap();; heap = new_heap()) {
      heap->release_idle_pages();
      try {
        return make(heap);
      } catch (const Heap::Full&) {
        continue;
      }
    }
  }

 private:
  std::shared_ptr<Heap> new_heap() const;
  std::shared_ptr<Heap> other_than(const std::shared_ptr<Heap>& full);

  const size_t snapshot_bytes_;
  const Heap::Kind kind_;
  std::mutex mutex_;
  std::shared_ptr<Heap> heap_;
};

}  // namespace kestrel::overlay
