#include "store/replica.h"

#include <spdlog/spdlog.h>

#include <mutex>
#include <random>

#include "store/replica/node.h"

namespace kestrel::store {
namespace {

using Phase = Node::Phase;

constexpr size_t kMostLookedFor = 4096;

template <typename Part, typename In, typename Out>
using Handler = net::Task<Result<Out>> (Part::*)(In&);

template <typename Message>
concept HasHeader = requires(Message message) { message.header(); };

ReplicaOptions completed(ReplicaOptions options) {
  options.url = value_or_fail(net::Address::parse(options.url)).url();
  for (std::string& seed : options.seeds) seed = value_or_fail(net::Address::parse(seed)).url();
  if (options.random_seed == 0) {
    std::random_device device;
    options.random_seed = uint64_t{device()} << 32 | device();
  }
  return options;
}

// Calls between members carry a header both ways. Others need the node to have reached a phase.
template <typename Part, typename In, typename Out>
net::Task<> answer(Node& node, Phase needed, Handler<Part, In, Out> handler, net::Call<In, Out> call) {
  Result<> admitted = node.check_reached(needed);
  if constexpr (HasHeader<In>) admitted = node.admit(call.request().header());
  if (!admitted) co_return call.reply(error_of(admitted));

  Result<Out> reply = co_await (node.part<Part>().*handler)(call.request());
  if constexpr (HasHeader<Out>) {
    if (reply) node.part<MemberLinks>().stamp(*reply->mutable_header());
  }
  call.reply(reply);
}

}  // namespace

// Outlives the Nodes: it routes calls to the present one, replaces it, and shows its state to other threads.
class Replica::Host final : public Node::Listener {
 public:
  Host(net::Loop& loop, net::Router& router, Disk& disk, ReplicaOptions options)
      : disk_(disk), options_(completed(std::move(options))), random_(options_.random_seed), scope_(loop) {
    scope_.post([this] { replace_node({}); });
    add_routes(router);
  }

  void append(Entry batch, Writer::Done done) {
    scope_.post([this, batch = std::move(batch), done = std::move(done)]() mutable {
      node_->append(std::move(batch), std::move(done));
    });
  }

  void spread_progress(Callback<void()> done) {
    scope_.post([this, done = std::move(done)]() mutable {
      node_->part<net::Scope>().spawn(node_->spread_progress(std::move(done)));
    });
  }

  ManifestPtr newest_committed() const {
    const std::lock_guard lock{mutex_};
    return newest_;
  }

  void on_committed(std::function<void(const ManifestPtr&)> listener) {
    scope_.post([this, listener = std::move(listener)] { listeners_.push_back(listener); });
  }

  void settle_left_behind(SnapshotId id, SnapshotId back_in, bool is_kept) {
    scope_.post([=, this] { node_->settle_left_behind(id, back_in, is_kept); });
  }

  void keep(std::set<SnapshotId> in_use) {
    const std::lock_guard lock{mutex_};
    in_use_ = std::move(in_use);
  }

  void hear_of(const Named& named) {
    const std::lock_guard lock{mutex_};
    if (named.snapshot != 0 && !looked_for_.contains(named)) named_.insert(named);
  }

  void note_witnesses(SnapshotId seen) {
    const std::lock_guard lock{mutex_};
    witnesses_saw_ = seen;
  }

  bool is_whole(SnapshotId through) const {
    const std::lock_guard lock{mutex_};
    const auto is_later_order = [&](const Named& named) { return named.order && named.snapshot >= through; };
    return std::ranges::all_of(named_, is_later_order) && status_->missing == 0;
  }

  std::shared_ptr<const ReplicaStatus> status() const {
    const std::lock_guard lock{mutex_};
    return status_;
  }

 private:
  void add_routes(net::Router& router) {
    route(router, wire::kHello, Phase::kSurveying, &Node::on_hello);
    route(router, wire::kRollCall, Phase::kSurveying, &Node::on_hello);
    route(router, wire::kInit, Phase::kSurveying, &Node::on_init);
    route(router, wire::kSalvage, Phase::kSurveying, &Node::on_salvage);
    route(router, wire::kGiveWay, Phase::kSurveying, &Survivors::on_give_way);
    route(router, wire::kGetPage, Phase::kSurveying, &Survivors::on_get_page);
    route(router, wire::kGetBlob, Phase::kSurveying, &Snapshots::on_get_blob);
    route(router, wire::kCommitted, Phase::kJoining, &Snapshots::on_committed);
    route(router, wire::kCommittedIds, Phase::kJoining, &Node::on_committed_ids);

    route(router, wire::kPush, Phase::kJoining, &Copier::on_push);
    route(router, wire::kPull, Phase::kJoining, &Copier::on_pull);
    route(router, wire::kShare, Phase::kJoining, &Snapshots::on_share);
    route(router, wire::kHold, Phase::kJoining, &Snapshots::on_hold);
    route(router, wire::kPropose, Phase::kJoining, &Snapshots::on_propose);
    route(router, wire::kCatchUp, Phase::kJoining, &Recovery::on_catch_up);

    route(router, wire::kRead, Phase::kCounting, &Reads::on_read);
    route(router, wire::kPutBlob, Phase::kCounting, &Snapshots::on_put_blob);
    route(router, wire::kAccepted, Phase::kCounting, &Snapshots::on_accepted);
    route(router, wire::kCommit, Phase::kCounting, &Snapshots::on_commit);
    route(router, wire::kChangeMembers, Phase::kCounting, &MemberChange::on_change);
  }

  template <typename Part, typename In, typename Out>
  void route(net::Router& router, const net::Method<In, Out>& method, Phase needed, Handler<Part, In, Out> handler) {
    scope_.serve(router, method, [this, needed, handler](net::Call<In, Out> call) {
      node_->part<net::Scope>().spawn(answer(*node_, needed, handler, std::move(call)));
    });
  }

  void restart(Node::Start start) override {
    const auto level = start.roster ? spdlog::level::info : spdlog::level::warn;
    if (start.cause != last_cause_) spdlog::log(level, "store: {} starts again, because {}", options_.url, start.cause);
    last_cause_ = start.cause;
    scope_.post([this, start = std::move(start)] { replace_node(start); });
  }

  void replace_node(Node::Start start) {
    node_.reset();
    {
      // Which orders are missing is not on the disk.
      const std::lock_guard lock{mutex_};
      std::erase_if(looked_for_, [](const Named& named) { return named.order.has_value(); });
    }
    node_ = std::make_unique<Node>(scope_.loop(), disk_, options_, random_, *this, std::move(start));
  }

  std::set<SnapshotId> in_use() override {
    const std::lock_guard lock{mutex_};
    return in_use_;
  }

  std::set<Named> all_named() override {
    const std::lock_guard lock{mutex_};
    return named_;
  }

  std::optional<SnapshotId> witnesses_saw() override {
    const std::lock_guard lock{mutex_};
    return witnesses_saw_;
  }

  void on_looked_for(const Named& named) override {
    const std::lock_guard lock{mutex_};
    named_.erase(named);
    if (looked_for_.size() >= kMostLookedFor) looked_for_.clear();
    looked_for_.insert(named);
  }

  void on_published(const ManifestPtr& manifest) override {
    // The store has it, so its next switch need not wait for a look.
    for (const Era era : {Era{}, status()->era}) on_looked_for({manifest->id, era});
    {
      const std::lock_guard lock{mutex_};
      if (newest_ && newest_->id >= manifest->id) return;
      newest_ = manifest;
    }
    for (const auto& listener : listeners_) listener(manifest);
  }

  void on_status(std::shared_ptr<const ReplicaStatus> status) override {
    if (status->counts) last_cause_.clear();
    const std::lock_guard lock{mutex_};
    status_ = std::move(status);
  }

  Disk& disk_;
  const ReplicaOptions options_;
  Random random_;
  std::string last_cause_;
  std::vector<std::function<void(const ManifestPtr&)>> listeners_;

  mutable std::mutex mutex_;
  ManifestPtr newest_;
  std::set<SnapshotId> in_use_;
  std::set<Named> named_;
  std::set<Named> looked_for_;
  std::optional<SnapshotId> witnesses_saw_;
  std::shared_ptr<const ReplicaStatus> status_ =
      std::make_shared<const ReplicaStatus>(ReplicaStatus{.state = "starting"});

  std::unique_ptr<Node> node_;
  net::Scope scope_;
};

bool ReplicaStatus::has_lost(const Receipt& receipt, Instant now) const {
  return (open_logs && now < open_logs_until && !open_logs->contains(receipt.writer) && !log_ends.covers(receipt)) ||
         std::ranges::any_of(gaps, [&](const Gap& gap) { return gap.holds(receipt); });
}

Result<Receipt> ReplicaStatus::follow(Receipt receipt, Instant now) const {
  bool may_come_back = false;
  // They are in the order of their forks, so a successor that was lost in turn is followed too.
  for (const Rescue& rescue : rescues) {
    if (rescue.writer != receipt.writer || rescue.epoch <= receipt.position.epoch || !has_lost(receipt, now)) continue;
    const auto lost_it_earlier = [&](const Gap& gap) {
      return gap.holds(receipt) && (gap.before.epoch < rescue.epoch || gap.before <= rescue.through);
    };
    if (std::ranges::any_of(gaps, lost_it_earlier)) continue;
    may_come_back |= !rescue.is_finished;
    if (rescue.holds(receipt.position)) receipt = rescue.successor;
  }
  if (!has_lost(receipt, now)) return receipt;
  if (may_come_back) return tl::unexpected{Error{Code::kUnavailable, "an ingest node is bringing batches back", 1s}};
  return error(Code::kDataLoss,
               "snapshots may lack this batch, as an ingest node went on from an old copy of its disk or was "
               "salvaged; send it again");
}

Result<> ReplicaStatus::check_whole() const {
  if (missing == 0) return {};
  if (has_rival) {
    return tl::unexpected{
        Error{Code::kUnavailable,
              "the store is stopped, as it has lost confirmed data: it has not heard of a salvage or an accepted loss "
              "that other nodes have. Start the ingest nodes that are down. If two nodes were salvaged, stop one store "
              "for good, and run `kestrel members salvage --accept-data-loss` on the other",
              2s}};
  }
  return tl::unexpected{
      Error{Code::kUnavailable,
            fmt::format(
                "the store is stopped, as it has lost confirmed data: it lacks snapshot {} or a change just after it, "
                "as after a start from an "
                "old disk. Start the ingest nodes that are down, or if the data is gone for good, run `kestrel "
                "members salvage --accept-data-loss`",
                missing),
            2s}};
}

Replica::Replica(net::Loop& loop, net::Router& router, Disk& disk, ReplicaOptions options)
    : host_(std::make_unique<Host>(loop, router, disk, std::move(options))) {}
Replica::~Replica() = default;

void Replica::append(Entry batch, Callback<void(Result<Receipt>)> done) {
  host_->append(std::move(batch), std::move(done));
}
ManifestPtr Replica::newest_committed() const { return host_->newest_committed(); }
void Replica::on_committed(std::function<void(const ManifestPtr&)> listener) {
  host_->on_committed(std::move(listener));
}
void Replica::settle_left_behind(SnapshotId id, SnapshotId back_in, bool is_kept) {
  host_->settle_left_behind(id, back_in, is_kept);
}
void Replica::keep(std::set<SnapshotId> in_use) { host_->keep(std::move(in_use)); }
void Replica::spread_progress(Callback<void()> done) { host_->spread_progress(std::move(done)); }
void Replica::hear_of(const Named& named) { host_->hear_of(named); }
void Replica::note_witnesses(SnapshotId seen) { host_->note_witnesses(seen); }
bool Replica::is_whole(SnapshotId through) const { return host_->is_whole(through); }
std::shared_ptr<const ReplicaStatus> Replica::status() const { return host_->status(); }

}  // namespace kestrel::store
