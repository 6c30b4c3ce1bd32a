#pragma once

#include <optional>
#include <span>
#include <unordered_map>

#include "traffic/estimate/corridors.h"

namespace kestrel::traffic {

// A new secret renames every driver. This finds out whether the cars that were held up under old names are still there,
// from the phones that stand at their places and those that drive off ahead. Parked phones are renamed too, so they are
// counted beforehand. Times are on the spells' clock. Borrows the map and the corridors.
class RollCall {
 public:
  // A phone that has been slow since it was first heard, or has been heard only once.
  struct Phone {
    bool has_stood() const { return heard > since; }

    map::Position position;
    Coordinate place;
    float error_m = 0;
    int32_t since = 0;
    int32_t heard = 0;
    int32_t received = 0;
    bool may_face_back = true;
    bool has_moved = false;
  };

  RollCall(const map::Map& map, RegionId region, const Corridors& corridors, int32_t now)
      : map_(map), segments_(map.region(region).segments), corridors_(corridors), unbroken_since_(now) {}

  void note_standing(uint32_t driver, const Phone& phone) { phones_[driver] = phone; }
  // Only needed while some car is sought.
  void note_first_fix(uint32_t driver, const Phone& phone);
  void note_pulling_away(uint32_t driver);
  void note_getaway(uint32_t driver);
  // Takes one that is known to be traffic.
  void forget(uint32_t driver) { phones_.erase(driver); }

  // Where a spell's car was last heard.
  Coordinate place_of(const Spell& spell) const;
  // Within which a phone may be a car that was last heard so far from it.
  static float reach_m(const Phone& phone);
  // The wait of a spell's car goes on from where it had got to, if nobody could be heard to get past it meanwhile.
  static void skip_outage(Spell& spell, const Phone& phone);

  // Takes spells that are going on, and have marks. Counts the phones that are parked by those with present names. One
  // that is sought is heard while phones stand in for it, and ends once its line has driven off.
  void call(std::span<Spell* const> named, std::span<Spell* const> sought, int32_t renamed, int32_t now);

 private:
  struct Crowd;

  void count_leavers(Spell& spell) const;
  static void recount_parked(Spell& spell, const Crowd& crowd, float expected, int32_t renamed, int32_t now);
  void call(Spell& spell, const Crowd& crowd, float expected, int32_t now) const;

  const map::Map& map_;
  IdRange<SegmentId> segments_;
  const Corridors& corridors_;
  std::unordered_map<uint32_t, Phone> phones_;
  // By corridor: the phones that have driven off since the last call, and where they were before.
  std::unordered_multimap<uint32_t, Phone> gone_;
  // Since when cars that are held up have been heard without a break.
  int32_t unbroken_since_;
  // Since when this owner knows that the feed is back.
  std::optional<int32_t> first_answer_;
};

}  // namespace kestrel::traffic
