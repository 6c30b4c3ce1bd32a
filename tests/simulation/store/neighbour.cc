#include "simulation/store/neighbour.h"

#include "store/admin.h"
#include "store/cluster_finder.h"

namespace kestrel::simulation {

Neighbour::Neighbour(StoreCluster& first) : world_(first.world()) {
  for (FaultyDisk& disk : disks_) {
    machines_.push_back(&world_.add_machine(urls_[machines_.size()], [this, &disk](Machine& machine) {
      disk.attach(machine);
      const store::ReplicaOptions options{.url = machine.url(), .seeds = urls_, .random_seed = world_.random()() | 1};
      auto replica = std::make_shared<store::Replica>(machine, machine.router(), disk, options);
      machine.router().keep_to_cluster(cluster_, store::kCallsOfAnyCluster);
      return replica;
    }));
  }
  KESTREL_CHECK(value_or_fail(first.run(store::init(first.scope(), urls_, 30s))));
  *cluster_ = roster_on(disks_[0].contents()).cluster();
}

bool Neighbour::is_unharmed() {
  for (Machine* machine : machines_) machine->start();
  const auto is_itself = [this](Machine* machine) {
    const auto status = machine->program<store::Replica>()->status();
    return status->counts && status->cluster == *cluster_ && status->members == urls_;
  };
  return world_.run_until([&] { return std::ranges::all_of(machines_, is_itself); }, 10s);
}

FaultyDisk::Contents disk_of_a_trial(uint64_t seed) {
  StoreCluster trial{seed, 1};
  value_or_fail(trial.append(0));
  return trial.node(0).disk.contents();
}

}  // namespace kestrel::simulation
