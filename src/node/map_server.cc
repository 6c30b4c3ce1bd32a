#include "node/map_server.h"

#include <spdlog/spdlog.h>

#include "base/scope_exit.h"
#include "map/paging/pager.h"

namespace kestrel::node {
namespace {

constexpr size_t kMostReaders = 3;
constexpr Duration kReaderSilence = 3s;
// A reader of pages does not say when it is done.
constexpr Duration kPageReaderSilence = 200ms;
constexpr uint64_t kMostBytesOfPages = 4 << 20;
constexpr Duration kPassOnTimeout = 8s;
constexpr Duration kUploaderSilence = 60s;

}  // namespace

MapServer::MapServer(MapFolder& folder, net::Router& router, const cluster::ViewSource& views,
                     const net::Credentials& credentials)
    : folder_(folder), views_(views), thread_("map-server", credentials) {
  scope_.serve(router, kMapChunk, [this](const auto& call) {
    if (call.request().pass_on() && !folder_.reader_of(call.request().map())) return scope_.spawn(pass_on(call));
    call.reply(give(call.request()));
  });
  scope_.serve(router, kMapIndex, [this](const auto& call) { call.reply(give(call.request())); });
  scope_.serve(router, kMapPages, [this](const auto& call) { call.reply(give(call.request())); });
  scope_.serve(router, kUploadMap, [this](const auto& call) { call.reply(take(call.request())); });
  scope_.every(1s, [this] { forget_the_silent(); });
}

net::Task<> MapServer::pass_on(net::Call<pb::MapChunkRequest, pb::MapChunk> call) {
  pb::MapChunkRequest request = call.request();
  request.clear_pass_on();
  Result<pb::MapChunk> outcome = error(Code::kNotFound, "no ingest node has that map");
  std::vector<std::string> urls = views_.view()->urls_of(cluster::pb::INGEST);
  std::ranges::rotate(urls, std::ranges::find(urls, last_giver_));
  for (const std::string& url : urls) {
    Result<pb::MapChunk> chunk = co_await scope_.call(url, kMapChunk, request, kPassOnTimeout);
    if (chunk || chunk.error().code != Code::kNotFound) outcome = std::move(chunk);
    if (!outcome) continue;
    last_giver_ = url;
    break;
  }
  call.reply(outcome);
}

Result<pb::MapChunk> MapServer::give(const pb::MapChunkRequest& request) {
  const std::shared_ptr<ChunkReader> file = folder_.reader_of(request.map());
  if (!file) return error(Code::kNotFound, "this node does not have that map");
  if (const Result<> admitted = admit(request.reader(), kReaderSilence); !admitted) return error_of(admitted);
  if (request.index() + 1 >= file->chunk_count()) readers_.erase(request.reader());
  return file->read(request.index());
}

Result<pb::MapIndex> MapServer::give(const pb::MapIndexRequest& request) {
  const std::shared_ptr<const std::string> bytes = folder_.large_maps().index_bytes(request.map());
  if (!bytes) return error(Code::kNotFound, "this node has no index of that map");
  pb::MapIndex reply;
  reply.set_index(*bytes);
  return reply;
}

Result<pb::MapPages> MapServer::give(const pb::MapPagesRequest& request) {
  if (request.size() > kMostBytesOfPages)
    return error(Code::kOutOfRange, "ask for {} bytes at most", kMostBytesOfPages);
  const map::Extent extent{request.offset(), request.size()};
  const std::shared_ptr<ChunkReader> file = folder_.reader_of(request.map());
  const Result<map::Map> map = folder_.library().find(request.map());
  const auto present = map && map->pager() != nullptr ? map->pager()->present(extent) : std::nullopt;
  if (!file && !present) return error(Code::kNotFound, "this node does not have that part of the map");
  if (request.reader() != 0) {
    if (const Result<> admitted = admit(request.reader(), kPageReaderSilence); !admitted) return error_of(admitted);
  }
  return (present ? std::string{*present} : file->read(extent)).map([](std::string content) {
    pb::MapPages pages;
    pages.set_content(std::move(content));
    return pages;
  });
}

Result<> MapServer::admit(uint64_t reader, Duration silence) {
  std::erase_if(readers_, [this](const auto& entry) { return entry.second < scope_.now(); });
  if (readers_.size() >= kMostReaders && !readers_.contains(reader)) {
    return tl::unexpected{Error{Code::kResourceExhausted, "this node is giving a map to others", 1s}};
  }
  readers_[reader] = scope_.now() + silence;
  return {};
}

Result<pb::UploadMapResponse> MapServer::take(const pb::UploadMapRequest& request) {
  uploader_heard_ = scope_.now();
  const auto has_it_all = [&] { return folder_.library().find(request.map()) && folder_.reader_of(request.map()); };
  try {
    if (!has_it_all()) append_to_upload(request);
  } catch (const NoRoom& want) {
    folder_.note_want(want);
    return error(want.code(), "{}", want.what());
  } catch (const Failure& failure) {
    return error(failure.code(), "{}", failure.what());
  } catch (const std::filesystem::filesystem_error& failure) {
    return error(Code::kFailedPrecondition, "{}", failure.what());
  }
  pb::UploadMapResponse response;
  response.set_complete(has_it_all());
  return response;
}

void MapServer::append_to_upload(const pb::UploadMapRequest& request) {
  if (request.index() == 0)
    upload_.emplace(folder_.place_for(request.map()), request.map(), request.chunk().file_bytes(),
                    folder_.reserve_bytes());
  if (!upload_ || upload_->map_id() != request.map() || upload_->next_index() != request.index()) {
    fail(Code::kAborted,
         "the upload was interrupted by another or by a restart of the node, or a balancer spread it over several "
         "nodes; start it again, with the URL of one node");
  }
  value_or_fail(upload_->append(request.chunk()));
  if (!upload_->is_whole()) return;
  const ScopeExit end_upload{[this] { upload_.reset(); }};
  folder_.add(upload_->finish());
  spdlog::info("map {} has been uploaded", request.map());
}

void MapServer::forget_the_silent() {
  if (scope_.now() - uploader_heard_ > kUploaderSilence) upload_.reset();
}

}  // namespace kestrel::node
