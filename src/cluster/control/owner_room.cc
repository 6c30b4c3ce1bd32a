#include "cluster/control/owner_room.h"

#include <algorithm>
#include <limits>

namespace kestrel::cluster {
namespace {

// The rest is for a new owner's replay, and for the region that it takes the place of.
constexpr double kMostFilled = 0.9;

// A dead node counts too, as its regions are the ones to be placed.
double mean_bytes_per_segment(const KnownNodes& roster) {
  double bytes = 0;
  double segments = 0;
  for (const auto& [name, member] : roster.members()) {
    const pb::OwnerMemory& memory = member.report.owner_memory();
    bytes += memory.bytes_per_segment() * static_cast<double>(memory.segments());
    segments += static_cast<double>(memory.segments());
  }
  return segments > 0 ? bytes / segments : 0;
}

// By machine, what the traffic nodes that may be restarting had used. Nothing is kept for them if no traffic node is
// left, as all regions then depend on the ingest nodes.
std::map<std::string_view, uint64_t> kept_for_restarts(const KnownNodes& roster) {
  Instant latest;
  bool is_any_left = false;
  for (const auto& [name, member] : roster.members()) {
    latest = std::max(latest, member.heard);
    is_any_left |= member.node.role() == pb::TRAFFIC && member.alive && !member.node.draining();
  }
  std::map<std::string_view, uint64_t> kept;
  for (const auto& [name, member] : roster.members()) {
    if (!is_any_left || member.node.role() != pb::TRAFFIC || member.alive) continue;
    if (latest - member.heard >= kRestartWithin) continue;
    const pb::OwnerMemory& memory = member.report.owner_memory();
    kept[member.node.machine()] +=
        static_cast<uint64_t>(memory.bytes_per_segment() * static_cast<double>(memory.segments()));
  }
  return kept;
}

// Each node's share of its machine's free memory. Ingest nodes get what the traffic nodes there cannot use.
std::map<const Member*, uint64_t> room_to_grow(const KnownNodes& roster) {
  std::map<std::pair<std::string_view, pb::Role>, uint64_t> sharers;
  for (const auto& [name, member] : roster.members())
    sharers[{member.node.machine(), member.node.role()}] += member.alive ? 1 : 0;
  std::map<std::string_view, uint64_t> claimed = kept_for_restarts(roster);
  std::map<const Member*, uint64_t> shares;
  for (const bool is_traffic : {true, false}) {
    for (const auto& [name, member] : roster.members()) {
      if (is_traffic != (member.node.role() == pb::TRAFFIC)) continue;
      const pb::OwnerMemory& memory = member.report.owner_memory();
      const std::string& machine = member.node.machine();
      const uint64_t taken = is_traffic ? 0 : std::min(claimed[machine], memory.available_bytes());
      const uint64_t share = shares[&member] =
          (memory.available_bytes() - taken) / std::max<uint64_t>(sharers[{machine, member.node.role()}], 1);
      const uint64_t below_limit = memory.limit_bytes() - std::min(memory.limit_bytes(), memory.allocated_bytes());
      if (is_traffic && member.alive) claimed[machine] += std::min(share, below_limit);
    }
  }
  return shares;
}

}  // namespace

OwnerRoom::OwnerRoom(const KnownNodes& roster) {
  const std::map<const Member*, uint64_t> growth = room_to_grow(roster);
  const double mean = mean_bytes_per_segment(roster);
  for (const auto& [name, member] : roster.members()) {
    const pb::OwnerMemory& memory = member.report.owner_memory();
    const auto bytes =
        static_cast<double>(std::min(memory.limit_bytes(), memory.allocated_bytes() + growth.at(&member)));
    // A cluster's first snapshot needs all regions at once.
    const bool is_limited = member.report.has_owner_memory() && roster.last_commit();
    const auto segments_at = [&](double bytes_per_segment) {
      return is_limited && bytes_per_segment > 0 ? bytes / bytes_per_segment : std::numeric_limits<double>::infinity();
    };
    limits_[&member] = {kMostFilled * segments_at(std::max(mean, memory.bytes_per_segment())),
                        segments_at(memory.bytes_per_segment())};
  }
}

double OwnerRoom::share_that_fits(Members nodes, std::vector<double> region_segments) const {
  if (nodes.empty()) return 0;
  std::vector<double> left;
  for (const Member* node : nodes) left.push_back(to_fill(*node));
  std::ranges::sort(region_segments, std::greater{});
  double all = 0;
  double unplaced = 0;
  for (const double segments : region_segments) {
    double& most = *std::ranges::max_element(left);
    segments <= most ? most -= segments : unplaced += segments;
    all += segments;
  }
  return unplaced > 0 ? 1 - unplaced / all : 1;
}

void OwnerRoom::set_aside(const Member& node, double segments) {
  Limits& limits = limits_.at(&node);
  limits = {limits.to_fill - segments, limits.to_keep - segments};
}

}  // namespace kestrel::cluster
