#include "simulation/store/cluster.h"

#include <spdlog/spdlog.h>

#include "store/admin.h"
#include "store/replica/storage.h"

namespace kestrel::simulation {
namespace {

std::string url_of(size_t node) { return fmt::format("http://ingest-{}:1", node); }

std::set<size_t> first_nodes(size_t count) {
  std::set<size_t> nodes;
  while (nodes.size() < count) nodes.insert(nodes.size());
  return nodes;
}

}  // namespace

store::pb::Roster roster_on(const FaultyDisk::Contents& disk) {
  store::pb::Roster roster;
  const auto row = disk.table.find(store::keys::make(store::keys::kRoster));
  KESTREL_CHECK(row == disk.table.end() || roster.ParseFromString(*row->second));
  return roster;
}

StoreCluster::StoreCluster(uint64_t seed, size_t members, size_t spares, const store::Budgets& budgets)
    : world_(seed),
      budgets_(budgets),
      memberships_{first_nodes(members)},
      operator_(world_.add_machine("http://operator:1",
                                   [](Machine& machine) { return std::make_shared<net::Scope>(machine); })) {
  while (nodes_.size() < members + spares) add_node(members);
  KESTREL_CHECK(value_or_fail(run(store::init(scope(), urls(first_nodes(members)), 30s))));
  world_.run_for(1s);
  watch();
}

std::vector<std::string> StoreCluster::urls(const std::set<size_t>& nodes) const {
  std::vector<std::string> named(nodes.size());
  std::ranges::transform(nodes, named.begin(), url_of);
  return named;
}

std::vector<std::string> StoreCluster::all_urls() const { return urls(first_nodes(nodes_.size())); }

void StoreCluster::begin_change(const std::set<size_t>& members, Duration timeout) {
  changes_overlapped_ = changes_under_way_++ > 0;
  memberships_.push_back(members);
  scope().spawn(change(members, timeout));
}

net::Task<> StoreCluster::change(std::set<size_t> members, Duration timeout) {
  const Result<> changed = co_await store::change_members(scope(), all_urls(), urls(members), timeout);
  spdlog::info("operator: {}", changed ? "changed the members" : changed.error().message);
  if (--changes_under_way_ == 0 && changed && !changes_overlapped_) memberships_ = {members};
}

void StoreCluster::begin_mistaken_change(const std::string& stranger, Duration timeout) {
  changes_overlapped_ = changes_under_way_++ > 0;
  std::vector<std::string> wanted = urls(members());
  wanted.push_back(stranger);
  scope().spawn(change_in_vain(std::move(wanted), timeout));
}

net::Task<> StoreCluster::change_in_vain(std::vector<std::string> urls, Duration timeout) {
  const Result<> changed = co_await store::change_members(scope(), all_urls(), std::move(urls), timeout);
  history_.expect(!changed, "another cluster's node became a member");
  --changes_under_way_;
}

size_t StoreCluster::send_batch(size_t node, const std::set<RegionId>& regions, size_t part_bytes) {
  const size_t batch = history_.sent(regions);
  std::deque<std::string> texts;
  std::vector<store::Part> parts;
  for (const RegionId region : regions) {
    std::string& text = texts.emplace_back(fmt::format("{} {} ", batch, region));
    text.resize(std::max(text.size(), part_bytes), '.');
    parts.push_back({region, text});
  }
  nodes_[node].replica().append(store::Entry{parts}, [this, batch](const Result<store::Receipt>& outcome) {
    history_.answered(batch, outcome);
    answers_.emplace(batch, outcome);
    if (outcome) check_on_majority(*outcome);
  });
  return batch;
}

Result<store::Receipt> StoreCluster::append(size_t node, const std::set<RegionId>& regions, size_t part_bytes) {
  const size_t batch = send_batch(node, regions, part_bytes);
  KESTREL_CHECK(world_.run_until([&] { return answers_.contains(batch); }, 1min));
  return answers_.at(batch);
}

void StoreCluster::give_anchors() {
  for (Node& node : nodes_) {
    node.machine->kill();
    node.disk.anchor() = simulation::FaultyDisk::Anchor{};
    node.machine->start();
  }
  world_.run_for(2s);
}

void StoreCluster::replace_disk(size_t node, FaultyDisk::Contents contents) {
  machine(node).cut_power();
  nodes_[node].disk.contents() = std::move(contents);
  nodes_[node].lost = true;
}

bool StoreCluster::disk_holds(size_t node, const store::Receipt& receipt) {
  namespace keys = store::keys;
  const auto& table = nodes_[node].disk.contents().table;
  if (table.contains(keys::make(keys::kEntry, {receipt.writer.value, receipt.position.epoch, receipt.position.index})))
    return true;
  // What a snapshot covers need not be held.
  const auto row = table.find(keys::make(keys::kLogBounds, {receipt.writer.value}));
  store::pb::LogBounds bounds;
  return row != table.end() && bounds.ParseFromString(*row->second) &&
         receipt.position <= store::wire::position_in(bounds.floor());
}

void StoreCluster::isolate(size_t node) {
  for (const Node& other : nodes_) {
    world_.network().cut(machine(node), *other.machine);
    world_.network().cut(*other.machine, machine(node));
  }
}

void StoreCluster::add_node(size_t seed_count) {
  Node& node = nodes_.emplace_back(Node{.disk = FaultyDisk{world_}, .seeds = urls(first_nodes(seed_count))});
  node.machine = &world_.add_machine(url_of(nodes_.size() - 1), [this, &node](Machine& machine) {
    node.disk.attach(machine);
    const store::ReplicaOptions options{
        machine.url(),           node.seeds, budgets_, world_.random()() | 1, [&node] { return node.room_wanted; },
        node.restarts_cautiously};
    auto replica = std::make_shared<store::Replica>(machine, machine.router(), node.disk, options);
    replica->on_committed([this](const store::ManifestPtr& manifest) { history_.saw_committed(*manifest); });
    return replica;
  });
}

void StoreCluster::watch() {
  if (!watches_disks_) return;
  for (Node& node : nodes_) {
    node.has_counted |= node.counts();
    node.lost &= !node.counts() || node.disk.contents().damaged;
    // Too many false alarms at once would stop the cluster for good.
    history_.expect(node.lost || !node.has_counted || roster_on(node.disk.contents()).trusted(),
                    "a sound disk was distrusted");
  }
  for (const store::Receipt& newest : history_.acknowledged().ends()) check_on_majority(newest);
  world_.after(50ms, [this] { watch(); });
}

// A harmed disk is excused until its node counts again.
void StoreCluster::check_on_majority(const store::Receipt& receipt) {
  const auto majority_holds = [&](const std::set<size_t>& voters) {
    const size_t holders =
        std::ranges::count_if(voters, [&](size_t node) { return nodes_[node].lost || disk_holds(node, receipt); });
    return 2 * holders > voters.size();
  };
  history_.expect(!watches_disks_ || std::ranges::any_of(memberships_, majority_holds),
                  "an acknowledged batch was not on a majority of disks");
}

}  // namespace kestrel::simulation
