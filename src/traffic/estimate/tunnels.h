#pragma once

#include <map>
#include <span>
#include <vector>

#include "traffic/estimate/corridors.h"
#include "traffic/estimate/spells.h"

namespace kestrel::traffic {

// The cars that have driven into a mapped tunnel and have not come out. They send no fixes, so only their being overdue
// can show that it is blocked. Borrows its arguments.
class Tunnels {
 public:
  struct Delay {
    uint32_t index = 0;
    float seconds = 0;
    // When the last car went in.
    int32_t heard = 0;
  };

  Tunnels(const map::Map& map, const Corridors& corridors, const Spells& spells);

  // Takes observations on any segments, and keeps the region's.
  void add(const Observations& observations);
  // Returns what the cars that nobody has got past have lost so far, on each blocked segment. The `silent` cars
  // have yet to be reported as vanished, and count only in a very plain case. In a starved place, cars may have come
  // out unheard, so a tunnel there is judged as of the time that its feed has reached.
  std::vector<Delay> review(const Places& places, std::span<const Vanished> silent);
  // The segments, in order, on which a queue cannot have been disproved. Either the last car to come out had queued
  // and there is no news since, or a car is still inside while its place has no feed. Such a queue may reach
  // beyond the tunnel's ends. Takes the spells that crossed a gap.
  std::vector<uint32_t> unheard_queues(const Places& places, std::span<const Vanished> silent,
                                       std::span<const Spell* const> spells, const Spells::WasJammed& was_jammed) const;
  // The mouth of the tunnel that a car at this place has just left. Its segment is not valid if there is none.
  map::Position mouth_before(map::Position position) const;

  // Returns the awaited cars, with times that count from the present. It includes those of the `silent` cars, which
  // have yet to be reported as vanished, that have gone into a tunnel.
  std::vector<AwaitedCar> awaited(std::span<const Vanished> silent) const;
  // Likewise: when and how often cars have lately got through each tunnel, but not who.
  std::vector<SavedGate> used_gates() const;
  void restore(const AwaitedCar& car);

  void serialize(Serializer& serializer);

 private:
  struct Car {
    // 0 if another owner heard it.
    uint32_t driver = 0;
    // When it was last heard, on the clock of `spells_`.
    int32_t heard = 0;
    // A later car has got through, so this one's trip ended here.
    bool is_passed = false;
    // A later car has come out by a turn, so this one got at least that far.
    bool is_past_turn = false;
    // How many cars on the open road behind it fell silent with it, as far as that matters. If it is the last to have
    // gone in, its sender may have stalled.
    uint8_t cut_off_with = 0;
  };

  // The key is the tunnel's first segment.
  using Inside = std::map<uint32_t, std::vector<Car>>;

  // The time for which a car that came out had been unheard.
  struct Crossing {
    int32_t ended = 0;
    int32_t seconds = 0;
  };

  // What a run of overdue cars must have to make a blockage.
  struct Proof {
    float most_chance = 0;
    float least_spread_s = 0;
    // The spread reaches at least to this time, at which their feed is known not to have failed.
    int32_t fed_at = Gate::kNever;
  };

  bool is_tunnel(uint32_t index) const;
  float free_flow_s(uint32_t index) const;
  // The first segment of the tunnel that a car is in or reaches in so long, or Corridors::kEnd.
  uint32_t tunnel_at(map::Position position, float approach_s) const;
  // Returns the tunnel's segments, or none if it ends underground or in another region.
  std::vector<uint32_t> way_through(uint32_t first) const;
  float free_flow_s(std::span<const uint32_t> way) const;
  // The way from its mouth, and from each turn underground. Cars that take a turn say nothing of the rest.
  std::vector<std::span<const uint32_t>> rests_of(std::span<const uint32_t> way) const;
  // When the last car was heard to enter a segment that it got through.
  int32_t passed_at(uint32_t index) const { return spells_.now() + spells_.gate(index).passers[0].entered; }
  // For how long the last car to come out was unheard. 0 if another has since been heard to get through `index`.
  int32_t crossing_s(uint32_t first, uint32_t index) const;
  // When a car was last heard to drive along the road that leads to a tunnel.
  int32_t approached_at(uint32_t first) const;
  float spread_s(std::span<const uint32_t> way, uint32_t index) const;
  int32_t oldest_awaited(std::span<const uint32_t> way, uint32_t index) const;
  void add(std::span<const Vanished> cars, Inside& inside) const;
  void note_cut_off(const Vanished& behind, Inside& inside) const;
  void add(const Gap& gap);
  void add(const FirstFix& fix);
  // What the cars have lost that are overdue from `index` on. 0 unless it is blocked there, as of `lag_s` ago.
  float lost_s(std::span<const Car> cars, std::span<const uint32_t> way, uint32_t index, int32_t lag_s,
               Proof proof) const;
  // The same on less proof, but only as much of it as shows a jam.
  float young_lost_s(std::span<const Car> cars, std::span<const uint32_t> way, uint32_t index, int32_t lag_s) const;
  int32_t feed_lag_s(const Places& places, std::span<const uint32_t> way) const;
  bool can_hide_queue(const std::vector<uint32_t>& way) const;

  const map::Map& map_;
  const WatchedSegments& segments_;
  const Corridors& corridors_;
  const Spells& spells_;
  // In the tunnels that can hide a queue: the first segments, and those after a turn.
  std::vector<uint32_t> mouths_;
  bool has_very_long_one_ = false;
  Inside inside_;
  // When the cars that another owner heard were taken over.
  int32_t restored_ = 0;
  // The latest of each tunnel, by its first segment.
  std::map<uint32_t, Crossing> crossings_;
};

}  // namespace kestrel::traffic
