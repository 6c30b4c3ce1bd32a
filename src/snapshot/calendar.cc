#include "snapshot/calendar.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "snapshot/methods.h"

namespace kestrel::snapshot {
namespace {

constexpr Duration kAskEvery = 500ms;
constexpr Duration kAskSoonAfter = 50ms;
// At each asking a lean loses one part in so many, so about the last 20 s count.
constexpr double kLeanParts = 40;
// Every fleet has a few phones with wrong clocks.
constexpr double kLeastProbes = 10;
constexpr double kLeastLeanShare = 0.1;
constexpr Duration kTimeout = 2s;
constexpr Duration kAwayAfter = 5s;
constexpr int64_t kAgreeWithinMs = to_ms(10s);
constexpr int64_t kRivalFromMs = to_ms(1min);
// For nodes to find a new leader and be asked, and for senders to try again.
constexpr Duration kTimeToDecide = 3s;

}  // namespace

void serve_time(net::Loop& loop, net::Router& router) {
  router.handle(kGetTime, [&loop](const auto& call) {
    pb::GetTimeReply reply;
    reply.set_unix_ms(loop.unix_ms());
    call.reply(reply);
  });
}

Calendar::Calendar(net::Loop& loop, net::Router& router, const cluster::ViewSource& views,
                   std::function<std::vector<std::string>()> peers)
    : views_(views), peers_(std::move(peers)), scope_(loop) {
  rival_offset_ms_ = offset_ms_ = own_offset_ms();
  scope_.serve(router, kGetTime, [this](const auto& call) {
    pb::GetTimeReply reply;
    reply.set_unix_ms(scope_.loop().unix_ms());
    reply.set_lean(std::llround(lean_));
    reply.set_probes(std::llround(probes_));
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
  has_asked_ = !urls.empty();
  lean_ -= lean_ / kLeanParts;
  probes_ -= probes_ / kLeanParts;
  ask(urls, readings_);
  ask(tied_since_ ? witnesses() : std::vector<std::string>{}, witnessed_);
  forget_outvoted();
  take_median();
}

void Calendar::ask(const std::vector<std::string>& urls, Readings& into) {
  std::erase_if(into, [&](const auto& node) { return std::ranges::count(urls, node.first) == 0; });
  for (const std::string& url : urls) {
    const auto note = [this, &into, url, sent = scope_.now()](const Result<pb::GetTimeReply>& reply) {
      // A reply that waited, as in a paused node's socket, does not say when the clock was read.
      const Duration round_trip = scope_.now() - sent;
      if (!reply || round_trip >= kTimeout) return;
      into[url] = {reply->unix_ms() - to_ms(sent.time_since_epoch() + round_trip / 2), sent, reply->lean(),
                   reply->probes()};
      take_median();
    };
    scope_.call(url, kGetTime, pb::Empty{}, kTimeout, note);
  }
}

// A node on an ingest node's machine would only repeat that one's clock.
std::vector<std::string> Calendar::witnesses() const {
  const cluster::ViewPtr view = views_.view();
  std::multiset<std::string> machines;
  for (const cluster::pb::Node& node : view->nodes()) {
    if (node.role() == cluster::pb::INGEST) machines.insert(node.machine());
  }
  if (machines.size() < clocks_read_) return {};
  std::vector<std::string> urls;
  for (const cluster::pb::Node& node : view->nodes()) {
    if (machines.contains(node.machine())) continue;
    machines.insert(node.machine());
    urls.push_back(node.url());
  }
  return urls;
}

int Calendar::testimony(const Bounds& offsets) const {
  const auto is_witnessed = [this](int64_t offset_ms) {
    return std::ranges::any_of(
        witnessed_, [&](const auto& node) { return std::abs(node.second.offset_ms - offset_ms) <= kAgreeWithinMs; });
  };
  return int{is_witnessed(offsets.latest_ms)} - int{is_witnessed(offsets.earliest_ms)};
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
  if (is_near(range.earliest_ms) == is_near(range.latest_ms)) {
    lean_ = probes_ = 0;
    verdict_ = 0;
    tied_since_.reset();
    rival_offset_ms_ = offset_ms_ = median;
  } else {
    weigh_probes();
    if (!tied_since_ || views_.view()->empty()) tied_since_ = scope_.now();
    const int64_t verdict = verdict_ != 0 ? verdict_ : testimony(range);
    const int64_t other = is_near(range.earliest_ms) ? range.latest_ms : range.earliest_ms;
    const bool other_wins = verdict != 0 && (verdict > 0) == (other > median);
    offset_ms_ = other_wins ? other : median;
    rival_offset_ms_ = other_wins ? median : other;
  }
  clocks_read_ = offsets.size();
}

void Calendar::weigh_probes() {
  double lean = lean_;
  double probes = probes_;
  for (const auto& [url, reading] : readings_) {
    if (scope_.now() >= reading.taken + kAwayAfter) continue;
    lean += static_cast<double>(reading.lean);
    probes += static_cast<double>(reading.probes);
  }
  if (probes >= kLeastProbes) verdict_ = std::abs(lean) >= kLeastLeanShare * probes ? std::llround(lean) : 0;
}

std::optional<int64_t> Calendar::rival_unix_ms() const {
  const int64_t rival_ms = rival_offset_ms_;
  if (std::abs(rival_ms - offset_ms_) <= kRivalFromMs) return std::nullopt;
  return to_ms(scope_.now().time_since_epoch()) + rival_ms;
}

std::optional<int64_t> Calendar::unix_ms_for_id(int64_t last_id_ms) const {
  const std::optional<Bounds> now = bounds();
  if (!now) return last_id_ms == 0 ? unix_ms() : 0;
  if (now->latest_ms - now->earliest_ms <= kRivalFromMs) return now->latest_ms;
  // Probes and witnesses that contradict each other decide nothing.
  const int side = int{verdict_ > 0} - int{verdict_ < 0} + testimony(*offset_bounds());
  if (side != 0) return side > 0 ? now->latest_ms : now->earliest_ms;
  if (tied_since_ && scope_.now() < *tied_since_ + kTimeToDecide) return std::nullopt;
  // By the first rule the last id may itself lie a little ahead of the right clock.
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
