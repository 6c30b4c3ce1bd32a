#include "base/slabs.h"

#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <cstdlib>
#include <new>
#include <utility>
#include <vector>

#include "base/error.h"

// The memory is divided into *slabs*, each with blocks of one size, and a slab into *rows* of up to 64 blocks. A block
// that is not in use has exactly one bit: in its row, or in the hand of one thread. A row is on its size's stack just
// while it has a bit. Whoever gives it the first pushes it, and whoever pops it takes them all.
namespace kestrel {
namespace {

// Sizes go in steps of 16 bytes up to 128, and then in four steps to each doubling.
constexpr size_t class_for(size_t bytes) {
  const size_t shift = std::bit_width((bytes - 1) | 64) - 3;
  return 4 * (shift - 4) + ((bytes - 1) >> shift);
}
constexpr size_t bytes_of(size_t size_class) {
  return size_class < 4 ? 16 * (size_class + 1) : (size_class % 4 + 5) << (size_class / 4 + 3);
}

constexpr size_t kClasses = class_for(kMostSlabBlockBytes) + 1;
constexpr size_t kSlabBytes = size_t{64} << 10;
constexpr size_t kMostSlabs = (size_t{1} << 30) / kSlabBytes;
constexpr size_t kBlocksInRow = 64;
constexpr size_t kMostRowsInSlab = kSlabBytes / bytes_of(0) / kBlocksInRow;

// The first slab is never used, so 0 names no row.
using RowId = uint32_t;

struct Row {
  std::atomic<uint64_t> free;
  std::atomic<RowId> below;
};
constinit Row* all_rows = nullptr;

class alignas(64) RowStack {
 public:
  void push(RowId row) {
    uint64_t seen = top_;
    do {
      all_rows[row].below.store(static_cast<RowId>(seen), std::memory_order_relaxed);
    } while (!top_.compare_exchange_weak(seen, changed(seen, row)));
  }

  RowId pop() {
    uint64_t seen = top_;
    while (const auto row = static_cast<RowId>(seen)) {
      if (top_.compare_exchange_weak(seen, changed(seen, all_rows[row].below))) return row;
    }
    return 0;
  }

  // The top one comes first.
  std::vector<RowId> pop_all() {
    uint64_t seen = top_;
    while (!top_.compare_exchange_weak(seen, changed(seen, 0))) {
    }
    std::vector<RowId> popped;
    for (auto row = static_cast<RowId>(seen); row != 0; row = all_rows[row].below) popped.push_back(row);
    return popped;
  }

 private:
  static uint64_t changed(uint64_t top, RowId row) { return ((top >> 32) + 1) << 32 | row; }

  // The upper half counts changes, so that a pop notices if its row has left and come back meanwhile.
  std::atomic<uint64_t> top_;
};
constinit std::array<RowStack, kClasses> rows_with_room;
// Each has its first row here.
constinit RowStack released_slabs;

struct Slab {
  size_t blocks() const { return kSlabBytes / bytes_of(size_class); }
  size_t rows() const { return (blocks() + kBlocksInRow - 1) / kBlocksInRow; }
  uint64_t all_bits_of(RowId row) const {
    return ~uint64_t{0} >> (kBlocksInRow - std::min(kBlocksInRow, blocks() - row % kMostRowsInSlab * kBlocksInRow));
  }

  // Just over 2^32 divided by the size of its blocks, to divide by that with a multiplication.
  uint32_t inverse_size = 0;
  uint8_t size_class = 0;
  std::atomic<bool> was_used;
};
constinit std::array<Slab, kMostSlabs> all_slabs;

constinit std::atomic<size_t> next_new_slab = 1;

std::byte* start_of_slab(size_t slab) { return slabs::start + slab * kSlabBytes; }

// What a thread holds of one size. Blocks are mostly freed in the order in which they were taken, so it gathers those
// of a row before it gives them back.
struct Hand {
  uint64_t free = 0;
  std::byte* start = nullptr;
  uint32_t block_bytes = 0;
  RowId row = 0;
  uint64_t gathered = 0;
  RowId gathered_row = 0;
};
constinit thread_local std::array<Hand, kClasses> hands;

[[gnu::noinline]] void give_bits(size_t size_class, RowId row, uint64_t bits) {
  if (bits == 0) return;
  const uint64_t before = all_rows[row].free.fetch_or(bits);
  KESTREL_CHECK((before & bits) == 0);
  if (before == 0) rows_with_room[size_class].push(row);
}

// Returns 0 if there is none.
size_t take_empty_slab() {
  if (const RowId row = released_slabs.pop()) return row / kMostRowsInSlab;
  for (size_t slab = next_new_slab; slab < slabs::size / kSlabBytes;) {
    if (next_new_slab.compare_exchange_weak(slab, slab + 1))
      return mprotect(start_of_slab(slab), kSlabBytes, PROT_READ | PROT_WRITE) == 0 ? slab : 0;
  }
  return 0;
}

bool add_slab(size_t size_class) {
  const size_t number = take_empty_slab();
  if (number == 0) return false;
  Slab& slab = all_slabs[number];
  slab.inverse_size = (uint64_t{1} << 32) / bytes_of(size_class) + 1;
  slab.size_class = size_class;
  slab.was_used = true;
  const RowId first = number * kMostRowsInSlab;
  for (RowId row = first + slab.rows(); row-- > first;) give_bits(size_class, row, slab.all_bits_of(row));
  return true;
}

void* take_from(Hand& hand) {
  std::byte* const block = hand.start + size_t{hand.block_bytes} * std::countr_zero(hand.free);
  hand.free &= hand.free - 1;
  return block;
}

[[gnu::noinline]] void* take_from_next_row(size_t size_class) {
  Hand& hand = hands[size_class];
  if (hand.gathered != 0) {
    hand.row = hand.gathered_row;
    hand.free = std::exchange(hand.gathered, 0);
  } else {
    while ((hand.row = rows_with_room[size_class].pop()) == 0) {
      if (!add_slab(size_class)) return nullptr;
    }
    hand.free = all_rows[hand.row].free.exchange(0);
  }
  const size_t slab = hand.row / kMostRowsInSlab;
  // Writing it each time would take its line from the other cores.
  if (!all_slabs[slab].was_used) all_slabs[slab].was_used = true;
  hand.block_bytes = bytes_of(size_class);
  hand.start = start_of_slab(slab) + hand.row % kMostRowsInSlab * kBlocksInRow * hand.block_bytes;
  return take_from(hand);
}

// A row that is off its stack can only gain bits, so one that has all of them stays so.
std::vector<size_t> withdraw_idle_slabs(RowStack& stack) {
  std::vector<uint8_t> idle_rows(kMostSlabs);
  std::vector<size_t> idle;
  const std::vector<RowId> rows = stack.pop_all();
  for (const RowId row : rows) {
    const size_t number = row / kMostRowsInSlab;
    const Slab& slab = all_slabs[number];
    if (!slab.was_used && all_rows[row].free == slab.all_bits_of(row) && ++idle_rows[number] == slab.rows())
      idle.push_back(number);
  }
  for (auto row = rows.rbegin(); row != rows.rend(); ++row) {
    const size_t number = *row / kMostRowsInSlab;
    idle_rows[number] == all_slabs[number].rows() ? all_rows[*row].free.store(0) : stack.push(*row);
  }
  return idle;
}

}  // namespace

void open_slabs(size_t most_bytes) {
  KESTREL_CHECK(slabs::size == 0);
  // All of their addresses are taken at once, and count against any limit on those.
  constexpr size_t kAddressesOverSlabs = 32;
  rlimit addresses{};
  getrlimit(RLIMIT_AS, &addresses);
  const size_t bytes = std::min({most_bytes, kMostSlabs * kSlabBytes, addresses.rlim_cur / kAddressesOverSlabs});
  void* const start = mmap(nullptr, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  // Only the rows of slabs that are used take memory.
  all_rows = static_cast<Row*>(std::calloc(bytes / kSlabBytes * kMostRowsInSlab, sizeof(Row)));
  if (start == MAP_FAILED || all_rows == nullptr) throw std::bad_alloc{};
  slabs::start = static_cast<std::byte*>(start);
  slabs::size = bytes;
}

SlabUser::SlabUser() { slabs::most_block_bytes = slabs::size != 0 ? kMostSlabBlockBytes : 0; }

SlabUser::~SlabUser() {
  slabs::most_block_bytes = 0;
  for (size_t size_class = 0; size_class < kClasses; ++size_class) {
    const Hand hand = std::exchange(hands[size_class], {});
    give_bits(size_class, hand.row, hand.free);
    give_bits(size_class, hand.gathered_row, hand.gathered);
  }
}

void* slabs::take(size_t bytes) {
  const size_t size_class = class_for(bytes);
  return hands[size_class].free != 0 ? take_from(hands[size_class]) : take_from_next_row(size_class);
}

void slabs::give(size_t offset) {
  const Slab& slab = all_slabs[offset / kSlabBytes];
  const size_t size_class = slab.size_class, index = (offset % kSlabBytes * slab.inverse_size) >> 32;
  const RowId row = offset / kSlabBytes * kMostRowsInSlab + index / kBlocksInRow;
  const uint64_t bit = uint64_t{1} << index % kBlocksInRow;
  Hand& hand = hands[size_class];
  if (row == hand.row) {
    hand.free |= bit;
  } else if (row == hand.gathered_row) {
    hand.gathered |= bit;
  } else if (most_block_bytes != 0) {
    give_bits(size_class, std::exchange(hand.gathered_row, row), std::exchange(hand.gathered, bit));
  } else {
    give_bits(size_class, row, bit);
  }
}

void release_idle_slabs() {
  for (RowStack& stack : rows_with_room) {
    for (const size_t slab : withdraw_idle_slabs(stack)) {
      madvise(start_of_slab(slab), kSlabBytes, MADV_DONTNEED);
      released_slabs.push(slab * kMostRowsInSlab);
    }
  }
  for (size_t slab = 0; slab < next_new_slab; ++slab) all_slabs[slab].was_used = false;
}

}  // namespace kestrel
