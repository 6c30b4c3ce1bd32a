#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "cluster/view_source.h"
#include "snapshot/calendar.h"
#include "snapshot/publishing/crews.h"
#include "snapshot/snapshot.h"
#include "store/coverage.h"

namespace kestrel::snapshot {

// A seal that an owner has stored.
struct Offer {
  pb::Seal seal;
  Freshness freshness;
  // This is when the seal was ordered.
  Instant ordered;
  uint64_t round = 0;
  // These two mean the same as in SealReply.
  uint64_t weeks_inherited = 0;
  std::string week_problem;
  // This is a hash of what the request had of the overrides, apart from the region's own.
  uint64_t other_overrides = 0;
  // This is the URL of the node that has sealed it.
  std::string maker;
};

// When a region that has been sealed is sealed anew.
enum class Need {
  // In every round.
  kNewSeals,
  // Only if its seal covers less than the request asks for. Otherwise new overrides go into a reseal.
  kCoverage,
  // Only as often as keeps its worker going, as no snapshot is to have the seal.
  kUpkeep,
};

// Orders the seals of one map from the regions' crews, round by round, and keeps the best that come back.
//
// Belongs to its loop, apart from the constructor. Borrows its arguments.
class SealOrders {
 public:
  SealOrders(net::Loop& loop, const cluster::ViewSource& views, const Calendar& calendar, Duration period);

  // Sends one request for each region of one map. The result is set when all have been met or have failed, or after
  // `patience`. A seal that comes later is there for the next manifest.
  net::Future<std::monostate> order(std::vector<pb::SealRequest> requests, Duration patience, Haste haste,
                                    Need need = Need::kNewSeals);
  // Cuts that patience short.
  void end_round_within(Duration time);
  // The furthest new seal of a region, if one covers `at_least`. It stays until a later one comes, or it is too old.
  std::optional<Offer> best(RegionId region, const store::Coverage& at_least) const;
  // One for each unanswered request whose seal could still become the best. They have only their overrides.
  std::vector<pb::Seal> seals_to_come() const;
  bool are_for(std::string_view map_id) const { return map_ == key_of_map(map_id); }
  // Whether every region has been sealed at some time; and whether each has a seal that meets its latest request.
  bool all_have_started() const;
  bool all_are_met() const;
  // Whether each has a seal that lacks at most the newest batches and overrides.
  bool all_are_nearly_met() const;
  // Whether the region's newest seal lacks a week that it is to inherit; and why the first such does, or nothing.
  bool lacks_week(RegionId region) const;
  std::string week_awaited() const;
  // The batches that no worker needs any more, however long it takes to start. Nothing before the first order.
  std::optional<store::Coverage> dispensable() const;

  // Call it when the seals go into a manifest.
  void note_used();
  // Whether a region was behind in that manifest because its worker was only starting, and all have a seal now; or
  // whether some lacked a change of overrides, and all have it now. Owners that lack cores count as such workers.
  bool have_latecomers_arrived() const;

  // Whether any region was late for that manifest, and whether any still is. The first is false while owners only lack
  // cores, and are_calm() is then true, as a shorter period would give them more to do.
  bool were_late() const { return std::ranges::any_of(regions_, &Region::missed) && !crews_.lack_cores(scope_.now()); }
  bool are_late() const { return !std::ranges::all_of(regions_, &Region::delivered); }
  // Whether every region had its overrides in that manifest, and none is changing hands.
  bool are_calm() const { return !lacked_overrides_ && (crews_.are_settled() || crews_.lack_cores(scope_.now())); }

  std::vector<cluster::pb::SlowOwner> verdicts() const { return crews_.verdicts(); }
  // Forgets everything, as when another node has taken over.
  void reset();

 private:
  struct Region {
    bool is_catching_up() const { return offer && !offer->freshness.complete_as_of; }
    const pb::Seal& latest() const { return offer ? offer->seal : request.previous(); }
    bool lacks_overrides() const;

    pb::SealRequest request;
    std::optional<Offer> offer;
    Instant offered;
    // This is the coverage of the checkpoint in its first request.
    std::optional<store::Coverage> began_at;
    // The region's next request carries this, which is the latest news from each of its neighbours.
    std::map<RegionId, std::string> news;
    // The round waits for this many of its calls, or for one that advances.
    int awaited = 0;
    // Since the round began, a seal has come that advances the region, and after a restart also tells its age. Or
    // none is to come.
    bool delivered = false;
    bool missed = false;
    // Set while its request waits for the cars' seals of this round.
    std::optional<Instant> held_until;
    // How long its last seal took to come.
    Duration took{};
    // Empty while a reseal is on its way.
    std::optional<Instant> reseal_from = Instant{};
  };

  struct Unanswered {
    RegionId region;
    uint64_t round = 0;
    pb::Seal seal;
  };

  // Gives a request the present time.
  void date(pb::SealRequest& request) const;
  bool is_from_the_future(const pb::Seal& seal) const;
  // Sends the region's request. `on_reply` gets the reply, and the offer in it if there is one.
  void send(const auto& method, RegionId id, const std::string& url, auto on_reply);
  // Whether the region needs no new seal in this round.
  bool can_stand(RegionId id) const;
  void let_stand(RegionId id);
  bool awaits_cars(const Region& region) const;
  void ask_those_that_waited();
  void start_new_workers();
  void ask_between_rounds(RegionId id, Worker& worker);
  bool fill_in_lenders(pb::SealRequest& request) const;
  void ask(RegionId id, Worker& asked);
  void keep_news(RegionId from, const pb::SealReply& reply);
  void check_reach(RegionId id);
  void ask_for_reseals();
  void ask_for_reseal(RegionId id, const std::string& url, std::function<void()> then);
  void take_reseal(RegionId id, Offer offer);
  bool take_offer(RegionId id, Worker& worker, Offer offer, const store::Coverage& at_least);
  void log_late_regions() const;
  void end_round_if_done();

  const cluster::ViewSource& views_;
  const Calendar& calendar_;
  MapKey map_;
  Haste haste_ = Haste::kPromised;
  Need need_ = Need::kNewSeals;
  Crews crews_;
  IdVector<RegionId, Region> regions_;
  // The key is the number of the call.
  std::map<uint64_t, Unanswered> unanswered_;
  uint64_t calls_ = 0;
  uint64_t layout_followed_ = 0;
  uint64_t round_ = 0;
  // The last round before `regions_` was cleared.
  uint64_t forgotten_round_ = 0;
  bool has_latecomer_ = false;
  bool lacked_overrides_ = false;
  net::Future<std::monostate> round_done_;
  net::Scope scope_;
};

}  // namespace kestrel::snapshot
