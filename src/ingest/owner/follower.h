#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster.pb.h"
#include "ingest/owner/owner_clock.h"
#include "ingest/owner/step_log.h"
#include "ingest/owner/workshop.h"

namespace kestrel::ingest {

// Holds the same state as a region's owner on another node: it takes one copy, and then repeats the owner's steps on
// the batches that it reads itself. It seals and stores nothing, and the owner never waits for it.
//
// Its state is always one that some owner has had. So if it cannot go on, it keeps that until a new copy is ready,
// unless an estimate has shown that it is wrong.
//
// Belongs to the workshop's loop, and borrows the workshop.
class Follower {
 public:
  Follower(Workshop& shop, map::Map map, RegionId region);

  // Names the owner, or with an empty URL none.
  void follow(const std::string& url);
  // Stops following, and gives a tracker from which the sender of this request can go on: its own, or else a copy from
  // the first of these nodes that gives one. Null if there is none. Call it once.
  net::Task<std::shared_ptr<Tracker>> hand_over(snapshot::pb::SealRequest request, Instant arrived,
                                                std::vector<std::string> urls);

  // A restarted owner copies from its follower.
  void serve(const FollowCall& call);
  StepLog& log() { return log_; }

  const map::Map& map() const { return map_; }
  // Null while it has no state.
  const std::shared_ptr<Tracker>& tracker() const { return tracker_; }
  // Whether it has had steps to repeat for so long.
  bool is_late_by(Duration time) const {
    return lineage_ != 0 && !heard_.empty() && heard_.front() <= scope_.now() - time;
  }
  // Whether it has once made up for the time that its copy took.
  bool has_caught_up() const { return has_caught_up_; }
  // Its load is since the last report.
  void add_to(cluster::pb::Report& all);

 private:
  using Parcel = std::vector<std::string>;
  struct Job;

  net::Task<> listen(std::string url);
  net::Task<Result<>> copy_from(std::string url, Duration patience);
  net::Task<Result<>> fetch_steps(const std::string& url);
  net::Task<Result<>> take_steps(const std::string& url, const pb::FollowReply& reply);
  net::Task<Result<Parcel>> fetch_parcel(const std::string& url, uint64_t lineage, uint64_t step, uint32_t parts);
  pb::FollowRequest request_for(uint64_t lineage) const;
  void hear(const pb::FollowReply& reply, Instant arrived);

  net::Task<> repeat_steps();
  net::Task<> read_on();
  net::Task<> run_job(std::vector<Replay::Turn> turns, bool copies);
  void hurry_job();
  net::Task<> work_on(std::shared_ptr<Job> job, net::Future<Result<>> done, bool hurries);
  void note_outcome(const Result<>& outcome);
  // It repeats no more steps until it has a new copy.
  void lose_track(const Error& why);

  net::Task<> copy_to_own(std::string url, net::Future<Result<>> done);
  bool can_meet(const snapshot::pb::SealRequest& request, Instant arrived);

  Workshop& shop_;
  const map::Map map_;
  const RegionId region_;
  StepLog log_{shop_.loop, shop_.workers};

  // Only a worker may use it while there is a job.
  std::shared_ptr<Tracker> tracker_;
  std::shared_ptr<Job> job_;
  net::Future<Result<>> job_done_;
  std::optional<OwnerClock> clock_;
  // When the owner's state was as the tracker's is.
  Instant as_of_;

  // These two name the next step to fetch. With no lineage it needs a copy.
  uint64_t lineage_ = 0;
  uint64_t next_ = 0;
  // The steps that it has yet to repeat, and when it heard of each.
  std::optional<Replay> replay_;
  std::deque<Instant> heard_;
  std::optional<RegionReader> reader_;
  net::Future<std::monostate> has_work_;

  std::string url_;
  bool is_handing_over_ = false;
  bool is_loading_ = false;
  bool has_caught_up_ = false;
  uint64_t copies_ = 0;
  Instant copied_;
  Duration copy_pause_{};
  std::shared_ptr<std::atomic<double>> busy_s_ = std::make_shared<std::atomic<double>>(0);
  Instant last_report_ = shop_.loop.now();

  // Ending either of the first two ends that work where it stands.
  std::optional<net::Scope> listening_;
  std::optional<net::Scope> repeating_;
  net::Scope scope_{shop_.loop};
};

}  // namespace kestrel::ingest
