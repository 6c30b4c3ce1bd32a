#include "node/map_copies.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/hash.h"
#include "base/scope_exit.h"
#include "client/balancer.h"
#include "cluster/view_follower.h"
#include "map/map.h"
#include "node/map_copies.pb.h"

namespace kestrel::node {
namespace {

constexpr net::Method<pb::MapChunkRequest, pb::MapChunk> kMapChunk{"/kestrel.node.pb.Maps/Chunk", net::Access::kNode,
                                                                   net::Lane::kBulk};
constexpr uint64_t kChunkBytes = 1 << 20;
// Few, so that many nodes can join at once without swamping those that serve calls.
constexpr int kChunksInFlight = 3;
constexpr Duration kChunkPatience = 120s;

std::string cluster_map_id(const std::filesystem::path& file, const std::vector<std::string>& ingest_urls,
                           const net::LoopThread& thread) {
  std::string problem;
  for (const std::string& url : ingest_urls) {
    const auto view = thread.call(url, cluster::kGetView, {}, 5s).and_then([](const cluster::pb::View& wire) {
      return cluster::ClusterView::from(wire, {});
    });
    if (view) return view->layout().map();
    problem = view.error().message;
  }
  fail(Code::kInvalidArgument, "there is no map {}, and no cluster to fetch it from: {}", file.string(), problem);
}

// Runs on one loop until `done` is set.
class Download {
 public:
  Download(net::Loop& loop, const std::vector<std::string>& ingest_urls, std::string map_id, std::ofstream& out)
      : views_(loop, ingest_urls), nodes_(loop, views_, {.query = ingest_urls}), map_id_(std::move(map_id)), out_(out) {
    loop.post([this] { fetch_next(); });
  }

  std::promise<Result<>> done;

 private:
  void fetch_next() {
    pb::MapChunkRequest request;
    request.set_map(map_id_);
    request.set_index(asked_++);
    nodes_.call(client::Destination::near({}), kMapChunk, request,
                client::Effort::bulk(BootClock::now() + kChunkPatience),
                [this, index = request.index()](const Result<pb::MapChunk>& chunk) {
                  if (finished_) return;
                  const Result<> kept = chunk.and_then([&](const pb::MapChunk& got) { return keep(index, got); });
                  finished_ = !kept || kept_ == chunks_;
                  if (finished_) return done.set_value(kept);
                  while (asked_ < std::min(chunks_, kept_ + kChunksInFlight)) fetch_next();
                });
  }

  Result<> keep(uint64_t index, const pb::MapChunk& chunk) {
    if (hash64(chunk.content()) != chunk.hash()) return error(Code::kDataLoss, "chunk {} arrived damaged", index);
    chunks_ = (chunk.file_bytes() + kChunkBytes - 1) / kChunkBytes;
    ++kept_;
    out_.seekp(static_cast<std::streamoff>(index * kChunkBytes)) << chunk.content() << std::flush;
    return out_ ? Result<>{} : error(Code::kFailedPrecondition, "cannot write it: {}", std::strerror(errno));
  }

  cluster::ViewFollower views_;
  client::Balancer nodes_;
  std::string map_id_;
  std::ofstream& out_;
  uint64_t chunks_ = 0;
  uint64_t asked_ = 0;
  uint64_t kept_ = 0;
  bool finished_ = false;
};

}  // namespace

MapServer::MapServer(const std::filesystem::path& file, std::string map_id, net::Router& router)
    : file_(file, std::ios::binary), file_bytes_(std::filesystem::file_size(file)), map_id_(std::move(map_id)) {
  scope_.serve(router, kMapChunk, [this](const net::Call<pb::MapChunkRequest, pb::MapChunk>& call) {
    if (call.request().map() != map_id_) return call.reply(error(Code::kUnavailable, "this node's map is {}", map_id_));
    const uint64_t start = std::min(file_bytes_, call.request().index() * kChunkBytes);
    pb::MapChunk chunk;
    std::string& content = *chunk.mutable_content();
    content.resize(std::min(kChunkBytes, file_bytes_ - start));
    file_.clear();
    if (!file_.seekg(static_cast<std::streamoff>(start)).read(content.data(), std::ssize(content))) {
      return call.reply(error(Code::kUnavailable, "this node cannot read its map"));
    }
    chunk.set_file_bytes(file_bytes_);
    chunk.set_hash(hash64(content));
    call.reply(chunk);
  });
}

void fetch_map(const std::filesystem::path& file, const std::vector<std::string>& ingest_urls,
               const net::Credentials& credentials) {
  net::LoopThread thread{"map-fetch", credentials};
  const std::string map_id = cluster_map_id(file, ingest_urls, thread);
  spdlog::info("there is no {}: fetching map {} from the cluster", file.string(), map_id);

  const std::filesystem::path aside = fmt::format("{}.{}.part", file.string(), getpid());
  const ScopeExit remove_aside{[&] { unlink(aside.c_str()); }};
  std::ofstream out{aside, std::ios::binary};
  Download download{thread.loop(), ingest_urls, map_id, out};
  const Result<> fetched = download.done.get_future().get();
  thread.stop();
  if (!fetched) fail(fetched.error().code, "cannot fetch the map to {}: {}", file.string(), fetched.error().message);
  if (map::Map::open(aside).id() != map_id) fail(Code::kDataLoss, "the map that was fetched is not {}", map_id);
  // Or a power cut could leave a damaged map under the final name, which a node would not replace by itself.
  const std::unique_ptr<FILE, int (*)(FILE*)> written{std::fopen(aside.c_str(), "r"), std::fclose};
  if (fsync(fileno(written.get())) != 0) fail(Code::kFailedPrecondition, "cannot sync {}", aside.string());
  std::filesystem::rename(aside, file);
}

}  // namespace kestrel::node
