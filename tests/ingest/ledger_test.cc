// Random restores, salvages, changes of members and cuts, against a ledger of what was confirmed. The
// ledger knows only what a caller and an operator would. KESTREL_SEEDS=1-2000 runs more seeds.
#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "client/methods.h"
#include "cluster/methods.h"
#include "ingest/imports.h"
#include "ingest/saved_backup.h"
#include "snapshot/format.h"
#include "snapshot/methods.h"
#include "snapshot/overrides/overrides.h"
#include "snapshot/service/switcher.h"
#include "store/replica/storage.h"
#include "store/wire.h"

namespace kestrel::ingest {
namespace {

using simulation::FaultyDisk;
using simulation::Machine;

// What protects the store when a volume goes back.
enum class Guard {
  kAnchor,
  // There is no --anchor, so after a power cut only the peers or the query node can vouch for a disk.
  kDefault,
  // The whole machine goes back, and only the query node can tell.
  kWitness,
  // The whole machine goes back, but never two of them.
  kCautiousRestart,
};

enum class Faults {
  kUsual,
  // Restores follow each other closely, the nodes that had the data are often lost for good, and losses are accepted.
  kHarsh,
};

enum class Work {
  kOverrides,
  // It adds removals, imports, batches, drains, switches, roll-backs and backups. The clocks step, and the cluster may
  // begin at the level of either of the last two releases.
  kAll,
};

enum class Kind { kOverride, kRemoval, kImport, kMapOrder, kBatch, kDrain };

struct Entry {
  Kind kind = Kind::kOverride;
  // This is the name of the override or the node, or the batch's receipt.
  std::string name;
  // This is the file's mark, or the version of the order about maps.
  uint64_t number = 0;
  // The query node had it in its folder when it was confirmed.
  bool is_witnessed = false;
  // An operator has accepted a loss since.
  bool may_be_lost = false;
};

// A manifest does not show a batch by itself.
bool has_entry(const snapshot::pb::Manifest& manifest, const std::set<uint32_t>& imports, const Entry& entry) {
  const snapshot::pb::Override* found = snapshot::find_override(manifest.overrides(), entry.name);
  const bool holds = found != nullptr && snapshot::is_active(*found);
  switch (entry.kind) {
    case Kind::kOverride:
      return holds;
    case Kind::kRemoval:
      return !holds;
    case Kind::kImport:
      return imports.contains(entry.number);
    case Kind::kMapOrder:
      return manifest.maps().order().last_switch().version() >= entry.number;
    case Kind::kDrain:
      return std::ranges::count(manifest.drained(), entry.name) > 0;
    case Kind::kBatch:
      break;
  }
  return false;
}

// A backup, with the entries that it must have.
struct LedgerBackup {
  SavedBackup saved;
  std::vector<Entry> entries;
};

// Below level 3 a snapshot's id is not paced, so the two sides of a fork can draw the same one. Only anchors prevent
// that.
FeatureLevel first_level(uint64_t seed, Guard guard, Work work) {
  if (work != Work::kAll) return kOwnFeatureLevel;
  return std::max<FeatureLevel>(kOwnFeatureLevel - seed % 3, guard == Guard::kWitness ? 3 : 2);
}

class LedgerRun {
 public:
  LedgerRun(uint64_t seed, Guard guard, Faults faults, Work work)
      : guard_(guard),
        is_harsh_(faults == Faults::kHarsh),
        does_all_(work == Work::kAll),
        cluster_(seed, seed % (is_harsh_ ? 2 : 4) == 0 ? 5 : 3, timers::kSnapshotPeriod, {},
                 first_level(seed, guard, work)) {
    cluster_.history.allow_fork();
    cluster_.drivers.sending = false;
    cluster_.query->kill();
    cluster_.restarts_cautiously = guard == Guard::kCautiousRestart;
    for (size_t node = 0; node < size(); ++node) {
      machine(node).kill();
      if (guard == Guard::kAnchor) cluster_.disks[node].anchor().emplace();
      if (guard == Guard::kDefault) cluster_.disks[node].use_default_anchor();
      machine(node).start();
    }
    // The feature level rises only once a query node has been seen for a while.
    KESTREL_CHECK(world_.run_until([&] { return SimulatedCluster::switched_to(witness_) != 0; }, 1min));
    if (does_all_) cluster_.place_both_maps(true);
  }

  const std::vector<LedgerBackup>& backups() const { return backups_; }

  // Gives how often each thing happened.
  std::map<std::string, size_t> run() {
    for (size_t episodes = 2 + random_.below(3); episodes > 0; --episodes) {
      do_other_work();
      random_.chance(0.7) ? restore_amid_faults() : lose_most_disks();
      while (is_harsh_ && random_.chance(0.4)) restore_amid_faults();
      for (size_t steps = random_.below(5); steps > 0; --steps) take_any_step();
      if (episodes > 1 && random_.chance(0.4)) continue;
      heal();
      check_ledger();
      follow_runbook();
      if (guard_ == Guard::kDefault) go_on_after_a_power_cut();
      check_ledger();
    }
    if (does_all_) end_with_a_backup();
    return counts_;
  }

 private:
  // The store that a node takes itself to be in. A salvage begins a new era, so the same voters do not make the same
  // store again when they are added back.
  struct Store {
    bool operator==(const Store&) const = default;

    store::Era era;
    std::vector<std::string> voters;
  };

  // The query node knows nothing of the batches since its last snapshot, or of what was confirmed while it was down.
  bool may_fork() const { return guard_ == Guard::kWitness || guard_ == Guard::kDefault; }
  size_t size() const { return cluster_.ingest.size(); }
  Machine& machine(size_t node) { return *cluster_.ingest[node]; }
  size_t any_node() { return random_.below(size()); }
  void note(const std::string& what) {
    spdlog::info("ledger: {}", what);
    ++counts_[what];
  }

  // The disks are read as well as the nodes, as a manifest may be lost before any other node hears of it.
  void wait(Duration time) {
    world_.run_for(time);
    for (FaultyDisk& disk : cluster_.disks) {
      for (const auto& [key, row] : disk.contents().table) {
        store::pb::StagedManifest stored;
        if (key[0] != store::keys::kManifest || manifests_.contains(key) || !stored.ParseFromString(*row)) continue;
        if (stored.stage() < store::pb::STAGE_DECIDED) continue;
        manifests_.insert(key);
        EXPECT_TRUE(payloads_.emplace(stored.manifest().id(), stored.manifest().payload()).second)
            << "snapshot " << stored.manifest().id() << " has two manifests";
      }
    }
  }

  std::string last_noted() const {
    const snapshot::WitnessedOrders& orders = cluster_.query_folders[0].orders;
    return orders.empty() ? "" : orders.front().receipt();
  }

  bool close_through(size_t node) {
    const map::Map& map = SimulatedCluster::map();
    v1::SetOverrideRequest request;
    request.set_name(fmt::format("works-{}", ++orders_));
    request.set_duration_s(6 * 3600);
    request.set_speed_kmh(10);
    request.mutable_roads()->add_ways(map.road(map.segment(SimulatedCluster::street(3)).road).osm_way);
    const std::string noted = last_noted();
    if (!cluster_.call(machine(node), client::kSetOverride, request)) return false;
    enter(node, {.name = request.name(), .is_witnessed = last_noted() != noted});
    return true;
  }

  void enter(size_t node, Entry entry) {
    spdlog::info("ledger: {} confirmed {} {}", machine(node).url(), entry.name, entry.number);
    entry.may_be_lost = given_up_.contains(node) && given_up_.at(node) == store_of(node);
    if (entry.may_be_lost) note("confirmed by given-up nodes");
    // Below level 3 a query node's note names no era, so it cannot tell two salvaged stores apart.
    const snapshot::WitnessedOrders& noted = cluster_.query_folders[0].orders;
    if (does_all_ && has_rivals_ && !noted.empty() && !noted.front().has_era()) entry.is_witnessed = false;
    ledger_.push_back(std::move(entry));
    ++counts_["confirmed"];
  }

  // It is blank while the query node is down.
  snapshot::pb::Manifest in_service() {
    wait(0s);
    snapshot::pb::Manifest manifest;
    if (const SnapshotId id = witness_.is_up() ? SimulatedCluster::switched_to(witness_) : 0; payloads_.contains(id))
      KESTREL_CHECK(manifest.ParseFromString(payloads_.at(id)));
    return manifest;
  }

  // A removal that fails may have been made, so the override is no longer expected either way.
  void remove_through(size_t node) {
    const auto found = std::ranges::find(ledger_, Kind::kOverride, &Entry::kind);
    if (found == ledger_.end()) return;
    v1::RemoveOverrideRequest request;
    request.set_name(found->name);
    ledger_.erase(found);
    const std::string noted = last_noted();
    const auto reply = cluster_.call(machine(node), client::kRemoveOverride, request);
    if (!reply || !reply->was_listed()) return;
    enter(node, {.kind = Kind::kRemoval, .name = request.name(), .is_witnessed = last_noted() != noted});
    note("removal");
  }

  // As for the command, an import is confirmed once it is in service.
  void import_through(size_t node) {
    const snapshot::pb::Manifest before = in_service();
    const uint32_t mark = ++orders_;
    if (before.id() == 0 || !offer_import(cluster_, machine(node), before, mark)) return;
    for (int looks = 0; looks < 20; ++looks) {
      wait(1s);
      const snapshot::pb::Manifest now = in_service();
      if (now.id() <= before.id() || !imports_in(now, blobs_on_disks(cluster_)).contains(mark)) continue;
      enter(node, {.kind = Kind::kImport, .name = "import", .number = mark, .is_witnessed = true});
      return note("import");
    }
  }

  void change_maps_through(size_t node) {
    snapshot::pb::OrderMapRequest request;
    request.set_stage(SimulatedCluster::next_map().id());
    if (!cluster_.call(machine(node), snapshot::kOrderMap, request)) return;
    wait(6s);
    const auto drawn = cluster_.call(machine(node), client::kDrawVersion, {});
    if (!drawn) return;
    request.set_version(drawn->version());
    const std::string was = in_service().map();
    was == request.stage() ? request.set_roll_back(true) : request.set_switch_to(SimulatedCluster::next_map().id());
    if (!cluster_.call(machine(node), snapshot::kOrderMap, request)) return;
    // What the query node has noted may be only the order's proposal.
    enter(node, {.kind = Kind::kMapOrder, .name = "maps", .number = request.version()});
    wait(world_.between(0s, 40s));
    if (const std::string is = in_service().map(); is != was && !is.empty() && !was.empty())
      note(request.roll_back() ? "roll-back" : "switch");
  }

  // An anchor may miss the last moments of batches before a power cut.
  void push_through(size_t node) {
    v1::PushProbesRequest request;
    v1::Probe& probe = *request.add_probes();
    probe.set_driver("one");
    probe.set_unix_ms(machine(node).unix_ms());
    probe.set_lon(10.001);
    probe.set_lat(45);
    const auto reply = cluster_.call(machine(node), client::kPushProbes, request);
    if (!reply || reply->accepted() == 0) return;
    enter(node, {.kind = Kind::kBatch, .name = reply->receipt()});
    note("batch");
    wait(1s);
  }

  void drain_through(size_t node) {
    cluster::pb::DrainRequest request;
    request.set_node(cluster_.traffic[1]->url());
    for (int tries = 0; tries < 10; ++tries, wait(1s)) {
      const auto reply = cluster_.call(machine(node), cluster::kDrain, request);
      if (!reply) return;
      if (!reply->saved()) continue;
      enter(node, {.kind = Kind::kDrain, .name = request.node()});
      return note("drain");
    }
  }

  // A backup is judged only where no part of the store can have lost anything unnoticed.
  bool back_up_through(size_t node, bool has_just_checked = false) {
    if (!has_just_checked && (may_fork() || has_rivals_ || !given_up_.empty())) return false;
    Result<SavedBackup> saved = save_backup(cluster_, machine(node));
    if (!saved) return false;
    LedgerBackup& backup = backups_.emplace_back(std::move(*saved));
    std::ranges::copy_if(ledger_, std::back_inserter(backup.entries), [](const Entry& entry) {
      return !entry.may_be_lost &&
             (entry.kind == Kind::kOverride || entry.kind == Kind::kRemoval || entry.kind == Kind::kImport);
    });
    note(clocks_ahead_ == 0s ? "backup" : "backup under fast clocks");
    return true;
  }

  void end_with_a_backup() {
    check_ledger();
    if (random_.chance(0.5)) set_clocks_ahead(8h);
    wait(15s);
    const auto stores = working_stores();
    EXPECT_TRUE(!stores.empty() && back_up_through(stores.begin()->second, /*has_just_checked=*/true));
  }

  // The longer step passes the end of every override. The clocks must not step in an upgrade from 0.10.0.
  void set_clocks_ahead(Duration ahead) {
    if (ahead == clocks_ahead_ || (ahead != 0s && snapshot::level_of(in_service()) < 3)) return;
    for (Machine* node : cluster_.ingest) node->step_calendar(ahead - clocks_ahead_);
    clocks_ahead_ = ahead;
    note("step of the clocks");
  }

  // The nodes that are down are upgraded when they start.
  void upgrade() {
    if (cluster_.level == kOwnFeatureLevel) return;
    note(fmt::format("upgrade from level {}", std::exchange(cluster_.level, kOwnFeatureLevel)));
    std::vector<Machine*> all = cluster_.ingest;
    all.insert(all.end(), {cluster_.traffic[0], cluster_.traffic[1], &witness_});
    for (Machine* node : all) {
      if (!node->is_up()) continue;
      node->kill();
      node->start();
      wait(3s);
    }
  }

  void do_other_work() {
    for (size_t steps = does_all_ ? random_.below(5) : 0; steps > 0; --steps) {
      const size_t node = any_node();
      switch (random_.below(10)) {
        case 0:
          remove_through(node);
          break;
        case 1:
          change_maps_through(node);
          break;
        case 2:
          push_through(node);
          break;
        case 3:
          drain_through(node);
          break;
        case 4:
          back_up_through(node);
          break;
        case 5:
          set_clocks_ahead(clocks_ahead_ == 0s ? 8h : 0h);
          wait(world_.between(0s, 15s));
          break;
        case 6:
          upgrade();
          break;
        default:
          import_through(node);
      }
    }
  }

  // A call that timed out may have taken effect.
  bool salvage(size_t node) {
    const Store before = store_of(node);
    const auto done = cluster_.call(machine(node), store::wire::kSalvage, {});
    if (!done && done.error().code == Code::kFailedPrecondition) return false;
    for (Entry& entry : ledger_) entry.may_be_lost = true;
    has_salvaged_ = true;
    spdlog::info("ledger: salvaged {}: {}", machine(node).url(), done.has_value());
    wait(3s);
    if (done && voters_of(node).size() == 1 && before.voters.size() > 1) {
      for (size_t other = 0; other < size(); ++other) {
        const bool was_voter = std::ranges::count(before.voters, machine(other).url()) > 0;
        if (was_voter && !cluster_.disks[other].contents().table.empty()) given_up_[other] = before;
      }
      given_up_.erase(node);
    }
    return done.has_value();
  }

  bool set_members(size_t through, const std::set<size_t>& nodes) {
    store::pb::Members wanted;
    for (const size_t node : nodes) wanted.add_urls(machine(node).url());
    const bool is_done = cluster_.call(machine(through), store::wire::kChangeMembers, wanted).has_value();
    spdlog::info("ledger: members {}: {}", nodes, is_done);
    if (is_done) given_up_.clear();
    return is_done;
  }

  void cut_off(size_t node) {
    for (const Machine* other : cluster_.ingest) {
      world_.network().cut(machine(node), *other);
      world_.network().cut(*other, machine(node));
    }
  }

  void wipe(size_t node) {
    machine(node).cut_power();
    cluster_.disks[node].contents() = {};
    given_up_.erase(node);
  }

  void take_any_step() {
    const size_t node = any_node();
    switch (random_.below(8)) {
      case 0:
        machine(node).cut_power();
        if (random_.chance(0.7)) machine(node).start();
        break;
      case 1:
        machine(node).start();
        break;
      case 2:
        if (!has_rivals_) random_.chance(0.5) ? cut_off(node) : world_.network().mend_all();
        break;
      case 3:
        witness_.is_up() ? witness_.cut_power() : witness_.start();
        break;
      case 4: {
        std::set<size_t> members{node};
        for (size_t more = 0; more < size(); ++more) members.insert(any_node());
        if (!has_rivals_ && set_members(node, members)) note("change of members");
        break;
      }
      case 5:
        if (!has_rivals_ && is_stopped(node) && salvage(node)) note("accepted loss");
        break;
      default:
        close_through(node);
    }
    wait(world_.between(0s, random_.chance(0.5) ? 1s : 8s));
  }

  // A minority is away while the others confirm. Then these die, and one comes back on an old volume.
  void restore_amid_faults() {
    if (has_rivals_ || (guard_ == Guard::kCautiousRestart && !are_all_serving())) return;
    const size_t restored = any_node();
    const auto other = [&](size_t step) { return (restored + step) % size(); };
    for (size_t step = 1; step <= size() / 2; ++step) machine(other(step)).cut_power();
    wait(world_.between(0s, 8s));
    const FaultyDisk::Contents volume = cluster_.disks[restored].contents();
    const size_t salvages = counts_["accepted loss"];
    if (random_.chance(0.3)) machine(other(size() - 1)).cut_power();
    machine(other(size() - 1)).start();
    wait(world_.between(0s, 3s));
    do_other_work();
    close_through(random_.chance(0.5) ? restored : other(size() - 1));
    for (size_t steps = random_.chance(0.6) ? 0 : random_.below(4); steps > 0; --steps) take_any_step();
    if (random_.chance(0.5)) close_through(restored);
    if (is_harsh_) confirm_amid_cuts();
    // A cluster of one has nobody to ask.
    if (guard_ == Guard::kCautiousRestart && voters_of(restored).size() <= 1) return;
    if (salvages != counts_["accepted loss"]) note("restore to an earlier era");

    if (random_.chance(0.5)) witness_.cut_power();
    for (size_t step = size() / 2 + 1; step <= size(); ++step) machine(other(step)).cut_power();
    cluster_.disks[restored].contents() = volume;
    for (size_t step = 0; step <= size() / 2; ++step) machine(other(step)).start();
    note("restore");
    wait(world_.between(2s, 20s));
    if (guard_ == Guard::kDefault) check_vouching(restored);
    do_other_work();
    if (is_harsh_) go_on_after_restore(restored);
  }

  // A node that lacks what the query node has seen must wait, and so leave no fork that the store would stop for.
  void check_vouching(size_t restored) {
    witness_.start();
    wait(5s);
    if (!has_salvaged_ && !has_gone_on_from_restore_) EXPECT_FALSE(is_stopped(restored)) << "an old disk has voted";
    const bool counts = SimulatedCluster::store_status(machine(restored))->counts;
    has_gone_on_from_restore_ |= counts;
    note(counts ? "restored node goes on" : "restored node waits");
  }

  void go_on_after_a_power_cut() {
    for (Machine* node : cluster_.ingest) node->cut_power();
    witness_.cut_power();
    const size_t first = any_node();
    for (size_t step = 0; step <= size() / 2; ++step) machine((first + step) % size()).start();
    witness_.start();
    wait(15s);
    EXPECT_TRUE(close_through(first)) << "a majority does not go on after a power cut";
    note("power cut");
    heal();
  }

  // The orders then lie in several logs, and on different majorities.
  void confirm_amid_cuts() {
    for (size_t orders = random_.below(4); orders > 0; --orders) {
      const bool cuts = random_.chance(0.4);
      if (cuts) cut_off(any_node());
      if (const size_t node = any_node(); machine(node).is_up()) close_through(node);
      if (cuts && random_.chance(0.7)) world_.network().mend_all();
    }
  }

  void go_on_after_restore(size_t restored) {
    // The restored node is a voter with a disk, so this never takes the last one.
    const bool may_lose_one = voters_of(restored).size() == size();
    if (const size_t node = any_node(); may_lose_one && !machine(node).is_up() && random_.chance(0.5)) {
      wipe(node);
      note("holder lost");
    }
    if (random_.chance(0.3)) close_through(restored);
    if (random_.chance(0.6)) witness_.start();
    if (random_.chance(0.5)) machine(any_node()).start();
    wait(world_.between(0s, 5s));
    if (random_.chance(0.6) && is_stopped(restored) && salvage(restored)) note("accepted loss");
  }

  // The operator salvages one node and empties the others. But one that is cut off may be salvaged by mistake too.
  void lose_most_disks() {
    if (has_rivals_) return;
    const size_t first = any_node();
    const size_t second = (first + 1) % size();
    for (Machine* node : cluster_.ingest) node->cut_power();
    if (random_.chance(0.5)) witness_.cut_power();
    cut_off(first);
    machine(first).start();
    wait(3s);
    if (!salvage(first)) return;
    note("salvage");
    for (size_t node = 0; node < size(); ++node) {
      if (node != first && node != second) wipe(node);
    }
    if (random_.chance(0.5)) return wipe(second);
    if (random_.chance(0.5)) witness_.cut_power();
    machine(second).start();
    wait(3s);
    if (!salvage(second)) return wipe(second);
    has_rivals_ = true;
    note("second salvage");
    if (random_.chance(0.5)) witness_.start();
    wait(world_.between(0s, 10s));
    for (const size_t node : {first, second}) close_through(node);
  }

  void heal() {
    spdlog::info("ledger: healing");
    world_.network().mend_all();
    for (Machine* node : cluster_.ingest) node->start();
    witness_.start();
    set_clocks_ahead(0s);
    upgrade();
    wait(30s);
  }

  bool is_stopped(size_t node) {
    return machine(node).is_up() && SimulatedCluster::store_status(machine(node))->missing != 0;
  }
  std::vector<std::string> voters_of(size_t node) {
    return machine(node).is_up() ? SimulatedCluster::store_status(machine(node))->voters : std::vector<std::string>{};
  }
  Store store_of(size_t node) {
    return machine(node).is_up() ? Store{SimulatedCluster::store_status(machine(node))->era, voters_of(node)} : Store{};
  }
  bool are_all_serving() {
    return std::ranges::all_of(cluster_.ingest, [](Machine* node) {
      return node->is_up() && SimulatedCluster::store_status(*node)->hears_all;
    });
  }

  // By their voters, the stores that confirm data, each with one of its nodes.
  std::map<std::vector<std::string>, size_t> working_stores() {
    std::map<std::vector<std::string>, size_t> stores;
    for (size_t node = 0; node < size(); ++node) {
      if (cluster_.call(machine(node), client::kDrawVersion, {})) stores.emplace(voters_of(node), node);
    }
    return stores;
  }

  // As `members salvage` and `members forget` do, until a snapshot from after that has come into service.
  void forget_lost_voters(size_t node) {
    const SnapshotId before = SimulatedCluster::store_status(machine(node))->newest_on_disk->id;
    for (int tries = 0; SimulatedCluster::switched_to(witness_) <= before && tries < 20; ++tries, wait(3s)) {
      snapshot::pb::ForgetVotersRequest request;
      request.set_after_salvage(tries % 2 == 0);
      if (tries >= 2) std::ignore = cluster_.call(machine(node), snapshot::kForgetVoters, request);
    }
    EXPECT_GT(SimulatedCluster::switched_to(witness_), before) << "no new snapshot comes into service";
  }

  // While the other store's nodes run, this one may commit no snapshot, and so have a confirmed order only in its log.
  void stop_rivals_of(size_t node) {
    for (size_t other = 0; other < size(); ++other) {
      if (other != node) machine(other).cut_power();
    }
    const auto newest = [&] { return SimulatedCluster::store_status(machine(node))->newest_on_disk->id; };
    const SnapshotId before = newest();
    EXPECT_TRUE(world_.run_until([&] { return newest() > before; }, 1min)) << "the store commits no snapshot";
  }

  void check_ledger() {
    const auto stores = working_stores();
    ASSERT_LE(stores.size(), 1) << "two stores confirm data";
    if (stores.empty()) return note("store waits");
    const size_t node = stores.begin()->second;
    has_rivals_ ? stop_rivals_of(node) : forget_lost_voters(node);
    wait(0s);
    snapshot::pb::Manifest served;
    ASSERT_TRUE(served.ParseFromString(has_rivals_
                                           ? SimulatedCluster::store_status(machine(node))->newest_on_disk->payload
                                           : payloads_.at(SimulatedCluster::switched_to(witness_))));
    const bool is_sure_of_all = !may_fork() && !has_rivals_;
    const std::set<uint32_t> imports = imports_in(served, blobs_on_disks(cluster_));
    for (Entry& entry : ledger_) {
      const bool is_served = entry.kind == Kind::kBatch ? is_kept(node, entry.name) : has_entry(served, imports, entry);
      EXPECT_TRUE(is_served || entry.may_be_lost || !(is_sure_of_all || entry.is_witnessed))
          << entry.name << ' ' << entry.number << " was confirmed, and is lost unnoticed";
      // What a query node has been served is no longer excused, and what is gone is judged only once. After a fork,
      // neither a drain nor every batch comes back.
      entry.is_witnessed = is_served && entry.kind != Kind::kBatch && entry.kind != Kind::kDrain;
      entry.may_be_lost = !is_served;
      ++counts_[is_served ? "served" : "given up"];
    }
  }

  bool is_kept(size_t node, const std::string& receipt) {
    v1::CheckReceiptRequest request;
    request.set_receipt(receipt);
    const auto reply = cluster_.call(machine(node), client::kCheckReceipt, request);
    return reply && reply->snapshot_id() != 0;
  }

  // Leaves one store of all nodes.
  void follow_runbook() {
    const auto stores = working_stores();
    size_t kept = stores.empty() ? any_node() : stores.begin()->second;
    if (std::exchange(has_rivals_, false)) {
      while (voters_of(kept).empty() || !SimulatedCluster::store_status(machine(kept))->counts) kept = any_node();
      for (size_t node = 0; node < size(); ++node) {
        if (node == kept) continue;
        wipe(node);
        machine(node).start();
      }
    }
    for (int tries = 0; working_stores().empty(); ++tries, kept = (kept + 1) % size()) {
      ASSERT_LT(tries, 3 * size()) << "no salvage gets the store going";
      if (guard_ == Guard::kCautiousRestart) EXPECT_TRUE(has_salvaged_) << "a sound store needed an operator";
      if (salvage(kept)) note("operator needed");
      wait(10s);
    }
    kept = working_stores().begin()->second;
    std::set<size_t> all;
    for (size_t node = 0; node < size(); ++node) {
      all.insert(node);
      if (std::ranges::count(voters_of(kept), machine(node).url()) > 0) continue;
      wipe(node);
      machine(node).start();
    }
    wait(3s);
    for (int tries = 0; !set_members(kept, all); ++tries, wait(2s)) ASSERT_LT(tries, 5) << "no node can be added";
    wait(10s);
    ASSERT_TRUE(close_through(kept));
    wait(5s);
  }

  const Guard guard_;
  const bool is_harsh_;
  const bool does_all_;
  SimulatedCluster cluster_;
  simulation::World& world_ = cluster_.world;
  Random& random_ = world_.random();
  Machine& witness_ = cluster_.add_voting_query_node(/*keeps_folder=*/true);
  std::vector<Entry> ledger_;
  // The voters that a salvage has left out and that were not emptied, each with the store as it was before. If they are
  // started against the runbook, and make a majority of that store, what they confirm in it is given up too.
  std::map<size_t, Store> given_up_;
  std::vector<LedgerBackup> backups_;
  Duration clocks_ahead_{0};
  int orders_ = 0;
  bool has_rivals_ = false;
  bool has_salvaged_ = false;
  bool has_gone_on_from_restore_ = false;
  std::set<std::string> manifests_;
  std::map<SnapshotId, std::string> payloads_;
  std::map<std::string, size_t> counts_;
};

void restore_and_check(uint64_t seed, const LedgerBackup& backup) {
  SimulatedCluster cluster{seed, 3, timers::kSnapshotPeriod, backup.saved.hash};
  const snapshot::pb::Manifest first = restore_backup(cluster, backup.saved);
  const std::set<uint32_t> imports = imports_in(first, blobs_on_disks(cluster));
  for (const Entry& entry : backup.entries)
    EXPECT_TRUE(has_entry(first, imports, entry)) << entry.name << ' ' << entry.number << " is not restored";
}

void run_ledger(Guard guard, Faults faults = Faults::kUsual, Work work = Work::kOverrides) {
  std::map<std::string, size_t> totals;
  for (const uint64_t seed : simulation::seeds(work == Work::kAll ? 3 : 4)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::vector<LedgerBackup> backups;
    {
      LedgerRun run{seed, guard, faults, work};
      for (const auto& [what, count] : run.run()) totals[what] += count;
      backups = run.backups();
    }
    for (const LedgerBackup& backup : backups) restore_and_check(seed, backup);
  }
  fmt::print("{}\n", totals);
  EXPECT_GT(totals["served"], 0);
}

TEST(Ledger, AgreesWhenVolumesAreRestored) { run_ledger(Guard::kAnchor); }
TEST(Ledger, AgreesInAllThatWasWitnessedWhenMachinesAreRestored) { run_ledger(Guard::kWitness); }
TEST(Ledger, AgreesWhenMachinesAreRestoredAndRestartCautiously) { run_ledger(Guard::kCautiousRestart); }
TEST(Ledger, AgreesWithDefaultAnchors) { run_ledger(Guard::kDefault); }
TEST(Ledger, AgreesUnderHarshFaultsWithAnchors) { run_ledger(Guard::kAnchor, Faults::kHarsh); }
TEST(Ledger, AgreesUnderHarshFaultsWithOnlyAQueryNode) { run_ledger(Guard::kWitness, Faults::kHarsh); }
TEST(WideLedger, AgreesWhenVolumesAreRestored) { run_ledger(Guard::kAnchor, Faults::kUsual, Work::kAll); }
TEST(WideLedger, AgreesWithDefaultAnchors) { run_ledger(Guard::kDefault, Faults::kUsual, Work::kAll); }
TEST(WideLedger, AgreesInAllThatWasWitnessed) { run_ledger(Guard::kWitness, Faults::kUsual, Work::kAll); }

}  // namespace
}  // namespace kestrel::ingest
