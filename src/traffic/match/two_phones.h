#pragma once

#include <array>

#include "traffic/fix.h"

namespace kestrel::traffic {

// Tells apart two phones that report under one driver's id from places that no car could join. If only one of them
// has moved, that one is the car's, and the other's fixes would only break its track.
class TwoPhones {
 public:
  // Whether no car could have made both fixes.
  static bool is_leap(Coordinate from, int64_t from_unix_ms, const Fix& to) {
    // No leap is shorter than this many units of a coordinate, which are at most 200 m.
    constexpr int64_t kNear = 18'000;
    const int64_t apart = std::abs(int64_t{to.place.x} - from.x) + std::abs(int64_t{to.place.y} - from.y);
    return apart > kNear && is_out_of_reach(from, from_unix_ms, to);
  }

  TwoPhones() = default;
  // Takes the last fix before a leap, and whether the car was seen to drive there, and then to be held up.
  TwoPhones(Coordinate place, int64_t unix_ms, bool has_driven, bool is_held);

  // Takes each fix from the leap on. Returns whether it comes from a phone that lies still while the other is heard.
  bool is_from_idle_one(const Fix& fix);
  // Whether the fixes have ceased to look like those of two phones.
  bool is_over() const { return is_over_; }

 private:
  // A track that two phones have fed may have driven with one and stand with the other, so its word counts for less.
  enum class Moved : uint8_t { kNever, kByTrack, kSurely };
  struct Phone {
    Coordinate first;
    Coordinate last;
    int64_t last_unix_ms = 0;
    uint8_t fixes = 0;
    Moved moved = Moved::kNever;
  };

  static bool is_out_of_reach(Coordinate from, int64_t from_unix_ms, const Fix& to);

  size_t sender_of(const Fix& fix) const;

  std::array<Phone, 2> phones_;
  // Whether the first phone counts as still there. That takes another fix from it, as a leap may be a single jump,
  // unless its car is held up and so has much to lose.
  bool is_first_there_ = false;
  bool is_over_ = false;
};

}  // namespace kestrel::traffic
