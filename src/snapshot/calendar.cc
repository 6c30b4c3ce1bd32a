#include "snapshot/calendar.h"

#include <algorithm>

#include "snapshot/methods.h"

namespace kestrel::snapshot {
namespace {

constexpr Duration kAskEvery = 500ms;
constexpr Duration kAskSoonAfter = 50ms;
// At each asking a lean loses one part in so many, so about the last 20 s count.
constexpr int64_t kLeanParts = 40;
constexpr Duration kTimeout = 2s;
constexpr Duration kAwayAfter = 5s;
constexpr int64_t kAgreeWithinMs = to_ms(10s);
constexpr int64_t kRivalFromMs = to_ms(1min);

}  // namespace

Calendar::Calendar(net::Loop& loop, net::Router& router, std::function<std::vector<std::string>()> peers)
    : peers_(std::move(peers)), scope_(loop) {
  rival_offset_ms_ = offset_ms_ = own_offset_ms();
  scope_.serve(router, kGetTime, [this](const auto& call) {
    pb::GetTimeReply reply;
    reply.set_unix_ms(scope_.loop().unix_ms());
    reply.set_lean(lean_);
    call.reply(reply);
  });
  scope_.every(kAskEvery, [this] { ask_all(); });
  scope_.every(kAskSoonAfter, [this] {
    // Once, as soon as the store has named the peers.
    if (!has_asked_ && !peers_().empty()) ask_all();
  });
}

void Calendar::ask_all() {
  const std::vector<std::string> urls = peers_();
  std::erase_if(readings_, [&](const auto& peer) { return std::ranges::count(urls, peer.first) == 0; });
  has_asked_ = !urls.empty();
  lean_ -= lean_ / kLeanParts;
  forget_outvoted();
  take_median();
  for (const std::string& url : urls) {
    const auto note = [this, url, sent = scope_.now()](const Result<pb::GetTimeReply>& reply) {
      // A reply that waited, as in a paused node's socket, does not say when the clock was read.
      const Duration round_trip = scope_.now() - sent;
      if (!reply || round_trip >= kTimeout) return;
      readings_[url] = {reply->unix_ms() - to_ms(sent.time_since_epoch() + round_trip / 2), sent, reply->lean()};
      take_median();
    };
    scope_.call(url, kGetTime, pb::Empty{}, kTimeout, note);
  }
}

std::vector<int64_t> Calendar::offsets_of(const std::vector<std::string>& peers) const {
  std::vector<int64_t> offsets{own_offset_ms()};
  for (const std::string& url : peers) {
    if (const auto found = readings_.find(url); found != readings_.end()) offsets.push_back(found->second.offset_ms);
  }
  std::ranges::sort(offsets);
  return offsets;
}

void Calendar::take_median() {
  const std::vector<int64_t> offsets = offsets_of(peers_());
  const int64_t median = std::clamp(own_offset_ms(), offsets[(offsets.size() - 1) / 2], offsets[offsets.size() / 2]);
  // While some clocks are unread, most of the others may be wrong. Two camps then tie, if the median is in one.
  const Bounds range = offset_bounds().value_or(Bounds{offsets.front(), offsets.back()});
  const auto is_near = [median](int64_t offset_ms) { return std::abs(offset_ms - median) <= kRivalFromMs; };
  int64_t lean = lean_;
  for (const auto& [url, reading] : readings_) lean += scope_.now() < reading.taken + kAwayAfter ? reading.lean : 0;
  if (is_near(range.earliest_ms) == is_near(range.latest_ms)) {
    lean_ = verdict_ = 0;
    rival_offset_ms_ = offset_ms_ = median;
  } else {
    if (lean != 0) verdict_ = lean;
    const int64_t other = is_near(range.earliest_ms) ? range.latest_ms : range.earliest_ms;
    const bool other_wins = verdict_ != 0 && (verdict_ > 0) == (other > median);
    offset_ms_ = other_wins ? other : median;
    rival_offset_ms_ = other_wins ? median : other;
  }
  clocks_read_ = offsets.size();
}

std::optional<int64_t> Calendar::rival_unix_ms() const {
  const int64_t rival_ms = rival_offset_ms_;
  if (std::abs(rival_ms - offset_ms_) <= kRivalFromMs) return std::nullopt;
  return to_ms(scope_.now().time_since_epoch()) + rival_ms;
}

int64_t Calendar::unix_ms_for_id(int64_t last_id_ms) const {
  const std::optional<Bounds> now = bounds();
  if (!now) return last_id_ms == 0 ? unix_ms() : 0;
  if (now->latest_ms - now->earliest_ms <= kRivalFromMs) return now->latest_ms;
  // By that rule the last id may itself lie a little ahead of the right clock.
  const bool is_behind =
      last_id_ms - now->earliest_ms > std::clamp<int64_t>(now->latest_ms - last_id_ms, 0, kRivalFromMs);
  return is_behind ? now->latest_ms : now->earliest_ms;
}

// The wrong clock of a node that has gone must not later make a majority with another that goes wrong.
void Calendar::forget_outvoted() {
  const std::optional<Bounds> now = bounds();
  if (!now) return;
  std::erase_if(readings_, [&](const auto& peer) {
    const int64_t unix_ms = to_ms(scope_.now().time_since_epoch()) + peer.second.offset_ms;
    const bool agrees = unix_ms > now->earliest_ms - kAgreeWithinMs && unix_ms < now->latest_ms + kAgreeWithinMs;
    return !agrees && scope_.now() > peer.second.taken + kAwayAfter;
  });
}

std::optional<Calendar::Bounds> Calendar::bounds() const {
  const std::optional<Bounds> offsets = offset_bounds();
  if (!offsets) return std::nullopt;
  const int64_t boot_ms = to_ms(scope_.now().time_since_epoch());
  return Bounds{boot_ms + offsets->earliest_ms, boot_ms + offsets->latest_ms};
}

// A majority has passed the first, and a majority has not passed the second.
std::optional<Calendar::Bounds> Calendar::offset_bounds() const {
  const std::vector<std::string> peers = peers_();
  const std::vector<int64_t> offsets = offsets_of(peers);
  const size_t majority = (peers.size() + 1) / 2 + 1;
  if (offsets.size() < majority) return std::nullopt;
  return Bounds{offsets[offsets.size() - majority], offsets[majority - 1]};
}

}  // namespace kestrel::snapshot
