#include "store/replica/blobs.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <unordered_set>

#include "base/hash.h"

namespace kestrel::store {
namespace {

constexpr Duration kFetchTimeout = 5s;
constexpr uint64_t kMaxUnsyncedBytes = uint64_t{256} << 20;
constexpr Duration kScrubAfter = 30s;
// For each file, and for each MiB.
constexpr Duration kScrubPause = 2ms;
constexpr Duration kScrubPausePerMib = 250ms;
constexpr Duration kFailsAfter = 3s;

std::string file_name(BlobHash hash) { return fmt::format("{:016x}", hash); }

template <typename T>
Disk::Done<T> deliver_to(const net::Scope& scope, net::Future<Result<T>> future) {
  return scope.guard([future](Result<T> result) { future.set(std::move(result)); });
}

}  // namespace

void Blobs::load(const std::vector<Disk::File>& files) {
  for (const auto& [name, bytes] : files) {
    BlobHash hash = 0;
    std::from_chars(name.data(), name.data() + name.size(), hash, 16);
    if (name != file_name(hash)) continue;
    held_[hash] = {bytes, scope_.now()};
    bytes_ += bytes;
  }
}

std::vector<BlobHash> Blobs::hashes() const {
  std::vector<BlobHash> all;
  all.reserve(held_.size());
  for (const auto& [hash, held] : held_) all.push_back(hash);
  return all;
}

net::Task<Result<BlobHash>> Blobs::put(std::string bytes) {
  const BlobHash hash = hash64(bytes);
  const Result<> stored = co_await store(hash, std::make_shared<const std::string>(std::move(bytes)));
  co_return stored.map([hash] { return hash; });
}

void Blobs::offer(BlobHash hash, const Bytes& bytes) { offered_[hash] = bytes; }

net::Task<Result<>> Blobs::store(BlobHash hash, Bytes bytes) {
  if (renew(hash)) co_return Result<>{};
  // A caller that has given up on a slow disk tries the other nodes, which ask this one to hold the blob again.
  const auto wait = writes_.join(hash);
  if (wait.is_first) {
    const Result<> written = co_await write(hash, std::move(bytes));
    writes_.finish(hash, written);
  }
  co_return co_await wait.outcome;
}

// Blobs may take half of the reserve, because only a new snapshot lets probes be trimmed. Where probes have taken some
// of it, blobs may go further by as much.
uint64_t Blobs::least_free_bytes() const {
  return budgets_.reserve_bytes / 2 - std::min(probe_bytes_, budgets_.reserve_bytes / 8 * 3);
}

net::Task<Result<>> Blobs::write(BlobHash hash, Bytes bytes) {
  const uint64_t size = bytes->size();
  if (unsynced_bytes_ > kMaxUnsyncedBytes || disk_.free_bytes() < least_free_bytes() + size) {
    co_return error(Code::kResourceExhausted, "an ingest node's disk is too full or too slow for a blob of {} bytes",
                    size);
  }
  unsynced_bytes_ += size;
  const Result<> written = co_await write_file(file_name(hash), bytes);
  unsynced_bytes_ -= size;
  if (!written) co_return error(Code::kUnavailable, "cannot store a blob: {}", written.error().message);
  bytes_ += size - size_of(hash);
  held_[hash] = {size, scope_.now(), true};
  co_return Result<>{};
}

net::Task<Result<>> Blobs::write_file(std::string name, Bytes bytes) {
  const net::Future<Result<>> writing;
  disk_.write_file(std::move(name), std::move(bytes), deliver_to(scope_, writing));
  const Result<> written = co_await writing;
  if (written) {
    failing_.reset();
  } else if (!failing_) {
    spdlog::error("store: cannot store a blob: {}", written.error().message);
    failing_ = {scope_.now(), written.error().message};
  }
  co_return written;
}

std::string Blobs::failure() const {
  return failing_ && scope_.now() > failing_->since + kFailsAfter ? failing_->cause : "";
}

net::Task<> Blobs::retry_writing() {
  if (!failing_) co_return;
  const std::string name = "trial";
  co_await write_file(name, std::make_shared<const std::string>(name));
  disk_.remove_file(name);
}

net::Task<> Blobs::scrub(std::vector<BlobHash> hashes) {
  for (const BlobHash hash : hashes) {
    if (!has(hash) || scope_.now() < held_[hash].scrubbed + kScrubAfter) continue;
    held_[hash].scrubbed = scope_.now();
    disk_.uncache_file(file_name(hash));
    const Result<std::string> bytes = co_await get(hash);
    if (!bytes && has(hash)) {
      spdlog::warn("store: cannot read the blob {}: {}", file_name(hash), bytes.error().message);
      held_[hash].is_checked = false;
    }
    co_await scope_.sleep(kScrubPause + kScrubPausePerMib * static_cast<int64_t>(size_of(hash)) / (1 << 20));
  }
}

net::Task<Result<std::string>> Blobs::get(BlobHash hash) {
  if (const Bytes offered = on_offer(hash)) co_return *offered;
  if (held_.contains(hash)) {
    const bool was_checked = has(hash);
    const net::Future<Result<std::string>> reading;
    disk_.read_file(file_name(hash), deliver_to(scope_, reading));
    Result<std::string> bytes = co_await reading;
    const bool is_sound = bytes && hash64(*bytes) == hash;
    if (is_sound && held_.contains(hash)) held_[hash].is_checked = true;
    if (is_sound || (!bytes && bytes.error().code != Code::kDataLoss)) co_return bytes;
    // Unless it has been written again meanwhile.
    if (held_.contains(hash) && has(hash) == was_checked) {
      spdlog::warn("store: the blob {} is damaged; fetching it again", file_name(hash));
      remove(hash);
    }
  }
  co_return error(Code::kNotFound, "no blob {}", file_name(hash));
}

net::Task<Result<>> Blobs::hold(BlobHash hash, MemberId first) {
  if (renew(hash)) co_return Result<>{};
  const auto wait = fetches_.join(hash);
  if (wait.is_first) {
    const Result<> fetched = co_await fetch(hash, first);
    fetches_.finish(hash, fetched);
  }
  co_return co_await wait.outcome;
}

void Blobs::trim(const std::vector<BlobHash>& named) {
  std::erase_if(offered_, [](const auto& offer) { return offer.second.expired(); });
  const std::unordered_set<BlobHash> kept{named.begin(), named.end()};
  const Instant too_old = scope_.now() - budgets_.unnamed_blob_time;
  std::vector<BlobHash> unwanted;
  for (const auto& [hash, held] : held_) {
    if (held.wanted < too_old && !kept.contains(hash)) unwanted.push_back(hash);
  }
  std::ranges::sort(unwanted);  // So that a simulation repeats itself with any library.
  for (const BlobHash hash : unwanted) remove(hash);
}

bool Blobs::renew(BlobHash hash) {
  if (held_.contains(hash)) held_[hash].wanted = scope_.now();
  return has(hash);
}

net::Task<Result<>> Blobs::fetch(BlobHash hash, MemberId first) {
  if (const Bytes offered = on_offer(hash)) co_return co_await store(hash, offered);
  const Result<std::string> own = co_await get(hash);
  if (has(hash)) co_return Result<>{};
  std::optional<Error> doubt;
  if (!own && own.error().code != Code::kNotFound) doubt = own.error();

  Members sources = peers_.others();
  std::erase_if(sources, [&](const Member& member) { return member.id != first && !peers_.is_up(member.id); });
  // A member that can call but cannot be called would hold up every fetch that it asks for.
  std::ranges::stable_sort(
      sources, {}, [&](const Member& member) { return std::pair{!peers_.is_up(member.id), member.id != first}; });
  pb::BlobName name;
  name.set_hash(hash);
  for (const Member& source : sources) {
    Result<pb::Blob> blob = co_await scope_.call(source.url, wire::kGetBlob, name, kFetchTimeout);
    if (!blob && blob.error().code != Code::kNotFound && peers_.is_up(source.id)) doubt = blob.error();
    if (!blob) continue;
    const Result<BlobHash> stored = co_await put(std::move(*blob->mutable_data()));
    if (!stored) co_return error_of(stored);
    if (*stored == hash) co_return Result<>{};
  }
  if (doubt) co_return error(Code::kUnavailable, "cannot fetch the blob {}: {}", file_name(hash), doubt->message);
  co_return error(Code::kNotFound, "no ingest node that is up has the blob {}", file_name(hash));
}

void Blobs::remove(BlobHash hash) {
  bytes_ -= held_.extract(hash).mapped().bytes;
  disk_.remove_file(file_name(hash));
}

}  // namespace kestrel::store
