#include "match/lineage.h"

#include <algorithm>

namespace kestrel::match {

Lineage::Way Lineage::set_out(size_t rank, Account account) {
  links_.push_back({.from = static_cast<uint32_t>(best_step_ + rank), .account = account});
  return links_.size() - 1;
}

void Lineage::start_generation() {
  best_step_ = steps_.size();
  ++generations_;
}

void Lineage::keep(Way way, Spot spot, float driven_m) {
  const auto first = static_cast<uint32_t>(entered_.size());
  Contest contest;
  for (;; way = links_[way].from) {
    const Link& link = links_[way];
    if (link.contest.change_m > 0 && link.contest.weight() > contest.weight()) contest = link.contest;
    if (!link.segment.valid()) break;
    entered_.push_back(link.segment);
  }
  std::reverse(entered_.begin() + first, entered_.end());
  const auto count = static_cast<uint32_t>(entered_.size() - first);
  steps_.push_back({generations_ - 1, links_[way].account, spot, links_[way].from, first, count, driven_m, contest});
}

std::vector<Lineage::Step> Lineage::steps_to(uint32_t last) const {
  std::vector<Step> steps{steps_[last]};
  while (steps.back().generation > 0) steps.push_back(steps_[steps.back().parent]);
  std::ranges::reverse(steps);
  return steps;
}

}  // namespace kestrel::match
