#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <variant>

#include "cluster/cluster.pb.h"
#include "ingest/history/week_fetcher.h"
#include "ingest/loss_watch.h"
#include "ingest/owner/follower.h"
#include "ingest/owner/owner_clock.h"
#include "ingest/owner/recent_puts.h"
#include "ingest/owner/region_reader.h"
#include "ingest/owner/sealer.h"
#include "ingest/owner/slices.h"
#include "ingest/owner/succession.h"
#include "ingest/owner/tracker.h"
#include "ingest/sources/cars_seals.h"

namespace kestrel::ingest {

using SealCall = net::Call<snapshot::pb::SealRequest, snapshot::pb::SealReply>;

// Works on one region: takes the last owner's state from memory, or else restores the last seal or inherits from
// another map's. Then it reads and matches without pause, and seals when asked. Any number of nodes may own a region at
// once, since a seal states what it covers.
//
// Belongs to the workshop's loop, and borrows the workshop.
class Owner {
 public:
  // `follower` is the node's for that region, or null.
  Owner(Workshop& shop, map::Map map, const SealCall& first, std::unique_ptr<Follower> follower);

  // Takes the request's time, and returns whether this owner can meet the request. If not, a new one must.
  bool can_go_on(const SealCall& call);
  // Answers once the seal's blobs are stored. A request that is still waiting is aborted.
  void ask(const SealCall& call);
  // Likewise, but with the last seal's traffic, so that it waits for no matching.
  void reseal(const SealCall& call);
  void serve(const FollowCall& call);
  StepLog& log() { return log_; }
  // True once nobody has asked for a while although the store was up, or once it has fallen so far behind that it must
  // start again.
  bool is_finished() const;
  // Set once an exception has ended it.
  const std::optional<Error>& broken_by() const { return broken_by_; }
  bool has_sealed() const { return has_sealed_; }
  const map::Map& map() const { return map_; }
  // This is null while the owner starts.
  const std::shared_ptr<Tracker>& tracker() const { return tracker_; }
  RegionId region() const { return region_; }
  bool has_been_complete() const { return complete_as_of_.has_value(); }
  Duration unasked_for() const { return scope_.now() - asked_; }
  // Whether it has been idle for a whole round.
  bool has_been_passed_over() const;
  // Call it every second or so. Nobody can ask while the store is down, and if every owner left then, all would replay
  // at once when it is back.
  void wait_out_outage();
  // Whether every read for so long has left more to read, and not because it is still restoring or replaying.
  bool is_behind_for(Duration time) const {
    return has_sealed_ && reader_->behind_since().value_or(scope_.now()) <= scope_.now() - time;
  }
  // Whether it is behind, or its last slice or the present one has taken so long with the wait for a thread. A read
  // holds many seconds of a small fleet's probes, so an owner can be late although its reads leave nothing.
  bool is_late_by(Duration time) const {
    const Duration slice = std::max(last_slice_took_, scope_.now() - slice_began_.value_or(scope_.now()));
    return is_behind_for(time) || (has_sealed_ && slice >= time);
  }
  // Its load is since the last report.
  void add_to(cluster::pb::Report& all);
  uint64_t fixes_read() const { return counts_.matched + counts_.unmatched; }

 private:
  net::Task<> run(snapshot::pb::SealRequest first, Instant arrived);
  net::Task<std::shared_ptr<Tracker>> take_copy(const snapshot::pb::SealRequest& first, Instant arrived);
  net::Task<> give_copy();
  void read_from(const snapshot::pb::SealRequest& first);
  net::Task<traffic::Expected> inherit_week(const snapshot::pb::SealRequest& request);
  net::Task<Result<>> start_from(const snapshot::pb::SealRequest& first, traffic::Expected expected,
                                 std::shared_ptr<Tracker> copied);
  net::Task<Result<>> bridge_gap(Succession& succession);
  net::Task<Result<>> match_next();
  void break_off(const Error& why);
  bool can_read_ahead() const;
  bool can_seal() const;
  net::Task<> start_seal();
  net::Task<> finish_seal(SealCall call, Draft draft, WeekKeeper::Update week);
  net::Task<Draft> compose_with_cars(const snapshot::pb::SealRequest& request, Draft draft);
  net::Task<std::vector<CarsSeals::Delivery>> fetch_cars_seals(const snapshot::pb::SealRequest& request);
  net::Task<Result<CarsSeals::Delivery>> fetch_cars_seal(const snapshot::pb::Lender& lender);
  net::Task<> finish_reseal(SealCall call);
  net::Task<Result<snapshot::pb::SealReply>> store_seal(const SealCall& call, std::optional<Draft> draft);
  net::Task<Result<std::vector<OverrideSpeeds>>> load_overrides(std::vector<store::BlobHash> hashes);
  net::Task<Result<>> store_blobs(const snapshot::pb::SealRequest& request, std::vector<std::string> blobs);
  Moment now() const { return clock_.at(scope_.now()); }
  template <typename Job>
  net::Future<std::invoke_result_t<Job&>> work(Job job, bool is_urgent = false);

  Workshop& shop_;
  const map::Map map_;
  const RegionId region_;
  // This is never empty. It is optional only so that it can be replaced.
  std::optional<RegionReader> reader_;
  SliceSize slice_;
  std::optional<Instant> slice_began_;
  Duration last_slice_took_{};
  // Only a backlog of the region's own fixes counts. A burst in another region leaves its reads unfinished too, since
  // they share the logs.
  bool has_backlog_ = false;
  // Workers use these while a coroutine waits for them.
  std::shared_ptr<Tracker> tracker_;
  std::shared_ptr<Sealer> sealer_;
  std::shared_ptr<CarsSeals> cars_ = std::make_shared<CarsSeals>(map_, region_);
  std::shared_ptr<WeekKeeper> week_;
  WeekFetcher week_fetcher_{shop_.loop, shop_.store};
  RecentPuts recent_puts_;
  // Only until it has handed over.
  std::unique_ptr<Follower> follower_;
  StepLog log_{shop_.loop, shop_.workers};

  std::optional<SealCall> waiting_;
  // Whether the last request said that the region has not been complete since every node restarted.
  bool is_undated_ = false;
  Duration hold_{};
  Instant asked_;
  Instant answered_;
  Instant wanted_until_;
  OwnerClock clock_;
  bool gave_up_ = false;
  std::optional<Error> broken_by_;

  const Instant started_ = shop_.loop.now();
  Instant restored_;
  // When it was last short of the seal that it started from.
  Instant replayed_;
  bool is_copied_ = false;
  bool has_drafted_ = false;
  bool has_sealed_ = false;
  bool sealing_ = false;
  // Those of the seal that is being made from its draft.
  std::optional<std::vector<uint64_t>> sealing_overrides_;
  // Those beneath the last draft that was sealed.
  std::vector<OverrideSpeeds> sealed_vendors_;

  traffic::Counts counts_;
  LossWatch unmatched_;

  std::optional<Instant> complete_as_of_;
  std::shared_ptr<std::atomic<double>> busy_s_ = std::make_shared<std::atomic<double>>(0);
  // Workers tell by this whether the owner has ended.
  const std::shared_ptr<std::monostate> life_ = std::make_shared<std::monostate>();
  Instant last_report_;
  net::Scope scope_;
};

}  // namespace kestrel::ingest
