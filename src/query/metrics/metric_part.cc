#include "query/metrics/metric_part.h"

#include <tbb/parallel_invoke.h>

#include "map/paging/impatience.h"
#include "snapshot/barrier_format.h"
#include "snapshot/weights/metric_recipe.h"

namespace kestrel::query {
namespace {

using BarriersPtr = std::shared_ptr<const map::Barriers>;
using LayoutPtr = std::shared_ptr<const overlay::RegionLayout>;

bool are_equal(const BarriersPtr& a, const BarriersPtr& b) { return a == b || (a && b && *a == *b); }

size_t bytes_in(const auto&... lists) { return (std::span{lists}.size_bytes() + ...); }

std::unique_ptr<MetricPart> part_with(const PartOrder& order, overlay::BorderCosts border,
                                      const BarriersPtr& barriers) {
  auto part = std::make_unique<MetricPart>();
  part->key = snapshot::metric_key(order.live->snapshot->manifest, order.region, order.metric);
  part->bytes = sizeof(MetricPart) + bytes_in(border.times_ms, border.lengths_cm);
  if (barriers)
    part->bytes +=
        bytes_in(barriers->banned, barriers->stuck, barriers->cut_off, barriers->added, barriers->approaches);
  part->barriers = barriers;
  part->border = std::make_shared<const overlay::BorderCosts>(std::move(border));
  return part;
}

LayoutPtr layout_with(const BarriersPtr& barriers, const overlay::RegionCosts& live,
                      const overlay::RegionCosts* earlier) {
  for (const overlay::RegionCosts* costs : {&live, earlier}) {
    if (costs != nullptr && are_equal(costs->layout().barriers(), barriers)) return costs->shared_layout();
  }
  return std::make_shared<const overlay::RegionLayout>(live.layout(), barriers);
}

// Returns whether the roads that it needs have come.
bool try_with_far_roads(const auto& work) {
  try {
    const map::Impatience impatience;
    work();
    return true;
  } catch (const map::MissingRoads&) {
    return false;
  }
}

}  // namespace

Result<std::unique_ptr<MetricPart>> customize_part(PartOrder order, const snapshot::BlobSource& blobs) {
  const Staged& staged = *order.live;
  const RegionId region = order.region;
  const snapshot::MetricRecipe recipe{staged.costs.map(), staged.snapshot->manifest, staged.costs.barriers, blobs,
                                      order.metric};
  const auto plan = std::make_shared<closures::PlanKeeper>(
      order.similar_plan ? *order.similar_plan : closures::PlanKeeper{recipe.map, region});
  Result<snapshot::RegionSpeeds> speeds;
  snapshot::Groundwork groundwork = order.groundwork;
  Result<closures::Barred> barred;
  // This awaits the roads of the timed rules, which bicycles' speeds read too.
  if (!try_with_far_roads([&] { barred = recipe.barred(region); })) return nullptr;
  if (!barred) return error_of(barred);
  const auto update_plan = [&] { plan->update(*barred, order.surveys.get()); };
  bool is_planned = false;
  tbb::parallel_invoke([&] { speeds = recipe.speeds(region, *staged.speeds[region], &groundwork); },
                       [&] { is_planned = try_with_far_roads(update_plan); });
  if (!speeds) return error_of(speeds);
  if (!is_planned) return nullptr;

  const std::shared_ptr<const overlay::RegionCosts>& live = staged.costs.regions[region];
  const std::shared_ptr<const overlay::RegionCosts> earlier = order.earlier ? order.earlier->costs : nullptr;
  const LayoutPtr layout = layout_with(plan->barriers(), *live, earlier.get());
  std::shared_ptr<const overlay::RegionCosts> previous = order.metric.slot ? earlier : live;
  if (!previous && order.to_overwrite && order.to_overwrite->layout().map().id() == recipe.map.id())
    previous = std::move(order.to_overwrite);
  order.to_overwrite = nullptr;
  const bool is_as_live = !order.metric.slot && layout == live->shared_layout();
  const std::shared_ptr<const overlay::RegionCosts> costs =
      is_as_live ? live : overlay::customize_beside(layout, speeds->speeds, speeds->waits, std::move(previous));
  std::unique_ptr<MetricPart> part = part_with(
      order, is_as_live ? staged.costs.top->border(region) : overlay::border_costs(*costs), layout->barriers());
  part->costs = costs;
  part->plan = plan;
  part->groundwork = groundwork;
  part->bytes += groundwork.bytes();
  part->layout = layout;
  part->bytes_of_costs = costs->bytes_beyond(*live);
  part->bytes += part->bytes_of_costs + layout->bytes() - std::min(layout->bytes(), live->layout().bytes());
  return part;
}

Result<std::unique_ptr<MetricPart>> read_part(const PartOrder& order, std::string_view border,
                                              std::string_view barriers) {
  const map::Map& map = order.live->costs.map();
  Result<overlay::BorderCosts> times = overlay::BorderCosts::from_bytes(map, order.region, border);
  if (!times) return error_of(times);
  const Result<BarriersPtr> turns = barriers.empty() ? nullptr : snapshot::decode_barriers(map, barriers);
  if (!turns) return error_of(turns);
  return part_with(order, std::move(*times), *turns);
}

std::unique_ptr<MetricPart> without_costs(const MetricPart& part) {
  auto rest = std::make_unique<MetricPart>();
  rest->layout = part.layout;
  rest->groundwork = part.groundwork;
  rest->plan = part.plan;
  rest->bytes = part.bytes - part.bytes_of_costs;
  return rest;
}

}  // namespace kestrel::query
