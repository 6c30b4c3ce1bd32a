#include "snapshot/publishing/pace.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "snapshot/format.h"
#include "snapshot/map_history.h"

namespace kestrel::snapshot {

void Pace::note_trouble(std::string_view why, Instant now) {
  calm_from_ = now + kCalmFor;
  rest_ = 0s;
  if (wanted_ > 0s && !why.empty() && may_tell(why, now)) spdlog::info("snapshots keep their short period, as {}", why);
}

void Pace::note_news(std::string_view why, Instant now) {
  if (std::exchange(rest_, 0s) > 0s && may_tell(why, now)) spdlog::info("the next snapshot comes early, as {}", why);
}

bool Pace::may_tell(std::string_view why, Instant now) {
  if (const auto told = told_at_.find(why); told != told_at_.end() && now - told->second < 1min) return false;
  told_at_[std::string{why}] = now;
  return true;
}

void Pace::begin_round(pb::Manifest& manifest, Instant now) {
  rest_ = now >= calm_from_ && level_of(manifest) >= kRestLevel ? wanted_ : 0s;
  manifest.set_rest_ms(to_ms(rest_));
}

std::string_view trouble_in(const Snapshot& snapshot) {
  const auto is_undated = [](const Freshness& region) { return !region.complete_as_of || region.clocks_disagree; };
  const auto may_starve = [&](Profile profile) { return snapshot.places_for(profile).may_soon_starve(); };
  if (!next_map(snapshot.manifest).empty()) return "the map is being switched";
  if (!snapshot.manifest.week_offers().empty()) return "a week is being imported";
  if (std::ranges::any_of(snapshot.freshness, is_undated)) return "a region's traffic has no sure date";
  return std::ranges::any_of(kProfiles, may_starve) ? "a place's feed is lost, or nearly counts as lost" : "";
}

}  // namespace kestrel::snapshot
