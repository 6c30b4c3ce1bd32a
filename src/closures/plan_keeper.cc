#include "closures/plan_keeper.h"

#include <utility>

namespace kestrel::closures {
namespace {

Barred relevant_to(const Plan& plan, Barred barred) {
  std::erase_if(barred.closed, [&](SegmentId id) { return !plan.depends_on(id); });
  for (std::vector<map::TurnKey>* turns : {&barred.ruled_out, &barred.liftable, &barred.shut}) {
    std::erase_if(*turns, [&](map::TurnKey key) { return !plan.depends_on(key.to); });
    turns->shrink_to_fit();
  }
  std::ranges::sort(barred.closed);
  barred.closed.erase(std::ranges::unique(barred.closed).begin(), barred.closed.end());
  barred.closed.shrink_to_fit();
  return barred;
}

}  // namespace

bool PlanKeeper::update(const Barred& barred, Surveys* shared) {
  // While nothing has been barred there is nothing to plan, at any level.
  if (!plan_) barred_.level = barred.level;
  if ((plan_ ? relevant_to(*plan_, barred) : barred) == barred_) return false;

  plan_ = shared != nullptr ? plan_barriers(*shared, region_, barred) : plan_barriers(map_, region_, barred);
  barred_ = relevant_to(*plan_, barred);
  map::Barriers planned = std::exchange(plan_->barriers, {});
  // A new object would have the region's layout built again.
  if (barriers_ ? planned == *barriers_ : planned == map::Barriers{}) return false;
  barriers_ = planned == map::Barriers{} ? nullptr : std::make_shared<const map::Barriers>(std::move(planned));
  return true;
}

}  // namespace kestrel::closures
