#include "snapshot/remote_origin.h"

#include <algorithm>

#include "base/hash.h"
#include "snapshot/format.h"
#include "snapshot/methods.h"

namespace kestrel::snapshot {
namespace {

// Also breaks the cycle that two nodes with different views can form.
constexpr Duration kParentTimeout = 1s;
constexpr Duration kShunParent = 10s;
constexpr Duration kSourceTimeout = 6s;

// An answer from a node that works says more than the silence of another.
void keep_most_telling(Error& kept, const Error& next) {
  const bool kept_is_silence = kept.code == Code::kUnavailable || kept.code == Code::kDeadlineExceeded;
  if (kept_is_silence) kept = next;
}

Error no_source() { return {Code::kUnavailable, "no ingest node is known"}; }

}  // namespace

const cluster::pb::Node* parent_in_tree(const cluster::ClusterView& view, const std::string& self_name,
                                        const pb::GetBlobRequest& request) {
  std::vector<const cluster::pb::Node*> tree;
  if (request.has_region()) {
    for (const cluster::NodeIndex index : view.replicas(RegionId{request.region()})) tree.push_back(&view.node(index));
  } else {
    for (const cluster::pb::Node& node : view.nodes()) {
      if (node.role() == cluster::pb::QUERY) tree.push_back(&node);
    }
  }
  const uint64_t salt = request.has_region() ? request.region() + 1 : 0;
  std::ranges::sort(tree, {}, [salt](const cluster::pb::Node* node) { return hash64(node->name(), salt); });
  const size_t rank = std::ranges::find(tree, self_name, &cluster::pb::Node::name) - tree.begin();
  return rank < kTreeRoots || rank == tree.size() ? nullptr : tree[(rank - kTreeRoots) / kTreeFanOut];
}

net::Task<Result<Snapshot>> RemoteOrigin::snapshot(SnapshotId id) {
  pb::GetSnapshotRequest request;
  request.set_id(id);
  Error failure = no_source();
  for (const std::string& url : bulletin_.sources(id >> kPublisherBits)) {
    const Instant sent = scope_.now();
    Result<pb::SnapshotReply> reply = co_await scope_.call(url, kGetSnapshot, request, kSourceTimeout);
    if (reply) co_return from_reply(std::move(*reply), sent);
    keep_most_telling(failure, reply.error());
  }
  co_return tl::unexpected{failure};
}

net::Task<Result<std::string>> RemoteOrigin::blob(pb::GetBlobRequest request) {
  if (const std::string parent = usable_parent(request); !parent.empty()) {
    Result<std::string> blob = co_await blob_from(parent, request, kParentTimeout);
    if (blob) co_return blob;
    shunned_[parent] = scope_.now() + kShunParent;
  }
  Error failure = no_source();
  for (const std::string& url : bulletin_.sources(request.hash())) {
    Result<std::string> blob = co_await blob_from(url, request, kSourceTimeout);
    if (blob) co_return blob;
    keep_most_telling(failure, blob.error());
  }
  co_return tl::unexpected{failure};
}

std::string RemoteOrigin::usable_parent(const pb::GetBlobRequest& request) {
  if (views_ == nullptr) return {};
  std::erase_if(shunned_, [this](const auto& entry) { return entry.second < scope_.now(); });
  const cluster::ViewPtr view = views_->view();
  const cluster::pb::Node* parent = parent_in_tree(*view, self_name_, request);
  return parent == nullptr || shunned_.contains(parent->url()) ? std::string{} : parent->url();
}

net::Task<Result<std::string>> RemoteOrigin::blob_from(std::string url, pb::GetBlobRequest request, Duration timeout) {
  Result<pb::GetBlobReply> reply = co_await scope_.call(url, kGetBlob, request, timeout);
  if (!reply) co_return error_of(reply);
  if (hash64(reply->blob()) != request.hash()) co_return error(Code::kDataLoss, "{} sent a damaged blob", url);
  co_return std::move(*reply->mutable_blob());
}

}  // namespace kestrel::snapshot
