#pragma once

#include <memory>
#include <optional>

#include "closures/planner.h"

namespace kestrel::closures {

// Keeps one region's barriers, and plans them anew only if what is barred has changed where the last plan looked.
class PlanKeeper {
 public:
  PlanKeeper(map::Map map, RegionId region) : map_(std::move(map)), region_(region) {}

  // Returns whether the barriers have changed. If not, they are still the same object.
  bool update(const Barred& barred, Surveys* shared = nullptr);
  // Null if there are none.
  const std::shared_ptr<const map::Barriers>& barriers() const { return barriers_; }

 private:
  map::Map map_;
  RegionId region_;
  // Without its barriers.
  std::optional<Plan> plan_;
  // What was barred, of all that the plan depends on.
  Barred barred_;
  std::shared_ptr<const map::Barriers> barriers_;
};

}  // namespace kestrel::closures
