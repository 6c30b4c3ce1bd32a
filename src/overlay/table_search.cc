#include "overlay/table_search.h"

#include "overlay/kernels.h"
#include "overlay/region_set.h"

namespace kestrel::overlay {
namespace {

constexpr uint64_t kUnknown = ~uint64_t{0};

// One end's step in one cell.
struct Member {
  Step* step = nullptr;
  uint32_t end = 0;
};
using Members = std::span<const Member>;

// Some sources and targets in one inner cell, whose targets all have times for the same part of the cut.
struct Block {
  Members sources;
  Members targets;
  Run cut;
  // The targets' columns in the matrix.
  std::span<uint32_t> columns;
  // If paths are traced: a row for each target, with the lengths from the cut that are known so far.
  Rows<uint64_t> lengths_from_cut;
  // A row for each source: to the cut, and to the targets.
  kernels::Scratch to_cut;
  kernels::Scratch to_targets;
};

class TableSearch {
 public:
  TableSearch(const Costs& costs, size_t columns, Arena& arena, Odometer& odometer, Matrix& matrix)
      : costs_(costs), columns_(columns), arena_(arena), odometer_(odometer), matrix_(matrix) {}

  void run(std::span<const End> sources, std::span<const End> targets) {
    const Members from = plan(sources, kExits), to = plan(targets, kEntries);
    climb(from, to);
    tracing_ = true;
    odometer_.reset(costs_.top->layout().map(), &costs_, with_lengths());
    // Later cells overwrite earlier ones, so a tie goes to the last in postorder, as in a search for one pair.
    for (const auto& [in, out] : shared_cells_) trace_paths(in, out);
    for (const RegionId region : odometer_.regions()) add_region(matrix_.regions, region);
  }

 private:
  // A block's rows stay in the cache between the product and its use.
  static constexpr size_t kBlockSources = 64;

  bool with_lengths() const { return !matrix_.lengths_cm.empty(); }

  Members plan(std::span<const End> ends, Boundary by) {
    std::vector<Step*> steps;
    Member* const members = arena_.take<Member>(ends.size());
    for (uint32_t i = 0; i < ends.size(); ++i) {
      Step* const step = last_step(costs_, root_of(*costs_.top), ends[i], by, arena_);
      // A label at the root is of the only region, and no path leaves that.
      if (step == nullptr || (step->label != nullptr && step->cell->kind == Cell::kRegion)) continue;
      members[steps.size()] = {step, i};
      steps.push_back(step);
    }
    plan_climbs(costs_, steps, 0, arena_);
    return {members, steps.size()};
  }

  // The members whose step `pick` maps to a step, with that step.
  Members select(Members all, const auto& pick) {
    Member* const members = arena_.take<Member>(all.size());
    size_t count = 0;
    for (const Member member : all) {
      if (Step* step = pick(*member.step)) members[count++] = {step, member.end};
    }
    return {members, count};
  }

  // Takes the members of one cell. Labels are left out of the cells below it, since they meet nothing there.
  void climb(Members sources, Members targets) {
    if (sources.empty() && targets.empty()) return;
    const Cell& cell = *(sources.empty() ? targets : sources).front().step->cell.cell;
    if (cell.kind == Cell::kInner) {
      for (const Side side : kSides) {
        const auto child = [this, side](Step& step) -> Step* {
          Step* const below = step.children[side];
          if (below == nullptr || below->cell->kind != Cell::kRegion) return below;
          below->gather(arena_);
          return nullptr;
        };
        climb(select(sources, child), select(targets, child));
      }
    }
    find_times(sources, targets);
  }

  void find_times(Members sources, Members targets) {
    for (const Members members : {sources, targets}) {
      for (const Member member : members) {
        member.step->gather(arena_);
        member.step->extend(kNoLimit);
      }
    }
    if (sources.empty() || targets.empty()) return;
    shared_cells_.emplace_back(sources, targets);
    if (sources.front().step->cell->kind == Cell::kLeaf) {
      return for_each_leaf_path(sources, targets, [this](size_t pair, const LeafPath& path, const Step&) {
        matrix_.times_ms[pair] = std::min(matrix_.times_ms[pair], path.time);
      });
    }
    for_each_block(sources, targets, [this](const Block& block) {
      for (size_t i = 0; i < block.sources.size(); ++i) {
        uint32_t* const row = &matrix_.times_ms[block.sources[i].end * columns_];
        const uint32_t* times = block.to_targets[i];
        for (const uint32_t column : block.columns) row[column] = std::min(row[column], *times++);
      }
    });
  }

  void trace_paths(Members sources, Members targets) {
    const Cell& cell = *sources.front().step->cell.cell;
    if (!with_lengths() && !holds_unlisted_region(cell)) return;
    if (cell.kind == Cell::kLeaf) {
      return for_each_leaf_path(sources, targets, [this](size_t pair, const LeafPath& path, const Step& target) {
        if (path.time == matrix_.times_ms[pair] && path.time != kNoPath) {
          matrix_.lengths_cm[pair] = odometer_.length_of(path, target);
        }
      });
    }
    for_each_block(sources, targets, [this](const Block& block) {
      for (size_t i = 0; i < block.sources.size(); ++i) trace_row(block, i);
    });
  }

  void trace_row(const Block& block, size_t row) {
    const Member source = block.sources[row];
    lengths_to_cut_.assign(block.cut.size, kUnknown);
    for (size_t j = 0; j < block.targets.size(); ++j) {
      const Step& target = *block.targets[j].step;
      const size_t pair = source.end * columns_ + block.targets[j].end;
      const uint32_t time = block.to_targets[row][j];
      if (time != matrix_.times_ms[pair] || time == kNoPath) continue;
      const uint32_t place = kernels::find_sum(block.to_cut[row], target.inner + block.cut.first, block.cut.size, time);
      if (lengths_to_cut_[place] == kUnknown) {
        const Summit summit = summit_at(*source.step, target, block.cut.first + place, block.to_cut[row][place]);
        lengths_to_cut_[place] = odometer_.length_to_summit(summit);
      }
      uint64_t& from_cut = block.lengths_from_cut[j][place];
      if (from_cut == kUnknown) from_cut = odometer_.length_of(reach_of_child(target, block.cut.first + place));
      if (with_lengths()) matrix_.lengths_cm[pair] = lengths_to_cut_[place] + from_cut;
    }
  }

  bool holds_unlisted_region(const Cell& cell) const {
    if (cell.region.valid()) return !std::ranges::binary_search(matrix_.regions, cell.region);
    return holds_unlisted_region(cell.child(kLeft)) || holds_unlisted_region(cell.child(kRight));
  }

  void for_each_leaf_path(Members sources, Members targets, const auto& use) const {
    for (const Member source : sources) {
      for (const Member target : targets) {
        use(source.end * columns_ + target.end, path_in_leaf(source.step->positions, *target.step), *target.step);
      }
    }
  }

  void for_each_block(Members sources, Members targets, const auto& use) {
    const Arena::Mark mark = arena_.mark();
    for (const auto& [left, right] : {std::pair{true, false}, {false, true}, {true, true}}) {
      const Members alike = select(targets, [=](Step& step) {
        return (step.children[kLeft] != nullptr) == left && (step.children[kRight] != nullptr) == right ? &step
                                                                                                        : nullptr;
      });
      if (!alike.empty()) multiply_blocks(sources, alike, use);
      arena_.rewind(mark);
    }
  }

  void multiply_blocks(Members sources, Members targets, const auto& use) {
    Block block{.targets = targets, .cut = targets.front().step->cut_part()};
    block.to_cut = take_rows(kBlockSources, block.cut.size);
    block.to_targets = take_rows(kBlockSources, targets.size());
    const kernels::Scratch from_cut = take_rows(block.cut.size, targets.size());
    block.columns = {arena_.take<uint32_t>(targets.size()), targets.size()};
    if (tracing_) {
      block.lengths_from_cut = {arena_.take<uint64_t>(targets.size() * block.cut.size), block.cut.size};
      std::fill_n(block.lengths_from_cut.first, targets.size() * block.cut.size, kUnknown);
    }
    for (size_t j = 0; j < targets.size(); ++j) {
      const uint32_t* const times = targets[j].step->inner + block.cut.first;
      for (uint32_t k = 0, end = block.cut.size; k < end; ++k) from_cut[k][j] = times[k];
      block.columns[j] = targets[j].end;
    }
    for (size_t first = 0; first < sources.size(); first += kBlockSources) {
      block.sources = sources.subspan(first, std::min(kBlockSources, sources.size() - first));
      const kernels::Shape shape(block.sources.size(), targets.size());
      for (const kernels::Scratch rows : {block.to_cut, block.to_targets})
        kernels::fill_no_path(rows.first, shape.rows * rows.stride);
      for (size_t i = 0; i < shape.rows; ++i)
        close_cut(block.to_cut[i], *block.sources[i].step, block.cut, kNoLimit, arena_);
      kernels::multiply(block.to_targets, block.to_cut, from_cut, shape, block.cut.size);
      use(block);
    }
  }

  kernels::Scratch take_rows(size_t rows, size_t columns) {
    return {arena_.take<uint32_t>(rows * whole_lines(columns)), whole_lines(columns)};
  }

  const Costs& costs_;
  size_t columns_;
  Arena& arena_;
  Odometer& odometer_;
  Matrix& matrix_;
  bool tracing_ = false;
  // In postorder, the cells that hold both sources and targets.
  std::vector<std::pair<Members, Members>> shared_cells_;
  std::vector<uint64_t> lengths_to_cut_;
};

}  // namespace

void search_table(const Costs& costs, std::span<const End> sources, std::span<const End> targets, Arena& arena,
                  Odometer& odometer, Matrix& matrix) {
  TableSearch{costs, targets.size(), arena, odometer, matrix}.run(sources, targets);
}

}  // namespace kestrel::overlay
