#include "query/metrics/slot_places.h"

#include <algorithm>
#include <set>

namespace kestrel::query {
namespace {

using Response = v1::MatrixResponse;
template <typename T>
using List = google::protobuf::RepeatedPtrField<T>;

Response take_places(Response& reply) {
  Response places;
  places.mutable_source_positions()->Swap(reply.mutable_source_positions());
  places.mutable_target_positions()->Swap(reply.mutable_target_positions());
  places.mutable_moved()->Swap(reply.mutable_moved());
  places.mutable_off_road()->Swap(reply.mutable_off_road());
  places.mutable_by_shut_ways()->Swap(reply.mutable_by_shut_ways());
  return places;
}

// One slot and one metric of it, under which some pair of a point is answered.
struct Use {
  auto operator<=>(const Use&) const = default;

  uint16_t slot;
  uint32_t metric_index;
};
// For each point, in ascending order.
using Uses = std::vector<std::vector<Use>>;

// Hints may differ where the places do not, and any of them holds in every slot.
bool is_same(const v1::Placement& one, const v1::Placement& other) {
  const auto position = [](const v1::Position& at) { return std::pair{at.segment(), at.offset()}; };
  return one.lon() == other.lon() && one.lat() == other.lat() &&
         std::ranges::equal(one.positions(), other.positions(), {}, position, position);
}

void write_placement(std::span<const Use> uses, const auto& under, v1::Placement& placement) {
  placement = under(uses.front().slot);
  for (const Use use : uses) {
    const v1::Placement& own = under(use.slot);
    if (is_same(own, placement)) continue;
    List<v1::Placement>& others = *placement.mutable_others();
    const auto known = std::find_if(others.begin(), others.end(), [&](const auto& one) { return is_same(one, own); });
    (known == others.end() ? *others.Add() = own : *known).add_metric_indexes(use.metric_index);
  }
}

// Lists each entry once, if a pair of its point is answered under a slot that has it.
template <typename Entry>
void write_entries(const v1::MatrixRequest& request, const Uses& uses, std::span<const Response> slots,
                   const List<Entry>& (Response::*list)() const, List<Entry>& all) {
  std::set<std::string> listed;
  for (size_t slot = 0; slot < slots.size(); ++slot) {
    for (const Entry& entry : (slots[slot].*list)()) {
      const size_t point = number_of(request, entry);
      if (std::ranges::count(uses[point], slot, &Use::slot) > 0 && listed.insert(entry.SerializeAsString()).second)
        *all.Add() = entry;
    }
  }
}

}  // namespace

void SlotPlaces::take(Response& reply, std::span<const int> pairs) {
  slots_.push_back(take_places(reply));
  slot_of_pair_.resize(reply.durations_ms_size());
  for (const int pair : pairs) slot_of_pair_[pair] = slots_.size();
}

void SlotPlaces::write(const v1::MatrixRequest& request, Response& answer) {
  if (slots_.empty()) return;
  slots_.insert(slots_.begin(), take_places(answer));
  Uses uses(request.sources_size() + request.targets_size());
  for (int pair = 0; pair < std::ssize(slot_of_pair_); ++pair) {
    const Use use{slot_of_pair_[pair], answer.metric_indexes(pair)};
    for (const int point : points_of(request, pair)) {
      const auto place = std::ranges::lower_bound(uses[point], use);
      if (place == uses[point].end() || *place != use) uses[point].insert(place, use);
    }
  }
  write_entries(request, uses, slots_, &Response::moved, *answer.mutable_moved());
  write_entries(request, uses, slots_, &Response::off_road, *answer.mutable_off_road());
  write_entries(request, uses, slots_, &Response::by_shut_ways, *answer.mutable_by_shut_ways());
  if (!request.with_positions()) return;
  for (int row = 0; row < request.sources_size(); ++row) {
    const auto under = [&](size_t slot) -> const v1::Placement& { return slots_[slot].source_positions(row); };
    write_placement(uses[row], under, *answer.add_source_positions());
  }
  for (int column = 0; column < request.targets_size(); ++column) {
    const auto under = [&](size_t slot) -> const v1::Placement& { return slots_[slot].target_positions(column); };
    write_placement(uses[request.sources_size() + column], under, *answer.add_target_positions());
  }
}

}  // namespace kestrel::query
