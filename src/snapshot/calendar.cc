#include "snapshot/calendar.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "snapshot/methods.h"

namespace kestrel::snapshot {
namespace {

constexpr Duration kAskEvery = 500ms;
// Batches are refused until a majority has been read, so a node that starts is quicker.
constexpr Duration kAwaitVotersEvery = 10ms;
constexpr Duration kAskUnreadEvery = 100ms;
constexpr Duration kTimeout = 2s;
constexpr Duration kAwayAfter = 5s;
constexpr int64_t kAgreeWithinMs = to_ms(1min);
constexpr int64_t kKeepAwayWithinMs = to_ms(10s);

}  // namespace

Calendar::Calendar(net::Loop& loop, net::Router& router, std::string self_url,
                   std::function<std::vector<std::string>()> voters)
    : self_url_(std::move(self_url)), voters_(std::move(voters)), scope_(loop) {
  offset_ms_ = loop.unix_ms() - boot_ms();
  scope_.serve(router, kGetTime, [this](const auto& call) {
    pb::GetTimeReply reply;
    reply.set_unix_ms(scope_.loop().unix_ms());
    call.reply(reply);
  });
  scope_.spawn(keep_asking());
}

std::optional<Calendar::Bounds> Calendar::bounds() const {
  const std::optional<Votes> read = votes();
  if (!read) return std::nullopt;
  return Bounds{boot_ms() + read->earliest_ms(), boot_ms() + read->latest_ms()};
}

Result<> Calendar::check_agreed() const {
  const int64_t dispute_ms = dispute_ms_;
  if (dispute_ms == 0) return {};
  if (dispute_ms == kUnread) {
    return tl::unexpected{
        Error{Code::kUnavailable, "this node has yet to read the clocks of a majority of ingest nodes", 200ms}};
  }
  return tl::unexpected{Error{Code::kUnavailable,
                              fmt::format("the ingest nodes' clocks differ by {} s, and no majority tells which is "
                                          "right; correct the clock, or start the nodes that are down",
                                          dispute_ms / 1000),
                              1s}};
}

void Calendar::note_passed(int64_t unix_ms) {
  if (has_agreed_) return;
  passed_offset_ms_ = std::max(passed_offset_ms_, unix_ms - boot_ms());
  count_votes();
}

std::vector<std::string> Calendar::peers() const {
  std::vector<std::string> urls = voters_();
  std::erase(urls, self_url_);
  return urls;
}

std::optional<Calendar::Votes> Calendar::votes() const {
  if (voters_().empty()) return std::nullopt;
  const std::vector<std::string> urls = peers();
  Votes read{{scope_.loop().unix_ms() - boot_ms()}, (urls.size() + 1) / 2 + 1};
  for (const std::string& url : urls) {
    if (readings_.contains(url)) read.offsets_ms.push_back(readings_.at(url).offset_ms);
  }
  if (read.offsets_ms.size() < read.majority) return std::nullopt;
  std::ranges::sort(read.offsets_ms);
  return read;
}

net::Task<> Calendar::keep_asking() {
  while (true) {
    while (voters_().empty()) co_await scope_.sleep(kAwaitVotersEvery);
    const std::vector<std::string> urls = peers();
    std::erase_if(readings_, [&](const auto& peer) { return std::ranges::count(urls, peer.first) == 0; });
    for (const std::string& url : urls) ask(url);
    forget_outvoted();
    count_votes();
    const Duration pause = dispute_ms_ == kUnread ? kAskUnreadEvery : kAskEvery;
    co_await scope_.sleep(pause);
  }
}

void Calendar::ask(const std::string& url) {
  const auto note = [this, url, sent = scope_.now()](const Result<pb::GetTimeReply>& reply) {
    // A reply that waited, as in a paused node's socket, does not say when the clock was read.
    const Duration round_trip = scope_.now() - sent;
    if (!reply || round_trip >= kTimeout) return;
    readings_[url] = {reply->unix_ms() - to_ms(sent.time_since_epoch() + round_trip / 2), sent};
    count_votes();
  };
  scope_.call(url, kGetTime, pb::Empty{}, kTimeout, note);
}

void Calendar::count_votes() {
  const std::optional<Votes> read = votes();
  if (!read) return dispute_ms_.store(kUnread);
  const std::vector<int64_t>& offsets = read->offsets_ms;
  const auto agrees = [&](int64_t offset_ms) { return std::abs(offset_ms - read->latest_ms()) <= kAgreeWithinMs; };
  const bool is_agreed = std::cmp_greater_equal(std::ranges::count_if(offsets, agrees), read->majority);
  has_agreed_ |= is_agreed;
  if (is_agreed) offset_ms_ = read->latest_ms();
  // Traffic that has aged by a wrong clock stays lost, while answers are marked for as long as this may be too early.
  if (!has_agreed_) offset_ms_ = std::max(read->earliest_ms(), std::min(passed_offset_ms_, read->latest_ms()));
  const bool was_disputed = dispute_ms_.exchange(is_agreed ? 0 : offsets.back() - offsets.front()) > 0;
  if (is_agreed && was_disputed) spdlog::info("a majority of the ingest nodes' clocks agrees again");
  if (!is_agreed && !was_disputed) spdlog::warn("{}", check_agreed().error().message);
}

// The wrong clock of a node that has gone must not later make a majority with another that goes wrong.
void Calendar::forget_outvoted() {
  const std::optional<Bounds> now = bounds();
  if (!now) return;
  std::erase_if(readings_, [&](const auto& peer) {
    const int64_t unix_ms = boot_ms() + peer.second.offset_ms;
    const bool agrees = unix_ms > now->earliest_ms - kKeepAwayWithinMs && unix_ms < now->latest_ms + kKeepAwayWithinMs;
    return !agrees && scope_.now() > peer.second.taken + kAwayAfter;
  });
}

}  // namespace kestrel::snapshot
