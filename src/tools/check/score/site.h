// A stretch of road that is watched through a run, and the verdict on what an engine said of it.
#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "tools/check/score/measure.h"
#include "tools/check/score/true_drive.h"

namespace kestrel::check {

struct Site {
  // Why it is watched. Whether it has a jam is for the truth to say, whatever its kind.
  enum Kind : uint8_t { kRank, kLiar, kParked, kLights, kBesideJam, kOther, kBeforeLight, kKinds };

  sim::Stretch stretch;
  Kind kind = kOther;
};

// What was seen at a site, in order of time.
struct SiteLog {
  struct Reply {
    int64_t unix_ms = 0;
    int64_t answer_ms = 0;
  };
  // Where an honest probe car really was at one of its uploaded fixes.
  struct Sighting {
    int64_t unix_ms = 0;
    uint64_t driver = 0;
    map::Position position;
  };

  std::vector<Reply> replies;
  std::vector<Sighting> sightings;
};

// measures.md defines each of these.
struct JamVerdict {
  static constexpr double kNever = std::numeric_limits<double>::infinity();
  static constexpr int64_t kShowWithinMs = 120'000;
  // A jam shows in an answer that has half of its delay, or this much.
  static constexpr int64_t kEnoughDelayMs = 60'000;
  static constexpr int64_t kClearWithinMs = 60'000;
  enum LeftOut : uint8_t { kCounted, kFewProbes, kEndedSoon, kLaneFree, kReasons };

  int64_t from_ms = 0;
  int64_t until_ms = 0;
  size_t probes = 0;
  LeftOut left_out = kCounted;
  // The rest is for jams that count.
  int64_t third_probe_ms = 0;
  bool moving = false;
  double shown_after_s = kNever;
  Share carried;
  // The medians, while it lasts.
  double true_delay_s = 0;
  double answered_delay_s = 0;
  // Nothing if it never showed, or no two probes got through in time.
  std::optional<double> cleared_after_s;
};

struct SiteVerdict {
  std::vector<JamVerdict> jams;
  // Of the answers before its first jam.
  Share false_jams;
  int64_t first_false_ms = 0;
  // The mean answer against the mean truth, over the same time.
  std::optional<double> error_percent;
  // The share of the delay that answers carried in a milder slowdown, if it had one and no jam.
  std::optional<double> slowdown_percent;
};

SiteVerdict judge(const map::Map& map, const TrueTraffic& traffic, const sim::Stretch& stretch, const SiteLog& log);

}  // namespace kestrel::check
