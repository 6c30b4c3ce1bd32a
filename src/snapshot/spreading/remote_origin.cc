#include "snapshot/spreading/remote_origin.h"

#include <algorithm>
#include <set>

#include "base/hash.h"
#include "snapshot/format.h"
#include "snapshot/methods.h"

namespace kestrel::snapshot {
namespace {

// Also breaks the cycle that two nodes with different views can form.
constexpr Duration kParentTimeout = 1s;
constexpr Duration kShunParent = 10s;
constexpr Duration kSourceTimeout = 6s;
// A source that has just frozen still looks lively. Waiting it out would leave this node behind the other replicas.
constexpr Duration kAskNextAfter = 400ms;
constexpr Duration kGatherBundleFor = 2ms;

// An ingest node that has not heard the leader announce a snapshot gives it from its store, with no ages. Every answer
// from that copy would be degraded.
bool is_whole(const pb::SnapshotReply& reply) { return std::ranges::any_of(reply.ages(), &pb::Ages::has_complete_ms); }
bool is_whole(const auto& /*reply*/) { return true; }

// Calls to several sources. The first whole answer wins, or any answer once it settles.
template <typename Out>
struct Race {
  explicit Race(size_t sources) : unfailed(sources) {}

  void take(Result<Out> reply) {
    if (reply && !has_settled && !is_whole(*reply)) {
      second_best = std::move(*reply);
      return std::exchange(news, {}).set({});
    }
    // An answer from a node that works says more than the silence of another.
    if (!reply && is_silence(failure.code)) failure = reply.error();
    if (reply || --unfailed == 0) outcome.set(reply ? std::move(reply) : tl::unexpected{failure});
    std::exchange(news, {}).set({});
  }

  void settle() {
    has_settled = true;
    if (second_best && !outcome.ready()) outcome.set(std::move(*second_best));
  }

  size_t unfailed;
  bool has_settled = false;
  std::optional<Out> second_best;
  Error failure{Code::kUnavailable};
  net::Future<std::monostate> news;
  net::Future<Result<Out>> outcome;
};

}  // namespace

Result<std::vector<std::string>> checked_blobs(Result<pb::GetBlobReply> reply, const pb::GetBlobRequest& request) {
  if (!reply) return error_of(reply);
  std::vector<std::string> blobs;
  for (int more = -1; more < std::min(reply->more_size(), request.more_size()); ++more) {
    const store::BlobHash hash = (more < 0 ? request : request.more(more)).hash();
    blobs.push_back(std::move(*(more < 0 ? reply->mutable_blob() : reply->mutable_more(more))));
    if (hash64(blobs.back()) != hash) return error(Code::kDataLoss, "the blob {:016x} was damaged on its way", hash);
  }
  return blobs;
}

const cluster::pb::Node* parent_in_tree(const cluster::ClusterView& view, const std::string& self_name,
                                        const pb::GetBlobRequest& request, std::string_view zone) {
  std::vector<const cluster::pb::Node*> tree;
  if (request.has_region()) {
    for (const cluster::NodeIndex index : view.replicas(RegionId{request.region()})) tree.push_back(&view.node(index));
  } else {
    for (const cluster::pb::Node& node : view.nodes()) {
      if (node.role() == cluster::pb::QUERY) tree.push_back(&node);
    }
  }
  std::set<std::string_view> zones{zone};
  for (const cluster::pb::Node* node : tree) zones.insert(node->zone());
  const size_t roots = (kTreeRoots + zones.size() - 1) / zones.size();
  std::erase_if(tree, [zone](const cluster::pb::Node* node) { return node->zone() != zone; });
  std::ranges::sort(tree, {}, [](const cluster::pb::Node* node) { return hash64(node->name()); });
  const size_t rank = std::ranges::find(tree, self_name, &cluster::pb::Node::name) - tree.begin();
  // Nodes that are loading the region or lag on it may be many, so they too spare the ingest nodes.
  if (rank == tree.size()) return tree.size() > roots ? tree[hash64(self_name) % tree.size()] : nullptr;
  return rank < roots ? nullptr : tree[(rank - roots) / kTreeFanOut];
}

template <typename In, typename Out>
net::Task<Result<Out>> RemoteOrigin::ask_sources(net::Method<In, Out> method, In request, size_t turn) {
  std::vector<std::string> near;
  if (views_ != nullptr) near = views_->view()->urls_in(views_->zone(), cluster::pb::INGEST);
  const std::vector<std::string> urls = bulletin_.sources(turn, near);
  if (urls.empty()) co_return error(Code::kUnavailable, "no ingest node is known");
  const auto race = std::make_shared<Race<Out>>(urls.size());
  // Tools ask for old snapshots, whose ages nobody knows.
  if (self_name_.empty()) race->settle();
  for (const std::string& url : urls) {
    const net::Future<std::monostate> news = race->news = {};
    scope_.call(url, method, request, kSourceTimeout, [race](Result<Out> reply) { race->take(std::move(reply)); });
    scope_.after(kAskNextAfter, [news] { news.set({}); });
    co_await news;
    if (race->outcome.ready()) break;
  }
  race->settle();
  co_return co_await race->outcome;
}

net::Task<Result<Snapshot>> RemoteOrigin::snapshot(SnapshotId id) {
  pb::GetSnapshotRequest request;
  request.set_id(id);
  const Instant sent = scope_.now();
  Result<pb::SnapshotReply> reply = co_await ask_sources(kGetSnapshot, request, id >> kPublisherBits);
  if (!reply) co_return error_of(reply);
  const bool has_ages = is_whole(*reply);
  Result<Snapshot> found = from_reply(std::move(*reply), sent);
  if (found && !has_ages) bulletin_.lend_ages(*found);
  co_return found;
}

net::Task<Result<pb::SnapshotIds>> RemoteOrigin::ids() { return ask_sources(kListSnapshots, {}, lists_asked_++); }

net::Task<Result<std::string>> RemoteOrigin::blob(pb::GetBlobRequest request) {
  if (unsent_.empty()) scope_.after(kGatherBundleFor, [this] { send_bundles(); });
  const net::Future<Result<std::string>> blob;
  unsent_.push_back({std::move(request), blob});
  unsent_.back().request.clear_more();
  co_return co_await blob;
}

void RemoteOrigin::send_bundles() {
  std::map<std::pair<bool, uint32_t>, std::string> parents_by_region;
  std::map<std::string, std::vector<Wanted>> bundles;
  for (Wanted& wanted : std::exchange(unsent_, {})) {
    const auto [parent, is_new] = parents_by_region.try_emplace({wanted.request.has_region(), wanted.request.region()});
    if (is_new) parent->second = usable_parent(wanted.request);
    bundles[parent->second].push_back(std::move(wanted));
  }
  for (auto& [parent, bundle] : bundles) scope_.spawn(fetch_bundle(parent, std::move(bundle)));
}

net::Task<> RemoteOrigin::fetch_bundle(std::string parent, std::vector<Wanted> bundle) {
  for (auto next = bundle.begin(); next != bundle.end();) {
    pb::GetBlobRequest request = next->request;
    for (auto more = next + 1; more != bundle.end() && more - next < ptrdiff_t{kMostBlobsInBundle}; ++more)
      *request.add_more() = more->request;
    Result<pb::GetBlobReply> reply;
    if (parent.empty()) {
      reply = co_await ask_sources(kGetBlob, request, request.hash());
    } else {
      reply = co_await scope_.call(parent, kGetBlob, request, kParentTimeout);
    }
    if (Result<std::vector<std::string>> blobs = checked_blobs(std::move(reply), request)) {
      for (std::string& blob : *blobs) next++->blob.set(std::move(blob));
    } else if (!parent.empty()) {
      shunned_[std::exchange(parent, {})] = scope_.now() + kShunParent;
    } else {
      // A source that answers has said nothing of the rest.
      const auto end = is_silence(blobs.error().code) ? bundle.end() : next + 1;
      while (next != end) next++->blob.set(error_of(blobs));
    }
  }
}

std::string RemoteOrigin::usable_parent(const pb::GetBlobRequest& request) {
  if (views_ == nullptr) return {};
  std::erase_if(shunned_, [this](const auto& entry) { return entry.second < scope_.now(); });
  const cluster::ViewPtr view = views_->view();
  const cluster::pb::Node* parent = parent_in_tree(*view, self_name_, request, views_->zone());
  return parent == nullptr || shunned_.contains(parent->url()) ? std::string{} : parent->url();
}

}  // namespace kestrel::snapshot
