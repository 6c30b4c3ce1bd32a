#include "cli/restore.h"

#include <fstream>
#include <thread>

namespace kestrel::cli {
namespace {

namespace pb = snapshot::pb;

constexpr size_t kPartBytes = size_t{4} << 20;
constexpr Duration kCallTimeout = 10s;

}  // namespace

Restore::Restore(const std::filesystem::path& folder, std::vector<std::string> ingest_urls, Duration timeout)
    : urls_(std::move(ingest_urls)), timeout_(timeout) {
  std::ifstream in{folder / kStateFile, std::ios::binary};
  if (!in || !std::filesystem::is_regular_file(folder / kStateFile)) {
    fail(Code::kInvalidArgument, "cannot read {}; give a folder that `kestrel backup` has written",
         (folder / kStateFile).string());
  }
  state_.assign(std::istreambuf_iterator<char>{in}, {});
  const Result<pb::Backup> backup = snapshot::decode_backup(state_);
  if (!backup) fail(backup.error().code, "{}: {}", folder.string(), backup.error().message);
  map_id_ = backup->map();
}

bool Restore::await_nodes(const net::LoopThread& caller) const {
  const Instant began = BootClock::now();
  for (const std::string& url : urls_) {
    Result<pb::RestoreReply> reply = send(caller, url, {});
    for (; !reply; reply = send(caller, url, {})) pause_after(url, reply.error(), began);
    if (reply->has_begun()) return false;
  }
  return true;
}

void Restore::finish(const net::LoopThread& caller) const {
  for (const Instant began = BootClock::now();;) {
    for (const std::string& url : urls_) {
      Result<pb::RestoreReply> reply = send(caller, url, {});
      if (reply && !reply->has_backup() && !reply->has_begun()) reply = send(caller, url, state_);
      if (reply && reply->has_begun()) return;
      pause_after(url, reply ? Error{Code::kUnavailable, "it has no snapshot yet"} : reply.error(), began);
    }
  }
}

Result<pb::RestoreReply> Restore::send(const net::LoopThread& caller, const std::string& url,
                                       std::string_view state) const {
  pb::RestoreRequest request;
  request.set_map(map_id_);
  for (size_t offset = 0;; offset += kPartBytes) {
    const bool is_last = offset + kPartBytes >= state.size();
    request.set_offset(offset);
    request.set_part(std::string{state.substr(offset, kPartBytes)});
    request.set_is_last(is_last && !state.empty());
    Result<pb::RestoreReply> reply = caller.call(url, snapshot::kRestore, request, kCallTimeout);
    if (!reply || is_last) return reply;
  }
}

void Restore::pause_after(const std::string& url, const Error& hindrance, Instant began) const {
  if (!is_transient(hindrance.code)) fail(hindrance.code, "{}: {}", url, hindrance.message);
  if (BootClock::now() > began + timeout_)
    fail(hindrance.code, "the restore is unfinished, so run this again. {}: {}", url, hindrance.message);
  std::this_thread::sleep_for(50ms);
}

}  // namespace kestrel::cli
