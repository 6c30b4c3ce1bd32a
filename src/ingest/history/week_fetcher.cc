#include "ingest/history/week_fetcher.h"

#include <ranges>

namespace kestrel::ingest {
namespace {

constexpr Duration kPatience = 5s;
constexpr Duration kLongestTimeout = 10min;
constexpr int kTimeoutGrowth = 4;

}  // namespace

net::Task<> WeekFetcher::supply(WeekKeeper& keeper, const snapshot::pb::SealRequest& request) {
  const std::vector<store::BlobHash> wanted = keeper.wanted(request);
  const net::Future<std::monostate> waiting = all_ended_ = {};
  bool has_asked = false;
  for (const store::BlobHash hash : wanted) {
    if (fetches_[hash].blob || std::exchange(fetches_[hash].is_under_way, true)) continue;
    has_asked = true;
    scope_.spawn(get(hash));
  }
  if (has_asked) {
    scope_.after(kPatience, [waiting] { waiting.set({}); });
    co_await waiting;
  }
  for (const store::BlobHash hash : wanted) {
    if (!request.rewrite() || fetches_[hash].blob || fetches_[hash].is_under_way) continue;
    const bool is_lost = co_await store_.is_blob_lost(hash);
    if (is_lost) keeper.note_lost(hash);
  }
  for (auto& [hash, fetch] : fetches_) {
    if (fetch.blob) keeper.supply(hash, std::move(*fetch.blob));
  }
  std::erase_if(fetches_, [&](const auto& entry) {
    return entry.second.blob || (!entry.second.is_under_way && std::ranges::count(wanted, entry.first) == 0);
  });
}

net::Task<> WeekFetcher::get(store::BlobHash hash) {
  const Instant started = scope_.now();
  Fetch& fetch = fetches_[hash];
  Result<std::string> blob = co_await store_.get_blob(hash, std::clamp(fetch.timeout, kPatience, kLongestTimeout));
  fetch.is_under_way = false;
  fetch.timeout = (scope_.now() - started) * kTimeoutGrowth;
  if (blob) fetch.blob = std::move(*blob);
  if (std::ranges::none_of(fetches_ | std::views::values, &Fetch::is_under_way))
    scope_.post([ended = all_ended_] { ended.set({}); });
}

}  // namespace kestrel::ingest
