#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "net/scope.h"
#include "snapshot/senders_clock.h"
#include "snapshot/timekeeper.h"

namespace kestrel::snapshot {

// The cluster's time of day: that on which a majority of the ingest nodes' clocks agrees to within a minute. So a
// minority's may step or be wrong. With no such majority the time is not known, and nothing guesses it. The same
// calls between the nodes carry the cluster's time, for the Timekeeper.
//
// They carry the senders' clocks too, which are the only witness against a calendar that is slow as a whole.
//
// Belongs to its loop, apart from the constructor, check_agreed(), unix_ms(), now() and what concerns senders.
class Calendar {
 public:
  // `voters` gives the ingest nodes' URLs, or none while the store has not named them.
  Calendar(net::Loop& loop, net::Router& router, std::string self_url,
           std::function<std::vector<std::string>()> voters);

  // While at most a minority of all the nodes' clocks is wrong, the time lies between these.
  struct Bounds {
    int64_t earliest_ms = 0;
    int64_t latest_ms = 0;
  };

  // Empty until a majority of the clocks has been read.
  std::optional<Bounds> bounds() const;
  // Fails with `unavailable`, and what an operator can do, unless a majority agrees.
  Result<> check_agreed() const;
  // The later bound, so that it makes no age too low. Without a majority it runs on from the last agreement, and before
  // the first it is the earliest time within the bounds that is not before the newest seal.
  int64_t unix_ms() const { return boot_ms() + offset_ms_; }

  struct Now {
    Moment moment;
    // When this run of the cluster's time began.
    Stamp resumed;
    // Below feature level 3 the moment is by the calendar, and a date may be too late by so much, as that has stepped
    // back. It is 0 from then on.
    std::chrono::milliseconds set_back{0};
  };
  // Fails with `unavailable` in a node's first moments, and in those after a pause.
  Result<Now> now() const;
  // Takes the times of new fixes, or of a vendor's file. It changes no reading of the calendar.
  void note_senders(std::span<const SendersClock::Sent> times) const;
  // How far the senders of all ingest nodes lead the cluster's time. Empty until enough have been heard.
  std::optional<SendersClock::Reading> senders_at(const Now& now) const;
  // The moment by which to judge how late a fix is. It takes back a step back of the calendar as far as the senders'
  // clocks deny that step. It passes no time that the calendar has had, so fast phones alone change nothing, but for
  // what the senders gain on it while all nodes are down.
  Result<Moment> now_for_fixes() const;
  // Takes the committed manifests that this node learns of. A blank one says that there is none.
  void note_committed(const pb::Manifest& manifest);
  // Whether this is the only ingest node.
  bool is_alone() const { return peers().empty(); }

 private:
  struct Reading {
    // The peer's calendar less our BootClock, which stays true while it is away.
    int64_t offset_ms = 0;
    Instant taken;
  };

  struct Votes {
    // A majority has passed the first, and a majority has not passed the second.
    int64_t earliest_ms() const { return offsets_ms[offsets_ms.size() - majority]; }
    int64_t latest_ms() const { return offsets_ms[majority - 1]; }

    // This node's and those that have been read, ascending.
    std::vector<int64_t> offsets_ms;
    size_t majority = 0;
  };

  static constexpr int64_t kUnread = -1;

  int64_t boot_ms() const { return to_ms(scope_.now().time_since_epoch()); }
  std::vector<std::string> peers() const;
  // Empty until a majority of the clocks has been read.
  std::optional<Votes> votes() const;

  net::Task<> keep_asking();
  void ask(const std::string& url);
  void count_votes();
  void forget_outvoted();
  void follow_calendar();
  void keep_time();
  void settle_time();
  void hear_time(const std::string& url, const pb::GetTimeReply& reply, Instant sent);
  // Whether every peer has answered a call since then, or a majority has and the others have had their time.
  bool has_asked_all(Instant since) const;

  const std::string self_url_;
  const std::function<std::vector<std::string>()> voters_;
  std::map<std::string, Reading> readings_;
  bool has_agreed_ = false;
  int64_t passed_offset_ms_ = INT64_MIN;
  std::atomic<int64_t> offset_ms_{0};
  // How far apart the clocks are, or 0 if a majority agrees.
  std::atomic<int64_t> dispute_ms_{kUnread};
  mutable SendersClock senders_;
  // Other threads read the timekeeper.
  mutable std::mutex mutex_;
  Timekeeper timekeeper_;
  // Since then, this node has known of no run of the cluster's time.
  std::optional<Instant> timeless_since_;
  net::Scope scope_;
};

}  // namespace kestrel::snapshot
