#pragma once

#include <deque>

#include "simulation/store/history.h"
#include "simulation/world/faulty_disk.h"
#include "store/replica.h"
#include "store/wire.h"

namespace kestrel::simulation {

// Blank if the disk holds none.
store::pb::Roster roster_on(const FaultyDisk::Contents& disk);

// Production replicas on simulated machines, with an operator's machine to call them from.
class StoreCluster {
 public:
  struct Node {
    store::Replica& replica() const { return *machine->program<store::Replica>(); }
    bool counts() const { return machine->is_up() && replica().status()->counts; }

    FaultyDisk disk;
    Machine* machine = nullptr;
    // Its disk has been harmed, and it has not counted since.
    bool lost = false;
    bool has_counted = false;
    uint64_t room_wanted = 0;
    // For its next start.
    std::vector<std::string> seeds;
    bool restarts_cautiously = false;
  };

  // Makes a cluster of the first `members` nodes. The spares stay blank.
  StoreCluster(uint64_t seed, size_t members, size_t spares = 0, const store::Budgets& budgets = {});
  ~StoreCluster() { world_.shut_down(); }

  World& world() { return world_; }
  History& history() { return history_; }
  std::deque<Node>& nodes() { return nodes_; }
  Node& node(size_t index) { return nodes_[index]; }
  Machine& machine(size_t index) { return *nodes_[index].machine; }
  std::vector<std::string> urls(const std::set<size_t>& nodes) const;
  std::vector<std::string> all_urls() const;

  // The voters, unless a change has been begun and not seen through. Then every set that may be in force.
  const std::vector<std::set<size_t>>& memberships() const { return memberships_; }
  const std::set<size_t>& members() const { return memberships_.back(); }
  // Returns at once. Several changes may be under way.
  void begin_change(const std::set<size_t>& members, Duration timeout);
  // To the members and a node that can never become one.
  void begin_mistaken_change(const std::string& stranger, Duration timeout);
  bool is_changing() const { return changes_under_way_ > 0; }

  // Gives the batch's number in the history.
  size_t send_batch(size_t node, const std::set<RegionId>& regions, size_t part_bytes = 16);
  // Runs the world until the batch is answered.
  Result<store::Receipt> append(size_t node, const std::set<RegionId>& regions = {RegionId{0}}, size_t part_bytes = 16);

  // Runs the world until the task has ended on the operator's machine.
  template <typename T>
  T run(net::Task<T> task) {
    std::optional<T> result;
    const auto keep = [](net::Task<T> work, std::optional<T>& into) -> net::Task<> { into.emplace(co_await work); };
    scope().spawn(keep(std::move(task), result));
    KESTREL_CHECK(world_.run_until([&] { return result.has_value(); }, 1h));
    return std::move(*result);
  }
  Machine& operator_machine() { return operator_; }
  net::Scope& scope() { return *operator_.program<net::Scope>(); }

  // Restarts every node with one.
  void give_anchors();
  // Kills the node and swaps its disk's contents.
  void replace_disk(size_t node, FaultyDisk::Contents contents);
  // For stories that break the store's conditions, and check for themselves what is left.
  void stop_watching_disks() { watches_disks_ = false; }
  bool disk_holds(size_t node, const store::Receipt& receipt);
  void isolate(size_t node);

 private:
  void add_node(size_t seed_count);
  net::Task<> change(std::set<size_t> members, Duration timeout);
  net::Task<> change_in_vain(std::vector<std::string> urls, Duration timeout);
  void watch();
  void check_on_majority(const store::Receipt& receipt);

  World world_;
  SimulatedLog log_{world_};
  History history_{world_};
  store::Budgets budgets_;
  std::deque<Node> nodes_;
  std::vector<std::set<size_t>> memberships_;
  size_t changes_under_way_ = 0;
  bool changes_overlapped_ = false;
  bool watches_disks_ = true;
  std::map<size_t, Result<store::Receipt>> answers_;
  Machine& operator_;
};

}  // namespace kestrel::simulation
