#pragma once

#include "simulation/store/neighbour.h"

namespace kestrel::simulation {

// Draws faults at random. Any number of nodes may be down, but never more than a minority have lost their disks.
class Faults {
 public:
  // Each run favours its own few kinds, which reaches deeper than an even mix would. `others` are paused, killed and
  // cut off like the ingest nodes. With a neighbour come an operator's mistakes, and changes to any number of nodes.
  Faults(StoreCluster& cluster, std::vector<Machine*> others, Neighbour* neighbour = nullptr);

  // For nodes with anchors.
  void add_restored_volumes();
  void inject_one();
  // Restarts one node, and moves the partitions at the steps of its start, so that its log's copies come to differ.
  // It runs the world meanwhile.
  void interrupt_start(size_t node);
  // Ends the faults of these nodes and of the links between them and the other machines, and forgets the rest.
  void heal(const std::set<size_t>& nodes);

  // How often each kind took effect.
  const std::map<std::string, size_t>& fired() const { return fired_; }

 private:
  struct Kind {
    std::string name;
    // False if it could not be done just now.
    bool (Faults::*inject)();
  };

  bool kill();
  bool cut_all_power();
  bool pause();
  bool cut_link();
  bool split();
  bool stall_links_in_turn();
  bool change_weather();
  bool step_calendar();
  bool fail_sync();
  bool fill_disk();
  bool stall_disk();
  bool wipe_disk();
  bool roll_disk_back();
  bool damage_disk();
  bool lose_synced_writes();
  bool swap_in_foreign_disk();
  bool garble_blob();
  bool change_members();
  bool name_the_neighbour();
  bool restart_the_neighbour();
  bool restore_copied_folder();
  bool swap_in_lone_disk();
  bool garble_all_blobs();
  bool restart_while_recovering();
  bool restore_volume();

  // Mends all links between the voters, and then cuts off all but `node` and `others` more.
  void leave_with(size_t node, size_t others);
  size_t any_node();
  Machine& any_machine();
  Duration any_duration();
  // Runs `undo` later, unless everything has been healed by then.
  void later(Duration delay, std::function<void()> undo);
  void cut_for(Machine& from, Machine& to, Duration duration);
  bool harm_disk(size_t node, FaultyDisk::Contents contents);
  // Also keeps the members that never saw the node get further from hearing those that did.
  void go_back_to(size_t node, const FaultyDisk::Contents& volume, const std::set<size_t>& away);
  // For a disk that is a majority by itself. Only the seeds can tell the node that it has peers.
  bool harm_with_lone_disk(size_t node, FaultyDisk::Contents contents);

  StoreCluster& cluster_;
  World& world_;
  Random& random_;
  std::vector<Machine*> others_;
  std::vector<Machine*> machines_;
  Neighbour* neighbour_;
  std::vector<Kind> kinds_;
  std::set<size_t> given_lone_disks_;
  std::map<size_t, FaultyDisk::Contents> backups_;
  std::map<std::string, size_t> fired_;
  bool healed_ = false;
};

}  // namespace kestrel::simulation
