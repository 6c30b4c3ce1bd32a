#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/view_source.h"
#include "snapshot/spreading/relay.h"

namespace kestrel::snapshot {

// They are for the first of the request's blobs.
Result<std::vector<std::string>> checked_blobs(Result<pb::GetBlobReply> reply, const pb::GetBlobRequest& request);

// The nodes that want one blob form a tree. Only its roots ask an ingest node, so the cost there is the same for any
// number of query nodes, and 1,755 of them are at most four hops away. Each zone has a tree of its own, with a share of
// the roots. All trees rank the nodes alike, so a node has few parents, and no two bundles wait for each other.
constexpr size_t kTreeRoots = 3;
constexpr size_t kTreeFanOut = 8;

// The query node from which `self_name` should fetch a blob. Null if that is an ingest node. A node outside the tree
// hangs from any node in it, unless all are roots.
const cluster::pb::Node* parent_in_tree(const cluster::ClusterView& view, const std::string& self_name,
                                        const pb::GetBlobRequest& request, std::string_view zone = {});

// Fetches from the node's parent in the tree, and failing that from the bulletin's sources. Blobs that are wanted at
// once from one node come in one call, as a bundle. Borrows its arguments, of which `views` may be null.
class RemoteOrigin : public Origin {
 public:
  RemoteOrigin(net::Loop& loop, const Bulletin& bulletin, const cluster::ViewSource* views, std::string self_name)
      : bulletin_(bulletin), views_(views), self_name_(std::move(self_name)), scope_(loop) {}

  net::Task<Result<Snapshot>> snapshot(SnapshotId id) override;
  net::Task<Result<pb::SnapshotIds>> ids() override;
  net::Task<Result<std::string>> blob(pb::GetBlobRequest request) override;

 private:
  struct Wanted {
    pb::GetBlobRequest request;
    net::Future<Result<std::string>> blob;
  };

  void send_bundles();
  // If there is no parent, it asks the sources.
  net::Task<> fetch_bundle(std::string parent, std::vector<Wanted> bundle);
  template <typename In, typename Out>
  net::Task<Result<Out>> ask_sources(net::Method<In, Out> method, In request, size_t turn);
  std::string usable_parent(const pb::GetBlobRequest& request);

  const Bulletin& bulletin_;
  const cluster::ViewSource* views_;
  const std::string self_name_;
  // Parents that have failed, and until when they are passed over.
  std::map<std::string, Instant> shunned_;
  std::vector<Wanted> unsent_;
  size_t lists_asked_ = 0;
  net::Scope scope_;
};

}  // namespace kestrel::snapshot
