#pragma once

#include <map>
#include <optional>

#include "cluster/view_source.h"
#include "net/loop_thread.h"
#include "net/scope.h"
#include "node/map_folder.h"

namespace kestrel::node {

// Gives out this node's maps, and takes an operator's upload, on a thread of its own. Borrows its arguments.
//
// It serves only a few downloads at once. The nodes that it turns away find those that it has served, so a map reaches
// any number of nodes in a few rounds, and no node's link is swamped.
class MapServer {
 public:
  MapServer(MapFolder& folder, net::Router& router, const cluster::ViewSource& views,
            const net::Credentials& credentials);
  ~MapServer() { thread_.stop(); }

 private:
  net::Task<> pass_on(net::Call<pb::MapChunkRequest, pb::MapChunk> call);
  Result<pb::MapChunk> give(const pb::MapChunkRequest& request);
  Result<pb::MapIndex> give(const pb::MapIndexRequest& request);
  Result<pb::MapPages> give(const pb::MapPagesRequest& request);
  // A reader keeps its place for so long.
  Result<> admit(uint64_t reader, Duration silence);
  Result<pb::UploadMapResponse> take(const pb::UploadMapRequest& request);
  void append_to_upload(const pb::UploadMapRequest& request);
  void forget_the_silent();

  MapFolder& folder_;
  const cluster::ViewSource& views_;
  // Until when each keeps its place.
  std::map<uint64_t, Instant> readers_;
  // The ingest node that is asked first for a chunk to pass on, so that a silent one is waited for only once.
  std::string last_giver_;
  Instant uploader_heard_;
  std::optional<ChunkWriter> upload_;
  net::LoopThread thread_;
  net::Scope scope_{thread_.loop()};
};

}  // namespace kestrel::node
