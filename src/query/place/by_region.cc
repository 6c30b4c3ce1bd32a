#include "query/place/by_region.h"

#include <google/protobuf/arena.h>

#include <deque>

#include "query/place/place_job.h"
#include "query/regions/far_points.h"

namespace kestrel::query {
namespace {

using Answer = Result<v1::PlaceResponse>;

// The points of a call that one node places.
struct Portion {
  // It borrows the call's points, which its arena leaves alone when it goes.
  v1::PlaceRequest& request;
  // These are their indexes in the call.
  std::vector<int> points;
  v1::PlaceResponse reply;
};

// The lists in which a reply names points by their index.
void for_each_list(v1::PlaceResponse& one, v1::PlaceResponse& other, const auto& visit) {
  visit(*one.mutable_unplaced(), *other.mutable_unplaced());
  visit(*one.mutable_ignored_hints(), *other.mutable_ignored_hints());
  visit(*one.mutable_moved(), *other.mutable_moved());
  visit(*one.mutable_off_road(), *other.mutable_off_road());
}

class Division {
 public:
  Division(const v1::PlaceRequest& call, const Staged& staged, const JobTools& tools, Instant deadline)
      : call_(call), staged_(staged), tools_(tools), deadline_(deadline) {
    const map::Map& map = staged.costs.map().of(profile_in(call));
    for (int index = 0; index < call.points_size(); ++index) {
      const v1::Point& point = call.points(index);
      const bool has_roads = RoadsNeeded::are_there(map, point);
      const RegionId far = has_roads ? RegionId{} : lacking_region_at(point, map, staged);
      has_near_roads_ &= has_roads || far.valid();
      Portion& portion = far.valid() ? portion_for(far) : near_;
      portion.request.mutable_points()->UnsafeArenaAddAllocated(const_cast<v1::Point*>(&point));
      portion.points.push_back(index);
    }
  }

  net::Task<std::optional<Answer>> answer() {
    std::vector<net::Future<Answer>> replies;
    replies.reserve(far_.size());
    for (const auto& [region, portion] : far_) replies.push_back(send(region, portion.request));
    const map::SnapRule& rule = snapshot::snap_rule_of(staged_.snapshot->manifest);
    std::optional<PlaceJob> job;
    if (has_near_roads_) job = PlaceJob::if_movable(staged_.costs, near_.request, rule);
    if (!job) {
      const std::function<bool()> ask = [this] {
        return RoadsNeeded::ask(staged_.costs.map(), near_.request) && can_move_points(near_.request, staged_);
      };
      const Result<> has_roads = co_await RoadsNeeded::wait(tools_.scope, deadline_, ask);
      if (!has_roads) co_return error_of(has_roads);
      job.emplace(staged_.costs, near_.request, rule);
    }
    Answer own = tools_.replier.reply(*job, staged_, near_.request, tools_.scope.now());
    if (!own) co_return own;
    near_.reply = std::move(*own);
    for (size_t part = 0; part < far_.size(); ++part) {
      Answer placed = co_await replies[part];
      // Asking again would only add to an overload, and the call cannot do without that region.
      if (!placed && is_transient(placed.error().code)) co_return tl::unexpected{for_lack_of_region(placed.error())};
      if (!placed || !fits(far_[part].second, *placed)) co_return std::nullopt;
      far_[part].second.reply = std::move(*placed);
    }
    co_return join();
  }

 private:
  Portion new_portion() {
    v1::PlaceRequest& request = *google::protobuf::Arena::CreateMessage<v1::PlaceRequest>(&arena_);
    request.set_profile(call_.profile());
    // With a floor, a replica answers even if it has no lease.
    request.set_min_snapshot(1);
    return {request};
  }

  client::Destination holders_of(RegionId region) const {
    return client::Destination::holder_of(region).on(staged_.map_key);
  }

  // Regions that have the same replicas share one.
  Portion& portion_for(RegionId region) {
    Portion*& known = by_region_[region];
    if (known != nullptr) return *known;
    Portion*& shared = by_replicas_[tools_.replicas.nodes().replica_set(holders_of(region), tools_.scope.now())];
    if (shared == nullptr) shared = &far_.emplace_back(region, new_portion()).second;
    return *(known = shared);
  }

  net::Future<Answer> send(RegionId region, const v1::PlaceRequest& piece) {
    net::Request request = net::encode_request(client::kPlace.path, piece);
    tools_.origin.name_in(request.headers);
    const bool is_bulk = client::is_bulk(piece);
    client::Effort effort{deadline_, is_bulk ? net::Lane::kBulk : net::Lane::kQuick, false};
    effort.is_long = !is_bulk && client::is_long(piece);
    net::Future<Answer> reply;
    tools_.replicas.send(holders_of(region), std::move(request), effort, [reply](const Result<net::Response>& placed) {
      reply.set(net::decode_response<v1::PlaceResponse>(placed));
    });
    return reply;
  }

  bool fits(const Portion& portion, v1::PlaceResponse& reply) const {
    bool fits = reply.snapshot().id() == staged_.id() && reply.map() == near_.reply.map() &&
                reply.placements_size() == std::ssize(portion.points);
    for_each_list(reply, reply, [&](const auto& entries, const auto&) {
      for (const auto& entry : entries) fits &= entry.index() < portion.points.size();
    });
    return fits;
  }

  v1::PlaceResponse join() {
    v1::PlaceResponse whole;
    whole.set_map(near_.reply.map());
    *whole.mutable_snapshot() = near_.reply.snapshot();
    whole.mutable_snapshot()->set_with_trails(has_trails(call_));
    whole.mutable_placements()->Reserve(call_.points_size());
    std::vector<v1::Placement*> placements(call_.points_size());
    const auto take = [&](Portion& portion) {
      for_each_list(portion.reply, whole, [&](auto& own, auto& all) {
        for (auto& entry : own) entry.set_index(portion.points[entry.index()]);
        all.MergeFrom(own);
      });
      for (auto index = portion.points.rbegin(); index != portion.points.rend(); ++index)
        placements[*index] = portion.reply.mutable_placements()->ReleaseLast();
    };
    take(near_);
    for (auto& [region, portion] : far_) take(portion);
    for (v1::Placement* placement : placements) whole.mutable_placements()->AddAllocated(placement);
    for_each_list(whole, whole, [](auto& entries, const auto&) {
      std::sort(entries.pointer_begin(), entries.pointer_end(),
                [](const auto* one, const auto* other) { return one->index() < other->index(); });
    });
    return whole;
  }

  const v1::PlaceRequest& call_;
  const Staged& staged_;
  const JobTools& tools_;
  const Instant deadline_;
  google::protobuf::Arena arena_;
  Portion near_ = new_portion();
  // This held when the call was divided, and so it holds until the first wait.
  bool has_near_roads_ = true;
  // Each is listed with one of its regions.
  std::deque<std::pair<RegionId, Portion>> far_;
  std::map<RegionId, Portion*> by_region_;
  std::map<uint64_t, Portion*> by_replicas_;
};

}  // namespace

net::Task<std::optional<Answer>> place_by_region(const v1::PlaceRequest& request, const Staged& staged,
                                                 const JobTools& tools, Instant deadline) {
  // Nodes of 0.10.0 have no Place.
  if (snapshot::level_of(staged.snapshot->manifest) < 3) co_return std::nullopt;
  Division division{request, staged, tools, deadline};
  co_return co_await division.answer();
}

}  // namespace kestrel::query
