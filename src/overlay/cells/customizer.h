#pragma once

#include <tbb/parallel_invoke.h>

#include <optional>

#include "base/hash.h"
#include "overlay/cells/cell_table.h"
#include "overlay/cells/weighing.h"

namespace kestrel::overlay {

// Tasks that a thread takes on while it waits end before the wait does, so one stack a thread serves them all.
inline Arena& thread_arena() {
  thread_local Arena arena;
  return arena;
}

template <typename T>
uint64_t hash_of(std::span<const T> values) {
  return hash64({reinterpret_cast<const char*>(values.data()), values.size_bytes()});
}

inline uint64_t hash_of(uint64_t first, uint64_t second) { return hash_of<uint64_t>(std::array{first, second}); }

struct SpeedSource {
  void weigh(uint32_t* out, SegmentId first, Run run) const {
    kernels::weigh(out, {&map.segment(first), run.size}, &speeds[run.first],
                   waits.empty() ? nullptr : &waits[run.first]);
  }
  uint64_t hash(Run run) const {
    return hash_of(hash_of(speeds.subspan(run.first, run.size)),
                   waits.empty() ? 0 : hash_of(waits.subspan(run.first, run.size)));
  }

  const map::Map& map;
  std::span<const map::Speed> speeds;
  std::span<const map::Wait> waits;
};

// Fills a subtree from its weights. A source gives those, and hashes what the weights of a run of segments follow from.
// Its indexes count from the `first` segment.
template <typename Source>
class Customizer {
 public:
  Customizer(uint32_t* words, SegmentId first, const map::Barriers* barriers, Source source)
      : words_(words), first_(first), source_(source), has_barriers_(barriers != nullptr) {}

  uint64_t hash(const Cell& cell) const {
    return source_.hash({cell.segments.first.value - first_.value, cell.segments.size()});
  }

  // For a unit whose earlier weights are in the words, and whose earlier matrices lie so many words from the new.
  Customizer after(std::optional<ptrdiff_t> words_to_earlier) const {
    Customizer copy = *this;
    copy.words_to_earlier_ = words_to_earlier;
    return copy;
  }

  // Returns the cell's entry-to-exit times, which lie in `arena`.
  kernels::Costs fill(const Cell& cell, Arena& arena) const {
    return cell.kind == Cell::kInner ? fill_inner(cell, arena) : fill_leaf(cell, arena);
  }

 private:
  // Fewer are not worth a task.
  static constexpr uint32_t kTaskSegments = 4096;
  static constexpr size_t kPrefetchBytes = 4096;

  kernels::Costs fill_inner(const Cell& cell, Arena& arena) const {
    const CellTable table{cell, arena};
    const auto add_child = [&](Side side, Arena& own) {
      const Arena::Mark mark = own.mark();
      table.add_child(side, fill(cell.child(side), own), own);
      own.rewind(mark);
    };
    if (cell.segments.size() > kTaskSegments) {
      tbb::parallel_invoke([&] { add_child(kRight, thread_arena()); }, [&] { add_child(kLeft, thread_arena()); });
    } else {
      for (const Side side : kSides) add_child(side, arena);
    }
    prefetch(words_ + cell.first_word, std::min(matrix_words(cell) * sizeof(uint32_t), kPrefetchBytes));
    table.close();
    table.store({&cell, words_}, arena);
    return table.entries_to_exits();
  }

  kernels::Costs fill_leaf(const Cell& cell, Arena& arena) const {
    const BasicCellCosts<uint32_t> leaf{&cell, words_};
    prefetch(leaf.matrices(), matrix_words(cell) * sizeof(uint32_t));
    prefetch(cell.forks + cell.fork_count, cell.fork_count * sizeof(Fork));  // About the next leaf's.
    // The kernel reads past the weights, where another thread may be writing the next leaf's.
    auto* const weights = arena.take<uint32_t>(cell.segments.size());
    if (!cell.segments.empty()) source_.weigh(weights, cell.segments.first, {cell.first_weight, cell.segments.size()});
    if (has_barriers_) {
      for (uint32_t& weight : std::span{weights, cell.segments.size()}) weight &= ~map::Weight::kClosedBit;
    }
    const bool is_unchanged = words_to_earlier_ && std::equal(weights, weights + cell.segments.size(), leaf.weights());
    const kernels::Costs earlier{leaf.matrices() + words_to_earlier_.value_or(0), cell.boundary[kExits]};
    if (is_unchanged) prefetch(earlier.first, matrix_words(cell) * sizeof(uint32_t));
    std::copy_n(weights, cell.segments.size(), leaf.weights());
    auto* const fork_ms = arena.take<kernels::ForkTimes>(cell.fork_count);
    kernels::time_forks(fork_ms, cell, weights);

    const size_t stride = whole_lines(cell.boundary[kExits]);
    const kernels::Scratch times{arena.take<uint32_t>(stride * (cell.vertices() + Fork::kWays)), stride};
    is_unchanged ? kernels::finish_leaf(times, cell, fork_ms, earlier) : kernels::settle_leaf(times, cell, fork_ms);
    kernels::copy(leaf.to_exits(), times, {cell.segments.size(), cell.boundary[kExits]});
    return times.from(cell.segments.size());
  }

  uint32_t* words_;
  SegmentId first_;
  Source source_;
  bool has_barriers_;
  std::optional<ptrdiff_t> words_to_earlier_;
};

}  // namespace kestrel::overlay
