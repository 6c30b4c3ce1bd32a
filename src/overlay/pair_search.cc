#include "overlay/pair_search.h"

#include "overlay/kernels.h"

namespace kestrel::overlay {
namespace {

class PairSearch {
 public:
  PairSearch(uint32_t limit, Arena& arena) : limit_(limit), arena_(arena) {}

  // Runs two climbs up to a cell that holds both ends.
  void run(Step& source, Step& target) {
    for (const Side side : kSides) run_children(source.children[side], target.children[side]);
    source.gather(arena_);
    target.gather(arena_);
    if (source.cell->kind == Cell::kLeaf) offer({path_in_leaf(source.positions, target).time, &source, &target});
    if (source.cell->kind != Cell::kInner) return;
    if (source.least + target.least <= limit_) meet_on_cut(source, target);
    source.extend(limit_);
    target.extend(limit_);
  }

  const Meeting& best() const { return best_; }

 private:
  void run_children(Step* source, Step* target) {
    if (source != nullptr && target != nullptr && source->cell.cell == target->cell.cell) return run(*source, *target);
    if (source != nullptr) source->run(arena_, limit_);
    if (target != nullptr) target->run(arena_, limit_);
  }

  void meet_on_cut(const Step& source, const Step& target) {
    const Run near_target = target.cut_part();
    auto* const to_cut = arena_.take<uint32_t>(near_target.size);
    close_cut(to_cut, source, near_target, limit_ - target.least);
    const uint32_t time = kernels::least_sum(to_cut, target.inner + near_target.first, near_target.size);
    offer({time, &source, &target, to_cut, near_target});
  }

  void offer(const Meeting& meeting) {
    if (meeting.time <= best_.time) best_ = meeting;
    limit_ = std::min(limit_, meeting.time);
  }

  uint32_t limit_;
  Arena& arena_;
  Meeting best_;
};

}  // namespace

Summit Meeting::summit() const {
  const uint32_t place = kernels::find_sum(to_cut, target->inner + near_target.first, near_target.size, time);
  return summit_at(*source, *target, near_target.first + place, to_cut[place]);
}

Meeting search_pair(const Costs& costs, const End& source, const End& target, uint32_t limit, Arena& arena) {
  Step* const from = plan_climb(costs, root_of(*costs.top), source, kExits, arena);
  Step* const to = plan_climb(costs, root_of(*costs.top), target, kEntries, arena);
  if (from == nullptr || to == nullptr || from->cell.cell != to->cell.cell) return {};
  PairSearch search{limit, arena};
  search.run(*from, *to);
  return search.best();
}

}  // namespace kestrel::overlay
