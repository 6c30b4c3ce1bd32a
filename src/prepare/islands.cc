#include "prepare/islands.h"

#include <algorithm>

#include "map/connectivity/strong_components.h"

namespace kestrel::prepare {
namespace {

using map::RoadNetwork;
using map::Segment;

constexpr uint32_t kLargeComponent = 1000;

enum Link : uint8_t { kLeadsToLarge = 1, kComesFromLarge = 2, kBoth = 3 };

// For each component. What is large depends on the largest of its profile.
std::vector<uint8_t> large_ones(const RoadNetwork& network, const map::StrongComponents& components) {
  std::vector<Profile> profiles(components.sizes.size());
  for (const SegmentId id : network.segments.ids()) {
    const auto* const next = std::ranges::upper_bound(network.first_junction, network.segments[id].tail.value);
    profiles[components.of[id]] = kProfiles[next - network.first_junction.begin() - 1];
  }
  ByProfile<uint32_t> largest{};
  for (size_t i = 0; i < profiles.size(); ++i)
    largest[profiles[i]] = std::max(largest[profiles[i]], components.sizes[i]);
  std::vector<uint8_t> links(profiles.size());
  std::ranges::transform(components.sizes, profiles, links.begin(), [&](uint32_t size, Profile profile) {
    return size >= std::min(kLargeComponent, (largest[profile] + 1) / 2) ? kBoth : 0;
  });
  return links;
}

// For each component. Turns lead only within one or to a lower one, so a sweep in each direction spreads the links.
std::vector<uint8_t> links_to_large(const RoadNetwork& network, const map::StrongComponents& components) {
  std::vector<uint8_t> links = large_ones(network, components);
  std::vector<std::pair<uint32_t, uint32_t>> turns;
  for (const SegmentId id : network.segments.ids()) {
    for (const map::Turn turn : network.turns_of(id)) {
      if (components.of[id] != components.of[turn.to]) turns.emplace_back(components.of[id], components.of[turn.to]);
    }
  }
  std::ranges::sort(turns);
  for (const auto& [from, to] : turns) links[from] |= links[to] & kLeadsToLarge;
  std::ranges::reverse(turns);
  for (const auto& [from, to] : turns) links[to] |= links[from] & kComesFromLarge;
  return links;
}

}  // namespace

void mark_islands(RoadNetwork& network) {
  const map::StrongComponents components = map::strong_components(network, [](SegmentId) { return true; });
  const std::vector<uint8_t> links = links_to_large(network, components);
  const auto is_copy = [&](SegmentId id) {
    return network.segments.ids().contains(id) && network.segments[id].has(Segment::kCopy);
  };
  for (SegmentId original{0}, next{0}; network.segments.ids().contains(original); original = next) {
    // A trip starts on the original, but may end on any copy.
    uint8_t link = links[components.of[original]];
    for (next = original.next(); is_copy(next); next = next.next())
      link |= links[components.of[next]] & kComesFromLarge;
    for (const SegmentId id : IdRange<SegmentId>{original, next}) {
      uint16_t& flags = network.segments[id].flags;
      flags = link == kBoth ? flags & ~Segment::kIsland : flags | Segment::kIsland;
    }
  }
}

}  // namespace kestrel::prepare
