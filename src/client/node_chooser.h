#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/random.h"
#include "client/health.h"
#include "client/homes.h"
#include "cluster/view_source.h"

namespace kestrel::client {

struct Peer;

// Which nodes can take a call.
struct Destination {
  static Destination ingest() { return {cluster::pb::INGEST, {}, false}; }
  // The same, or another query node while most ingest nodes are out of reach. For a query node whose caller will not
  // try another itself.
  static Destination ingest_or_relay() { return {.role = cluster::pb::INGEST, .relays = true}; }
  // The region's replicas, best those that hold `also` too; or any query node if it has none or is not valid.
  static Destination near(RegionId region, RegionId also = {}) { return {cluster::pb::QUERY, region, false, also}; }
  // The region's replicas only.
  static Destination holder_of(RegionId region) { return {cluster::pb::QUERY, region, true}; }
  // The query nodes that the view has lost.
  static Destination absent() { return holder_of({}); }
  // Says which map's regions are meant. By default they are those of the map that the view calls served.
  Destination on(MapKey regions_map) const { return {role, region, holders_only, also, regions_map}; }

  cluster::pb::Role role;
  RegionId region;
  bool holders_only;
  RegionId also;
  MapKey map;
  bool relays = false;
  // If set, the node that choose() has just given, which gets the first attempt.
  Peer* chosen = nullptr;
};

// What one thread has seen of one node.
struct Peer {
  std::string url;
  // Those that it is a replica of, ascending, as NodeChooser numbers them.
  std::vector<RegionId> regions;
  cluster::TeamId team = 0;
  // Unspecified until a view has named it.
  cluster::pb::Role role = cluster::pb::ROLE_UNSPECIFIED;
  // The view has lost it, so another program may have its address.
  bool is_absent = false;
  // It is in the caller's zone.
  bool is_near = false;
  uint32_t in_flight = 0;
  // The share of its threads that the node says is busy.
  double load = 0;
  Health health;
  // When it last answered without a lease, while that counts against it.
  std::optional<Instant> lacked_lease;
  // When it last acknowledged a batch of probes that was not overdue.
  Instant took_batch_in_time = Instant::min();
};

// What a call has been through.
struct Past {
  // These nodes have been tried in the present round.
  std::span<Peer* const> tried;
  bool was_sent = false;
  // A node has said that it is overloaded. A seed would only pass the work back to such nodes.
  bool met_overload = false;
  // How long a working node may take over it.
  Duration patience{};
  // A node that has answered nothing for this long is passed over.
  Duration hedge_delay = 25ms;
  // The nodes that have yet to reply.
  std::span<Peer* const> awaited;
  // Calls like it are being held back, so silence more likely shows a queue than a loss.
  bool gives_way = false;
  // It shares no packet with others, so its home team has nothing for it but a queue.
  bool is_large = false;
};

// Nodes to fall back on where the view names none, or none that answers.
struct Seeds {
  std::vector<std::string> query;
  std::vector<std::string> ingest;
  // For a query node: where it is cut from the replicas, an ingest node passes calls on.
  bool detours = false;
};

// Chooses among the nodes of the cluster. The view only ranks them: where those that it names fail, or have no lease,
// calls go to the nodes that it has lost, and to the seeds. For one thread.
//
// A region's calls go to the thread's home team, where they share packets and wake-ups, which would cost as much as the
// answers if every call travelled alone. They spill over to the next teams in the thread's order while the home is
// behind or fails, and large calls while it has a few already, so that a burst gets every team's cores. A query node's
// home is its own team, which it leaves only in a failure.
//
// A caller with a zone keeps to that zone's nodes while one of them is sound and keeps up. After an attempt there, a
// query's next goes to another zone, as the whole zone may be lost; and the one after that comes back, as it may be cut
// off.
class NodeChooser {
 public:
  // More calls in flight to one node would share no more, and only wait.
  static constexpr uint32_t kMostInFlight = 64;
  // If this many teams are behind, all probably are, and a call goes to the one of them that has fewest.
  static constexpr int kFewTeamsBehind = 3;
  // But some nodes are among the first of more threads than others are, and calls would wait there twice as long. So
  // a call that is being held back looks at further teams, while each has this many of the thread's calls.
  static constexpr uint32_t kFewInFlight = 2;
  static constexpr int kMostTeamsBehind = 64;

  NodeChooser(const cluster::ViewSource& views, const Seeds& seeds, uint64_t random_seed);

  // A candidate that has not been tried and takes the call, or null if there is none. Nodes live as long as this.
  Peer* choose(const Destination& destination, const Past& past, Instant now);
  // The same number for destinations that have the same replicas, and so are overloaded together.
  uint64_t replica_set(const Destination& destination, Instant now);
  // Whether the node is a replica of the destination's regions, by the view by which it was chosen.
  bool holds_both_ends(const Peer& peer, const Destination& destination) const;
  // Whether a call may take a detour, because no node that it has tried gives any sign of life.
  bool is_cut_from(std::span<Peer* const> tried, Instant now, Duration patience) const;
  // That of the view by which the last node was chosen.
  uint64_t cluster() const { return cluster_; }
  // Call it with each answer to a query.
  void note_lease(Peer& peer, bool has_lease, Instant now);
  // Queries are being refused or held back. Any answer is then better than none, so for a moment leases do not count.
  void note_overload(Instant now);

 private:
  using List = std::vector<Peer*>;

  void follow_view(Instant now);
  void follow_layout(const cluster::ClusterView& view);
  List absent_peers(cluster::pb::Role role);
  Peer* choose_directly(const Destination& destination, const Past& past, Instant now);
  Peer* choose_relay(const Past& past, Instant now);
  Peer* fall_back(Peer* choice, const List& named, bool ingest, const Past& past, Instant now);
  void add_replicas(const cluster::ClusterView& view, MapKey map);
  // The regions of all the maps that are placed are numbered in one row. Not valid for any other.
  RegionId number_of(MapKey map, RegionId region) const;
  Peer* nearest_replica(const List& replicas, const Past& past, Instant now, RegionId also);
  Peer* nearest_home(std::span<Peer* const> replicas, const Past& past, Instant now, RegionId also);
  Peer* sound_neighbour(const List& near, const Past& past, Instant now);
  Peer* peer_at(const std::string& url);
  Peer* best_of_two(std::span<Peer* const> candidates, const Past& past, Instant now, RegionId also = {});

  const cluster::ViewSource& views_;
  const bool detours_;
  uint64_t generation_ = 0;
  uint64_t layout_hash_ = 0;
  uint64_t cluster_ = 0;
  Random random_;
  std::map<std::string, Peer> by_url_;
  List nodes_;
  // The one being served comes first.
  std::vector<std::pair<MapKey, IdRange<RegionId>>> maps_;
  std::vector<List> replicas_;  // Each has the near ones first, and is then by team.
  std::vector<uint64_t> replica_sets_;
  Homes homes_;
  const Peer* self_ = nullptr;
  List query_nodes_;
  List ingest_nodes_;
  List near_query_nodes_;
  List near_ingest_nodes_;
  List absent_query_nodes_;
  List absent_ingest_nodes_;
  List query_seeds_;
  List ingest_seeds_;
  List lacking_leases_;
  Instant leases_count_from_;
  // Until then, silent replicas most likely belong to a cut that other calls have met.
  Instant cut_until_;
};

}  // namespace kestrel::client
