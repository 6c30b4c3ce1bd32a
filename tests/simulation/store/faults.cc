#include "simulation/store/faults.h"

#include <spdlog/spdlog.h>

#include "store/replica/roster.h"

namespace kestrel::simulation {
namespace {

namespace keys = store::keys;

// How far the disk's own node had got.
store::Progress progress_on(const FaultyDisk::Contents& disk, store::MemberId owner) {
  const auto row = disk.table.find(keys::make(keys::kSequence));
  return {store::progress_in(roster_on(disk), owner).epoch,
          row == disk.table.end() ? 0 : keys::number_in(*row->second, 0)};
}

bool is_of_a_lone_node(const FaultyDisk::Contents& disk) {
  return store::Membership::from(roster_on(disk).membership()).all_voters().size() == 1;
}

// It would outrank every true one, and covers nothing.
store::Bytes foreign_manifest() {
  store::pb::StagedManifest foreign;
  foreign.mutable_manifest()->set_id(1'000'000);
  for (size_t region = 0; region < kRegions; ++region) foreign.mutable_manifest()->add_coverage();
  foreign.mutable_manifest()->add_blobs(1);
  foreign.mutable_manifest()->add_recent_blobs(1);
  foreign.set_stage(store::pb::STAGE_PUBLISHED);
  return std::make_shared<const std::string>(foreign.SerializeAsString());
}

}  // namespace

Faults::Faults(StoreCluster& cluster, std::vector<Machine*> others, Neighbour* neighbour)
    : cluster_(cluster),
      world_(cluster.world()),
      random_(world_.random()),
      others_(std::move(others)),
      machines_(others_),
      neighbour_(neighbour) {
  for (const StoreCluster::Node& node : cluster.nodes()) machines_.push_back(node.machine);
  std::vector<Kind> all{
      {"kill", &Faults::kill},
      {"power cut of all", &Faults::cut_all_power},
      {"pause", &Faults::pause},
      {"one-way cut", &Faults::cut_link},
      {"split", &Faults::split},
      {"links stalled in turn", &Faults::stall_links_in_turn},
      {"bad network", &Faults::change_weather},
      {"calendar step", &Faults::step_calendar},
      {"failed sync", &Faults::fail_sync},
      {"full disk", &Faults::fill_disk},
      {"stalled disk", &Faults::stall_disk},
      {"wiped disk", &Faults::wipe_disk},
      {"old disk", &Faults::roll_disk_back},
      {"damaged disk", &Faults::damage_disk},
      {"lost synced writes", &Faults::lose_synced_writes},
      {"foreign disk", &Faults::swap_in_foreign_disk},
      {"garbled blob", &Faults::garble_blob},
      {"change of members", &Faults::change_members},
  };
  if (neighbour_ != nullptr) {
    all.insert(all.end(), {{"change of members", &Faults::change_members},
                           {"neighbour named", &Faults::name_the_neighbour},
                           {"neighbour restarted", &Faults::restart_the_neighbour},
                           {"copied folder", &Faults::restore_copied_folder},
                           {"lone disk", &Faults::swap_in_lone_disk},
                           {"all blobs garbled", &Faults::garble_all_blobs},
                           {"restart in recovery", &Faults::restart_while_recovering}});
  }
  while (kinds_.empty()) {
    for (const Kind& kind : all) kinds_.insert(kinds_.end(), random_.chance(0.5) ? 1 + random_.below(4) : 0, kind);
  }
}

void Faults::add_restored_volumes() {
  kinds_.insert(kinds_.end(), 1 + kinds_.size() / 3, {"volume's snapshot", &Faults::restore_volume});
}

void Faults::inject_one() {
  const Kind& kind = kinds_[random_.below(kinds_.size())];
  if (!(this->*kind.inject)()) return;
  spdlog::info("fault: {}", kind.name);
  ++fired_[kind.name];
}

void Faults::interrupt_start(size_t node) {
  const size_t half = cluster_.members().size() / 2;
  FaultyDisk& disk = cluster_.node(node).disk;
  leave_with(node, random_.below(half + 1));
  if (random_.chance(0.7)) disk.stall(100ms);
  world_.run_for(world_.between(0ms, 100ms));
  cluster_.machine(node).cut_power();

  leave_with(node, half);
  cluster_.machine(node).start();
  const Instant give_up = world_.now() + 3s;
  while (!cluster_.node(node).counts() && world_.now() < give_up && !random_.chance(0.0005)) world_.run_for(1ms);
  if (random_.chance(0.5)) {  // Only peers get the entries of the new epoch, and the next start soon follows.
    disk.stall(200ms);
    return world_.run_for(world_.between(0ms, 100ms));
  }
  leave_with(node, random_.below(half + 1));
  world_.run_for(world_.between(0s, 3s));
}

void Faults::heal(const std::set<size_t>& nodes) {
  healed_ = true;
  world_.network().set_weather({});
  std::vector<Machine*> healthy = others_;
  for (const size_t node : nodes) {
    cluster_.node(node).disk.set_full(false);
    healthy.push_back(&cluster_.machine(node));
  }
  for (Machine* machine : healthy) {
    machine->start();
    machine->resume();
    for (const Machine* other : healthy) world_.network().mend(*machine, *other);
  }
}

bool Faults::kill() {
  Machine& machine = any_machine();
  spdlog::info("fault: {} goes down", machine.url());
  random_.chance(0.5) ? machine.kill() : machine.cut_power();
  later(any_duration(), [&machine] { machine.start(); });
  return true;
}

bool Faults::cut_all_power() {
  for (Machine* machine : machines_) {
    machine->cut_power();
    later(any_duration(), [machine] { machine->start(); });
  }
  return true;
}

bool Faults::pause() {
  Machine& machine = any_machine();
  machine.pause();
  later(any_duration(), [&machine] { machine.resume(); });
  return machine.is_paused();
}

bool Faults::cut_link() {
  Machine& from = any_machine();
  cut_for(from, any_machine(), any_duration());
  return true;
}

bool Faults::split() {
  std::array<std::vector<Machine*>, 2> sides;
  for (Machine* machine : machines_) sides[random_.below(2)].push_back(machine);
  const Duration duration = any_duration();
  const bool both_ways = random_.chance(0.7);
  for (Machine* left : sides[0]) {
    for (Machine* right : sides[1]) {
      cut_for(*left, *right, duration);
      if (both_ways) cut_for(*right, *left, duration);
    }
  }
  return true;
}

bool Faults::stall_links_in_turn() {
  for (int link = 0; link < 12; ++link) later(world_.between(0s, 1s), [this] { cut_link(); });
  return true;
}

bool Faults::change_weather() {
  world_.network().set_weather({.most_delay = world_.between(1ms, 80ms),
                                .lost = random_.uniform(0, 0.05),
                                .straggling = random_.uniform(0, 0.1)});
  later(any_duration(), [this] { world_.network().set_weather({}); });
  return true;
}

bool Faults::step_calendar() {
  any_machine().step_calendar(world_.between(-48h, 48h));
  return true;
}

bool Faults::fail_sync() {
  cluster_.node(any_node()).disk.fail_next_write();
  return true;
}

bool Faults::fill_disk() {
  FaultyDisk& disk = cluster_.node(any_node()).disk;
  disk.set_full(true);
  later(any_duration(), [&disk] { disk.set_full(false); });
  return true;
}

bool Faults::stall_disk() {
  FaultyDisk& disk = cluster_.node(any_node()).disk;
  disk.stall(any_duration());
  return true;
}

bool Faults::wipe_disk() { return harm_disk(any_node(), {}); }

// The promise covers a copy that the other members' disks can tell from the newest.
bool Faults::roll_disk_back() {
  const size_t node = any_node();
  const auto [backup, is_new] = backups_.try_emplace(node, cluster_.node(node).disk.contents());
  const store::MemberId member = store::member_at(cluster_.machine(node).url());
  const auto can_tell = [&, copied = progress_on(backup->second, member)](size_t other) {
    StoreCluster::Node& peer = cluster_.node(other);
    return other == node || peer.lost || store::progress_in(roster_on(peer.disk.contents()), member) > copied;
  };
  const auto all_can_tell = [&](const std::set<size_t>& voters) { return std::ranges::all_of(voters, can_tell); };
  return !is_new && !is_of_a_lone_node(backup->second) && std::ranges::all_of(cluster_.memberships(), all_can_tell) &&
         harm_disk(node, backup->second);
}

bool Faults::damage_disk() {
  const size_t node = any_node();
  FaultyDisk::Contents contents = cluster_.node(node).disk.contents();
  const auto entry = contents.table.lower_bound(keys::make(keys::kEntry));
  if (entry == contents.table.end() || entry->first[0] != keys::kEntry) return false;
  // Either a checksum fails, or an entry is gone without a trace.
  contents.damaged = random_.chance(0.5);

  if (!contents.damaged) contents.table.erase(entry);
  return harm_disk(node, std::move(contents));
}

bool Faults::lose_synced_writes() {
  const size_t node = any_node();
  FaultyDisk::Contents earlier = cluster_.node(node).disk.contents();
  earlier.lost_writes = true;
  later(world_.between(1ms, 200ms), [this, node, earlier] { harm_disk(node, earlier); });
  return true;
}

bool Faults::swap_in_foreign_disk() {
  const size_t node = any_node();
  const size_t donor = any_node();
  FaultyDisk::Contents contents = cluster_.node(donor).disk.contents();
  store::pb::Roster roster = roster_on(contents);
  if (donor == node && roster.cluster() != 0) {
    roster.set_cluster(random_() | 1);
    contents.table[keys::make(keys::kManifest)] = foreign_manifest();
    contents.table[keys::make(keys::kRoster)] = std::make_shared<const std::string>(roster.SerializeAsString());
  }
  // A disk that was the node's own before it was passed on is an old copy, not a foreign one.
  return (donor == node || roster.url() != cluster_.machine(node).url()) && harm_disk(node, std::move(contents));
}

// Only where another copy is left.
bool Faults::garble_blob() {
  auto& files = cluster_.node(any_node()).disk.contents().files;
  if (files.empty()) return false;
  auto& [name, bytes] = *std::next(files.begin(), random_.below(files.size()));
  const auto has_sound_copy = [&, &name = name, &bytes = bytes](size_t node) {
    const auto& theirs = cluster_.node(node).disk.contents().files;
    return theirs.contains(name) && *theirs.at(name) == *bytes;
  };
  if (!std::ranges::all_of(cluster_.members(), has_sound_copy)) return false;
  bytes = std::make_shared<const std::string>("garbled");
  return true;
}

bool Faults::change_members() {
  std::set<size_t> members;
  const size_t size = neighbour_ != nullptr ? 1 + random_.below(5) : random_.chance(0.5) ? 3 : 5;
  while (members.size() < size) members.insert(random_.below(cluster_.nodes().size()));
  const size_t lost = std::ranges::count_if(members, [this](size_t node) { return cluster_.node(node).lost; });
  // Its disk would rightly serve by itself, if its peers no longer listed it.
  if (std::ranges::any_of(given_lone_disks_, [this](size_t node) { return cluster_.node(node).lost; })) return false;
  if (2 * lost >= members.size() || (cluster_.is_changing() && random_.chance(0.7))) return false;
  cluster_.begin_change(members, world_.between(1s, 10s));
  return true;
}

bool Faults::name_the_neighbour() {
  if (cluster_.is_changing()) return false;
  cluster_.begin_mistaken_change(neighbour_->machine(0).url(), world_.between(1s, 10s));
  return true;
}

bool Faults::restart_the_neighbour() {
  for (const size_t node : {0, 1}) {
    Machine& machine = neighbour_->machine(node);
    machine.cut_power();
    later(any_duration(), [&machine] { machine.start(); });
  }
  return true;
}

// No peer need have seen the disk get further.
bool Faults::restore_copied_folder() {
  const size_t node = any_node();
  FaultyDisk::Contents copy = cluster_.node(node).disk.contents();
  copy.place = random_();
  if (roster_on(copy).cluster() == 0 || cluster_.node(node).lost) return false;
  later(any_duration(),
        [this, node, copy] { is_of_a_lone_node(copy) ? harm_with_lone_disk(node, copy) : harm_disk(node, copy); });
  return true;
}

// An anchor is only sure to show the last writes before a power cut if it has had time to sync them. So that time is
// given here, and the volume may lack any number of writes, down to one.
bool Faults::restore_volume() {
  const size_t node = any_node();
  if (!cluster_.node(node).counts()) return false;
  std::set<size_t> away;
  for (size_t draws = cluster_.members().size() / 2; draws > 0; --draws) away.insert(any_node());
  away.erase(node);
  for (const size_t other : away) cluster_.machine(other).cut_power();
  const Duration age = world_.between(0ms, random_.chance(0.5) ? 50ms : 3s);
  later(age,
        [this, node, away, volume = cluster_.node(node).disk.contents(), cuts = cluster_.machine(node).power_cuts()] {
          if (cluster_.machine(node).power_cuts() == cuts) go_back_to(node, volume, away);
          for (const size_t other : away) cluster_.machine(other).start();
        });
  return true;
}

void Faults::go_back_to(size_t node, const FaultyDisk::Contents& volume, const std::set<size_t>& away) {
  FaultyDisk::Anchor& anchor = *cluster_.node(node).disk.anchor();
  anchor.synced = anchor.written;
  if (!harm_disk(node, volume)) return;
  ++fired_["restored volume"];
  cluster_.machine(node).start();
  for (const size_t other : cluster_.members()) {
    if (other == node || away.contains(other)) continue;
    Machine& holder = cluster_.machine(other);
    holder.cut_power();
    later(world_.between(1s, 8s), [&holder] { holder.start(); });
  }
}

bool Faults::swap_in_lone_disk() { return harm_with_lone_disk(0, disk_of_a_trial(random_())); }

bool Faults::garble_all_blobs() {
  const size_t node = any_node();
  FaultyDisk::Contents contents = cluster_.node(node).disk.contents();
  for (auto& [name, bytes] : contents.files) bytes = std::make_shared<const std::string>("garbled");
  contents.lost_writes = true;
  return harm_disk(node, std::move(contents));
}

bool Faults::restart_while_recovering() {
  const size_t node = any_node();
  Machine& machine = cluster_.machine(node);
  if (cluster_.node(node).counts()) return false;
  Duration delay{};
  for (int start = 0; start < 5; ++start) {
    later(delay += world_.between(0ms, random_.chance(0.5) ? 30ms : 700ms), [&machine] {
      machine.cut_power();
      machine.start();
    });
  }
  return true;
}

bool Faults::harm_with_lone_disk(size_t node, FaultyDisk::Contents contents) {
  const bool is_settled = cluster_.memberships().size() == 1 && !cluster_.is_changing();
  if (!is_settled || !cluster_.members().contains(node) || !harm_disk(node, std::move(contents))) return false;
  cluster_.node(node).seeds = cluster_.urls(cluster_.members());
  given_lone_disks_.insert(node);
  return true;
}

void Faults::leave_with(size_t node, size_t others) {
  std::set<size_t> side{node};
  while (side.size() <= others) side.insert(any_node());
  world_.network().mend_all();
  for (const size_t from : cluster_.members()) {
    for (const size_t to : cluster_.members()) {
      if (side.contains(from) != side.contains(to)) world_.network().cut(cluster_.machine(from), cluster_.machine(to));
    }
  }
}

size_t Faults::any_node() {
  const std::set<size_t>& voters = cluster_.memberships()[random_.below(cluster_.memberships().size())];
  return *std::next(voters.begin(), random_.below(voters.size()));
}

Machine& Faults::any_machine() {
  return random_.chance(0.75) ? cluster_.machine(any_node()) : *others_[random_.below(others_.size())];
}

Duration Faults::any_duration() { return world_.between(1ms, random_.chance(0.6) ? 500ms : 8s); }

void Faults::later(Duration delay, std::function<void()> undo) {
  world_.after(delay, [this, undo = std::move(undo)] {
    if (!healed_) undo();
  });
}

void Faults::cut_for(Machine& from, Machine& to, Duration duration) {
  world_.network().cut(from, to);
  later(duration, [this, &from, &to] { world_.network().mend(from, to); });
}

bool Faults::harm_disk(size_t node, FaultyDisk::Contents contents) {
  const auto stays_a_minority = [&](const std::set<size_t>& voters) {
    const size_t lost =
        std::ranges::count_if(voters, [&](size_t voter) { return voter == node || cluster_.node(voter).lost; });
    return 2 * lost < voters.size();
  };
  if (!std::ranges::all_of(cluster_.memberships(), stays_a_minority)) return false;
  // Nor may most voters of an earlier time go back to it together: with the seeds of that time they could not tell.
  const store::Members voters_then = store::Membership::from(roster_on(contents).membership()).voters;
  std::set<size_t> earlier;
  for (size_t other = 0; other < cluster_.nodes().size(); ++other) {
    if (std::ranges::count(voters_then, cluster_.machine(other).url(), &store::Member::url) > 0) earlier.insert(other);
  }
  if (neighbour_ != nullptr && earlier.size() > 1 && !stays_a_minority(earlier)) return false;
  spdlog::info("fault: the disk of {} is harmed", cluster_.machine(node).url());
  cluster_.replace_disk(node, std::move(contents));
  later(any_duration(), [this, node] { cluster_.machine(node).start(); });
  return true;
}

}  // namespace kestrel::simulation
