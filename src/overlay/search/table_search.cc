#include "overlay/search/table_search.h"

#include <boost/container/static_vector.hpp>
#include <numeric>

#include "base/priority.h"
#include "overlay/cells/scratch_times.h"
#include "overlay/search/joint_climb.h"
#include "overlay/search/joint_lengths.h"
#include "overlay/search/region_set.h"

namespace kestrel::overlay {
namespace {

using Sum = JointLengths::Sum;

constexpr Sum kUnknown = ~Sum{0};
// The climbs of so many ends are planned and loaded together, and still fit the cache when they run.
constexpr size_t kLoadedEnds = 12;
constexpr uint32_t kLoadedSegments = 1 << 14;
constexpr size_t kRowsAhead = 2;

// Some sources and targets in one inner cell, whose targets all have times for the same part of the cut.
struct TableBlock {
  Members sources;
  Members targets;
  Run cut;
  // The runs of targets whose columns are consecutive. Cell order makes them few.
  std::vector<Run> runs;
  // A row for each source: to the cut, and to the targets.
  kernels::Scratch to_cut;
  kernels::Scratch to_targets;
  // If paths are traced: a row for each target, with the lengths from the cut that are known so far.
  Rows<Sum> lengths_from_cut;
};

// Until the search ends, the matrix's columns are in cell order, and each length is two Sums, up to the cut and from
// it.
class TableSearch {
 public:
  TableSearch(const Costs& costs, size_t columns, Arena& arena, Odometer& odometer, Matrix& matrix)
      : costs_(costs), columns_(columns), arena_(arena), odometer_(odometer), matrix_(matrix) {}

  void run(std::span<const End> sources, std::span<const End> targets) {
    const std::vector<uint32_t> rows = in_cell_order(sources), columns = in_cell_order(targets);
    climb(plan(sources, rows, kExits), plan(targets, columns, kEntries), false);

    tracing_ = true;
    odometer_.reset(costs_.map(), &costs_, with_lengths());
    // Later cells overwrite earlier ones, so a tie goes to the last in postorder, as in a search for one pair.
    for (const auto& [from, to] : useful_cells_) trace_paths(from, to);
    lengths_.measure();
    for (uint64_t& length : matrix_.lengths_cm)
      length = lengths_.length_cm(length >> 32) + lengths_.length_cm(static_cast<Sum>(length));
    add_regions(matrix_.regions, odometer_.regions());

    restore_columns(matrix_.times_ms, columns);
    restore_columns(matrix_.lengths_cm, columns);
  }

 private:
  bool with_lengths() const { return !matrix_.lengths_cm.empty(); }
  size_t pair_of(Member source, Member target) const { return source.line * columns_ + target.line; }

  std::vector<uint32_t> in_cell_order(std::span<const End> ends) const {
    std::vector<uint32_t> order(ends.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, [&](uint32_t i) {
      if (ends[i].label != nullptr) return stand_in(costs_, *ends[i].label).segment;
      return ends[i].positions.empty() ? SegmentId{} : ends[i].positions.front().segment;
    });
    return order;
  }

  template <typename T>
  void restore_columns(std::vector<T>& all, std::span<const uint32_t> order) const {
    std::vector<T> sorted(columns_);
    for (T* row = all.data(); row != all.data() + all.size(); row += columns_) {
      std::copy_n(row, columns_, sorted.begin());
      for (size_t j = 0; j < order.size(); ++j) row[order[j]] = sorted[j];
    }
  }

  Members plan(std::span<const End> ends, std::span<const uint32_t> order, Boundary by) {
    size_t count = 0;
    Member* const members = arena_.take<Member>(ends.size());
    for (uint32_t i = 0; i < ends.size(); ++i) {
      Step* const step = last_step(costs_, root_of(*costs_.top), ends[order[i]], by, arena_);
      // A label at the root is of the only region, and no path leaves that.
      if (step == nullptr || (step->label != nullptr && step->cell->kind == Cell::kRegion)) continue;
      members[count++] = {step, by == kExits ? order[i] : i};
    }
    return {members, count};
  }

  // Lays out the next steps below some members, or all if the members are few. Returns whether it laid out all.
  bool plan_below(Members sources, Members targets) {
    const bool are_few = sources.size() + targets.size() <= kLoadedEnds;
    boost::container::static_vector<Step*, kLoadedEnds> steps;
    for (const Members members : {sources, targets}) {
      for (const Member member : members)
        are_few ? steps.push_back(member.step) : plan_children(costs_, *member.step, arena_);
    }
    plan_climbs(costs_, {steps.data(), steps.size()}, kLoadedSegments, arena_);
    return are_few;
  }

  // The members whose step `pick` maps to a step, with that step.
  Members select(Members all, const auto& pick) {
    Member* const members = arena_.take<Member>(all.size());
    size_t count = 0;
    for (const Member member : all) {
      if (Step* step = pick(*member.step)) members[count++] = {step, member.line};
    }
    return {members, count};
  }

  // Takes the members of one cell. Labels are left out of the cells below it, since they meet nothing there.
  void climb(Members sources, Members targets, bool is_planned) {
    if (sources.empty() && targets.empty()) return;
    if (!is_planned) is_planned = plan_below(sources, targets);
    if ((sources.empty() ? targets : sources).front().step->cell->kind == Cell::kInner) {
      for (const Side side : kSides) {
        const auto child = [this, side](Step& step) -> Step* {
          Step* const below = step.children[side];
          if (below == nullptr || below->label == nullptr || below->cell->kind != Cell::kRegion) return below;
          below->gather(arena_);
          return nullptr;
        };
        climb(select(sources, child), select(targets, child), is_planned);
      }
    }
    if (sources.size() + targets.size() > 1) let_calls_in();
    take_steps(sources, arena_);
    take_steps(targets, arena_);
    if (!sources.empty() && !targets.empty() && meet(sources, targets)) useful_cells_.emplace_back(sources, targets);
  }

  // Returns whether any pair may have its path here.
  bool meet(Members sources, Members targets) {
    if (sources.front().step->cell->kind == Cell::kLeaf) {
      for_each_leaf_path(sources, targets, [this](size_t pair, const LeafPath& path, const Step&) {
        matrix_.times_ms[pair] = std::min(matrix_.times_ms[pair], path.time);
      });
      return true;
    }
    bool is_useful = false;
    for_each_run(sources, targets,
                 [&](const TableBlock& block, size_t row, Run run) { is_useful |= lower(block, row, run); });
    return is_useful;
  }

  bool lower(const TableBlock& block, size_t row, Run run) {
    uint32_t* const best = &matrix_.times_ms[pair_of(block.sources[row], block.targets[run.first])];
    return kernels::lower(best, block.to_targets[row] + run.first, run.size);
  }

  void trace_paths(Members sources, Members targets) {
    const Cell& cell = *sources.front().step->cell.cell;
    if (!with_lengths() && !holds_unlisted_region(cell)) return;
    if (cell.kind == Cell::kLeaf) {
      return for_each_leaf_path(sources, targets, [this](size_t pair, const LeafPath& path, const Step& target) {
        if (path.time != matrix_.times_ms[pair] || path.time == kNoPath) return;
        matrix_.lengths_cm[pair] = lengths_.new_sum(odometer_.length_of(path, target));
      });
    }
    for_each_run(sources, targets, [this](const TableBlock& block, size_t row, Run run) {
      if (run.first == 0) lengths_to_cut_.assign(block.cut.size, kUnknown);
      if (!lower(block, row, run)) return;
      for (uint32_t column = run.first; column < run.end(); ++column) trace_path(block, row, column);
    });
  }

  void trace_path(const TableBlock& block, size_t row, size_t column) {
    const size_t pair = pair_of(block.sources[row], block.targets[column]);
    const uint32_t time = block.to_targets[row][column];
    if (time != matrix_.times_ms[pair] || time == kNoPath) return;

    const Step &source = *block.sources[row].step, &target = *block.targets[column].step;
    const uint32_t place = kernels::find_sum(block.to_cut[row], target.inner + block.cut.first, block.cut.size, time);
    Sum &to_cut = lengths_to_cut_[place], &from_cut = block.lengths_from_cut[column][place];
    if (to_cut == kUnknown) {
      const Summit summit = summit_at(source, target, block.cut.first + place, block.to_cut[row][place]);
      to_cut = follow(summit.source, summit.crossing);
    }
    if (from_cut == kUnknown) from_cut = follow(reach_of_child(target, block.cut.first + place));
    if (with_lengths()) matrix_.lengths_cm[pair] = uint64_t{to_cut} << 32 | from_cut;
  }

  // Without lengths, it only notes the regions that the parts pass through.
  Sum follow(const auto&... parts) {
    if (!with_lengths()) {
      (odometer_.length_of(parts), ...);
      return JointLengths::kZero;
    }
    const Sum sum = lengths_.new_sum();
    (lengths_.add(sum, parts), ...);
    return sum;
  }

  bool holds_unlisted_region(const Cell& cell) const {
    if (cell.region.valid()) return !std::ranges::binary_search(matrix_.regions, cell.region);
    return holds_unlisted_region(cell.child(kLeft)) || holds_unlisted_region(cell.child(kRight));
  }

  void for_each_leaf_path(Members sources, Members targets, const auto& use) const {
    for (const Member source : sources) {
      for (const Member target : targets) {
        use(pair_of(source, target), path_in_leaf(source.step->positions, *target.step), *target.step);
      }
    }
  }

  // Finds every pair's time by way of the cut, and calls `use` with each block, row and run.
  void for_each_run(Members sources, Members targets, const auto& use) {
    const Arena::Mark mark = arena_.mark();
    for (const std::pair<bool, bool>& sides : {std::pair{true, false}, {false, true}, {true, true}}) {
      const Members alike = select(targets, [&](Step& step) {
        return std::pair{step.children[kLeft] != nullptr, step.children[kRight] != nullptr} == sides ? &step : nullptr;
      });
      if (!alike.empty()) multiply_blocks(sources, alike, use);
      arena_.rewind(mark);
    }
  }

  void multiply_blocks(Members sources, Members targets, const auto& use) {
    TableBlock block = block_for(batch_from(sources, 0).size(), targets);
    const kernels::Scratch from_cut = take_blank_rows(block.cut.size, targets.size(), arena_);
    const std::span rows{arena_.take<const uint32_t*>(targets.size()), targets.size()};
    for (size_t j = 0; j < targets.size(); ++j) rows[j] = targets[j].step->inner + block.cut.first;
    kernels::transpose(from_cut, rows, block.cut.size);
    for (size_t first = 0; first < sources.size(); first += kBatchMembers) {
      block.sources = batch_from(sources, first);
      const kernels::Shape shape(block.sources.size(), targets.size());
      for (const kernels::Scratch out : {block.to_cut, block.to_targets}) {
        kernels::fill_no_path(out.first, shape.rows * out.stride);
      }
      close_cuts(block.to_cut, block.sources, block.cut, arena_);
      kernels::multiply(block.to_targets, block.to_cut, from_cut, shape, block.cut.size);
      for (size_t i = 0; i < shape.rows; ++i) {
        if (i + kRowsAhead < shape.rows) {
          prefetch_exactly(&matrix_.times_ms[pair_of(block.sources[i + kRowsAhead], targets.front())],
                           targets.size() * sizeof(uint32_t));
        }
        for (const Run run : block.runs) use(block, i, run);
      }
    }
  }

  TableBlock block_for(size_t rows, Members targets) {
    TableBlock block{.targets = targets, .cut = targets.front().step->cut_part()};
    block.to_cut = take_blank_rows(rows, block.cut.size, arena_);
    block.to_targets = take_blank_rows(rows, targets.size(), arena_);
    for (uint32_t j = 0; j < targets.size(); ++j) {
      if (j == 0 || targets[j].line != targets[j - 1].line + 1) block.runs.push_back({j, 0});
      ++block.runs.back().size;
    }
    if (tracing_) {
      block.lengths_from_cut = {arena_.take<Sum>(targets.size() * block.cut.size), block.cut.size};
      std::fill_n(block.lengths_from_cut.first, targets.size() * block.cut.size, kUnknown);
    }
    return block;
  }

  const Costs& costs_;
  size_t columns_;
  Arena& arena_;
  Odometer& odometer_;
  Matrix& matrix_;
  bool tracing_ = false;
  // In postorder, the sources and targets of each cell that may hold a pair's path.
  std::vector<std::pair<Members, Members>> useful_cells_;
  std::vector<Sum> lengths_to_cut_;
  JointLengths lengths_{odometer_};
};

}  // namespace

void search_table(const Costs& costs, std::span<const End> sources, std::span<const End> targets, Arena& arena,
                  Odometer& odometer, Matrix& matrix) {
  TableSearch{costs, targets.size(), arena, odometer, matrix}.run(sources, targets);
}

}  // namespace kestrel::overlay
