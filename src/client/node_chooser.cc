#include "client/node_chooser.h"

#include <algorithm>
#include <numeric>
#include <set>

namespace kestrel::client {

namespace {

// Asking another node for a piece of a call takes about as long as waiting behind this many calls.
constexpr double kCostOfHelp = 16;
// A node whose threads are all busy counts as having this many more calls in flight.
constexpr double kCostOfFullLoad = 8;
// A node that had no lease is tried again once others have answered with one this much later.
constexpr Duration kLeaseRetriedAfter = 2s;
// However busy, a node answers or refuses some call in this time. It leaves a matching call time for a detour.
constexpr Duration kCutAfter = 90ms;
constexpr Duration kCutRemembered = 500ms;
constexpr Duration kOverloadRemembered = 500ms;
constexpr Duration kIngestNodeLostAfter = 5s;
// In one round of a call.
constexpr int kMostRelays = 2;
// Batches leave the zone once its ingest node has been silent for this long, or has this many of the thread's. That
// bounds what must be sent again if the node is lost.
constexpr Duration kNeighbourSilentAfter = 250ms;
constexpr uint32_t kMostWithNeighbour = 32;

bool is_quiet(const Peer& peer, Instant now, Duration patience) {
  return peer.health.is_silent_since(now - std::max(patience, kCutAfter));
}

// Ingest nodes get longer, as a seed would only add a hop to batches that are waiting for a full link.
bool seems_lost(const Peer& peer, const Past& past, Instant now) {
  if (peer.role == cluster::pb::INGEST) {
    return peer.health.is_mute(now, past.patience) && !peer.health.was_heard_since(now - kIngestNodeLostAfter);
  }
  if (past.gives_way) return false;
  return past.was_sent ? is_quiet(peer, now, past.patience) : peer.health.is_mute(now, past.patience);
}

// The best first. A node with no lease does answer, so only a first attempt passes it over for one that may be dead.
enum class Standing { kSound, kNoLease, kUnproven, kSilent, kShunned, kNone };

bool is_usable(Standing standing) { return standing == Standing::kSound || standing == Standing::kUnproven; }

Standing standing_of(const Peer* peer, const Past& past, Instant now) {
  if (peer == nullptr) return Standing::kNone;
  if (peer->health.is_shunned(now)) return Standing::kShunned;
  // A silent node gets one call at a time, which shows when it is back.
  if ((peer->in_flight > 0 || past.was_sent) && seems_lost(*peer, past, now)) return Standing::kSilent;
  if (peer->lacked_lease) return Standing::kNoLease;
  const bool is_proven = peer->health.was_heard_since(now - kLeaseRetriedAfter);
  return is_proven || (!past.was_sent && peer->in_flight == 0) ? Standing::kSound : Standing::kUnproven;
}

}  // namespace

NodeChooser::NodeChooser(const cluster::ViewSource& views, const Seeds& seeds, uint64_t random_seed)
    : views_(views), detours_(seeds.detours), random_(random_seed), homes_(views.zone()) {
  for (const std::string& url : seeds.query) query_seeds_.push_back(peer_at(url));
  for (const std::string& url : seeds.ingest) ingest_seeds_.push_back(peer_at(url));
}

Peer* NodeChooser::peer_at(const std::string& url) { return &by_url_.try_emplace(url, Peer{.url = url}).first->second; }

void NodeChooser::follow_view(Instant now) {
  generation_ = views_.generation();
  const cluster::ViewPtr view = views_.view();
  cluster_ = view->cluster();
  if (std::exchange(layout_hash_, view->layout_hash()) != view->layout_hash()) follow_layout(*view);
  for (cluster::NodeIndex node = 0; node < nodes_.size(); ++node) nodes_[node]->load = view->load(node);
  if (self_ == nullptr) homes_.review(*view, now, random_);
}

void NodeChooser::follow_layout(const cluster::ClusterView& view) {
  nodes_ = query_nodes_ = ingest_nodes_ = near_query_nodes_ = near_ingest_nodes_ = {};
  self_ = nullptr;
  const Peer* relay = nullptr;
  for (const cluster::pb::Node& node : view.nodes()) {
    Peer* peer = nodes_.emplace_back(peer_at(node.url()));
    peer->regions.clear();
    peer->team = node.team();
    peer->role = node.role();
    peer->is_absent = false;
    peer->is_near = cluster::is_near(node, views_.zone());
    if (node.role() == cluster::pb::QUERY && node.name() == views_.self_name()) self_ = peer;
    if (node.role() == cluster::pb::INGEST && node.name() == views_.self_name() && detours_) relay = peer;
    if (node.role() == cluster::pb::QUERY && !node.draining()) query_nodes_.push_back(peer);
    if (node.role() == cluster::pb::INGEST && !node.draining()) ingest_nodes_.push_back(peer);
  }
  // An ingest node's own detours leave its zone, as that is most likely cut as a whole.
  if (relay != nullptr) std::erase_if(ingest_nodes_, [&](const Peer* peer) { return peer == relay || peer->is_near; });
  std::ranges::copy_if(query_nodes_, std::back_inserter(near_query_nodes_), &Peer::is_near);
  std::ranges::copy_if(ingest_nodes_, std::back_inserter(near_ingest_nodes_), &Peer::is_near);
  std::erase(near_query_nodes_, self_);
  absent_query_nodes_ = absent_peers(cluster::pb::QUERY);
  absent_ingest_nodes_ = absent_peers(cluster::pb::INGEST);
  maps_.clear();
  replicas_.clear();
  replica_sets_.clear();
  for (const std::string& map_id : view.placed_maps()) add_replicas(view, key_of_map(map_id));
  homes_.follow(view, random_);
  if (self_ != nullptr) homes_.put_first(self_->team);
}

NodeChooser::List NodeChooser::absent_peers(cluster::pb::Role role) {
  List peers;
  for (const std::string& url : views_.absent_urls(role)) {
    Peer* peer = peers.emplace_back(peer_at(url));
    peer->is_absent = std::ranges::count(nodes_, peer) == 0;
  }
  return peers;
}

void NodeChooser::add_replicas(const cluster::ClusterView& view, MapKey map) {
  const IdRange<RegionId> numbers{RegionId{replicas_.size()}, RegionId{replicas_.size() + view.region_count(map)}};
  maps_.emplace_back(map, numbers);
  for (const RegionId number : numbers) {
    List& replicas = replicas_.emplace_back();
    uint64_t& set = replica_sets_.emplace_back();
    for (const cluster::NodeIndex node : view.replicas(RegionId{numbers.index_of(number)}, map)) {
      replicas.push_back(nodes_[node]);
      nodes_[node]->regions.push_back(number);
      set += std::hash<std::string>{}(nodes_[node]->url);
    }
    std::ranges::stable_sort(replicas, {}, [](const Peer* peer) { return std::pair{!peer->is_near, peer->team}; });
  }
}

RegionId NodeChooser::number_of(MapKey map, RegionId region) const {
  for (const auto& [placed, numbers] : maps_) {
    if (placed == map || !map.valid()) return region.value < numbers.size() ? numbers[region.value] : RegionId{};
  }
  return {};
}

uint64_t NodeChooser::replica_set(const Destination& destination, Instant now) {
  if (views_.generation() != generation_) follow_view(now);
  const RegionId region = number_of(destination.map, destination.region);
  return region.valid() ? replica_sets_[region.value] : 0;
}

bool NodeChooser::holds_both_ends(const Peer& peer, const Destination& destination) const {
  return std::ranges::binary_search(peer.regions, number_of(destination.map, destination.region)) &&
         std::ranges::binary_search(peer.regions, number_of(destination.map, destination.also));
}

Peer* NodeChooser::choose(const Destination& destination, const Past& past, Instant now) {
  if (destination.chosen != nullptr && !past.was_sent) return destination.chosen;
  Peer* chosen = choose_directly(destination, past, now);
  // A mute node still gets one call at a time, which shows when it is back.
  const auto is_passed_over = [&](const Peer* peer) {
    return peer != nullptr && peer->health.is_mute(now, past.patience) && (peer->in_flight > 0 || past.was_sent);
  };
  if (destination.relays && (past.was_sent || chosen == nullptr || is_passed_over(chosen))) {
    if (Peer* relay = choose_relay(past, now)) return relay;
  }
  if (!detours_ || destination.role != cluster::pb::QUERY) return chosen;
  const auto is_only_busy = [&](const Peer* peer) { return peer->health.was_heard_since(now - kCutAfter); };
  if (past.met_overload || std::ranges::any_of(past.awaited, is_only_busy)) return chosen;
  // One silent node may only be stalled, and the next may answer.
  const bool is_cut = is_cut_from(past.tried, now, past.patience) &&
                      (past.tried.size() > 1 || chosen == nullptr || is_quiet(*chosen, now, past.patience));
  if (!is_passed_over(chosen) && !is_cut) return chosen;
  if (is_cut && is_quiet(*past.tried.front(), now, past.patience)) cut_until_ = now + kCutRemembered;
  Peer* detour = best_of_two(ingest_nodes_, past, now);
  return detour == nullptr || (detour->health.is_mute(now, past.patience) && detour->in_flight > 0) ? chosen : detour;
}

// Refusals and slow answers would be the same through any node, so only silence and failed connections count.
Peer* NodeChooser::choose_relay(const Past& past, Instant now) {
  const auto is_relay = [](const Peer* peer) { return peer->role == cluster::pb::QUERY; };
  if (std::ranges::count_if(past.tried, is_relay) >= kMostRelays) return nullptr;
  std::set<const Peer*> known{ingest_nodes_.begin(), ingest_nodes_.end()};
  known.insert(absent_ingest_nodes_.begin(), absent_ingest_nodes_.end());
  const auto is_out_of_reach = [&](const Peer* peer) {
    return peer->health.is_shunned(now) || peer->health.is_mute(now, past.patience);
  };
  if (2 * std::ranges::count_if(known, is_out_of_reach) <= std::ssize(known)) return nullptr;

  List others = query_nodes_;
  others.insert(others.end(), absent_query_nodes_.begin(), absent_query_nodes_.end());
  std::erase(others, self_);
  Peer* relay = best_of_two(others, past, now);
  return is_usable(standing_of(relay, past, now)) ? relay : nullptr;
}

bool NodeChooser::is_cut_from(std::span<Peer* const> tried, Instant now, Duration patience) const {
  const auto is_silent = [&](const Peer* peer) {
    return peer->health.is_silent_since(now - patience) && !peer->health.was_heard_since(now - kCutAfter);
  };
  return detours_ && !tried.empty() && std::ranges::all_of(tried, is_silent) &&
         (now < cut_until_ || is_quiet(*tried.front(), now, patience));
}

// Marks last while no node has a lease, so that even a rare caller gets round to every node.
void NodeChooser::note_lease(Peer& peer, bool has_lease, Instant now) {
  if (now < leases_count_from_) return;
  if (!has_lease) {
    if (!std::exchange(peer.lacked_lease, now)) lacking_leases_.push_back(&peer);
    return;
  }
  // The others may well have theirs back too, and this one must not get all their calls.
  const bool has_regained = peer.lacked_lease.has_value();
  std::erase_if(lacking_leases_, [&](Peer* lacking) {
    if (has_regained || now - *lacking->lacked_lease > kLeaseRetriedAfter) lacking->lacked_lease.reset();
    return !lacking->lacked_lease;
  });
}

void NodeChooser::note_overload(Instant now) {
  leases_count_from_ = now + kOverloadRemembered;
  for (Peer* peer : std::exchange(lacking_leases_, {})) peer->lacked_lease.reset();
}

Peer* NodeChooser::choose_directly(const Destination& destination, const Past& past, Instant now) {
  if (views_.generation() != generation_) follow_view(now);
  static const List kNone;
  const bool ingest = destination.role == cluster::pb::INGEST;
  const RegionId region = number_of(destination.map, destination.region);
  const List& replicas = region.valid() ? replicas_[region.value] : kNone;
  const RegionId also =
      destination.also == destination.region ? RegionId{} : number_of(destination.map, destination.also);
  if (Peer* near = replicas.empty() ? nullptr : nearest_replica(replicas, past, now, also)) return near;
  if (destination.holders_only) return best_of_two(replicas.empty() ? absent_query_nodes_ : replicas, past, now);

  if (replicas.empty()) {
    if (Peer* near = sound_neighbour(ingest ? near_ingest_nodes_ : near_query_nodes_, past, now)) return near;
  }
  const List& first = ingest ? ingest_nodes_ : replicas.empty() ? query_nodes_ : replicas;
  Peer* chosen = best_of_two(first, past, now, also);
  if (is_usable(standing_of(chosen, past, now))) return chosen;
  if (past.met_overload && !first.empty()) return chosen;
  return fall_back(chosen, first, ingest, past, now);
}

Peer* NodeChooser::fall_back(Peer* choice, const List& named, bool ingest, const Past& past, Instant now) {
  Peer* best = choice;
  const auto consider = [&](const List& candidates) {
    Peer* other = best_of_two(candidates, past, now);
    if (standing_of(other, past, now) < standing_of(best, past, now)) best = other;
  };
  if (ingest) {
    consider(absent_ingest_nodes_);
    // A seed of another role would pass the batch on, and keep it for as long as it takes to fail.
    if (standing_of(best, past, now) >= Standing::kSilent) consider(ingest_seeds_);
    return best;
  }
  consider(absent_query_nodes_);
  consider(query_seeds_);
  // Any query node may reach replicas that the caller cannot. While one of them is heard, it would only add to their
  // work.
  const auto is_unheard = [&](const Peer* peer) { return !peer->health.was_heard_since(now - kCutAfter); };
  if (!detours_ && std::ranges::all_of(named, is_unheard)) consider(query_nodes_);
  return best;
}

// For the first attempt of a call that any node of a role can take.
Peer* NodeChooser::sound_neighbour(const List& near, const Past& past, Instant now) {
  Peer* peer = past.was_sent ? nullptr : best_of_two(near, past, now);
  if (peer == nullptr || !is_usable(standing_of(peer, past, now))) return nullptr;
  const Health& health = peer->health;
  const bool is_silent =
      peer->in_flight > 0 && health.is_silent_since(now - std::min(past.hedge_delay, kNeighbourSilentAfter));
  const bool is_full = peer->in_flight >= kMostWithNeighbour || health.is_behind(now) || health.is_short_of_room(now);
  return is_silent || is_full ? nullptr : peer;
}

Peer* NodeChooser::nearest_replica(const List& replicas, const Past& past, Instant now, RegionId also) {
  if (!replicas.front()->is_near) return nearest_home(replicas, past, now, also);
  const auto border = std::ranges::partition_point(replicas, &Peer::is_near);
  std::span<Peer* const> preferred{replicas.begin(), border};
  std::span<Peer* const> others{border, replicas.end()};
  const bool leaves_zone = !past.tried.empty() && past.tried.back()->is_near;
  if (leaves_zone) std::swap(preferred, others);

  Peer* first = nearest_home(preferred, past, now, also);
  if (first == nullptr) return nearest_home(others, past, now, also);
  if (leaves_zone || !first->health.is_behind(now) || (self_ != nullptr && first->team == self_->team)) return first;
  Peer* second = nearest_home(others, past, now, also);
  // If the other zones are behind too, only a clearly shorter queue is worth the way.
  const bool is_better =
      second != nullptr && (!second->health.is_behind(now) || second->in_flight + kFewInFlight < first->in_flight);
  return is_better ? second : first;
}

Peer* NodeChooser::nearest_home(std::span<Peer* const> replicas, const Past& past, Instant now, RegionId also) {
  Peer* least_behind = nullptr;
  int behind = 0;
  for (const cluster::TeamId team : homes_.order()) {
    Peer* peer = best_of_two(std::ranges::equal_range(replicas, team, {}, &Peer::team), past, now, also);
    if (peer == nullptr || peer == self_ || peer->health.is_shunned(now) || peer->lacked_lease) continue;
    if (peer->in_flight > 0 && peer->health.is_silent_since(now - past.hedge_delay)) continue;
    if (past.was_sent && peer->health.is_mute(now, past.patience)) continue;
    if (self_ != nullptr && team == self_->team) return peer;
    if (peer->in_flight >= kMostInFlight) continue;
    if (!peer->health.is_behind(now) && !(past.is_large && peer->in_flight >= kFewInFlight)) return peer;
    if (least_behind == nullptr || peer->in_flight < least_behind->in_flight) least_behind = peer;
    const bool spreads = (past.gives_way || past.is_large) && least_behind->in_flight >= kFewInFlight;
    if (++behind >= (spreads ? kMostTeamsBehind : kFewTeamsBehind)) break;
  }
  return least_behind;
}

Peer* NodeChooser::best_of_two(std::span<Peer* const> candidates, const Past& past, Instant now, RegionId also) {
  const auto is_open = [&](const Peer* peer) {
    return std::ranges::count(past.tried, peer) == 0 && peer->health.takes(!past.was_sent, now);
  };
  if (candidates.size() < 2) return !candidates.empty() && is_open(candidates[0]) ? candidates[0] : nullptr;
  // Calls in flight show a stalled node at once; the reported load shows what other clients are sending it. The noise
  // keeps every client from flocking to the node that last reported least.
  const auto cost = [&](const Peer& peer) {
    const Standing standing = standing_of(&peer, past, now);
    const double trouble = standing == Standing::kShunned      ? 1e9
                           : standing == Standing::kSilent     ? 1e7
                           : peer.health.is_short_of_room(now) ? 1e6
                                                               : 0;
    const bool is_silent = peer.in_flight > 0 && peer.health.is_silent_since(now - past.hedge_delay);
    return trouble + (is_silent ? 1e3 : 0) + (peer.lacked_lease ? 500 : 0) + peer.in_flight +
           kCostOfFullLoad * peer.load + random_.uniform(0, 0.5);
  };
  Peer* best = nullptr;
  double best_cost = 0;
  int healthy = 0;
  size_t at = random_.below(candidates.size());
  // With steps of one, a node would only ever be compared with its neighbours in the list.
  size_t step = 1 + random_.below(candidates.size());
  while (std::gcd(step, candidates.size()) != 1) ++step;
  for (size_t seen = 0; seen < candidates.size() && healthy < 2; ++seen, at = (at + step) % candidates.size()) {
    Peer* peer = candidates[at];
    if (!is_open(peer)) continue;
    const bool needs_help = also.valid() && !std::ranges::binary_search(peer->regions, also);
    if (is_usable(standing_of(peer, past, now)) && !needs_help) ++healthy;
    if (const double peer_cost = cost(*peer) + (needs_help ? kCostOfHelp : 0);
        best == nullptr || peer_cost < best_cost) {
      best = peer;
      best_cost = peer_cost;
    }
  }
  return best;
}

}  // namespace kestrel::client
