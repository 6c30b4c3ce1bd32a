// The programs that call a node, by the names that its operator has given them.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <span>
#include <unordered_map>

#include "net/byte_budget.h"
#include "net/security.h"

namespace kestrel::net {

// A node that passes a call on names its caller in this field. It counts only beside the cluster's secret.
constexpr std::string_view kCallerHeader = "Kestrel-Caller";

struct CallerSettings {
  std::string name;
  std::vector<std::string> tokens;
  // The caller may have any of kQuery, kIngest and kAdmin. None of them implies another.
  std::vector<Access> may;
  // Its weight while the node is busy.
  double share = 1;
  // This limits the caller's queries and pushes in flight. 0 stands for no limit.
  int64_t max_in_flight = 0;
};

// What a node keeps of one caller. It keeps its address when the settings change, and when they no longer name it, so
// calls that are under way may point to it. Any thread may use it.
class Caller {
 public:
  // Stands for all who call with no token, or with one that no named caller has.
  static Caller& unnamed();

  Caller(std::string name, size_t number) : name_(std::move(name)), number_(number) {}

  const std::string& name() const { return name_; }
  bool is_named() const { return number_ != 0; }
  // A small number, which no other caller of this node has.
  size_t number() const { return number_; }
  double share() const { return share_.load(std::memory_order_relaxed); }
  void set_limits(const CallerSettings& settings);

  // Gives whether the call now counts against max_in_flight, in which case end_call() must follow.
  Result<bool> begin_call();
  void end_call() { --in_flight_; }
  // For its requests, once other callers' have taken all of the common memory.
  const ByteBudget& reserve() const { return reserve_; }

  void add_work(Duration spent) { work_ns_.fetch_add(spent.count(), std::memory_order_relaxed); }
  Duration work() const { return Duration{work_ns_.load(std::memory_order_relaxed)}; }

  // Whether it has lately brought more calls than some thread could answer.
  bool is_pressing(Instant now) const { return now < presses_until_.load(std::memory_order_relaxed); }
  // Whether that thread also had another caller that kept within its share.
  bool is_greedy(Instant now) const { return now < greedy_until_.load(std::memory_order_relaxed); }
  void note_pressing(Instant now, bool is_beside_modest_caller) {
    presses_until_.store(now + 1s, std::memory_order_relaxed);
    if (is_beside_modest_caller) greedy_until_.store(now + 1s, std::memory_order_relaxed);
  }

 private:
  static constexpr size_t kReserveBytes = size_t{16} << 20;

  const std::string name_;
  const size_t number_;
  const ByteBudget reserve_{kReserveBytes};
  std::atomic<double> share_{1};
  std::atomic<int64_t> max_in_flight_{0};
  // Every thread writes the rest, so it has a cache line of its own.
  alignas(64) std::atomic<int64_t> in_flight_{0};
  std::atomic<int64_t> work_ns_{0};
  std::atomic<Instant> presses_until_{Instant::min()};
  std::atomic<Instant> greedy_until_{Instant::min()};
};

// The named callers of one node. Any thread may use it, and a look-up takes a lock only after a change.
class Callers {
 public:
  // What a token stands for.
  struct Grant {
    bool allows(Access access) const;

    Caller* caller = nullptr;
    // A bit for each Access.
    unsigned classes = 0;
  };

  // Replaces all the settings at once. No two callers may have a name or a token in common.
  void set(std::span<const CallerSettings> settings);
  std::optional<Grant> find_by_token(std::string_view token) const;
  // Gives the unnamed caller for a name that the settings lack.
  Caller& find_by_name(std::string_view name) const;
  // All that the settings have ever named.
  std::vector<const Caller*> all() const;

 private:
  struct Table {
    struct SameToken {
      bool operator()(std::string_view presented, std::string_view token) const { return is_token(presented, token); }
    };

    // The keys below point into these.
    std::vector<CallerSettings> settings;
    std::unordered_map<std::string_view, Grant, std::hash<std::string_view>, SameToken> by_token;
    std::unordered_map<std::string_view, Caller*> by_name;
  };

  // It lasts until this thread next asks.
  const Table& table() const;

  mutable std::mutex mutex_;
  std::deque<Caller> callers_;
  std::shared_ptr<const Table> table_ = std::make_shared<Table>();
  std::atomic<const Table*> newest_{table_.get()};
};

}  // namespace kestrel::net
