#include "query/metrics/metric_part.h"

#include <tbb/parallel_invoke.h>

#include "map/paging/impatience.h"
#include "query/metrics/metric_blobs.h"
#include "snapshot/barrier_format.h"
#include "snapshot/weights/forecast_seals.h"
#include "snapshot/weights/metric_recipe.h"
#include "snapshot/weights/slot_speeds.h"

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

void note_common_bytes(const MetricPartPtr& earlier, MetricPart& part) {
  part.earlier = earlier;
  const size_t of_new_costs = part.costs == earlier->costs ? 0 : part.costs->bytes_beyond(*earlier->costs);
  part.bytes_in_common = part.bytes_of_costs - std::min(part.bytes_of_costs, of_new_costs);
  if (part.groundwork.usual == earlier->groundwork.usual) part.bytes_in_common += part.groundwork.bytes();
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

// A slot that only an override has changed shares all but a few cells with the part before.
uint64_t PartOrder::likely_bytes() const {
  if (!earlier || !earlier->costs) return live->costs.regions[region]->bytes() + groundwork.bytes();
  return metric.slot && earlier->basis_key == basis_key_of(*live, metric, region) ? earlier->bytes / 8 : earlier->bytes;
}

uint64_t basis_key_of(const Staged& live, const MetricId& metric, RegionId region) {
  return metric.slot ? snapshot::forecast_basis(live.snapshot->manifest, region, metric.slot->start_unix_ms).key : 0;
}

Result<std::unique_ptr<MetricPart>> customize_part(PartOrder order, const MetricBlobs& blobs) {
  const Staged& staged = *order.live;
  const RegionId region = order.region;
  const snapshot::BlobSource source = std::bind_front(&MetricBlobs::get, &blobs);
  const snapshot::MetricRecipe recipe{staged.costs.map(), staged.snapshot->manifest, staged.costs.barriers, source,
                                      order.metric};
  const auto plan = std::make_shared<closures::PlanKeeper>(
      order.similar_plan ? *order.similar_plan : closures::PlanKeeper{recipe.map, region});
  Result<closures::Barred> barred;
  // This awaits the roads of the timed rules, which bicycles' speeds read too.
  if (!try_with_far_roads([&] { barred = recipe.barred(region); })) return nullptr;
  if (!barred) return error_of(barred);

  Result<MetricBlobs::SpeedsPtr> speeds;
  snapshot::Groundwork groundwork = order.groundwork;
  const auto find_speeds = [&] {
    speeds = blobs.today(staged, region, order.metric);
    if (!speeds || !order.metric.slot) return;
    speeds = recipe.speeds(region, **speeds, &groundwork).map([](snapshot::RegionSpeeds made) {
      return std::make_shared<const snapshot::RegionSpeeds>(std::move(made));
    });
  };
  // A closure changes the key of every region's slots, but the speeds and barriers of few.
  const uint64_t speeds_key =
      order.metric.slot ? snapshot::slot_speeds_key(recipe.manifest, region, *order.metric.slot) : 0;
  const bool has_same_speeds =
      order.metric.slot && order.earlier && order.earlier->costs && order.earlier->speeds_key == speeds_key;
  bool is_planned = false;
  tbb::parallel_invoke(
      [&] {
        if (!has_same_speeds) find_speeds();
      },
      [&] { is_planned = try_with_far_roads([&] { plan->update(*barred, order.surveys.get()); }); });
  if (!is_planned) return nullptr;

  const std::shared_ptr<const overlay::RegionCosts>& live = staged.costs.regions[region];
  const std::shared_ptr<const overlay::RegionCosts> earlier = order.earlier ? order.earlier->costs : nullptr;
  const LayoutPtr layout = layout_with(plan->barriers(), *live, earlier.get());
  const bool is_as_live = !order.metric.slot && layout == live->shared_layout();
  const bool is_as_earlier = has_same_speeds && layout == earlier->shared_layout();
  if (has_same_speeds && !is_as_earlier) find_speeds();
  if (!speeds) return error_of(speeds);
  std::shared_ptr<const overlay::RegionCosts> costs = order.metric.slot ? earlier : live;
  // Most cells change from one forecast to the next. Sharing the rest would leave the heap twice as large for good.
  const uint64_t basis_key = basis_key_of(staged, order.metric, region);
  if (earlier && order.metric.slot && order.earlier->basis_key != basis_key &&
      snapshot::forecast_of(recipe.manifest, region))
    costs = nullptr;
  if (!costs && order.to_overwrite && order.to_overwrite->layout().map().id() == recipe.map.id())
    costs = std::move(order.to_overwrite);
  order.to_overwrite = nullptr;
  if (!is_as_live && !is_as_earlier)
    costs = overlay::customize_beside(layout, (*speeds)->speeds, (*speeds)->waits, std::move(costs));
  std::unique_ptr<MetricPart> part = part_with(order,
                                               is_as_live      ? staged.costs.top->border(region)
                                               : is_as_earlier ? *order.earlier->border
                                                               : overlay::border_costs(*costs),
                                               layout->barriers());
  part->basis_key = basis_key;
  part->speeds_key = speeds_key;
  part->costs = costs;
  part->plan = plan;
  // Without a week it takes next to no time to make again.
  if (!snapshot::forecast_blobs(recipe.manifest, region).empty()) part->groundwork = groundwork;
  part->bytes += part->groundwork.bytes();
  part->layout = layout;
  part->bytes_of_costs = costs->bytes_beyond(*live);
  part->bytes += part->bytes_of_costs + layout->bytes() - std::min(layout->bytes(), live->layout().bytes());
  if (earlier) note_common_bytes(order.earlier, *part);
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
