#include "node/map_server.h"

#include <spdlog/spdlog.h>

#include "base/scope_exit.h"

namespace kestrel::node {
namespace {

constexpr size_t kMostReaders = 3;
constexpr Duration kReaderSilence = 3s;
constexpr Duration kUploaderSilence = 60s;

}  // namespace

MapServer::MapServer(MapFolder& folder, net::Router& router) : folder_(folder) {
  scope_.serve(router, kMapChunk, [this](const auto& call) { call.reply(give(call.request())); });
  scope_.serve(router, kUploadMap, [this](const auto& call) { call.reply(take(call.request())); });
  scope_.every(1s, [this] { forget_the_silent(); });
}

Result<pb::MapChunk> MapServer::give(const pb::MapChunkRequest& request) {
  const std::shared_ptr<ChunkReader> file = folder_.reader_of(request.map());
  if (!file) return error(Code::kNotFound, "this node does not have that map");
  if (readers_.size() >= kMostReaders && !readers_.contains(request.reader())) {
    return tl::unexpected{Error{Code::kResourceExhausted, "this node is giving a map to others", 1s}};
  }
  readers_[request.reader()] = scope_.now();
  if (request.index() + 1 >= file->chunk_count()) readers_.erase(request.reader());
  return file->read(request.index());
}

Result<pb::UploadMapResponse> MapServer::take(const pb::UploadMapRequest& request) {
  uploader_heard_ = scope_.now();
  try {
    if (!folder_.library().find(request.map())) append_to_upload(request);
  } catch (const NoRoom& want) {
    folder_.note_want(want);
    return error(want.code(), "{}", want.what());
  } catch (const Failure& failure) {
    return error(failure.code(), "{}", failure.what());
  } catch (const std::filesystem::filesystem_error& failure) {
    return error(Code::kFailedPrecondition, "{}", failure.what());
  }
  pb::UploadMapResponse response;
  response.set_complete(folder_.library().find(request.map()).has_value());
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
  std::erase_if(readers_, [this](const auto& reader) { return scope_.now() - reader.second > kReaderSilence; });
  if (scope_.now() - uploader_heard_ > kUploaderSilence) upload_.reset();
}

}  // namespace kestrel::node
