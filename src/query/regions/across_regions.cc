#include "query/regions/across_regions.h"

#include <algorithm>

#include "base/text.h"
#include "query/regions/owed_lengths.h"
#include "query/regions/piece_shapes.h"
#include "query/regions/roads_needed.h"
#include "query/regions/route_lines.h"

namespace kestrel::query {
namespace {

constexpr std::string_view kBulkMark = "&bulk";

// Copies one site's block into the rows, or the columns, of its parts.
void paste(const pb::BlockResponse& block, const std::vector<uint32_t>& parts, bool parts_are_rows, size_t others,
           size_t columns, overlay::Matrix& matrix) {
  KESTREL_CHECK(static_cast<size_t>(block.times_ms_size()) == parts.size() * others);
  for (size_t own = 0; own < parts.size(); ++own) {
    for (size_t other = 0; other < others; ++other) {
      const auto from = static_cast<int>(parts_are_rows ? own * others + other : other * parts.size() + own);
      const size_t to = parts_are_rows ? parts[own] * columns + other : other * columns + parts[own];
      matrix.times_ms[to] = block.times_ms(from);
      if (!matrix.lengths_cm.empty()) matrix.lengths_cm[to] = block.lengths_cm(from);
    }
  }
  for (const uint32_t region : block.regions()) matrix.regions.emplace_back(region);
}

// The smaller side travels as labels. But far labels with lengths take two more round trips, which a few held ones
// spare.
bool should_sources_stay(const overlay::Costs& costs, const Side& sources, const Side& targets, bool with_lengths) {
  constexpr size_t kFewParts = 16;
  const size_t rows = sources.parts().size(), columns = targets.parts().size();
  const bool has_targets = targets.is_held(costs);
  const bool are_few = with_lengths && std::max(rows, columns) <= kFewParts;
  return rows == columns || (are_few && has_targets != sources.is_held(costs)) ? has_targets : rows > columns;
}

}  // namespace

void send_piece(client::Balancer& replicas, Home site, net::Request piece, bool is_bulk, Origin origin,
                Instant deadline, Callback<void(Result<net::Response>)> done, std::function<bool()> has_caller_gone) {
  piece.target += fmt::format("?{}.{}{}", site.map_key.value, site.region.value, is_bulk ? kBulkMark : "");
  origin.name_in(piece.headers);
  client::Effort effort{deadline, is_bulk ? net::Lane::kBulk : net::Lane::kQuick, false};
  effort.has_caller_gone = std::move(has_caller_gone);
  replicas.send(client::Destination::holder_of(site.region).on(site.map_key), std::move(piece), effort,
                std::move(done));
}

net::Lane lane_of_piece(const net::Request& piece) {
  return piece.target.ends_with(kBulkMark) ? net::Lane::kBulk : net::Lane::kQuick;
}

Result<client::Destination> holders_of_piece(const net::Request& piece) {
  std::string_view site = std::string_view{piece.target}.substr(piece.path().size());
  if (site.ends_with(kBulkMark)) site.remove_suffix(kBulkMark.size());
  const size_t dot = site.find('.');
  if (dot == std::string_view::npos) return error(Code::kInvalidArgument, "this piece of a call names no region");
  const std::optional<uint32_t> map = parse_number<uint32_t>(site.substr(1, dot - 1));
  const std::optional<uint32_t> region = parse_number<uint32_t>(site.substr(dot + 1));
  if (!map || !region) return error(Code::kInvalidArgument, "this piece of a call names no region");
  return client::Destination::holder_of(RegionId{*region}).on(MapKey{*map});
}

AcrossRegions::PartsBySite AcrossRegions::by_site(const Side& side, std::span<const uint32_t> left_out) const {
  PartsBySite parts;
  for (uint32_t part = 0; part < side.parts().size(); ++part) {
    if (!std::ranges::binary_search(left_out, part)) parts[site_of(side.parts()[part].region)].push_back(part);
  }
  return parts;
}

template <typename In, typename Out>
net::Future<Result<Out>> AcrossRegions::ask(Site site, const net::Method<In, Out>& method, In request) {
  request.set_snapshot(staged_.id());
  if (!staged_.metric.has_live_costs()) request.set_metric(staged_.metric.name());
  net::Future<Result<Out>> reply;
  if (site != kHere && staged_.is_exact(site)) {
    net::Request piece = net::encode_request(method.path, request);
    const bool is_large = is_bulk(request);
    send_piece(replicas_, {staged_.map_key, site}, std::move(piece), is_large, origin_, deadline_,
               [reply, map = map(), request = std::move(request)](const Result<net::Response>& response) {
                 Result<Out> got = net::decode_response<Out>(response);
                 reply.set(got && !fits(map, request, *got) ? misshapen_reply() : std::move(got));
               });
    return reply;
  }
  if (site != kHere) inexact_.push_back(site);
  reply.set(site == kHere ? work_on(request, staged_, search_) : error(Code::kAborted, "region {} is not exact", site));
  return reply;
}

net::Task<Result<std::vector<std::string>>> AcrossRegions::labels(const Side& side, const PartsBySite& users,
                                                                  bool with_lengths) {
  const PartsBySite owners = by_site(side);
  std::map<Site, net::Future<Result<pb::LabelResponse>>> replies;
  for (const auto& [site, parts] : owners) {
    if (users.size() == users.count(site)) continue;
    pb::LabelRequest request;
    request.set_to_target(side.direction() == overlay::Direction::kToTarget);
    for (const uint32_t part : parts)
      to_wire(side.positions(side.parts()[part]), *request.add_ends()->mutable_positions());
    replies.emplace(site, ask(site, kLabel, std::move(request)));
  }
  std::vector<std::string> all(side.parts().size());
  for (const auto& [site, reply] : replies) {
    Result<pb::LabelResponse> made = co_await reply;
    if (!made) co_return error_of(made);
    const std::vector<uint32_t>& parts = owners.at(site);
    KESTREL_CHECK(static_cast<size_t>(made->labels_size()) == parts.size());
    for (int i = 0; i < made->labels_size(); ++i) all[parts[i]] = std::move(*made->mutable_labels(i));
  }
  for (std::string& bytes : all) {
    if (!with_lengths || bytes.empty()) continue;
    Result<overlay::Label> label = overlay::Label::from_bytes(map(), bytes);
    if (!label) co_return misshapen_reply();
    owe_lengths(*label);
    bytes = label->to_bytes();
  }
  co_return all;
}

net::Task<Result<>> AcrossRegions::pay_lengths(const Side& side, overlay::Matrix& matrix) {
  const auto owed_by = [&](uint32_t part) { return OwedLengths{matrix, side.direction(), part, side.parts().size()}; };
  std::vector<std::pair<std::vector<uint32_t>, net::Future<Result<pb::LabelResponse>>>> replies;
  for (const auto& [site, parts] : by_site(side)) {
    pb::LabelRequest request;
    request.set_to_target(side.direction() == overlay::Direction::kToTarget);
    request.set_with_lengths(true);
    std::vector<uint32_t> owing;
    for (const uint32_t part : parts) {
      const std::vector<uint32_t> places = owed_by(part).places();
      if (places.empty()) continue;
      owing.push_back(part);
      pb::End& end = *request.add_ends();
      to_wire(side.positions(side.parts()[part]), *end.mutable_positions());
      end.mutable_measured_places()->Add(places.begin(), places.end());
    }
    if (!owing.empty()) replies.emplace_back(std::move(owing), ask(site, kLabel, std::move(request)));
  }
  for (const auto& [parts, reply] : replies) {
    const Result<pb::LabelResponse> made = co_await reply;
    if (!made) co_return error_of(made);
    for (int i = 0; i < made->labels_size(); ++i) {
      const Result<overlay::Label> label = overlay::Label::from_bytes(map(), made->labels(i));
      if (!label || !owed_by(parts[i]).pay(*label)) co_return misshapen_reply();
    }
  }
  co_return Result<>{};
}

void AcrossRegions::set_end(pb::End& end, Site site, const Side& side, uint32_t part,
                            const std::vector<std::string>& labels) const {
  if (site_of(side.parts()[part].region) == site) {
    to_wire(side.positions(side.parts()[part]), *end.mutable_positions());
  } else {
    end.set_label(labels[part]);
  }
}

net::Task<Result<overlay::Matrix>> AcrossRegions::matrix(const Side& sources, const Side& targets, bool with_lengths) {
  Result<SentMatrix> sent = co_await send_matrix(sources, targets, with_lengths);
  if (!sent) co_return error_of(sent);
  co_return co_await finish_matrix(std::move(*sent));
}

// One side travels as labels. Each site of the other side then solves its own rows, or columns, whole.
net::Task<Result<AcrossRegions::SentMatrix>> AcrossRegions::send_matrix(const Side& sources, const Side& targets,
                                                                        bool with_lengths,
                                                                        std::span<const uint32_t> needless) {
  const bool sources_stay = should_sources_stay(costs(), sources, targets, with_lengths);
  const Side& staying = sources_stay ? sources : targets;
  const Side& travelling = sources_stay ? targets : sources;
  PartsBySite sites = by_site(staying, sources_stay ? needless : needless.first(0));
  const Result<std::vector<std::string>> made = co_await labels(travelling, sites, with_lengths);
  if (!made) co_return error_of(made);

  SentMatrix sent{&travelling};
  for (auto& [site, parts] : sites) {  // kHere sorts last, so the others work meanwhile.
    if (site == kHere && travelling.is_held(costs())) {
      Side::Ends own(staying.parts().size());
      for (const uint32_t part : parts) own[part] = staying.end(staying.parts()[part]);
      const Side::Ends others = travelling.ends();
      sent.matrix = search_.matrix(costs(), span_of(sources_stay ? own : others), span_of(sources_stay ? others : own),
                                   with_lengths);
      continue;
    }
    pb::BlockRequest request;
    request.set_with_lengths(with_lengths);
    auto& own = sources_stay ? *request.mutable_sources() : *request.mutable_targets();
    auto& others = sources_stay ? *request.mutable_targets() : *request.mutable_sources();
    for (const uint32_t part : parts) set_end(*own.Add(), site, staying, part, {});
    for (uint32_t part = 0; part < made->size(); ++part) set_end(*others.Add(), site, travelling, part, *made);
    sent.blocks.push_back({std::move(parts), ask(site, kBlock, std::move(request))});
  }
  for (const Part& part : sites.empty() ? travelling.parts() : travelling.parts().first(0))
    sent.matrix.regions.push_back(part.region);
  const size_t pairs = sources.parts().size() * targets.parts().size();
  sent.matrix.times_ms.resize(pairs, overlay::kNoPath);
  sent.matrix.lengths_cm.resize(with_lengths ? pairs : 0);
  co_return sent;
}

net::Task<Result<overlay::Matrix>> AcrossRegions::finish_matrix(SentMatrix sent) {
  const bool sources_stay = sent.travelling->direction() == overlay::Direction::kToTarget;
  const size_t others = sent.travelling->parts().size();
  for (const auto& [parts, reply] : sent.blocks) {
    const Result<pb::BlockResponse> block = co_await reply;
    if (!block) co_return error_of(block);
    paste(*block, parts, sources_stay, others, sources_stay ? others : sent.matrix.times_ms.size() / others,
          sent.matrix);
  }
  if (!sent.matrix.lengths_cm.empty()) {
    const Result<> paid = co_await pay_lengths(*sent.travelling, sent.matrix);
    if (!paid) co_return error_of(paid);
  }
  co_return std::move(sent.matrix);
}

net::Task<Result<AcrossRegions::LegPieces>> AcrossRegions::leg_pieces(const Side& source, const Side& target,
                                                                      bool as_lines) {
  const PartsBySite sites = by_site(source);
  const Result<std::vector<std::string>> made = co_await labels(target, sites, false);
  if (!made) co_return error_of(made);

  LegPieces best;
  uint32_t best_target = 0;
  for (uint32_t from = 0; from < source.parts().size(); ++from) {
    const Site site = site_of(source.parts()[from].region);
    for (uint32_t to = 0; to < target.parts().size(); ++to) {
      pb::LegRequest request;
      request.set_as_lines(as_lines);
      set_end(*request.mutable_source(), site, source, from, {});
      set_end(*request.mutable_target(), site, target, to, *made);
      const auto reply = ask(site, kLeg, std::move(request));
      Result<pb::LegResponse> found = co_await reply;
      if (!found) co_return error_of(found);
      if (found->found() && (!best.leg.found() || found->time_ms() < best.leg.time_ms())) {
        best.leg = std::move(*found);
        best_target = to;
      }
    }
  }

  std::vector<net::Future<Result<pb::FillResponse>>> replies;
  for (const pb::Gap& gap : best.leg.gaps()) {
    pb::FillRequest request;
    request.set_as_line(as_lines);
    *request.mutable_gap() = gap;
    if (!SegmentId{gap.exit()}.valid())
      to_wire(target.positions(target.parts()[best_target]), *request.mutable_positions());
    replies.push_back(ask(site_of(RegionId{gap.region()}), kFill, std::move(request)));
  }
  for (const auto& reply : replies) {
    Result<pb::FillResponse> fill = co_await reply;
    if (!fill) co_return error_of(fill);
    best.fills.push_back(std::move(*fill));
  }
  co_return best;
}

net::Task<Result<std::optional<overlay::RouteLine>>> AcrossRegions::line(const Side& source, const Side& target) {
  const Result<LegPieces> pieces = co_await leg_pieces(source, target, true);
  if (!pieces) co_return error_of(pieces);
  std::optional<overlay::RouteLine> whole;
  if (pieces->leg.found()) whole = join_lines(pieces->leg, pieces->fills);
  co_return whole;
}

net::Task<Result<std::optional<overlay::Route>>> AcrossRegions::leg(const Side& source, const Side& target) {
  const Result<LegPieces> pieces = co_await leg_pieces(source, target, false);
  if (!pieces) co_return error_of(pieces);
  std::optional<overlay::Route> route = from_wire(pieces->leg);
  if (!route) co_return route;
  std::vector<overlay::Stretch> stretches;
  for (const pb::FillResponse& fill : pieces->fills) stretches.push_back(from_wire(fill));
  const std::function<bool()> has_roads = [&] {
    bool has_all = RoadsNeeded::ask_for_lines(map(), route->segments);
    for (const overlay::Stretch& stretch : stretches) has_all &= RoadsNeeded::ask_for_lines(map(), stretch.segments);
    return has_all;
  };
  const Result<> mapped = co_await RoadsNeeded::wait(replicas_.scope(), deadline_, has_roads);
  if (!mapped) co_return error_of(mapped);
  const auto is_empty = [](const overlay::Stretch& stretch) { return stretch.segments.empty(); };
  if (route->segments.empty() && std::ranges::all_of(stretches, is_empty)) co_return misshapen_reply();
  overlay::splice(map(), *route, stretches);
  co_return route;
}

net::Task<Result<std::vector<map::Weight>>> AcrossRegions::weights(std::span<const SegmentId> segments) {
  // Whoever times segments reads their turns too.
  const std::vector<SegmentId> timed{segments.begin(), segments.end()};
  const Result<> mapped = co_await RoadsNeeded::wait(replicas_.scope(), deadline_, map(), timed);
  if (!mapped) co_return error_of(mapped);
  std::vector<net::Future<Result<pb::WeighResponse>>> replies;
  while (!segments.empty()) {  // One piece for each run of segments in one region.
    const RegionId region = map().region_of(segments.front());
    pb::WeighRequest request;
    for (; !segments.empty() && map().region(region).segments.contains(segments.front());
         segments = segments.subspan(1)) {
      request.add_segments(segments.front().value);
    }
    replies.push_back(ask(site_of(region), kWeigh, std::move(request)));
  }
  std::vector<map::Weight> all;
  for (const auto& reply : replies) {
    const Result<pb::WeighResponse> run = co_await reply;
    if (!run) co_return error_of(run);
    for (const uint32_t bits : run->weights()) all.push_back({bits});
  }
  co_return all;
}

net::Task<Result<std::vector<std::string>>> AcrossRegions::all_labels(const Side& side) {
  // No part is at both of two sites.
  const PartsBySite users{{kHere, {}}, {Site{0}, {}}};
  co_return co_await labels(side, users, false);
}

net::Task<Result<std::vector<overlay::Plateau>>> AcrossRegions::plateaus(const Side& source, const Side& target,
                                                                         std::span<const overlay::Detours> searches) {
  const Result<std::vector<std::string>> from = co_await all_labels(source);
  if (!from) co_return error_of(from);
  const Result<std::vector<std::string>> to = co_await all_labels(target);
  if (!to) co_return error_of(to);
  std::vector<net::Future<Result<pb::PlateauResponse>>> replies;
  for (const overlay::Detours& wanted : searches) {
    const Site site = site_of(wanted.region);
    pb::PlateauRequest request;
    request.set_region(wanted.region.value);
    request.set_fastest_ms(wanted.fastest_ms);
    request.set_limit_ms(wanted.limit_ms);
    set_end(*request.mutable_source(), site, source, 0, *from);
    set_end(*request.mutable_target(), site, target, 0, *to);
    replies.push_back(ask(site, kPlateaus, std::move(request)));
  }
  std::vector<overlay::Plateau> all;
  for (const auto& reply : replies) {
    const Result<pb::PlateauResponse> found = co_await reply;
    if (!found && found.error().code != Code::kUnimplemented) co_return error_of(found);
    if (!found) continue;
    add_from_wire(*found, all);
    for (const uint32_t region : found->regions()) {
      if (!staged_.is_exact(RegionId{region})) inexact_.emplace_back(region);
    }
  }
  co_return all;
}

// The point's own region says which others are reached.
net::Task<Result<Area>> AcrossRegions::area(AreaTask task, std::span<const AreaEnd> ends) {
  std::vector<std::vector<std::string>> made;
  for (const AreaEnd& end : ends) {
    Result<std::vector<std::string>> more = co_await all_labels(end.side);
    if (!more) co_return error_of(more);
    made.push_back(std::move(*more));
  }
  Area area{.due = {ends.front().side.parts().front().region}};
  const auto draw = [&](RegionId region) {
    pb::DrawRequest request;
    request.set_region(region.value);
    request.set_x(task.point.x);
    request.set_y(task.point.y);
    request.set_to_target(task.direction == overlay::Direction::kToTarget);
    request.set_limit_ms(task.limit_ms);
    for (const auto& [id, time_ms] : area.crossings) (*request.mutable_crossings())[id.value] = time_ms;
    for (size_t i = 0; i < ends.size(); ++i) {
      for (uint32_t part = 0; part < made[i].size(); ++part) {
        pb::DrawRequest::TimedEnd& wire = *request.add_ends();
        wire.set_head_start_ms(ends[i].head_starts_ms[ends[i].side.parts()[part].point]);
        set_end(*wire.mutable_end(), site_of(region), ends[i].side, part, made[i]);
      }
    }
    return ask(site_of(region), kDraw, std::move(request));
  };
  while (!area.due.empty()) {
    std::map<RegionId, net::Future<Result<pb::DrawResponse>>> replies;
    for (const RegionId region : std::exchange(area.due, {})) replies.emplace(region, draw(region));
    for (const auto& [region, reply] : replies) {
      const Result<pb::DrawResponse> drawn = co_await reply;
      if (!drawn) co_return error_of(drawn);
      area.add(staged_.costs.map(), region, from_wire(*drawn));
    }
  }
  co_return area;
}

}  // namespace kestrel::query
