#include "cli/restore.h"

#include <map>
#include <thread>

namespace kestrel::cli {
namespace {

namespace pb = snapshot::pb;

constexpr size_t kPartBytes = size_t{4} << 20;
constexpr Duration kRestoreCallTimeout = 10s;

}  // namespace

void read_state(std::istream& state, const std::filesystem::path& file, snapshot::BackupReader& reader) {
  for (std::string part(kPartBytes, '\0'); state.read(part.data(), kPartBytes).gcount() > 0;)
    reader.read({part.data(), static_cast<size_t>(state.gcount())});
  if (state.bad()) fail(Code::kDataLoss, "cannot read all of {}", file.string());
}

Restore::Restore(const std::filesystem::path& folder, std::vector<std::string> ingest_urls, Duration timeout,
                 bool accepts_loss)
    : urls_(std::move(ingest_urls)), timeout_(timeout), file_(folder / kStateFile), state_(file_, std::ios::binary) {
  if (!state_ || !std::filesystem::is_regular_file(file_))
    fail(Code::kInvalidArgument, "cannot read {}; give a folder that `kestrel backup` has written", file_.string());
  snapshot::BackupReader reader;
  read_state(state_, file_, reader);
  hash_ = reader.hash();
  const Result<pb::Backup> backup = reader.finish();
  if (!backup) fail(backup.error().code, "{}: {}", folder.string(), backup.error().message);
  if (const size_t lacking = reader.blobs_lacking(); lacking != 0 && !accepts_loss) {
    fail(Code::kDataLoss,
         "{}: the backup lacks {} of its blobs, as when the command of release 0.10.0 has saved the learned week of "
         "0.11.0; restore another backup, or add --accept-data-loss to restore the rest",
         folder.string(), lacking);
  }
  map_id_ = backup->map();
}

bool Restore::await_nodes(const net::LoopThread& caller) const {
  const Instant began = BootClock::now();
  for (const std::string& url : urls_) {
    Result<pb::RestoreReply> reply = call(caller, url);
    for (; !reply; reply = call(caller, url)) pause_after(url, reply.error(), began);
    if (reply->has_begun()) return false;
  }
  return true;
}

bool Restore::has_begun(const net::LoopThread& caller) const {
  pb::RestoreRequest request;
  request.set_is_after_init(true);
  for (const Instant began = BootClock::now();;) {
    for (const std::string& url : urls_) {
      const Result<pb::RestoreReply> reply = call(caller, url, request);
      if (reply) return reply->has_begun();
      pause_after(url, reply.error(), began);
    }
  }
}

bool Restore::finish(const net::LoopThread& caller) const {
  if (has_begun(caller)) return false;
  std::map<std::string, uint64_t> last_progress;
  for (Instant progressed = BootClock::now();;) {
    for (const std::string& url : urls_) {
      Result<pb::RestoreReply> reply = call(caller, url);
      for (uint64_t offset = reply ? reply->bytes_received() : 0; reply; offset += kPartBytes) {
        if (reply->has_begun()) return true;
        const uint64_t progress = reply->bytes_received() + reply->blobs_stored();
        if (std::exchange(last_progress[url], progress) < progress) progressed = BootClock::now();
        if (reply->has_backup()) break;
        reply = call(caller, url, part_at(offset));
      }
      pause_after(url, reply ? Error{Code::kUnavailable, "it has no snapshot yet"} : reply.error(), progressed);
    }
  }
}

Result<pb::RestoreReply> Restore::call(const net::LoopThread& caller, const std::string& url,
                                       pb::RestoreRequest request) const {
  request.set_map(map_id_);
  return caller.call(url, snapshot::kRestore, request, kRestoreCallTimeout);
}

pb::RestoreRequest Restore::part_at(uint64_t offset) const {
  pb::RestoreRequest request;
  request.set_offset(offset);
  std::string& part = *request.mutable_part();
  part.resize(kPartBytes);
  state_.clear();
  part.resize(state_.seekg(static_cast<std::streamoff>(offset)).read(part.data(), kPartBytes).gcount());
  request.set_is_last(state_.peek() == EOF);
  if (state_.bad()) fail(Code::kDataLoss, "cannot read all of {}", file_.string());
  return request;
}

void Restore::pause_after(const std::string& url, const Error& hindrance, Instant began) const {
  if (!is_transient(hindrance.code)) fail(hindrance.code, "{}: {}", url, hindrance.message);
  if (BootClock::now() > began + timeout_)
    fail(hindrance.code, "the restore is unfinished, so run this again. {}: {}", url, hindrance.message);
  std::this_thread::sleep_for(50ms);
}

}  // namespace kestrel::cli
