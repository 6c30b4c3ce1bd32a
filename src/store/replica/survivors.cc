#include "store/replica/survivors.h"

#include "store/replica/page_pace.h"

namespace kestrel::store {
namespace {

constexpr Duration kSurvivorFetchTimeout = 20s;
constexpr Duration kCallTimeout = 3s;
// By then the other node has opened its disk again, and says that it is a majority.
constexpr Duration kGiveWayFor = 2min;

tl::unexpected<Error> another_salvage() {
  return error(Code::kFailedPrecondition,
               "another salvage is under way; see `kestrel members list` on each node that is left, and if none "
               "serves within two minutes, salvage one of them");
}

}  // namespace

net::Task<Result<>> Survivors::copy_from(const std::vector<Result<pb::HelloReply>>& hellos) {
  for (const Result<pb::HelloReply>& hello : hellos) {
    if (!hello || hello->roster().cluster() != roster_.cluster()) continue;
    if (!hello->has_ends() && !hello->empty()) {
      co_return error(
          Code::kFailedPrecondition,
          "{} runs 0.6.0 or earlier, and cannot hand over what it holds; start it with this release, or stop "
          "it first to give that up",
          hello->roster().url());
    }
    Result<> copied = co_await copy_logs(*hello);
    if (copied) copied = co_await copy_blobs(hello->roster().url());
    if (copied) continue;
    co_return error(Code::kUnavailable,
                    "cannot copy what {} holds: {}; try again, or stop that node first to give up what it holds",
                    hello->roster().url(), copied.error().message);
  }
  co_return Result<>{};
}

net::Task<Result<pb::Page>> Survivors::on_get_page(pb::Receipt& after) {
  const Position position{after.epoch(), after.index()};
  co_return co_await logs_.page_for_peer(MemberId{after.writer()}, position, PagePace::kMostBytes);
}

net::Task<Result<>> Survivors::take_precedence(const std::vector<Result<pb::HelloReply>>& hellos) {
  if (has_precedence_ || scope_.now() < gives_way_until_) co_return another_salvage();
  has_precedence_ = true;
  const pb::Nothing nothing;
  for (const Result<pb::HelloReply>& hello : hellos) {
    if (!hello || hello->roster().cluster() != roster_.cluster()) continue;
    const Result<pb::Nothing> given =
        co_await scope_.call(hello->roster().url(), wire::kGiveWay, nothing, kCallTimeout);
    // Releases up to 0.6.0 make no such promise.
    if (given || given.error().code == Code::kUnimplemented) continue;
    has_precedence_ = false;
    co_return error_of(given);
  }
  co_return Result<>{};
}

net::Task<Result<pb::Nothing>> Survivors::on_give_way(pb::Nothing&) {
  if (has_precedence_) co_return another_salvage();
  gives_way_until_ = scope_.now() + kGiveWayFor;
  co_return pb::Nothing{};
}

net::Task<Result<>> Survivors::copy_logs(const pb::HelloReply& peer) {
  const ManifestPtr newest = catalog_.newest(pb::STAGE_PUBLISHED);
  const Coverage covered = newest ? newest->covered_everywhere() : Coverage{};
  const Coverage ends{peer.ends()};
  for (const Receipt& end : ends.ends()) {
    const Log& log = logs_.of(end.writer);
    while (log.end() < end.position) {
      const Position from = log.end();
      pb::Receipt after;
      wire::save(Receipt{end.writer, from}, after);
      Result<pb::Page> page = co_await scope_.call(peer.roster().url(), wire::kGetPage, after, kSurvivorFetchTimeout);
      if (!page) co_return error_of(page);
      // Skipping ahead drops this node's own entries, which only its own snapshots make up for.
      if (page->covered() && wire::position_in(page->after()) > covered.of(end.writer)) break;
      if (!logs_.has_room()) co_return error(Code::kResourceExhausted, "this node's disk is full");
      logs_.take(*page);
      co_await storage_.synced();
      if (log.end() == from && logs_.has_room()) break;
    }
  }
  co_return Result<>{};
}

net::Task<Result<>> Survivors::copy_blobs(std::string url) {
  const std::vector<BlobHash> live = catalog_.live_blobs();
  for (const BlobHash hash : live) {
    if (!blobs_.has(hash)) co_await blobs_.get(hash);  // Checks a file that is there.
    if (blobs_.has(hash)) continue;
    pb::BlobName name;
    name.set_hash(hash);
    Result<pb::Blob> blob = co_await scope_.call(url, wire::kGetBlob, name, kSurvivorFetchTimeout);
    if (!blob && blob.error().code == Code::kNotFound) continue;
    if (!blob) co_return error_of(blob);
    const Result<BlobHash> stored = co_await blobs_.put(std::move(*blob->mutable_data()));
    if (!stored) co_return error_of(stored);
  }
  co_return Result<>{};
}

}  // namespace kestrel::store
