// Searches whose ends, or whose path, lie in regions that this node does not hold.
#pragma once

#include "client/balancer.h"
#include "query/points.h"
#include "query/regions/origin.h"
#include "query/regions/region_work.h"

namespace kestrel::query {

// Splits one search into pieces, and runs each on a node that holds its region, all under one snapshot. A search fails
// whole if any piece does: with `aborted` where the replicas lack that snapshot. Borrows all that it is given, and its
// tasks must be awaited at once.
class AcrossRegions {
 public:
  AcrossRegions(const Staged& staged, overlay::Search& search, client::Balancer& replicas, Origin origin,
                Instant deadline)
      : staged_(staged), search_(search), replicas_(replicas), origin_(origin), deadline_(deadline) {}

  // A matrix whose pieces are under way. Borrows its sides.
  struct SentMatrix {
    struct Block {
      std::vector<uint32_t> parts;
      net::Future<Result<pb::BlockResponse>> reply;
    };

    const Side* travelling = nullptr;
    std::vector<Block> blocks;
    // This has what has been solved here.
    overlay::Matrix matrix;
  };

  // A row for each of the sources' parts, and a column for each of the targets'.
  net::Task<Result<overlay::Matrix>> matrix(const Side& sources, const Side& targets, bool with_lengths);
  // The same in two steps, so that several can be under way. It may leave out the `needless` rows, which must ascend.
  net::Task<Result<SentMatrix>> send_matrix(const Side& sources, const Side& targets, bool with_lengths,
                                            std::span<const uint32_t> needless = {});
  net::Task<Result<overlay::Matrix>> finish_matrix(SentMatrix sent);
  // The fastest route from any part of `source` to any of `target`, with no gaps.
  net::Task<Result<std::optional<overlay::Route>>> leg(const Side& source, const Side& target);
  // The same route's line, for which no far roads are read.
  net::Task<Result<std::optional<overlay::RouteLine>>> line(const Side& source, const Side& target);
  // Returns one weight for each segment.
  net::Task<Result<std::vector<map::Weight>>> weights(std::span<const SegmentId> segments);

  // These two are for what needs no other node.
  const overlay::Costs& costs() const { return staged_.costs; }
  overlay::Search& search() const { return search_; }

  // Those that a search has come to, and that are not exact under the metric. Its outcome is then void.
  std::span<const RegionId> inexact_regions() const { return inexact_; }
  // Both ends have one part. Replicas of 0.8.0 find none.
  net::Task<Result<std::vector<overlay::Plateau>>> plateaus(const Side& source, const Side& target,
                                                            std::span<const overlay::Detours> searches);
  // Returns the area once every region that it reaches has been drawn.
  net::Task<Result<Area>> area(AreaTask task, std::span<const AreaEnd> ends);

 private:
  // Where work on a region is done: kHere for every held region, and else the region's replicas.
  using Site = RegionId;
  static constexpr Site kHere{};
  // The indexes of a side's parts, for each site that has any.
  using PartsBySite = std::map<Site, std::vector<uint32_t>>;
  struct LegPieces {
    pb::LegResponse leg;
    // One for each of its gaps.
    std::vector<pb::FillResponse> fills;
  };

  const map::Map& map() const { return staged_.costs.top->layout().map(); }
  Site site_of(RegionId region) const { return staged_.holds(region) ? kHere : region; }
  PartsBySite by_site(const Side& side, std::span<const uint32_t> left_out = {}) const;
  template <typename In, typename Out>
  net::Future<Result<Out>> ask(Site site, const net::Method<In, Out>& method, In request);

  // A label for each of the side's parts that some site of `users` lacks, and an empty string for the others. They owe
  // any lengths.
  net::Task<Result<std::vector<std::string>>> labels(const Side& side, const PartsBySite& users, bool with_lengths);
  net::Task<Result<std::vector<std::string>>> all_labels(const Side& side);
  // For a matrix that those labels have served.
  net::Task<Result<>> pay_lengths(const Side& side, overlay::Matrix& matrix);
  void set_end(pb::End& end, Site site, const Side& side, uint32_t part, const std::vector<std::string>& labels) const;
  net::Task<Result<LegPieces>> leg_pieces(const Side& source, const Side& target, bool as_lines);

  const Staged& staged_;
  overlay::Search& search_;
  client::Balancer& replicas_;
  Origin origin_;
  Instant deadline_;
  std::vector<RegionId> inexact_;
};

void send_piece(client::Balancer& replicas, Home site, net::Request piece, bool is_bulk, Origin origin,
                Instant deadline, Callback<void(Result<net::Response>)> done,
                std::function<bool()> has_caller_gone = {});

// Asks a region's replicas, for one round only: if none has the piece's snapshot, the caller starts again.
template <typename In, typename Out>
net::Future<Result<Out>> ask_holders(client::Balancer& replicas, Home site, const net::Method<In, Out>& method,
                                     const In& piece, Origin origin, Instant deadline,
                                     std::function<bool()> has_caller_gone = {}) {
  net::Future<Result<Out>> reply;
  send_piece(
      replicas, site, net::encode_request(method.path, piece), is_bulk(piece), origin, deadline,
      [reply](const Result<net::Response>& response) { reply.set(net::decode_response<Out>(response)); },
      std::move(has_caller_gone));
  return reply;
}

// Where a piece is going, for a node that passes it on. Its URL ends in `?MAP.REGION`.
Result<client::Destination> holders_of_piece(const net::Request& piece);
net::Lane lane_of_piece(const net::Request& piece);

// Whether `candidate` replaces `best`. Of equally fast parts the first wins, in matrices and routes alike.
inline bool is_faster(const std::optional<overlay::Route>& candidate, const std::optional<overlay::Route>& best) {
  return candidate && (!best || candidate->time_ms < best->time_ms);
}

}  // namespace kestrel::query
