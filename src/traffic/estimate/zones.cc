#include "traffic/estimate/zones.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/hot_path.h"

namespace kestrel::traffic {
namespace {

constexpr uint32_t kZoneSegments = 128;
constexpr double kZoneAcrossM = 2000;
constexpr int kPatchBits = 16;
// A patch's say falls by e with each kReachM, and ends at kFurthestM.
constexpr double kReachM = 600;
constexpr double kFurthestM = 4 * kReachM;
constexpr float kLastingMemoryS = 1800;

// Weights count well-observed segments. However busy a patch is, it counts for no more than this.
constexpr float kMostPatchWeight = 20;
// What each pace counts for in the one that is shrunk towards it.
constexpr float kFreeFlowWeight = 2;
constexpr float kLastingWeight = 4;
constexpr float kNearbyWeight = 12;
// In minutes of driving: what the region's share of waiting counts for in a patch, and no waiting in the region. So one
// stop moves neither far. A patch with kDrivenWeight of driving nearby takes half of the region's.
constexpr float kRegionWeight = 15;
constexpr float kNoQueuesWeight = 30;
constexpr float kDrivenWeight = 0.25F;
// These are shares of a region's driving that is on roads with one car. Lone queues count in full above kThinShare, and
// not at all below kDenseShare.
constexpr float kThinShare = 0.8F;
constexpr float kDenseShare = 0.6F;
// More than this is gridlock on a few roads, and says nothing of the rest.
constexpr float kMostWaitShare = 0.3F;
// How much the other groups of roads in a zone say about one group.
constexpr float kOtherGroups = 0.3F;

Zones::Paces shrink(const std::array<Tally, kRoadGroups>& evidence, const Zones::Paces& parent, float parent_weight) {
  // Relative to the parent, so that groups with different paces can inform each other.
  std::array<Tally, kRoadGroups> relative;
  Tally all;
  for (size_t group = 0; group < kRoadGroups; ++group) {
    relative[group] = {evidence[group].sum / parent[group], evidence[group].weight};
    all = {all.sum + relative[group].sum, all.weight + relative[group].weight};
  }
  const float common = all.mean_with(1, parent_weight / kOtherGroups);
  Zones::Paces paces;
  for (size_t group = 0; group < kRoadGroups; ++group) {
    paces[group] = parent[group] * relative[group].mean_with(common, parent_weight);
  }
  return paces;
}

std::vector<Square> squares_of(const map::Map& map, const map::Cell& cell) {
  std::vector<Square> squares;
  for (const JunctionId junction : cell.junctions) {
    const Square square = Square::at(map.junction(junction));
    if (std::ranges::count(squares, square) == 0) squares.push_back(square);
  }
  std::ranges::sort(squares);
  return squares;
}

double across_m(const map::Map& map, const map::Cell& cell) {
  const Coordinate first = map.junction(cell.junctions.first);
  double furthest_m = 0;
  const Plane plane{first};
  for (const JunctionId junction : cell.junctions) {
    const Metres away = plane.to_metres(map.junction(junction));
    furthest_m = std::max({furthest_m, std::abs(away.east), std::abs(away.north)});
  }
  return furthest_m;
}

Coordinate middle_of(const map::Map& map, const map::Cell& cell) {
  const Plane plane{map.junction(cell.junctions.first)};
  Metres mean;
  for (const JunctionId junction : cell.junctions) {
    const Metres away = plane.to_metres(map.junction(junction));
    mean = {mean.east + away.east / cell.junctions.size(), mean.north + away.north / cell.junctions.size()};
  }
  return plane.to_coordinate(mean);
}

Zones::PatchPlace patch_around(Coordinate place) { return {place.y >> kPatchBits, place.x >> kPatchBits}; }

void add_scaled(const Zones::Evidence& more, float scale, Zones::Evidence& total) {
  for (size_t group = 0; group < kRoadGroups; ++group) {
    total[group] = {total[group].sum + more[group].sum * scale, total[group].weight + more[group].weight * scale};
  }
}

// See LastingPace::group.
auto& stored_tally(auto& patch, uint32_t group) {
  return group < kRoadGroups ? patch.lasting[group] : patch.queueing[group - kRoadGroups];
}

}  // namespace

Zones::Zones(const map::Map& map, RegionId region) {
  const IdRange<SegmentId> all = map.region(region).segments;
  std::vector<CellId> open{map.region(region).cell};
  while (!open.empty()) {
    const map::Cell& cell = map.cell(open.back());
    open.pop_back();
    const IdRange<SegmentId> segments = map.leaving(cell.junctions);
    if (segments.empty()) continue;
    if (!cell.is_leaf() && (segments.size() > kZoneSegments || across_m(map, cell) > kZoneAcrossM)) {
      open.insert(open.end(), {cell.right, cell.left});
      continue;
    }
    const Coordinate middle = middle_of(map, cell);
    const auto [at, is_new] = patch_at_.try_emplace(patch_around(middle), patches_.size());
    if (is_new) patches_.push_back({middle});
    zones_.push_back({all.index_of(segments.first), all.index_of(segments.last), at->second, squares_of(map, cell)});
  }
  list_starts(all.size());
  link_patches();
}

Zones::PatchPlace Zones::patch_of(uint32_t segment) const {
  return patch_around(patches_[zones_[number_of(segment)].patch].centre);
}

void Zones::list_starts(uint32_t segments) {
  starts_.resize(segments / kRunSegments + 1);
  for (const Zone& zone : zones_)
    starts_[zone.first_segment / kRunSegments].here |= 1U << zone.first_segment % kRunSegments;
  for (size_t run = 1; run < starts_.size(); ++run)
    starts_[run].before = starts_[run - 1].before + std::popcount(starts_[run - 1].here);
}

void Zones::link_patches() {
  struct Placed {
    PatchPlace at;
    Coordinate centre;
    uint32_t index = 0;
  };
  std::vector<Placed> all;
  all.reserve(patches_.size());
  for (const auto& [at, index] : patch_at_) all.push_back({at, patches_[index].centre, index});
  const int rows = static_cast<int>(kFurthestM / kMetresPerUnit / (1 << kPatchBits)) + 1;
  std::vector<Patch::Neighbour> near;
  for (const auto& [at, centre, index] : all) {
    const int columns = static_cast<int>(rows / std::max(std::cos(centre.lat() * kRadiansPerDegree), 0.1));
    const Plane plane{centre};
    near.clear();
    for (int row = at.first - rows; row <= at.first + rows; ++row) {
      auto other = std::ranges::lower_bound(all, PatchPlace{row, at.second - columns}, {}, &Placed::at);
      for (; other != all.end() && other->at <= PatchPlace{row, at.second + columns}; ++other) {
        const Metres away = plane.to_metres(other->centre);
        const double apart_m = std::sqrt(away.east * away.east + away.north * away.north);
        if (apart_m <= kFurthestM) near.push_back({other->index, static_cast<float>(std::exp(-apart_m / kReachM))});
      }
    }
    patches_[index].neighbours = near;
  }
}

std::vector<Zones::Evidence> Zones::pool(Evidence Patch::* kind) const {
  // With two spare lanes, each neighbour is one multiplication and one addition.
  using Lanes = float __attribute__((vector_size(32), aligned(alignof(float))));
  struct Sum {
    Lanes lanes{};
  };
  static_assert(kRoadGroups == 3);
  std::vector<Sum> sums(patches_.size());
  for (const Patch& patch : patches_) {
    const Evidence own = patch.*kind;
    float weight = 0;
    for (const Tally& group : own) weight += group.weight;
    if (weight == 0) continue;
    const float scale = kMostPatchWeight / (kMostPatchWeight + weight);
    const Lanes more{own[0].sum, own[0].weight, own[1].sum, own[1].weight, own[2].sum, own[2].weight};
    Sum* const all = sums.data();
    for (const auto& [index, say] : patch.neighbours) all[index].lanes += more * (say * scale);
  }
  std::vector<Evidence> pooled;
  pooled.reserve(sums.size());
  for (const auto& [sum] : sums) pooled.push_back({{{sum[0], sum[1]}, {sum[2], sum[3]}, {sum[4], sum[5]}}});
  return pooled;
}

KESTREL_HOT_PATH void Zones::settle(float memory_s) {
  Tally lone;
  for (Zone& zone : zones_) {
    Patch& patch = patches_[zone.patch];
    // Every passage's weight fades away in the end, so this adds up to all that was driven.
    const float faded = 1 - std::exp(-zone.faded_s / memory_s);
    for (size_t group = 0; group < kRoadGroups; ++group) {
      const Tally driven = std::exchange(zone.lone[group], {});
      lone = {lone.sum + driven.sum, lone.weight + driven.weight};
      patch.queueing[group].sum += std::exchange(zone.queued_s[group], 0) / 60;
      patch.queueing[group].weight += driven.weight * faded / 60;
    }
    add_scaled(zone.evidence, 1, patch.recent);
    patch.faded_s = std::max(patch.faded_s, zone.faded_s);
  }
  for (Patch& patch : patches_) {
    const float kept = std::exp(-patch.faded_s / kLastingMemoryS);
    for (Tally& group : patch.lasting) group.fade(kept);
    for (Tally& group : patch.queueing) group.fade(kept);
    add_scaled(patch.recent, 1 - std::exp(-patch.faded_s / memory_s), patch.lasting);
  }
  const std::vector<Evidence> recent = pool(&Patch::recent);
  const std::vector<Evidence> lasting = pool(&Patch::lasting);
  std::vector<Paces> nearby(patches_.size());
  for (size_t index = 0; index < patches_.size(); ++index) {
    nearby[index] = shrink(recent[index], shrink(lasting[index], {1, 1, 1}, kFreeFlowWeight), kLastingWeight);
    patches_[index].recent = {};
    patches_[index].faded_s = 0;
  }
  const std::vector<Paces> shares = wait_shares(lone.mean_with(1, 1));
  for (Zone& zone : zones_) {
    const Paces parent = zone.is_left_to_vendor ? Paces{1, 1, 1} : nearby[zone.patch];
    zone.pace = shrink(std::exchange(zone.evidence, {}), parent, kNearbyWeight);
    zone.wait_share = zone.is_left_to_vendor ? Paces{} : shares[zone.patch];
  }
}

std::vector<Zones::Paces> Zones::wait_shares(float lone_share) const {
  const float thinness = std::clamp((lone_share - kDenseShare) / (kThinShare - kDenseShare), 0.F, 1.F);
  if (thinness == 0) return std::vector<Paces>(patches_.size());
  Evidence region{};
  for (const Patch& patch : patches_) add_scaled(patch.queueing, 1, region);
  std::vector<Paces> shares;
  for (const Evidence& nearby : pool(&Patch::queueing)) {
    float driven = 0;
    for (const Tally& group : nearby) driven += group.weight;
    Paces& share = shares.emplace_back();
    for (size_t group = 0; group < kRoadGroups; ++group) {
      const float usual = region[group].mean_with(0, kNoQueuesWeight) * driven / (driven + kDrivenWeight);
      share[group] = thinness * std::min(nearby[group].mean_with(usual, kRegionWeight), kMostWaitShare);
    }
  }
  return shares;
}

void Zones::forget() {
  for (Zone& zone : zones_) zone.pace = {1, 1, 1};
  for (Patch& patch : patches_) patch.lasting = {};
}

std::vector<LastingPace> Zones::lasting() const {
  std::vector<LastingPace> all;
  for (const auto& [at, index] : patch_at_) {
    for (uint32_t group = 0; group < 2 * kRoadGroups; ++group) {
      const Tally& tally = stored_tally(patches_[index], group);
      if (tally.weight > 0) all.push_back({at.first, at.second, group, tally.sum / tally.weight, tally.weight});
    }
  }
  return all;
}

void Zones::restore(std::span<const LastingPace> lasting) {
  for (const LastingPace& one : lasting) {
    const auto found = patch_at_.find({one.row, one.column});
    if (found == patch_at_.end() || one.group >= 2 * kRoadGroups) continue;
    stored_tally(patches_[found->second], one.group).add(one.pace, one.weight);
  }
}

}  // namespace kestrel::traffic
