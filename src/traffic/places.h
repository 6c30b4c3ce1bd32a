// When each place last had a living feed. It does no I/O and reads no clock.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/square.h"
#include "map/map.h"
#include "traffic/fix.h"
#include "traffic/latest_cars.h"
#include "traffic/surge.h"
#include "traffic/usual_volume.h"

namespace kestrel::traffic {

// What the matcher could make of a fix.
enum class Worth : uint8_t {
  // It is a repeat, fits no road or no way from the fix before, or is too vague.
  kNone,
  // It starts a track.
  kFirst,
  // Its driver's fixes keep coming too far apart to follow. They show jams, but no ordinary speeds.
  kSparse,
  // It follows on from the fix before, but its car is parked or has long stood.
  kStill,
  kFollowed,
};

// A place is a Square. It hears the fixes in the squares beside it, and faintly those in the next ring, so a quiet
// street is fed by its town. Its time moves up to theirs whenever it has heard a tenth of its usual volume since the
// time last moved. So the time stands still when the feed stops or collapses. Only fixes that were followed count.
//
// Use from one thread at a time. Keeps a copy of the map.
class Places {
 public:
  // What a later owner needs, on any map.
  struct Memory {
    // By the fixes' own clocks. It changes only when a place gets a newer time, and is 0 before any has.
    int64_t newest_unix_ms = 0;
    // By square.
    std::vector<SquareFeed> entries;
  };

  explicit Places(map::Map map) : map_(std::move(map)) {}

  // Call it first, with the time from which `pass_time` goes on.
  void restore(const Memory& memory, int64_t unix_ms);
  // Makes every place undated, and stops charging it for silence until the next fixes come.
  void doubt_times();

  // Takes the fixes in the order in which they came.
  void add(const Fix& fix, int64_t received_unix_ms, Worth worth);
  void pass_time(int64_t elapsed_ms) { clock_ms_ += std::max<int64_t>(elapsed_ms, 0); }
  // Judges what has been added since the last call, which should be some seconds ago.
  void close_round(int64_t now_unix_ms);

  // False while the feed is away there, or if it has never had one.
  bool is_fed(Square square) const;
  // Whether it usually hears several cars, and has not been fed for minutes.
  bool is_starved(Square square) const;
  const UsualVolume& volume(Square square) const;
  Memory memory() const;

 private:
  // Fixes that came with little delay.
  struct Prompt {
    void add(const Prompt& more, double weight) {
      fixes += weight * more.fixes;
      sum_unix_ms += weight * more.sum_unix_ms;
      cars.add(more.cars, 0);
    }
    int64_t mean_unix_ms() const { return static_cast<int64_t>(sum_unix_ms / fixes); }

    double fixes = 0;
    double sum_unix_ms = 0;
    LatestCars cars;
  };

  // The least lateness of the fixes that are not prompt, and the greatest of any.
  struct Delays {
    void add(const Delays& more) { *this = {std::min(least_ms, more.least_ms), std::max(most_ms, more.most_ms)}; }
    int64_t span_ms() const { return most_ms - std::min(least_ms, most_ms); }

    int64_t least_ms = INT64_MAX;
    int64_t most_ms = 0;
  };

  // Some of a round's fixes in one square.
  struct Sample {
    void add(const Fix& fix, int64_t received_unix_ms);

    uint32_t fixes = 0;
    uint32_t timely = 0;
    Prompt prompt;
    Delays delays;
    int64_t last_received_unix_ms = 0;
    // Of an even choice of them.
    std::array<int32_t, 15> lateness_ms{};
    std::array<int64_t, 15> own_unix_ms{};
  };

  // The followed fixes that were received within two seconds.
  struct Moment {
    void add(const Moment& more, double weight) {
      fixes += weight * more.fixes;
      prompt += weight * more.prompt;
      sum_unix_ms += weight * more.sum_unix_ms;
    }

    int64_t number = 0;
    double fixes = 0;
    double prompt = 0;
    // Of the prompt ones.
    double sum_unix_ms = 0;
  };

  // The fixes in one square.
  struct Source {
    bool repeats_a_loner(const Fix& fix);
    void note_moment(const Fix& fix, int64_t received_unix_ms);
    Moment end_of_round(int64_t now_unix_ms) const;

    struct Anchor {
      std::optional<DriverHash> driver;
      Coordinate place;
    };
    // The last two drivers that counted, and where.
    std::array<Anchor, 2> anchors;
    // The rest is of this round.
    Sample followed;
    Sample firsts;
    uint32_t sparse = 0;
    std::array<Moment, 3> latest;
  };

  // Some samples together.
  struct Sum {
    static Sum of(Sample sample);
    void add(const Sum& more, float weight);
    int64_t time_unix_ms();

    float fixes = 0;
    float timely = 0;
    // The others, or a minute's worth of them if they were taken over a longer time.
    float late = 0;
    Prompt prompt;
    Delays delays;
    int64_t received_unix_ms = 0;
    // With each square's weight: its median lateness, and when all but its last few fixes had been taken.
    std::vector<std::pair<int64_t, float>> lateness_ms;
    std::vector<std::pair<int64_t, float>> own_unix_ms;
  };

  // What one place has heard in a round.
  struct Heard {
    Sum followed;
    Sum firsts;
    float sparse = 0;
    // The round's last seconds.
    Moment end;
  };

  // Fills up with a tenth of a volume, and then starts again.
  struct Gauge {
    bool fills(float more_fixes, float elapsed_s, float per_minute);

    // Both fade.
    float fixes = 0;
    float waited_s = 0;
  };

  struct Place {
    UsualVolume usual;
    Surge surge;
    LatestCars prompt_cars;
    Gauge life;
    Gauge news;
    // Both on `clock_ms_`: the fixes' time, which moves when `news` fills, and when `life` last filled.
    std::optional<int64_t> time_ms;
    std::optional<int64_t> fed_ms;
    // If late fixes gave it its first time, the latest that such fixes have given.
    std::optional<int64_t> late_time_ms;
    // When it last heard a first fix, or a followed one.
    int64_t heard_ms = 0;
    bool undated = false;
    // In a new place or after a restart no car has a track. So first fixes give it a time once, on trust.
    bool trusts_firsts = true;
    // When they did, until followed fixes bear that out.
    std::optional<int64_t> trusted_ms;
  };

  Source& source_at(Square square);
  std::map<Square, Heard> spread_sources(int64_t now_unix_ms);
  bool has_roads(Square square);
  void judge(Place& place, Heard& heard, float elapsed_s, int64_t now_unix_ms);
  void count_volume(Place& place, const Sum& heard, float new_cars, float elapsed_s) const;
  bool is_recent(const Place& place) const;
  bool goes_on(const Place& place, const Sum& heard, float elapsed_s) const;
  static int64_t time_of_end(const Moment& end, float elapsed_s, float per_minute);
  void date(Place& place, Sum& heard, int64_t end_unix_ms, float elapsed_s, int64_t now_unix_ms);

  map::Map map_;
  std::vector<Source> sources_;
  std::map<Square, uint32_t> source_of_;
  // A cache of that, by the low bits of row and column.
  std::vector<std::pair<Square, uint32_t>> recent_sources_ = decltype(recent_sources_)(32 * 32);
  std::map<Square, Place> places_;
  std::map<Square, bool> has_roads_;
  // Only ever runs forward.
  int64_t clock_ms_ = 0;
  int64_t round_began_ms_ = 0;
  std::optional<int64_t> newest_ms_;
  int64_t newest_unix_ms_ = 0;
  bool awaits_fixes_ = false;
  bool newest_is_undated_ = false;
};

}  // namespace kestrel::traffic
