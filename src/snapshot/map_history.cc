#include "snapshot/map_history.h"

#include "snapshot/format.h"

namespace kestrel::snapshot {
namespace {

bool has_switched(const pb::Manifest& manifest) { return !manifest.maps().first().empty(); }

// Ties are broken by content, so that the outcome does not depend on which came first.
template <typename Order>
void keep_later(Order& held, const Order& other) {
  const auto rank = [](const Order& order) { return std::pair{order.version(), order.SerializeAsString()}; };
  if (rank(other) > rank(held)) held = other;
}

uint64_t ticket_of(const pb::MapOrder::Proposal& proposal) { return std::max(proposal.ticket(), proposal.version()); }

bool is_void(const pb::MapOrder::Proposal& proposal, const pb::MapOrder& held) {
  return held.void_through() != 0 && ticket_of(proposal) <= held.void_through();
}

void enter_proposals(pb::MapOrder& held, const pb::MapOrder& order) {
  auto& open = *held.mutable_proposals();
  open.Add(order.proposals().begin(), order.proposals().end());
  const auto has_ended = [&](const pb::MapOrder::Proposal& one) {
    return one.version() < std::max(held.last_switch().version(), held.rollback_version()) ||
           std::ranges::any_of(
               order.proposals(),
               [&](const pb::MapOrder::Proposal& other) {
                 return other.withdrawn() && other.version() == one.version() && ticket_of(other) == ticket_of(one) &&
                        other.map() == one.map();
               });
  };
  open.erase(std::remove_if(open.begin(), open.end(), has_ended), open.end());
}

}  // namespace

MapKey stored_key(const pb::Manifest& manifest, std::string_view map_id) {
  const std::string& first = has_switched(manifest) ? manifest.maps().first() : manifest.map();
  return map_id == first ? store::kFirstMap : key_of_map(map_id);
}

RegionId orders_region(const pb::Manifest& manifest) {
  return RegionId(has_switched(manifest) ? manifest.maps().first_regions() : manifest.seals_size());
}

bool is_rolled_back(const pb::Manifest& manifest) {
  const pb::MapOrder& order = manifest.maps().order();
  return order.last_switch().undone() || order.rollback_version() > order.last_switch().version();
}

std::string_view next_map(const pb::Manifest& manifest) {
  const pb::MapOrder::Switch& last = manifest.maps().order().last_switch();
  const std::string& wanted = is_rolled_back(manifest) ? last.from() : last.to();
  return wanted == manifest.map() ? std::string_view{} : wanted;
}

void enter_map_order(pb::Manifest& manifest, const pb::MapOrder& order) {
  pb::MapOrder& held = *manifest.mutable_maps()->mutable_order();
  keep_later(*held.mutable_staged(), order.staged());
  const auto has_lapsed = [&](const pb::MapOrder::Proposal& own) { return own.withdrawn() && is_void(own, held); };
  if (std::ranges::none_of(order.proposals(), has_lapsed)) keep_later(*held.mutable_last_switch(), order.last_switch());
  held.set_refused_through(std::max(held.refused_through(), order.refused_through()));
  held.set_rollback_version(std::max(held.rollback_version(), order.rollback_version()));
  enter_proposals(held, order);
}

uint64_t last_ticket(const pb::MapOrder& order) {
  uint64_t last = 0;
  for (const pb::MapOrder::Proposal& proposal : order.proposals()) last = std::max(last, ticket_of(proposal));
  return last;
}

void void_proposals(pb::Manifest& manifest, uint64_t through) {
  if (!manifest.maps().has_order()) return;
  pb::MapOrder& held = *manifest.mutable_maps()->mutable_order();
  auto& open = *held.mutable_proposals();
  open.erase(std::remove_if(open.begin(), open.end(), [&](const auto& one) { return is_void(one, held); }), open.end());
  held.set_void_through(std::max(held.void_through(), through));
}

pb::Manifest switched_to(pb::Manifest manifest, const std::string& map_id, size_t region_count) {
  pb::MapHistory& maps = *manifest.mutable_maps();
  if (!has_switched(manifest)) {
    maps.set_first(manifest.map());
    maps.set_first_regions(manifest.seals_size());
  }
  maps.set_previous(manifest.map());
  maps.set_switched_at(manifest.id());
  maps.clear_previous_weeks();
  for (const pb::Seal& seal : manifest.seals()) *maps.add_previous_weeks() = seal.week();
  manifest.set_map(map_id);
  manifest.clear_seals();
  manifest.clear_forecasts();
  for (size_t region = 0; region < region_count; ++region) manifest.add_seals();
  return manifest;
}

}  // namespace kestrel::snapshot
