#include "simulation/store/random_run.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "simulation/store/faults.h"
#include "simulation/store/publisher.h"

namespace kestrel::simulation {
namespace {

constexpr size_t kNodes = 6;
constexpr Duration kFaultTime = 30s;
// Well within the two minutes of the promise.
constexpr Duration kRecoveryTime = 40s;
// In bytes. With this budget, batches are refused whenever snapshots stall.
constexpr uint64_t kFewSecondsOfBatches = 8'000;

// Small, so that every run trims and reads from disk.
store::Budgets draw_budgets(uint64_t seed) {
  Random random{seed, 1};
  return {.probe_time = random.chance(0.5) ? 0s : 10s,
          .probe_bytes = random.chance(0.2) ? kFewSecondsOfBatches : store::Budgets{}.probe_bytes,
          .snapshot_time = random.chance(0.5) ? 5s : 15min,
          .unnamed_blob_time = random.chance(0.5) ? 3s : 60s,
          .cache_bytes = random.chance(0.5) ? 0u : 1u << 20};
}

class Run {
 public:
  Run(uint64_t seed, Trouble trouble)
      : trouble_(trouble),
        budgets_(draw_budgets(seed)),
        members_(trouble == Trouble::kAnySize ? 1 + seed % 5
                 : seed % 2 == 0              ? 3
                                              : 5),
        cluster_(seed, members_, kNodes - members_, budgets_) {
    for (StoreCluster::Node& node : cluster_.nodes()) {
      node.disk.set_sync_time(world_.random().chance(0.8) ? 3ms : 40ms);
      node.disk.use_log(hash64(node.machine->url(), seed));
      if (trouble == Trouble::kLyingDisks) node.disk.lie_about_syncs();
    }
    if (trouble == Trouble::kRestoredVolumes) {
      cluster_.give_anchors();
      faults_.add_restored_volumes();
    }
    send_batches();
  }
  ~Run() { world_.shut_down(); }

  RunReport finish() {
    trouble_ == Trouble::kInterruptedStarts ? interrupt_starts() : inject_faults();
    expect_progress_with_a_bare_majority();
    expect_all_to_come_back();
    for (const size_t node : cluster_.members()) expect_to_hold_everything(node);
    expect_history_of_snapshots();
    history_.check_reads();
    history_.expect(!neighbour_ || neighbour_->is_unharmed(), "the second cluster came to harm");
    for (const StoreCluster::Node& node : cluster_.nodes())
      history_.expect(node.replica().status()->fork_warning.empty(), "a fork was reported where none was");

    RunReport report{history_.violations(), world_.trace(), faults_.fired()};
    report.counts["batches acknowledged"] = history_.count(History::Outcome::kAcknowledged);
    report.counts["batches refused"] = history_.count(History::Outcome::kRefused);
    report.counts["batches refused for a backlog"] = history_.backlog_refusals();
    report.counts["batches unknown"] = history_.count(History::Outcome::kUnknown);
    report.counts["reads that skipped"] = history_.skips();
    report.counts["snapshots committed"] = history_.committed().size();
    return report;
  }

 private:
  std::vector<Machine*> add_publishers() {
    std::vector<Machine*> machines;
    for (const char* url : {"http://publisher-a:1", "http://publisher-b:1"}) {
      machines.push_back(&world_.add_machine(url, [this](Machine& machine) {
        std::vector<std::string> urls = cluster_.all_urls();
        std::rotate(urls.begin(), urls.begin() + world_.random().below(urls.size()), urls.end());
        return std::make_shared<ToyPublisher>(machine, urls, history_, publishes_);
      }));
      machines.back()->set_cluster(cluster_.node(0).replica().status()->cluster);
    }
    return machines;
  }

  void send_batches() {
    if (!sends_) return;
    Random& random = world_.random();
    if (const size_t node = random.below(kNodes); cluster_.machine(node).is_up()) {
      const std::set<RegionId> regions{RegionId{random.below(kRegions)}, RegionId{random.below(kRegions)}};
      cluster_.send_batch(node, regions, random.chance(share_of_large_batches_) ? 600'000 : 16);
    }
    world_.after(world_.between(0ms, 30ms), [this] { send_batches(); });
  }

  void inject_faults() {
    const Duration most_gap = world_.between(300ms, 3s);
    for (const Instant end = world_.now() + kFaultTime; world_.now() < end;
         world_.run_for(world_.between(0s, most_gap))) {
      faults_.inject_one();
      // A snapshot would hide the loss of the batches in it.
      if (world_.random().chance(0.1)) publishes_ = !publishes_;
    }
    publishes_ = true;
  }

  void interrupt_starts() {
    publishes_ = world_.random().chance(0.5);
    for (const Instant end = world_.now() + kFaultTime; world_.now() < end;) faults_.interrupt_start(0);
    publishes_ = true;
  }

  void expect_progress_with_a_bare_majority() {
    std::set<size_t> healthy;
    for (const std::set<size_t>& voters : cluster_.memberships()) {
      std::vector<size_t> sound{voters.begin(), voters.end()};
      std::erase_if(sound, [this](size_t node) { return cluster_.node(node).lost; });
      std::rotate(sound.begin(), sound.begin() + world_.random().below(sound.size()), sound.end());
      healthy.insert(sound.begin(), sound.begin() + voters.size() / 2 + 1);
    }
    spdlog::info("healing a majority: {}", fmt::join(healthy, " "));
    faults_.heal(healthy);
    expect_progress("a healthy majority");
  }

  void expect_all_to_come_back() {
    spdlog::info("healing all");
    faults_.heal({0, 1, 2, 3, 4, 5});
    static_assert(kNodes == 6);
    if (cluster_.memberships().size() > 1) {
      world_.run_until([this] { return !cluster_.is_changing(); }, 2min);
      world_.run_for(10s);  // For the requests of earlier changes that are still on their way.
      cluster_.begin_change(std::set{cluster_.members()}, kRecoveryTime);
      world_.run_until([this] { return !cluster_.is_changing(); }, 2min);
      history_.expect(cluster_.memberships().size() == 1, "a change of members could not be finished");
    }
    const auto all_count = [this] {
      return std::ranges::all_of(cluster_.members(), [this](size_t node) { return cluster_.node(node).counts(); });
    };
    history_.expect(world_.run_until(all_count, kRecoveryTime), "a node did not come back by itself");
    expect_progress("the healed cluster");
    publishes_ = false;
    world_.run_for(2s);
    sends_ = false;
    world_.run_for(5s);
  }

  void expect_progress(const std::string& who) {
    const Instant healed = world_.now();
    history_.expect(world_.run_until([&] { return history_.last_acknowledged() > healed; }, kRecoveryTime),
                    who + " acknowledged nothing");
    const store::Coverage acknowledged = history_.acknowledged();
    history_.expect(world_.run_until([&] { return history_.is_in_snapshot(acknowledged); }, kRecoveryTime),
                    who + " left acknowledged batches out of its snapshots");
  }

  // One good copy would hide a bad one from a reader.
  void expect_to_hold_everything(size_t node) {
    const auto is_held = [&](const History::Batch& batch) {
      return !batch.receipt || cluster_.disk_holds(node, *batch.receipt);
    };
    history_.expect(std::ranges::all_of(history_.batches(), is_held),
                    "a healed node lacks a batch that was acknowledged or read");
    const store::ManifestPtr newest = cluster_.node(node).replica().newest_committed();
    history_.expect(newest && newest->id == history_.newest_committed(), "a healed node lacks the newest snapshot");
  }

  void expect_history_of_snapshots() {
    store::StoreClient client{cluster_.operator_machine(), cluster_.urls(cluster_.members())};
    for (const auto& [id, manifest] : history_.committed()) {
      const bool is_newest = id == history_.newest_committed();
      if (!is_newest && budgets_.snapshot_time < 15min) continue;
      const Result<store::ManifestPtr> found = cluster_.run(client.committed(id));
      history_.expect(found && **found == manifest, "a committed snapshot could not be found again");
      if (is_newest) {
        history_.expect(
            cluster_.run(client.get_blob(manifest.blobs[0])) && cluster_.run(client.get_blob(manifest.recent_blobs[0])),
            "a blob of the newest snapshot is gone");
      }
    }
  }

  const Trouble trouble_;
  const store::Budgets budgets_;
  const size_t members_;
  bool sends_ = true;
  bool publishes_ = true;
  StoreCluster cluster_;
  World& world_ = cluster_.world();
  History& history_ = cluster_.history();
  const double share_of_large_batches_ = world_.random().chance(0.2) ? 0.02 : 0;
  const std::unique_ptr<Neighbour> neighbour_ =
      trouble_ == Trouble::kAnySize ? std::make_unique<Neighbour>(cluster_) : nullptr;
  Faults faults_{cluster_, add_publishers(), neighbour_.get()};
};

}  // namespace

RunReport run_store_under_faults(uint64_t seed, Trouble trouble) { return Run{seed, trouble}.finish(); }

}  // namespace kestrel::simulation
