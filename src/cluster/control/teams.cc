#include "cluster/control/teams.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "base/hash.h"

namespace kestrel::cluster {
namespace {

// Customizing these every few seconds takes about a quarter of a core.
constexpr double kSegmentsForEachThread = 30e6;
// Of a node's limit. That counts 400 bytes a segment. One takes 340, and 120 more with labels, or 290 while they are
// new.
constexpr double kRoomyShare = 0.7;

bool fit_in(std::vector<double> rooms, std::span<const double> sizes) {
  if (rooms.empty() || sizes.empty()) return !rooms.empty();
  // A region fails to fit only once every room is smaller than the largest.
  double sure_room = 0;
  for (const double room : rooms) sure_room += std::max(0.0, room - sizes.front());
  return sure_room >= std::reduce(sizes.begin(), sizes.end()) ||
         std::ranges::all_of(sizes, [&](double size) { return (*std::ranges::max_element(rooms) -= size) >= 0; });
}

// With room to spare for half of the other members to take a copy of any region that gets busy.
bool can_hold(const Teams::Team& team, const Teams::RegionSizes& sizes) {
  if (sizes.empty()) return true;
  std::vector<double> rooms;
  for (const Member* member : team) rooms.push_back(fair_segments(*member));
  const double spare = std::reduce(rooms.begin(), rooms.end()) - std::reduce(sizes.begin(), sizes.end());
  return spare >= sizes.front() * static_cast<double>(team.size() - 1) / 2 && fit_in(std::move(rooms), sizes);
}

// How many like teams the camp makes, if each must have room for the labels of every map.
size_t roomy_teams(const Teams::Team& camp, std::span<const Teams::RegionSizes> maps) {
  double rooms = 0, segments = 0;
  for (const Member* member : camp) rooms += roomy_segments(*member);
  for (const auto& sizes : maps) segments = std::max(segments, std::reduce(sizes.begin(), sizes.end()));
  // A team of one has no second hop, which saves as much as labels do.
  if (std::ranges::all_of(camp, [&](const Member* one) { return most_segments(*one) >= segments; })) return camp.size();
  return camp.size() / (1 + static_cast<size_t>(segments * static_cast<double>(camp.size()) / rooms));
}

auto smallest_of(std::map<TeamId, Teams::Team>& teams) {
  return std::ranges::min_element(teams, {}, [](const auto& one) { return one.second.size(); });
}

}  // namespace

double most_segments(const Member& member) {
  const uint64_t limit = member.node.max_segments();
  return limit == 0 ? std::numeric_limits<double>::infinity() : static_cast<double>(limit);
}

double fair_segments(const Member& member) {
  return std::min(most_segments(member), kSegmentsForEachThread * member.threads());
}

double roomy_segments(const Member& member) { return kRoomyShare * most_segments(member); }

bool have_room_for(Members nodes, std::span<const double> sizes) {
  std::vector<double> rooms;
  for (const Member* member : nodes) rooms.push_back(most_segments(*member));
  return fit_in(std::move(rooms), sizes);
}

void Teams::plan(Members living, Members awaited, std::vector<RegionSizes> maps, bool is_cut_off, Instant now) {
  is_cut_off_ = is_cut_off;
  maps_ = std::move(maps);
  // Once the teams have been planned without a node, its seat is gone.
  Team absent;
  std::ranges::copy_if(awaited, std::back_inserter(absent), [&](const Member* one) { return seated_.contains(one); });
  std::map<TeamId, Team> planned;
  const std::map<std::string, Team> camps = seat_in_camps(living, absent);
  if (!camps.empty()) weigh_copies(camps, now);
  for (const auto& [name, camp] : camps) {
    const size_t least_teams = camps.size() > 1 ? 1 : kLeastReplicas;
    most_teams_ = std::min(paid_teams_, std::max(least_teams, roomy_teams(camp, maps_)));
    plan_camp(camp);
    planned.merge(teams_);
  }
  teams_ = std::move(planned);
  seated_.clear();
  for (auto& [id, team] : teams_) {
    seated_.insert(team.begin(), team.end());
    for (const Member* member : absent) std::erase(team, member);
  }
  std::erase_if(teams_, [](const auto& entry) { return entry.second.empty(); });
  ids_.clear();
  for (const Member* member : living) ids_.push_back(seats_[member].team);
}

void Teams::weigh_copies(const std::map<std::string, Team>& camps, Instant now) {
  double staging = 0, busy_threads = 0, threads = 0, nodes = 0;
  for (const RegionSizes& sizes : maps_) staging = std::max(staging, staging_cores(sizes));
  size_t most_found = 0;
  for (const auto& [name, camp] : camps) {
    std::set<TeamId> ids{0};
    for (const Member* member : camp) {
      busy_threads += member->load() * member->threads();
      threads += member->threads();
      ++nodes;
      ids.insert(seats_[member].team);
    }
    most_found = std::max(most_found, ids.size() - 1);
  }
  // Refused calls count as load, but a node can save no more time than it has.
  budget_.observe(staging, std::min(busy_threads, threads) / nodes, now);
  if (paid_teams_ == 0 && most_found > budget_.most_teams(camps.size())) budget_.allow_many(now);
  paid_teams_ = is_cut_off_ && most_found > 0 ? most_found : budget_.most_teams(camps.size());
}

// Leaves the camp's teams, and no others, in `teams_`.
void Teams::plan_camp(const Team& camp) {
  Team pool = regroup(camp);
  while (teams_.size() > most_teams_)
    std::ranges::copy(teams_.extract(smallest_of(teams_)).mapped(), std::back_inserter(pool));
  std::vector<Team> partial;
  for (auto& [id, team] : teams_) is_enough(team) ? take_spares(team, pool) : partial.push_back(std::move(team));
  std::erase_if(teams_, [](const auto& entry) { return entry.second.empty(); });

  const Team left_over = complete_teams(std::move(partial), std::move(pool));
  if (teams_.empty() && !left_over.empty()) {
    found(left_over);
  } else {
    // Callers choose a team at random, so none may be much larger than the others.
    const size_t most_members = camp.size() / teams_.size() + 2;
    Team moving;
    for (const Member* member : left_over) {
      const auto own = teams_.find(seats_[member].team);
      own != teams_.end() && own->second.size() < most_members ? join(member, own->first) : moving.push_back(member);
    }
    for (const Member* member : moving) join(member, smallest_of(teams_)->first);
  }
}

// A node's limit counts each map alone.
bool Teams::is_enough(const Team& team) const {
  return !team.empty() && std::ranges::all_of(maps_, [&](const RegionSizes& sizes) { return can_hold(team, sizes); });
}

// Each node keeps its seat, unless its team has stayed with another camp. The camps leave out nodes that are draining,
// but for the `absent`, which are planned for as if they were still there.
std::map<std::string, Teams::Team> Teams::seat_in_camps(Members living, Members absent) {
  Team members{living.begin(), living.end()};
  for (const Member* member : absent) {
    const auto by_name = [](const Member* one) -> const std::string& { return one->node.name(); };
    if (!member->alive) members.insert(std::ranges::lower_bound(members, by_name(member), {}, by_name), member);
  }
  const std::map<const Member*, Seat> before = std::exchange(seats_, {});
  std::map<std::string_view, Team> zones;
  for (const Member* member : members) {
    if (member->node.role() != pb::QUERY) continue;
    const auto known = before.find(member);
    seats_[member] = known != before.end() ? known->second : Seat{member->node.team(), ++joinings_};
    // Nodes that come back one by one are put together for a moment, but their regions fit the teams that they had.
    if (member->report.has_last_share()) seats_[member].team = member->report.last_share().team();
    if (!member->node.draining() || std::ranges::count(absent, member) > 0)
      zones[member->node.zone()].push_back(member);
  }
  camps_of_ids_.clear();
  std::map<std::string, Team> camps;
  for (const auto& [zone, in_zone] : zones) {
    const std::string camp{is_enough(in_zone) ? zone : ""};
    for (const Member* member : in_zone) {
      Seat& seat = seats_[member];
      seat.camp = camp;
      if (!claim(seat.team, seat)) seat.team = 0;
      camps[camp].push_back(member);
    }
  }
  return camps;
}

// An id belongs to the first camp that asks for it.
bool Teams::claim(TeamId id, const Seat& seat) {
  return camps_of_ids_.try_emplace(id, seat.camp).first->second == seat.camp;
}

// Puts the nodes in the teams that they were in, and returns the others: the large first, and then by zone and machine,
// so that a team's calls stay on one machine and its loss breaks few teams.
Teams::Team Teams::regroup(const Team& camp) {
  teams_.clear();
  Team free;
  for (const Member* member : camp) {
    const TeamId id = seats_[member].team;
    (id == 0 ? free : teams_[id]).push_back(member);
  }
  for (auto& [id, team] : teams_) std::ranges::sort(team, {}, [&](const Member* one) { return seats_[one].order; });
  std::ranges::stable_sort(free, {}, [](const Member* one) {
    return std::tuple{-static_cast<int64_t>(fair_segments(*one) / 1e6), std::string_view{one->node.zone()},
                      std::string_view{one->node.machine()}};
  });
  return free;
}

// The last to join go first, so a team that has broken up forms again with the regions that it had.
void Teams::take_spares(Team& team, Team& pool) const {
  for (auto place = std::ssize(team) - 1; place >= 0 && team.size() > 1; --place) {
    Team rest = team;
    rest.erase(rest.begin() + place);
    if (!is_enough(rest)) continue;
    pool.push_back(team[place]);
    team = std::move(rest);
  }
}

// Fills the largest of the partial teams from the pool and then from the smallest, makes new teams of the rest, and
// returns the nodes that are left over.
Teams::Team Teams::complete_teams(std::vector<Team> partial, Team pool) {
  std::ranges::stable_sort(partial, {}, &Team::size);
  std::ranges::reverse(pool);
  while (teams_.size() < most_teams_) {
    Team team;
    if (!partial.empty()) {
      team = std::move(partial.back());
      partial.pop_back();
    }
    while (!is_enough(team)) {
      if (pool.empty() && partial.empty()) return team;
      if (pool.empty()) {
        pool = std::move(partial.front());
        partial.erase(partial.begin());
      }
      team.push_back(pool.back());
      pool.pop_back();
    }
    found(team);
  }
  std::ranges::reverse(pool);
  return pool;
}

// It keeps the id of its first member's team if that is free. A new id comes from that member's name, so that a node
// which restarts is the same home to its callers.
void Teams::found(const Team& team) {
  TeamId id = seats_[team.front()].team;
  for (uint64_t salt = 0; id == 0 || teams_.contains(id) || !claim(id, seats_[team.front()]); ++salt) {
    id = static_cast<TeamId>(hash64(team.front()->node.name(), salt));
  }
  for (const Member* member : team) join(member, id);
}

void Teams::join(const Member* member, TeamId id) {
  if (Seat& seat = seats_[member]; seat.team != id) seat = {id, ++joinings_};
  teams_[id].push_back(member);
}

}  // namespace kestrel::cluster
