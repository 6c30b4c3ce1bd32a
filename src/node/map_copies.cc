#include "node/map_copies.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <optional>

#include <random>
#include <thread>

#include "cluster/methods.h"
#include "node/map_chunks.h"

namespace kestrel::node {
namespace {

constexpr Duration kChunkTimeout = 10s;
// How long a download goes on while no source answers.
constexpr Duration kPatience = 60s;
constexpr Duration kTimeToMakeRoom = 45s;
constexpr Duration kPause = 250ms;
constexpr size_t kSourcesInRound = 8;
constexpr Duration kFirstPauseForIndex = 2s;
constexpr int kSourcesOfIndex = 4;

Result<cluster::ClusterView> view_from(const net::LoopThread& caller, const std::vector<std::string>& urls) {
  Result<cluster::ClusterView> view = error(Code::kInvalidArgument, "no node is given");
  for (auto url = urls.begin(); url != urls.end() && !view; ++url) {
    view = caller.call(*url, cluster::kGetView, {}, 5s).and_then([](const cluster::pb::View& wire) {
      return cluster::ClusterView::from(wire, {});
    });
  }
  return view;
}

// A node that lacks the room asks the ingest nodes on its machine to give up old snapshots, which takes a moment.
Result<pb::UploadMapResponse> upload_chunk(const net::LoopThread& caller, const std::string& url,
                                           const pb::UploadMapRequest& request, Duration timeout) {
  for (const Instant deadline = BootClock::now() + kTimeToMakeRoom;; std::this_thread::sleep_for(kPause)) {
    Result<pb::UploadMapResponse> reply = caller.call(url, kUploadMap, request, timeout);
    if (reply || reply.error().code != Code::kResourceExhausted || BootClock::now() > deadline) return reply;
  }
}

// Stays with one source for as long as that gives it chunks.
class Downloader {
 public:
  Downloader(const net::LoopThread& caller, const Download& download) : caller_(caller), download_(download) {
    request_.set_map(download.map_id);
    request_.set_reader(random_());
  }

  map::Map run() {
    while (true) {
      const Result<> whole = try_sources();
      if (whole) return instead_ ? *instead_ : writer_->finish();
      if (whole.error().code == Code::kNotFound) fail(Code::kNotFound, "no node has map {}", download_.map_id);
      if (BootClock::now() - last_answer_ > kPatience) throw Failure{whole.error()};
      std::this_thread::sleep_for(kPause);
    }
  }

 private:
  // Fails with `not_found` only if all of them do.
  Result<> try_sources() {
    std::vector<std::string> urls = download_.sources();
    std::ranges::shuffle(urls, random_);
    size_t tries = 0;
    Error failure{Code::kNotFound};
    for (const std::string& url : urls) {
      const Result<> whole = read_from(url);
      if (whole) return whole;
      const Code code = whole.error().code;
      if (code == Code::kUnauthenticated || code == Code::kPermissionDenied) throw Failure{whole.error()};
      if (code == Code::kResourceExhausted) last_answer_ = BootClock::now();
      if (code == Code::kNotFound) continue;
      failure = whole.error();
      if (++tries == kSourcesInRound) break;
    }
    return tl::unexpected{failure};
  }

  Result<> read_from(const std::string& url) {
    if (awaits_index_ && !writer_) {
      if (!download_.go_on(0)) fail(Code::kCanceled, "the download was given up");
      if (const Result<> taken = take_index(url); !taken && is_transient(taken.error().code)) return taken;
    }
    while (!instead_ && (!writer_ || !writer_->is_whole())) {
      if (awaits_index_ && writer_ && BootClock::now() > asked_at_ + pause_for_index_) {
        ask_another_for_index();
        continue;
      }
      if (!download_.go_on(writer_ ? writer_->share_done() : 0)) fail(Code::kCanceled, "the download was given up");
      request_.set_index(writer_ ? writer_->next_index() : 0);
      const Result<pb::MapChunk> chunk = chunk_from(url);
      if (!chunk) return error_of(chunk);
      if (!writer_) writer_.emplace(download_.file, download_.map_id, chunk->file_bytes(), download_.reserve_bytes);
      if (const Result<> appended = writer_->append(*chunk); !appended) return appended;
      last_answer_ = BootClock::now();
    }
    return {};
  }

  Result<> take_index(const std::string& url) {
    Result<map::pb::Index> index = index_from(caller_, url, download_.map_id, kChunkTimeout);
    asked_at_ = BootClock::now();
    if (!index) {
      why_no_index_ = fmt::format("{}: {}", url, index.error().message);
      return error_of(index);
    }
    awaits_index_ = false;
    writer_.reset();
    instead_ = download_.instead(std::move(*index));
    return {};
  }

  // A source that gave no index does not show that the map is small, and a whole large one takes minutes.
  void ask_another_for_index() {
    if (pause_for_index_ == kFirstPauseForIndex)
      spdlog::info("map {} is being fetched whole, for lack of an index from {}", download_.map_id, why_no_index_);
    pause_for_index_ *= 2;
    asked_at_ = BootClock::now();
    std::vector<std::string> urls;
    std::ranges::sample(download_.sources(), std::back_inserter(urls), kSourcesOfIndex, random_);
    for (const std::string& url : urls) {
      if (const Result<> taken = take_index(url); taken || is_silence(taken.error().code)) return;
    }
  }

  Result<pb::MapChunk> chunk_from(const std::string& url) const {
    pb::MapChunkRequest request = request_;
    request.set_pass_on(download_.pass_on);
    return caller_.call(url, kMapChunk, request, kChunkTimeout);
  }

  const net::LoopThread& caller_;
  const Download& download_;
  std::mt19937_64 random_{std::random_device{}()};
  pb::MapChunkRequest request_;
  std::optional<ChunkWriter> writer_;
  std::optional<map::Map> instead_;
  bool awaits_index_ = download_.instead != nullptr;
  std::string why_no_index_;
  Instant asked_at_;
  Duration pause_for_index_ = kFirstPauseForIndex;
  Instant last_answer_ = BootClock::now();
};

}  // namespace

Result<map::pb::Index> index_from(const net::LoopThread& caller, const std::string& url, const std::string& map_id,
                                  Duration timeout) {
  pb::MapIndexRequest request;
  request.set_map(map_id);
  return caller.call(url, kMapIndex, request, timeout).and_then([&](const pb::MapIndex& reply) {
    return map::index_from_bytes(reply.index(), map_id);
  });
}

map::Map download_map(const net::LoopThread& caller, const Download& download) {
  return Downloader{caller, download}.run();
}

std::vector<std::string> holders_of(const cluster::ClusterView& view, const std::string& map_id,
                                    std::vector<std::string> fallback) {
  std::vector<std::string> urls;
  for (const cluster::pb::Node& node : view.nodes()) {
    if (std::ranges::count(node.maps(), key_of_map(map_id).value) != 0) urls.push_back(node.url());
  }
  return urls.empty() ? std::move(fallback) : std::move(urls);
}

map::Map fetch_map(const std::filesystem::path& file, const std::string& map_id, const std::vector<std::string>& urls,
                   const net::Credentials& credentials, const decltype(Download::instead)& instead) {
  const net::LoopThread caller{"map-fetch", credentials};
  const Result<cluster::ClusterView> first = view_from(caller, urls);
  if (map_id.empty() && !first) throw Failure{first.error()};
  const std::string id = map_id.empty() ? first->layout().map() : map_id;
  if (id.empty()) fail(Code::kUnavailable, "the cluster has no leader yet");
  // The caller may be able to reach no other nodes than those that it was given.
  const auto sources = [&] {
    const cluster::ClusterView view = view_from(caller, urls).value_or(cluster::ClusterView{});
    // These keep the maps of old snapshots.
    std::vector<std::string> ingest_urls;
    for (const cluster::pb::Node& node : view.nodes()) {
      if (node.role() == cluster::pb::INGEST) ingest_urls.push_back(node.url());
    }
    std::vector<std::string> all = holders_of(view, id, std::move(ingest_urls));
    all.insert(all.end(), urls.begin(), urls.end());
    return all;
  };
  return download_map(caller, {.file = file, .map_id = id, .sources = sources, .instead = instead, .pass_on = true});
}

void upload_map(const net::LoopThread& caller, const std::string& url, const std::filesystem::path& file,
                const std::string& map_id, Duration chunk_timeout, const std::function<void(double)>& on_progress) {
  ChunkReader reader{file};
  pb::UploadMapRequest request;
  request.set_map(map_id);
  for (uint64_t index = 0;; ++index) {
    on_progress(static_cast<double>(index) / static_cast<double>(reader.chunk_count()));
    request.set_index(index);
    *request.mutable_chunk() = value_or_fail(reader.read(index));
    if (value_or_fail(upload_chunk(caller, url, request, chunk_timeout)).complete()) return;
  }
}

}  // namespace kestrel::node
