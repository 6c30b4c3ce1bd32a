#include "map/placing/snap.h"

#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>
#include <limits>

#include "base/error.h"
#include "map/geometry.h"
#include "map/placing/islands.h"
#include "map/placing/plain_crossing.h"
#include "map/placing/snap_junction.h"
#include "map/placing/snapper.h"

namespace kestrel::map {
namespace {

constexpr size_t kBatchPins = PinRows::kMostPins;

template <typename T, size_t kCapacity>
using Few = boost::container::static_vector<T, kCapacity>;

// Takes a pin from its place on a piece to its junction, if it has one, in steps that each start the loads which the
// next needs.
class JunctionSteps {
 public:
  JunctionSteps(const Map& map, Snapping one, const PinScores& scores, const NearPiece& best)
      : map_(map), pin_(*one.pin), snap_(*one.snap), scores_(scores), best_(best) {
    best.pieces.prefetch_rows(kForwardRow, kPieceRows);
  }

  void load_arms(Loads& loads) {
    is_plain_ = crossing_.find_likely_arms(map_, pin_, scores_, best_, snap_, loads);
    if (!is_plain_) junction_.load_segments(map_, best_, loads);
  }
  void load_turns(Loads& loads) const {
    if (is_plain_) return crossing_.load_turns(map_, loads);
    loads.add(&map_.arrays().junctions[nearer_end(map_, snap_.slots[0])]);
    if (pin_.is_car()) junction_.load_turns(map_, loads);
  }
  void move() {
    if (!is_plain_ || !crossing_.move(map_, pin_, scores_, snap_)) move_to_junction(map_, pin_, scores_, snap_);
  }

 private:
  const Map& map_;
  const Pin& pin_;
  Snap& snap_;
  PinScores scores_;
  NearPiece best_;
  bool is_plain_ = false;
  JunctionLoads junction_;
  PlainCrossing crossing_;
};

// Returns false if that is outside the pin's radius.
[[gnu::noinline]] bool put_on_known_road(const Map& map, const Pin& pin, Snap& snap) {
  const PinScores scores{map, pin};
  const Position road{map.original_of(pin.road.segment), pin.road.offset};
  const Coordinate place = place_at(map, road);
  snap = {place, scores.distance_m(place), 1, {road}};
  if (snap.distance_m > pin.radius_m) return false;
  // A car that is known to have left a junction cannot take its other ways.
  if (pin.heading) return true;
  if (const Position turned = turned_round(map, road); turned.segment.valid()) snap.add(turned);
  move_to_junction(map, pin, scores, snap);
  return true;
}

// Puts each pin on the piece of its own tile that would win if all roads were plain two-way streets. That nearly always
// proves to be the best of all, and only the other pins get a Snapper. Each step is made for all pins before the next,
// so that their sums go into vectors and their cache misses overlap.
class Batch {
 public:
  explicit Batch(const Map& map) : map_(map), tiles_(map.arrays().tiles) {}

  [[gnu::flatten]] void place(std::span<const Snapping> all) {
    for (const Snapping one : all) add(one);
    loads_.start();
    rows_.find_aims(count_);
    search_own_tiles();
    read_pieces();
    rows_.place_on_pieces(count_);
    take_places();
    loads_.start();
    for (const uint32_t i : near_ends_.pins()) junctions_.emplace_back(map_, pins_[i], scores_of(i), piece_of(i));
    for (Likeliest& search : beside_) open(search).prefetch_rows(kStartRow, kPieceRows);
    load_unusual_roads();
    move_to_junctions([this] { search_tiles_beside(); });
    check_unusual_roads();
    check_far_roads();
    for (; unsettled_ != 0; unsettled_ &= unsettled_ - 1) search_all(std::countr_zero(unsettled_));
    move_to_junctions([] {});
  }

 private:
  // This is a list of pins' indexes. Adding takes no branch, as no predictor can guess which pins belong.
  class List {
   public:
    void add_if(bool belongs, size_t pin) {
      pins_[count_] = pin;
      count_ += int{belongs};
    }
    std::span<const uint32_t> pins() const { return {pins_.data(), count_}; }

   private:
    std::array<uint32_t, kBatchPins> pins_;
    size_t count_ = 0;
  };

  PinScores scores_of(size_t i) const {
    return {map_, *pins_[i].pin, rows_.metres_per_x[i], {rows_.east[i], rows_.north[i], rows_.crosswise_m[i]}};
  }
  static NearPiece piece_in(const Likeliest& tile) { return {{tile.words, tile.size}, tile.from, tile.piece}; }
  NearPiece piece_of(size_t i) const {
    return {{own_[i].words, own_[i].size}, own_[i].from, own_[i].piece, rows_.square_m2[i], rows_.share[i]};
  }
  bool has_piece(size_t i) const { return own_[i].size != 0 && rows_.distance_m[i] <= radius_of(*pins_[i].pin); }

  void add(Snapping one) {
    const Pin& pin = *one.pin;
    if (pin.road.segment.valid() && put_on_known_road(map_, pin, *one.snap)) return;
    loads_.add(&tiles_.blocks[Block::home_slot(Block::key_at(pin.place), tiles_.blocks.size())]);
    const size_t i = count_++;
    const double heading = pin.heading.value_or(0);
    pins_[i] = one;
    rows_.y[i] = pin.place.y;
    rows_.degrees_from_east[i] = within_turn(heading - 90);
    rows_.degrees_from_north[i] = within_turn(heading);
    rows_.crosswise_m[i] = pin.heading ? kCrosswiseM : 0;
  }

  // Until it is opened, a search has its tile's index for its size.
  void aim_at(const Tile& tile, const PinScores& scores, Likeliest& search) {
    loads_.add(&tiles_.first_piece[tile.index]);
    search.size = tile.index;
    search.from = scores.vicinity().viewpoint(tile);
    search.aim = scores.aim();
  }
  TilePieces open(Likeliest& search) const {
    const TilePieces pieces{tiles_, search.size};
    search.words = pieces.row(kStartRow);
    search.size = pieces.size();
    return pieces;
  }

  void search_own_tiles() {
    uint64_t off_map = 0;
    for (size_t i = 0; i < count_; ++i) {
      const std::optional<Tile> tile = tile_at(tiles_, pins_[i].pin->place);
      if (!tile) {
        off_map |= uint64_t{1} << i;
        continue;
      }
      const PinScores scores = scores_of(i);
      covered_m_[i] = scores.vicinity().covered_m(*tile);
      aim_at(*tile, scores, own_[i]);
    }
    loads_.start();
    for (size_t i = 0; i < count_; ++i) {
      if ((off_map >> i & 1) == 0) {
        open(own_[i]);
      } else {
        own_[i] = {.words = tiles_.words.data()};
      }
    }
    find_likeliest({own_.data(), count_});
  }

  void read_pieces() {
    for (size_t i = 0; i < count_; ++i) {
      if (own_[i].size == 0) continue;
      const NearPiece piece = piece_in(own_[i]);
      rows_.from_x[i] = piece.from.x;
      rows_.from_y[i] = piece.from.y;
      rows_.is_either_way[i] = int{piece.from.is_either_way};
      rows_.start[i] = piece.word(kStartRow);
      rows_.end[i] = piece.word(kEndRow);
      rows_.offsets[i] = piece.word(kOffsetsRow);
      const uint32_t forward = piece.word(kForwardRow), backward = piece.word(kBackwardRow);
      ways_[i] = {forward, backward};
      rows_.forward_m[i] = PinScores::usual_penalty_m(forward);
      rows_.backward_m[i] = PinScores::usual_penalty_m(backward);
      const Pin& pin = *pins_[i].pin;
      unusual_.add_if(int{PinScores::is_usual(pin, forward)} + int{PinScores::is_usual(pin, backward)} < 2, i);
    }
  }

  // Most kinds of road have no penalty, so pins are placed on that guess while their segments load.
  void load_unusual_roads() {
    for (const uint32_t i : unusual_.pins()) {
      for (const uint32_t way : ways_[i]) loads_.add_segment(map_, SegmentId{way & WayWord::kSegmentMask});
    }
  }
  void check_unusual_roads() {
    for (const uint32_t i : unusual_.pins()) {
      const PinScores scores = scores_of(i);
      const bool was_right = scores.road_penalty_m(ways_[i][0]) == rows_.forward_m[i] &&
                             scores.road_penalty_m(ways_[i][1]) == rows_.backward_m[i];
      unsettled_ |= uint64_t{!was_right} << i;
    }
  }

  void check_far_roads() {
    for (const uint32_t i : far_.pins()) {
      unsettled_ |= uint64_t{may_have_left_island(map_, *pins_[i].pin, piece_of(i))} << i;
    }
  }

  void take_places() {
    List doubtful;
    for (size_t i = 0; i < count_; ++i) {
      if (!has_piece(i)) {
        doubtful.add_if(true, i);
        continue;
      }
      take_place(i);
      const bool wins = wins_own_tile(i);
      near_ends_.add_if(int{wins} + int{rows_.to_end_m[i] < pins_[i].pin->rule->junction_m} == 2, i);
      far_.add_if(rows_.distance_m[i] > kOnIslandM, i);
      doubtful.add_if(int{wins} + int{rows_.score_m[i] <= covered_m_[i]} < 2, i);
    }
    for (const uint32_t i : doubtful.pins()) list_tiles_beside(i);
  }

  // Only a Snapper knows of kerbs and cuts.
  bool wins_own_tile(size_t i) const {
    if (is_at_inner_end(piece_of(i)) &&
        share_beyond_cut(map_, *pins_[i].pin, scores_of(i), piece_of(i)) != rows_.share[i])
      return false;
    return !(pins_[i].pin->curb && rows_.ways[i] == 3) && rows_.score_m[i] < own_[i].others_m;
  }

  // With no branch, as no predictor can guess the direction.
  void take_place(size_t i) {
    const Coordinate from = pins_[i].pin->place;
    const uint32_t ways = rows_.ways[i], offset = rows_.offset[i], both = ways & ways >> 1;
    const uint32_t first =
        (~ways & 1) | (both & uint32_t{ways_[i][1] % WayWord::kNoStopping < ways_[i][0] % WayWord::kNoStopping});
    const auto position = [&](uint32_t way) {
      return Position{SegmentId{ways_[i][way] & WayWord::kSegmentMask}, static_cast<uint16_t>(offset ^ -way)};
    };
    Snap& snap = *pins_[i].snap;
    snap.place = {wrap_x(int64_t{from.x} + rows_.to_x[i]), from.y + rows_.to_y[i]};
    snap.distance_m = rows_.distance_m[i];
    snap.count = 1 + both;
    snap.slots[0] = position(first);
    snap.slots[1] = position(1 - first);
    snap.asked_about = {};
  }

  void list_tiles_beside(size_t i) {
    const float score_m = has_piece(i) ? rows_.score_m[i] : std::numeric_limits<float>::max();
    const float reach_m = std::min({score_m, kSecondRadiusM, radius_of(*pins_[i].pin)});
    if (score_m > reach_m || !wins_own_tile(i)) unsettled_ |= uint64_t{1} << i;
    const PinScores scores = scores_of(i);
    const std::optional<Tile> own = tile_at(tiles_, pins_[i].pin->place);
    for_each_tile(tiles_, scores.vicinity().box(reach_m), [&](const Tile& tile) {
      if (own && tile.index == own->index && tile.centre_x == own->centre_x) return;
      if (beside_.size() == beside_.capacity()) {
        unsettled_ |= uint64_t{1} << i;
        return;
      }
      pin_beside_[beside_.size()] = i;
      aim_at(tile, scores, beside_.emplace_back());
    });
  }

  // A pin's piece may lie in those tiles too.
  void search_tiles_beside() {
    if (beside_.empty()) return;
    find_likeliest({beside_.data(), beside_.size()});
    for (size_t k = 0; k < beside_.size(); ++k) {
      const size_t i = pin_beside_[k];
      if ((unsettled_ >> i & 1) != 0 || rows_.score_m[i] < beside_[k].least_m) continue;
      const bool wins = rows_.score_m[i] < beside_[k].others_m && piece_in(beside_[k]).is_same(piece_in(own_[i]));
      unsettled_ |= uint64_t{!wins} << i;
    }
  }

  [[gnu::noinline]] void search_all(size_t i) {
    const PinScores scores = scores_of(i);
    Snapper snapper{map_, *pins_[i].pin, scores, *pins_[i].snap};
    if (has_piece(i)) snapper.consider(piece_of(i));
    snapper.search_all();
    if (pins_[i].snap->placed() && has_left_island(map_, *pins_[i].pin, scores, snapper.best())) {
      *pins_[i].snap = place_from_island(map_, *pins_[i].pin);
      return;
    }
    if (snapper.may_be_at_junction()) junctions_.emplace_back(map_, pins_[i], scores, snapper.best());
  }

  void move_to_junctions(const auto& meanwhile) {
    for (JunctionSteps& junction : junctions_) junction.load_arms(loads_);
    loads_.start();
    meanwhile();
    for (const JunctionSteps& junction : junctions_) junction.load_turns(loads_);
    loads_.start();
    for (JunctionSteps& junction : junctions_) junction.move();
    junctions_.clear();
  }

  const Map& map_;
  const Tiles tiles_;
  size_t count_ = 0;
  // A bit for each pin that needs a Snapper.
  uint64_t unsettled_ = 0;
  Loads loads_;
  std::array<Snapping, kBatchPins> pins_;
  PinRows rows_;
  std::array<Likeliest, kBatchPins> own_;
  // Its own tile holds every piece within this distance.
  std::array<float, kBatchPins> covered_m_;
  // Its piece's way words.
  std::array<std::array<uint32_t, 2>, kBatchPins> ways_;
  List unusual_;
  List near_ends_;
  // Far enough from their road to be on an island instead.
  List far_;
  Few<Likeliest, 2 * kBatchPins> beside_;
  std::array<uint8_t, 2 * kBatchPins> pin_beside_;
  Few<JunctionSteps, kBatchPins> junctions_;
};

}  // namespace

bool Snap::add(Position position) {
  size_t slot = 0;
  while (slot < count && slots[slot].segment < position.segment) ++slot;
  if (slot == kMaxPositions) return false;
  if (slot == count || slots[slot].segment != position.segment) {
    count = std::min<size_t>(count + 1, kMaxPositions);
    for (size_t last = count - 1; last > slot; --last) slots[last] = slots[last - 1];
  } else if (slots[slot].offset <= position.offset) {
    return false;
  }
  slots[slot] = position;
  return slot == 0;
}

void snap_each(const Map& map, std::span<const Snapping> all) {
  for (size_t first = 0; first < all.size(); first += kBatchPins) {
    Batch{map}.place(all.subspan(first, std::min(kBatchPins, all.size() - first)));
  }
}

void snap(const Map& map, std::span<const Pin> pins, std::span<Snap> snaps) {
  KESTREL_CHECK(pins.size() <= snaps.size());
  boost::container::small_vector<Snapping, kBatchPins> all;
  for (size_t index = 0; index < pins.size(); ++index) all.push_back({&pins[index], &snaps[index]});
  snap_each(map, {all.data(), all.size()});
}

Snap snap(const Map& map, const Pin& pin) {
  Snap placed;
  snap_each(map, std::array{Snapping{&pin, &placed}});
  return placed;
}

}  // namespace kestrel::map
