#include "match/piece_graph.h"

#include <tbb/parallel_for.h>
#include <tbb/parallel_invoke.h>

#include <algorithm>
#include <set>

#include "base/hot_path.h"
#include "map/geometry.h"
#include "map/spare_turns.h"

namespace kestrel::match {
namespace {

// Points that stray less than this from a straight line are dropped. GPS cannot tell.
constexpr float kStraightWithinM = 1.5;
constexpr size_t kMaxPointsSkipped = 32;

bool is_original(const map::Map& map, SegmentId id) { return !map.segment(id).has(map::Segment::kCopy); }

// Calls visit(junction, regions near it). Junctions in cell order keep coming back to the same few squares.
template <typename Visit>
void for_regions_near(const map::Map& map, RegionId region, Visit visit) {
  constexpr int kBits = map::RegionGrid::kSquareBits;
  constexpr uint32_t kAcross = 16;
  struct Known {
    Coordinate square{INT32_MAX, 0};
    std::span<const RegionId> near;
  };
  std::array<Known, kAcross * kAcross> recent;
  for (const JunctionId junction : map.region(region).junctions) {
    const Coordinate place = map.junction(junction), square{place.x >> kBits, place.y >> kBits};
    Known& known =
        recent[static_cast<uint32_t>(square.y) % kAcross * kAcross + static_cast<uint32_t>(square.x) % kAcross];
    if (known.square != square) known = {square, map.region_grid().near(place)};
    visit(junction, known.near);
  }
}

bool is_straight(const map::SegmentPoints& points, size_t first, size_t last, const Frame& frame) {
  const Vec line = frame.to_metres(points[last]);
  for (size_t i = first + 1; i < last; ++i) {
    const Vec point = frame.to_metres(points[i]);
    const float share = std::clamp(point.dot(line) / std::max(line.dot(line), 1e-6F), 0.F, 1.F);
    if ((point - line * share).length() > kStraightWithinM) return false;
  }
  return true;
}

// Makes a blank piece the longest straight one from point `at`, which moves to its end. A piece that was made in parts
// and then copied whole would stall.
void cut_piece(const map::Map& map, SegmentId id, const map::SegmentPoints& points, size_t& at, Piece& piece) {
  const Frame frame{points[at], Frame::metres_per_x_at(points[at])};
  const size_t first = at++;
  while (at + 1 < points.size() && at - first < kMaxPointsSkipped && is_straight(points, first, at + 1, frame)) ++at;

  const Vec line = frame.to_metres(points[at]);
  const Vec direction = line.length() > 0 ? line * (1 / line.length()) : Vec{1, 0};
  const map::Segment& segment = map.segment(id);
  piece.start = points[first];
  piece.east = static_cast<int16_t>(direction.x * Piece::kDirectionScale);
  piece.north = static_cast<int16_t>(direction.y * Piece::kDirectionScale);
  piece.length_m = std::max(line.length(), 0.01F);
  piece.segment = id;
  piece.free_flow = segment.free_flow;
  piece.road_class = segment.road_class;
  piece.ends_segment = at + 1 == points.size();
  piece.signal = segment.has(map::Segment::kSignal);
}

// The code whose time is nearest. The times halfway between two codes are all multiples of kStepMs.
uint32_t turn_code(uint32_t cost_ms) {
  constexpr uint32_t kStepMs = 250;
  static constexpr auto kCodes = [] {
    const auto& seconds = Piece::kTurnSeconds;
    std::array<uint8_t, static_cast<size_t>(1000 * Piece::kTurnSeconds[Piece::kBanned - 1]) / kStepMs> codes{};
    for (uint32_t code = 0, steps = 0; steps < codes.size(); ++steps) {
      if (code + 1 < Piece::kBanned && static_cast<float>(steps * kStepMs) > (seconds[code] + seconds[code + 1]) * 500)
        ++code;
      codes[steps] = code;
    }
    return codes;
  }();
  return kCodes[std::min<size_t>((cost_ms + kStepMs - 1) / kStepMs, kCodes.size() - 1)];
}

// Puts a segment's opening piece in its slot, and appends the rest.
[[gnu::flatten]] void cut_segment(const map::Map& map, SegmentId id, size_t slot, auto& pieces) {
  const map::SegmentPoints points{map, id};
  for (size_t point = 0;; slot = pieces.size() - 1) {
    cut_piece(map, id, points, point, pieces[slot]);
    if (point + 1 == points.size()) return;
    pieces[slot].first_next = PieceId{pieces.size()};
    pieces[slot].next_count = 1;
    pieces.emplace_back();
  }
}

void append_slots(const map::Map& map, JunctionId junction, auto& pieces) {
  for (const SegmentId id : map.leaving(junction)) {
    if (is_original(map, id)) pieces.emplace_back().segment = id;
  }
}

// First the opening piece of each segment that leaves the junction, then the rest of each.
void append_pieces(const map::Map& map, JunctionId junction, auto& pieces) {
  size_t slot = pieces.size();
  append_slots(map, junction, pieces);
  for (const size_t end = pieces.size(); slot < end; ++slot) cut_segment(map, pieces[slot].segment, slot, pieces);
}

// The pieces of some junctions, numbered from 0.
struct Run {
  void add(const map::Map& map, JunctionId junction) {
    firsts.push_back(pieces.size());
    append_pieces(map, junction, pieces);
  }
  // Nothing leads to the spare pieces.
  void fill_group() {
    while (pieces.size() % PackedPieces::kGroupPieces != 0) pieces.push_back(pieces.back());
  }

  std::vector<Piece> pieces;
  // For each junction.
  std::vector<uint32_t> firsts;
};

}  // namespace

std::set<JunctionId> rim_of(const map::Map& map, RegionId region) {
  std::set<JunctionId> rim;
  for (const SegmentId entry : map.entries(region)) rim.insert(map.segment(entry).tail);
  for (const SegmentId exit : map.exits(region)) rim.insert(map.segment(exit).head);

  std::set<RegionId> neighbours;
  for_regions_near(map, region, [&](JunctionId, std::span<const RegionId> near) {
    if (near.size() > 1) neighbours.insert(near.begin(), near.end());
  });
  neighbours.erase(region);
  for (const RegionId neighbour : neighbours) {
    for_regions_near(map, neighbour, [&](JunctionId junction, std::span<const RegionId> near) {
      if (std::ranges::find(near, region) != near.end()) rim.insert(junction);
    });
  }
  return rim;
}

constinit const map::LayoutRecipe kPiecesRecipe{map::LayoutKind::kPieces, 1, PieceGraph::lay_out};

PieceGraph::PieceGraph(const map::Map& map, RegionId region)
    : own_map_(std::make_unique<map::Map>(map)), map_(*own_map_), junctions_(map.region(region).junctions) {
  const map::Layout layout = kPiecesRecipe.of(map, region);
  map::SharedArray<RimJunction> rim;
  map::unpack_layout({layout.end() - 2, layout.end()}, own_first_, rim);
  number_rim(rim);
  packed_ = PackedPieces{{layout.begin(), layout.end() - 2}};
}

void PieceGraph::number_rim(std::span<const RimJunction> rim) {
  for (const auto [junction, first] : rim) rim_first_.add(junction, first);
}

// A new owner may wait for this, so runs of junctions are cut on all threads. The rim is the last run.
map::Layout PieceGraph::lay_out(const map::Map& map, RegionId region) {
  const IdRange<JunctionId> junctions = map.region(region).junctions;
  constexpr size_t kJunctionsPerRun = 4096;
  constexpr size_t kUsualPiecesPerJunction = 6;
  std::vector<Run> runs(junctions.size() / kJunctionsPerRun + 2);
  std::set<JunctionId> rim;
  const auto cut_rim = [&] {
    rim = rim_of(map, region);
    for (const JunctionId junction : rim) runs.back().add(map, junction);
    runs.back().fill_group();
  };
  const auto cut_run = [&](size_t run) {
    const size_t end = std::min<size_t>((run + 1) * kJunctionsPerRun, junctions.size());
    runs[run].pieces.reserve(kUsualPiecesPerJunction * kJunctionsPerRun);
    for (size_t index = run * kJunctionsPerRun; index < end; ++index) runs[run].add(map, junctions[index]);
    runs[run].fill_group();
  };
  tbb::parallel_invoke(cut_rim, [&] { tbb::parallel_for(size_t{0}, runs.size() - 1, cut_run); });

  std::vector<uint32_t> starts;
  std::vector<std::span<const Piece>> pieces;
  HugeVector<PieceId> firsts;
  firsts.reserve(junctions.size() + rim.size());
  for (size_t start = 0; const Run& run : runs) {
    for (const uint32_t first : run.firsts) firsts.emplace_back(start + first);
    starts.push_back(std::exchange(start, start + run.pieces.size()));
    pieces.emplace_back(run.pieces);
  }
  std::vector<RimJunction> rim_firsts;
  rim_firsts.reserve(rim.size());
  for (size_t index = junctions.size(); const JunctionId junction : rim)
    rim_firsts.push_back({junction, firsts[index++]});
  firsts.resize(junctions.size());
  PieceGraph numbered{map};
  numbered.junctions_ = junctions;
  numbered.own_first_ = map::SharedArray{std::move(firsts)};
  numbered.number_rim(rim_firsts);

  tbb::parallel_for(size_t{0}, runs.size(), [&](size_t run) {
    for (Piece& piece : runs[run].pieces) {
      piece.first_next.value += starts[run];
      if (piece.ends_segment) numbered.link_turns(piece, numbered.first_leaving(map.segment(piece.segment).head));
    }
  });
  map::Layout layout = PackedPieces::pack(pieces);
  layout.insert(layout.end(), {numbered.own_first_.as<char>(), map::SharedArray{std::move(rim_firsts)}.as<char>()});
  return layout;
}

PieceId PieceGraph::slots_at(JunctionId junction) {
  if (const PieceId known = rim_first_.of(junction); known.valid()) return known;
  const PieceId first{pieces_.size()};
  rim_first_.add(junction, first);
  append_slots(map_, junction, pieces_);
  return first;
}

KESTREL_HOT_PATH void PieceGraph::grow_along(SegmentId segment) {
  size_t slot = slots_at(map_.segment(segment).tail).value;
  while (pieces_[slot].segment != segment) ++slot;
  if (pieces_[slot].length_m == 0) cut_segment(map_, segment, slot, pieces_);
}

KESTREL_HOT_PATH void PieceGraph::grow_beyond(PieceId last) {
  const SegmentId from = pieces_[last.value].segment;
  const JunctionId head = map_.segment(from).head;
  // These are loaded side by side, as each is a miss or two away.
  prefetch(map_.turns(from).data());
  const PieceId first = slots_at(head);
  for (const SegmentId id : map_.leaving(head)) prefetch(map_.points(map_.segment(id).road).data());
  size_t slot = first.value;
  for (const SegmentId id : map_.leaving(head)) {
    if (!is_original(map_, id)) continue;
    prefetch(&map_.arrays().first_out[map_.segment(id).head.value]);
    if (pieces_[slot].length_m == 0) cut_segment(map_, id, slot, pieces_);
    ++slot;
  }
  link_turns(pieces_[last.value], first);
}

void PieceGraph::clear() {
  pieces_.clear();
  rim_first_.clear();
}

// `first` is the first piece that leaves its head.
void PieceGraph::link_turns(Piece& last, PieceId first) const {
  last.first_next = first.valid() ? first : PieceId{0};
  if (!first.valid()) return;
  const IdRange<SegmentId> leaving = map_.leaving(map_.segment(last.segment).head);
  const auto originals_before = [&](SegmentId end) {
    uint32_t count = 0;
    for (const SegmentId id : IdRange<SegmentId>{leaving.first, end}) count += is_original(map_, id) ? 1 : 0;
    return count;
  };
  const uint32_t originals = originals_before(leaving.last);
  const bool has_copies = originals != leaving.size(), has_seconds = pieces_.empty();
  last.next_count = std::min(originals, Piece::kMaxNext);
  uint32_t codes = (uint64_t{1} << 4 * last.next_count) - 1;
  for (const map::Turn& turn : map_.turns(last.segment)) {
    const SegmentId onto = has_copies ? map_.original_of(turn.to) : turn.to;
    const uint32_t choice = has_copies ? originals_before(onto) : leaving.index_of(onto);
    if (choice >= last.next_count) continue;
    codes = (codes & ~(Piece::kBanned << 4 * choice)) | (has_seconds ? turn_code(turn.cost_ms) : 0) << 4 * choice;
    if (has_copies && map::model_of(map_, turn.to) != onto) last.enters_restriction = true;
  }
  last.turn_codes = codes;
}

SegmentId PieceGraph::copy_after(SegmentId copy, const Piece& last, SegmentId onto) const {
  for (const map::Turn& turn : map_.turns(copy.valid() ? copy : last.segment)) {
    const SegmentId model = map::model_of(map_, turn.to);
    if (model != onto && map_.original_of(model) == onto) return model;
  }
  return {};
}

PieceId PieceGraph::first_leaving(JunctionId junction) const {
  if (junctions_.contains(junction)) return own_first_[junctions_.index_of(junction)];
  return rim_first_.of(junction);
}

PieceId PieceGraph::first_piece(SegmentId segment) const {
  PieceId piece = first_leaving(map_.segment(segment).tail);
  while (piece.valid() && (*this)[piece].segment != segment) piece = piece.next();
  return piece;
}

float PieceGraph::length_m(PieceId first) const {
  Piece piece = (*this)[first];
  float total_m = piece.length_m;
  while (!piece.ends_segment) total_m += (piece = (*this)[piece.first_next]).length_m;
  return total_m;
}

void PieceGraph::load_ahead(SegmentId segment) const {
  for (const JunctionId end : {map_.segment(segment).tail, map_.segment(segment).head}) {
    if (!junctions_.contains(end)) continue;
    const PieceId first = own_first_[junctions_.index_of(end)];
    if (!first.valid()) continue;
    load_ahead(first);
    load_ahead(PieceId{first.value + 3});
  }
}

void PieceGraph::load_ahead(std::span<const map::NearRoad> roads) const {
  const auto each = [&](const auto& load) {
    for (const map::NearRoad& road : roads) load(map_.segment(road.forward.valid() ? road.forward : road.backward));
  };
  for (const map::NearRoad& road : roads) {
    for (const SegmentId id : {road.forward, road.backward}) {
      if (!id.valid()) continue;
      prefetch(&map_.segment(id));
      prefetch(&map_.arrays().first_turn[id.value]);
    }
  }
  each([&](const map::Segment& segment) {
    prefetch(&map_.road(segment.road));
    for (const JunctionId end : {segment.tail, segment.head}) prefetch(&map_.arrays().first_out[end.value]);
  });
  each([&](const map::Segment& segment) { prefetch(map_.points(segment.road).data()); });
}

[[gnu::flatten]] Spot PieceGraph::spot_at(map::Position position) const {
  Spot spot{first_piece(position.segment)};
  if (!spot.piece.valid()) return spot;
  spot.along_m = length_m(spot.piece) * static_cast<float>(position.offset) / map::Position::kEnd;
  for (Piece piece = (*this)[spot.piece]; spot.along_m > piece.length_m && !piece.ends_segment;
       piece = (*this)[spot.piece])
    spot = {piece.first_next, spot.along_m - piece.length_m};
  return spot;
}

[[gnu::flatten]] map::Position PieceGraph::position_of(Spot spot) const {
  const SegmentId segment = (*this)[spot.piece].segment;
  const PieceId first = first_piece(segment);
  const float rest_m = length_m(spot.piece);
  const float whole_m = first == spot.piece ? rest_m : length_m(first);
  const float share = std::clamp(1 - (rest_m - spot.along_m) / whole_m, 0.F, 1.F);
  return {segment, static_cast<uint16_t>(share * map::Position::kEnd)};
}

}  // namespace kestrel::match
