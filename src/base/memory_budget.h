// One budget for all of a node's memory. See journal/charged-before-taken.md.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <mutex>

#include "base/clock.h"
#include "base/recent_peak.h"

namespace kestrel {

// Divides a limit between the *base*, which a node cannot do without, and the uses that it can refuse or give up. Each
// of those is charged before its memory is taken. All amounts are in bytes, and any thread may call any method.
//
// The invariant is that a charge is granted only if everything then fits the limit, or if its use stays within its
// floor. A use has a right to all that the base and the uses before it leave, which is its *share*. If a later use
// stands in the way, the charge is refused, and the later one's share shrinks. Whoever holds more than a share must
// give the rest up. The one exception is try_overdraw().
//
// Labels can be given up at any moment, so they alone may also use a *loan*: memory beyond the limit that is free now.
class MemoryBudget {
 public:
  // The first comes first.
  enum class Use : uint8_t { kAnswers, kRequests, kMetrics, kKeptSnapshots, kLabels };
  static constexpr size_t kUses = 5;

  // Shares go by recent peaks, so that memory does not change hands with each snapshot, forecast or burst of calls.
  // The first spans two of the longest periods.
  static constexpr Duration kRemembered = 30s;
  static constexpr Duration kMetricsRemembered = 120s;

  // One holder's part, which goes back when it is destroyed. Only one thread at a time may use it.
  class Charge {
   public:
    Charge(std::shared_ptr<MemoryBudget> budget, Use use) : budget_(std::move(budget)), use_(use) {}
    Charge(const Charge&) = delete;
    ~Charge() { set(0); }

    uint64_t bytes() const { return bytes_; }
    // Fails, and stays as it is, if there is no room for it to grow.
    bool try_set(uint64_t bytes);
    // This is for memory that is held anyway.
    void set(uint64_t bytes);

   private:
    const std::shared_ptr<MemoryBudget> budget_;
    const Use use_;
    uint64_t bytes_ = 0;
  };

  explicit MemoryBudget(uint64_t limit);
  static std::shared_ptr<MemoryBudget> unlimited() { return std::make_shared<MemoryBudget>(uint64_t{1} << 60); }

  uint64_t limit() const { return limit_; }
  // What a use may have however full the node is, so that each kind of call is still served. The floors add up to less
  // than the map's pages, which the kernel can evict.
  uint64_t floor(Use use) const;
  uint64_t share(Use use) const;
  uint64_t held(Use use) const;

  // Call it often, as it also lets the peaks age. `evictable` is the part of the base that the kernel can take back.
  void set_base(uint64_t bytes, Instant now, uint64_t evictable = 0);
  void set_loan(uint64_t bytes);

  // These are for holders that cannot keep a Charge.
  bool try_take(Use use, uint64_t bytes);
  // This is for a lone call that is larger than its use's share. It may displace what is evictable, but must fit the
  // limit beside all the rest and every floor. If only labels stand in its way, it is refused and their share shrinks.
  bool try_overdraw(Use use, uint64_t bytes);
  void take(Use use, uint64_t bytes);
  void give_back(Use use, uint64_t bytes);

 private:
  struct Account {
    uint64_t held = 0;
    // The most that it has held or been refused since the base was last set, and before that.
    uint64_t demand = 0;
    RecentPeak earlier_demand{kRemembered};
  };

  // The caller of these holds the mutex.
  uint64_t share_of(Use use) const;
  uint64_t lent_to_labels() const;
  void add(Use use, uint64_t bytes);
  Account& account(Use use) { return accounts_.at(static_cast<size_t>(use)); }
  const Account& account(Use use) const { return accounts_.at(static_cast<size_t>(use)); }

  const uint64_t limit_;
  mutable std::mutex mutex_;
  uint64_t base_ = 0;
  uint64_t evictable_ = 0;
  uint64_t loan_ = 0;
  RecentPeak base_peak_{kRemembered};
  std::array<Account, kUses> accounts_;
};

}  // namespace kestrel
