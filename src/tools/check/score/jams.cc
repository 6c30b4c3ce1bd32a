#include "tools/check/score/jams.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "tools/check/score/travel_times.h"

namespace kestrel::check {
namespace {

constexpr double kNever = std::numeric_limits<double>::infinity();
constexpr double kShortestJamM = 500;
constexpr double kLongestJamM = 3000;
constexpr double kJamSpacingM = 700;
constexpr double kDowntownShare = 0.15;
constexpr int kTriesPerJam = 500;

std::vector<sim::Stretch> choose_sites(const sim::Places& places, std::span<const sim::Stretch> avoided,
                                       Random& random) {
  const map::Map& map = places.map();
  const size_t wanted = std::clamp<size_t>(map.segments().size() / 3000, 3, 100);
  const auto start_of = [&](const sim::Stretch& stretch) { return map::pose_at(map, stretch.start()).place; };
  std::vector<sim::Stretch> sites;
  for (size_t attempt = 0; attempt < kTriesPerJam * wanted && sites.size() < wanted; ++attempt) {
    const map::Position start =
        random.chance(kDowntownShare) ? places.downtown(places.any_metro(random), random) : places.anywhere(random);
    if (!sim::is_main_road(map.segment(start.segment))) continue;
    const std::optional<sim::Stretch> site = sim::stretch_from(map, start.segment, kShortestJamM);
    if (!site || site->length_m > kLongestJamM || overlaps(map, *site, sites) || overlaps(map, *site, avoided))
      continue;
    const auto is_near = [&](const sim::Stretch& other) {
      return distance_m(start_of(*site), start_of(other)) < kJamSpacingM;
    };
    if (std::ranges::none_of(sites, is_near)) sites.push_back(*site);
  }
  return sites;
}

Share share_within(const std::vector<double>& seconds, double limit_s) {
  Share share;
  for (const double value : seconds) share.add(value <= limit_s);
  return share;
}

}  // namespace

bool overlaps(const map::Map& map, const sim::Stretch& stretch, std::span<const sim::Stretch> others) {
  const auto original = [&](SegmentId id) { return map.original_of(id); };
  return std::ranges::any_of(others, [&](const sim::Stretch& other) {
    return std::ranges::find_first_of(stretch.segments, other.segments, {}, original, original) !=
           stretch.segments.end();
  });
}

JamScore::JamScore(sim::World& world, int64_t from_ms, std::span<const sim::Stretch> avoided)
    : world_(world), from_ms_(from_ms) {
  Random random{world.seed(), hash64("jams")};
  for (sim::Stretch& stretch : choose_sites(world.places(), avoided, random)) {
    for (const SegmentId id : stretch.segments) site_on_[world.map().original_of(id)] = sites_.size();
    inquiries_.push_back({{Question::Kind::kDrive, stretch.waypoints(world.map())}});
    const auto start_ms = from_ms + static_cast<int64_t>(random.below(kSpreadMs));
    sites_.push_back({{std::move(stretch), start_ms, start_ms + kJamMs, random.uniform(0.08, 0.22)}});
    world.add_jam(sites_.back().jam);
  }
}

std::vector<sim::Stretch> JamScore::stretches() const {
  std::vector<sim::Stretch> all(sites_.size());
  std::ranges::transform(sites_, all.begin(), [](const Site& site) { return site.jam.stretch; });
  return all;
}

void JamScore::observe(std::span<const sim::Upload> uploads, int64_t now_ms) {
  if (now_ms < from_ms_ || now_ms > from_ms_ + kSpreadMs + kThirdDriverWithinMs) return;
  for (const sim::Upload& upload : uploads) {
    if (upload.truth.habit != sim::Habit::kDriving) continue;
    const auto found = site_on_.find(world_.map().original_of(upload.truth.position.segment));
    if (found == site_on_.end()) continue;
    Site& site = sites_[found->second];
    if (site.third_upload_ms || upload.truth.unix_ms < site.jam.from_ms) continue;
    site.drivers.insert(upload.driver);
    if (site.drivers.size() == 3 && now_ms <= site.jam.from_ms + kThirdDriverWithinMs) site.third_upload_ms = now_ms;
  }
}

JamScore::Outcome JamScore::judge(const Site& site, const Inquiry& inquiry, Solver& solver) const {
  const auto usual_ms = [&](int64_t unix_ms) {
    return solver.exact(inquiry.question, [&](SegmentId id) { return world_.usual_weight(id, unix_ms); }).front();
  };
  const auto true_delay_ms = [&](int64_t unix_ms) {
    return solver.exact(inquiry.question, true_weights(world_, unix_ms)).front() - usual_ms(unix_ms);
  };
  Outcome outcome{kNever, kNever};
  // The engine's own error before the jam is no part of the delay that it reports.
  int64_t error_before_ms = 0;
  for (const auto& [unix_ms, answer] : inquiry.replies) {
    const bool in_jam = unix_ms >= site.jam.from_ms && unix_ms < site.jam.until_ms;
    if (answer.empty() || answer.front() == kNoAnswer || (in_jam && outcome.shown_after_s != kNever)) continue;
    const int64_t error_ms = answer.front() - usual_ms(unix_ms);
    if (unix_ms < site.jam.from_ms) {
      error_before_ms = error_ms;
    } else if (in_jam) {
      if (2 * (error_ms - error_before_ms) < true_delay_ms(unix_ms)) continue;
      outcome.shown_after_s = std::max<int64_t>(0, unix_ms - *site.third_upload_ms) / 1000.0;
    } else if (4 * (error_ms - error_before_ms) < true_delay_ms(site.jam.until_ms - 1)) {
      outcome.cleared_after_s = (unix_ms - site.jam.until_ms) / 1000.0;
      break;
    }
  }
  return outcome;
}

void JamScore::add_to(pb::Score& score, Solver& solver) const {
  std::vector<std::optional<Outcome>> outcomes(sites_.size());
  tbb::parallel_for(size_t{0}, sites_.size(), [&](size_t i) {
    if (sites_[i].third_upload_ms) outcomes[i] = judge(sites_[i], inquiries_[i], solver);
  });
  Share left_out;
  std::vector<double> shown_s;
  std::vector<double> cleared_s;
  for (const std::optional<Outcome>& outcome : outcomes) {
    left_out.add(!outcome);
    if (outcome) shown_s.push_back(outcome->shown_after_s);
    if (outcome && outcome->shown_after_s != kNever) cleared_s.push_back(outcome->cleared_after_s);
  }
  constexpr double kLimitS = kLimitMs / 1000.0;
  add_share(score, "Jams shown within 30 s of the third driver", share_within(shown_s, 30), {.at_least = 90});
  add_share(score, "  within 15 s", share_within(shown_s, 15));
  add_quantile(score, "  median", "s", shown_s, 0.5);
  add_share(score, "Jams shown within 120 s", share_within(shown_s, kLimitS), {.at_least = 100});
  add_share(score, "  left out, with fewer than three drivers in 40 s", left_out);
  add_share(score, "Shown jams gone within 120 s of clearing", share_within(cleared_s, kLimitS), {.at_least = 100});
  add_quantile(score, "  median", "s", cleared_s, 0.5);
}

}  // namespace kestrel::check
