// What phones do to a trace that would otherwise be sound.
#pragma once

#include <array>
#include <numbers>
#include <string_view>
#include <vector>

#include "base/random.h"
#include "match/fix.h"

namespace kestrel::test {

// Spoils a trace of at least `kLeastFixes`.
class PhoneFaults {
 public:
  using Fixes = std::vector<match::Fix>;
  static constexpr size_t kLeastFixes = 25;

  struct Kind {
    std::string_view name;
    void (*spoil)(Fixes&, Random&);
  };

 private:
  static Coordinate moved(Coordinate place, double metres, Random& random) {
    const double angle = random.uniform(0, 2 * std::numbers::pi);
    return Plane{place}.to_coordinate({metres * std::cos(angle), metres * std::sin(angle)});
  }
  // The first of so many fixes, with at least three others on either side.
  static size_t inside(const Fixes& fixes, size_t count, Random& random) {
    return 3 + random.below(fixes.size() - count - 5);
  }
  static void stray(Fixes& fixes, size_t first, size_t count, double least_m, double most_m, Random& random) {
    const Coordinate far = moved(fixes[first].place, random.uniform(least_m, most_m), random);
    for (size_t at = first; at < first + count; ++at) fixes[at].place = moved(far, 10, random);
  }
  static void freeze(Fixes& fixes, size_t first, size_t count) {
    for (size_t at = first; at < first + count; ++at) fixes[at].place = fixes[first - 1].place;
  }
  static void two_far_strays(Fixes& fixes, Random& random) {
    stray(fixes, inside(fixes, 2, random), 2, 2000, 3000, random);
  }

 public:
  static constexpr std::array kKinds{
      Kind{"no fault", [](Fixes&, Random&) {}},
      Kind{"one stray", [](Fixes& all, Random& random) { stray(all, inside(all, 1, random), 1, 200, 2000, random); }},
      Kind{"two strays", [](Fixes& all, Random& random) { stray(all, inside(all, 2, random), 2, 500, 1000, random); }},
      Kind{"eight far strays",
           [](Fixes& all, Random& random) { stray(all, inside(all, 8, random), 8, 2000, 3000, random); }},
      Kind{"two strays at the start", [](Fixes& all, Random& random) { stray(all, 0, 2, 500, 1000, random); }},
      Kind{"two strays at the end",
           [](Fixes& all, Random& random) { stray(all, all.size() - 2, 2, 500, 1000, random); }},
      Kind{"frozen before the last fix",
           [](Fixes& all, Random& random) {
             const size_t count = 4 + random.below(4);
             freeze(all, all.size() - 1 - count, count);
           }},
      Kind{"frozen on the way",
           [](Fixes& all, Random& random) {
             const size_t count = 4 + random.below(9);
             freeze(all, inside(all, count, random), count);
           }},
      Kind{"a new place in six fixes",
           [](Fixes& all, Random&) {
             for (size_t at = 1; at + 1 < all.size(); at += 6)
               freeze(all, at, std::min<size_t>(5, all.size() - 1 - at));
           }},
      Kind{"a clock that skips",
           [](Fixes& all, Random& random) {
             const size_t count = 4, first = inside(all, count, random);
             const int64_t lost_ms = all[first + count].unix_ms - all[first].unix_ms;
             all.erase(all.begin() + first, all.begin() + first + count);
             for (size_t at = first; at < all.size(); ++at) all[at].unix_ms -= lost_ms;
           }},
      Kind{"whole minutes",
           [](Fixes& all, Random&) {
             for (match::Fix& fix : all) fix.unix_ms -= fix.unix_ms % 60'000;
           }},
      Kind{"whole minutes, two far strays",
           [](Fixes& all, Random& random) {
             two_far_strays(all, random);
             for (match::Fix& fix : all) fix.unix_ms -= fix.unix_ms % 60'000;
           }},
      Kind{"no times",
           [](Fixes& all, Random&) {
             for (match::Fix& fix : all) fix.unix_ms = 0;
           }},
      Kind{"no times, two far strays",
           [](Fixes& all, Random& random) {
             two_far_strays(all, random);
             for (match::Fix& fix : all) fix.unix_ms = 0;
           }},
  };
};

}  // namespace kestrel::test
