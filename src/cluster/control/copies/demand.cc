#include "cluster/control/copies/demand.h"

#include <algorithm>
#include <cmath>

#include "cluster/control/copies/making_room.h"

namespace kestrel::cluster {
namespace {

// The busiest member gets help while it is this busy, and carries this many times its team's mean, or another member
// this little.
constexpr double kBusy = 0.3;
constexpr double kMostShare = 1.06;
constexpr double kLeastShare = 0.92;
// In a team that is short of memory and slow to load, it must be so busy, and carry so many times the mean.
constexpr double kNearlyFull = 0.85;
constexpr double kFarAboveMean = 1.3;
// Until then a member seems to have less load from a new copy than it has.
constexpr Duration kLoadShowsAfter = 10s;
// A region with a lesser load, in threads, is not worth copying.
constexpr double kLeastHelp = 0.02;
// A region has cooled once its share of a team's load has been this far below its peak for this long. An overload or a
// quiet night changes no shares.
constexpr double kCooledTo = 0.25;
constexpr Duration kCoolFor = 60s;
// A team keeps so many copies of such a region that its peak would take at most this share of each holder's threads.
// Downtowns come back, and calls fail in the time that loading takes.
constexpr double kPeakOnCopy = 0.4;
// In threads. Shares of less are noise.
constexpr double kLeastTeamLoad = 0.5;

// A member with no more load gets no help. Each copy must be staged, so a team with time to spare may be less even.
double easy_load(double teams_mean) { return std::clamp(1.2 * teams_mean, kBusy, 0.5); }

// How many more copies of the region would bring the member's load down to `goal`. Its usual load lags
// behind the help that has just come.
double helpers_for(const Ledger& ledger, const ReplicaSet& set, const Member* member, double goal) {
  const double excess = (std::min(ledger.load(member), member->load()) - goal) * member->threads();
  return static_cast<double>(ledger.team_copies(set)) * excess /
         std::max(set.usual_load_on(*member) - excess, kLeastHelp);
}

// Whether the two share enough for that already. Noise would otherwise fill every member's memory.
bool callers_can_level(const Ledger& ledger, const Member* busiest, const Member* member, double mean) {
  double movable = 0, goal = ledger.load(member);
  for (ReplicaSet* set : ledger.stock(member).sets) {
    if (!ledger.keeps(member, *set)) continue;
    movable += set->usual_load_on(*busiest);
    if (ledger.now() - set->find(member)->loaded_at.value_or(ledger.now()) < kLoadShowsAfter) goal = mean;
  }
  return movable > (ledger.load(busiest) - goal) * busiest->threads();
}

// Whether one copy fewer would cost more in second hops than it saves, or leave the others much to do.
bool last_copy_pays(const Ledger& ledger, const Member* member, const ReplicaSet& set) {
  const double busy = ledger.load_in(set);
  return is_worth_keeping(busy / static_cast<double>(ledger.team().size()), staging_cores({&set.segments, 1})) ||
         busy / static_cast<double>(ledger.team_copies(set) - 1) > kLull * member->threads();
}

}  // namespace

bool is_uneven(const Ledger& ledger) {
  const double mean = ledger.mean_load(ledger.team());
  const auto [least, most] =
      std::ranges::minmax(ledger.team(), {}, [&](const Member* one) { return ledger.load(one); });
  return ledger.load(most) > easy_load(mean) &&
         (ledger.load(most) > kMostShare * mean || ledger.load(least) < kLeastShare * mean);
}

bool share_load(Ledger& ledger) {
  // Further moves would fill the room that is being made, and members would hand regions round for ever.
  if (std::ranges::any_of(ledger.team(),
                          [&](const Member* one) { return ledger.stock(one).held > ledger.stock(one).kept; }))
    return false;
  const double mean = ledger.mean_load(ledger.team());
  const Member* busiest =
      *std::ranges::max_element(ledger.team(), {}, [&](const Member* one) { return ledger.load(one); });
  std::vector<ReplicaSet*> hottest = ledger.largest_first();
  std::erase_if(hottest, [&](const ReplicaSet* set) { return set->usual_load_on(*busiest) < kLeastHelp; });
  std::ranges::stable_sort(hottest, std::greater{},
                           [&](const ReplicaSet* set) { return set->usual_load_on(*busiest); });
  if (hottest.empty()) return false;
  // In a team with no time to spare, all help who can.
  double helpers = mean < easy_load(mean) ? helpers_for(ledger, *hottest.front(), busiest, easy_load(mean)) : INFINITY;
  for (const Member* member : ledger.team())
    helpers -= ledger.stock(member).is_loading && !ledger.stock(member).is_stuck;
  bool has_given = false;
  Team roomiest = ledger.team();
  std::ranges::stable_sort(roomiest, {},
                           [&](const Member* one) { return ledger.stock(one).held - most_segments(*one); });
  for (const Member* member : roomiest) {
    if (helpers <= 0 || ledger.load(member) >= mean || ledger.stock(member).is_loading) continue;
    // A team that is short of memory finds an even plan only by trying. Where moves are slow, that is not worth it.
    const bool is_roomy = ledger.is_roomy(member), is_slow = ledger.stock(member).loads_slowly;
    if ((is_roomy || is_slow) && callers_can_level(ledger, busiest, member, mean)) continue;
    if (!is_roomy && is_slow && ledger.load(busiest) < std::max(kNearlyFull, kFarAboveMean * mean)) continue;
    const auto chosen =
        std::ranges::find_if(hottest, [&](auto* set) { return give_or_make_room(ledger, member, *set); });
    if (chosen == hottest.end()) continue;
    --helpers;
    has_given |= ledger.keeps(member, **chosen);
  }
  return has_given;
}

void drop_cooled_copies(Ledger& ledger) {
  const double total = ledger.team_busy();
  const bool is_busy = total > kLeastTeamLoad;
  for (const Member* member : ledger.team()) {
    for (ReplicaSet* set : ledger.stock(member).sets) {
      if (!ledger.keeps(member, *set)) continue;
      const double share = is_busy ? ledger.load_with(member, *set) / total : 0;
      Holder& holder = *set->find(member);
      holder.peak_share = std::max(holder.peak_share, share);
      const bool is_cool = is_busy && share < kCooledTo * holder.peak_share;
      holder.cool_since = is_cool ? std::optional{holder.cool_since.value_or(ledger.now())} : std::nullopt;
      if (!is_cool || ledger.now() - *holder.cool_since < kCoolFor) continue;
      const auto others = static_cast<double>(ledger.team_copies(*set) - 1);
      if (ledger.is_roomy(member) && holder.peak_share * total > kPeakOnCopy * member->threads() * others) continue;
      if (share * static_cast<double>(ledger.team().size()) < kCopyAtEase * others && ledger.is_surplus(member, *set)) {
        ledger.release(*set, member);
      } else {
        holder.peak_share = share;  // The copy is needed even so.
      }
    }
  }
}

void drop_unpaid_copies(Ledger& ledger) {
  for (const Member* member : ledger.team()) {
    for (ReplicaSet* set : ledger.stock(member).sets) {
      if (!ledger.keeps(member, *set)) continue;
      const bool pays = ledger.team_copies(*set) < 2 || last_copy_pays(ledger, member, *set);
      std::optional<Instant>& since = set->find(member)->unpaid_since;
      since = pays ? std::nullopt : std::optional{since.value_or(ledger.now())};
      if (pays || ledger.now() - *since < kUnpaidFor) continue;
      const Member* fullest = *std::ranges::max_element(ledger.team(), {}, [&](const Member* one) {
        return ledger.keeps(one, *set) && ledger.is_surplus(one, *set) ? ledger.stock(one).kept - set->segments : 0;
      });
      // A member's last region would only be given back to it.
      if (fullest == member && ledger.stock(member).kept > set->segments && ledger.is_surplus(member, *set))
        ledger.release(*set, member);
    }
  }
}

}  // namespace kestrel::cluster
