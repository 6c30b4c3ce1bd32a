#include "snapshot/calendar.h"

#include <algorithm>

#include "snapshot/methods.h"

namespace kestrel::snapshot {
namespace {

constexpr Duration kAskEvery = 500ms;
constexpr Duration kTimeout = 2s;

}  // namespace

Calendar::Calendar(net::Loop& loop, net::Router& router, std::function<std::vector<std::string>()> peers)
    : peers_(std::move(peers)), scope_(loop) {
  offset_ms_ = own_offset_ms();
  scope_.serve(router, kGetTime, [this](const auto& call) {
    pb::GetTimeReply reply;
    reply.set_unix_ms(scope_.loop().unix_ms());
    call.reply(reply);
  });
  scope_.every(kAskEvery, [this] { ask_all(); });
}

void Calendar::ask_all() {
  const std::vector<std::string> urls = peers_();
  std::erase_if(offsets_ms_, [&](const auto& peer) { return std::ranges::count(urls, peer.first) == 0; });
  take_median();
  for (const std::string& url : urls) {
    const auto note = [this, url, sent = scope_.now()](const Result<pb::GetTimeReply>& reply) {
      // A reply that waited, as in a paused node's socket, does not say when the clock was read.
      const Duration round_trip = scope_.now() - sent;
      if (!reply || round_trip >= kTimeout) return;
      offsets_ms_[url] = reply->unix_ms() - to_ms(sent.time_since_epoch() + round_trip / 2);
      take_median();
    };
    scope_.call(url, kGetTime, pb::Empty{}, kTimeout, note);
  }
}

void Calendar::take_median() {
  const int64_t own = own_offset_ms();
  std::vector<int64_t> offsets{own};
  for (const auto& [url, offset_ms] : offsets_ms_) offsets.push_back(offset_ms);
  std::ranges::sort(offsets);
  offset_ms_ = std::clamp(own, offsets[(offsets.size() - 1) / 2], offsets[offsets.size() / 2]);
}

}  // namespace kestrel::snapshot
