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
// Once a majority has answered and the time is still not known, the other nodes have this long to answer too.
constexpr Duration kAwaitMinority = 300ms;
constexpr Duration kAwayAfter = 5s;
// Two nodes' readings of the calendar differ by less.
constexpr Duration kLeastStep = 1s;
constexpr int64_t kAgreeWithinMs = to_ms(1min);
constexpr int64_t kKeepAwayWithinMs = to_ms(10s);

}  // namespace

Calendar::Calendar(net::Loop& loop, net::Router& router, std::string self_url,
                   std::function<std::vector<std::string>()> voters)
    : self_url_(std::move(self_url)), voters_(std::move(voters)), scope_(loop) {
  offset_ms_ = loop.unix_ms() - boot_ms();
  timeless_since_ = loop.now();
  scope_.serve(router, kGetTime, [this](const auto& call) {
    pb::GetTimeReply reply;
    reply.set_unix_ms(scope_.loop().unix_ms());
    const std::optional<Timekeeper::Run> run = timekeeper_.run();
    reply.set_resumed_stamp_ms(run ? to_ms(run->resumed) : -1);
    if (run && timekeeper_.has_dates()) {
      reply.set_stamp_ms(to_ms(run->at(scope_.now())));
      reply.set_is_unsure(!timekeeper_.is_sure(scope_.now()));
      senders_.add_to(reply);
    }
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

Result<Calendar::Now> Calendar::now() const {
  const std::lock_guard lock{mutex_};
  const std::optional<Timekeeper::Run> run = timekeeper_.run();
  const Instant instant = scope_.now();
  if (!run || !timekeeper_.is_sure(instant))
    return tl::unexpected{Error{Code::kUnavailable, "this node has yet to learn the cluster's time", 200ms}};
  if (timekeeper_.follows_calendar()) {
    const Moment moment{unix_ms()};
    const auto set_back = run->at(instant) - moment.stamp;
    return Now{moment, run->resumed, set_back > kLeastStep ? set_back : 0ms};
  }
  return Now{{run->at(instant), to_ms(instant.time_since_epoch()) + offset_ms_, tag_of_run(run->resumed)},
             run->resumed};
}

void Calendar::note_senders(std::span<const SendersClock::Sent> times) const {
  // Below feature level 3 a moment has no run, and its stamp may step.
  if (const Result<Now> time = now(); time && time->moment.run != 0) senders_.note(times, time->moment);
}

std::optional<SendersClock::Reading> Calendar::senders_at(const Now& now) const {
  const std::lock_guard lock{mutex_};
  return senders_.reading(has_just_resumed(now.resumed, now.moment.stamp) ? timekeeper_.timeline().senders() : 0);
}

Result<Moment> Calendar::now_for_fixes() const {
  const Result<Now> time = now();
  if (!time) return error_of(time);
  Moment moment = time->moment;
  std::unique_lock lock{mutex_};
  if (timekeeper_.follows_calendar()) return moment;
  const pb::Timeline& timeline = timekeeper_.timeline();
  const int64_t highest_ms = std::max(highest_lead_ms(timeline), moment.lead_ms());
  const auto known_ms = timeline.has_senders_lead_ms() ? std::optional{timeline.senders_lead_ms()} : std::nullopt;
  const bool is_known_in_run = timeline.has_heard_senders() && timeline.resumed_stamp_ms() == to_ms(time->resumed);
  lock.unlock();
  const bool may_have_lost_time = known_ms && has_just_resumed(time->resumed, moment.stamp);
  if (!may_have_lost_time && highest_ms - moment.lead_ms() <= to_ms(kLeastStep)) return moment;
  const std::optional<SendersClock::Reading> senders = senders_at(*time);
  std::optional<int64_t> lead_ms = senders ? senders->lead_ms : known_ms;
  if (!is_known_in_run) lead_ms = std::max(lead_ms, known_ms);
  if (!lead_ms) return moment;
  // The next manifest will raise the limit likewise.
  const int64_t limit_ms = highest_ms + (may_have_lost_time ? time_lost_ms(*lead_ms, *known_ms, highest_ms) : 0);
  const int64_t set_back_ms = std::min(limit_ms - moment.lead_ms(), kMostTakenBackMs);
  if (set_back_ms > to_ms(kLeastStep))
    moment.unix_ms += std::min(slowness_ms(*lead_ms - moment.lead_ms()), set_back_ms);
  return moment;
}

void Calendar::note_committed(const pb::Manifest& manifest) {
  // A clock that is behind a stored seal is not followed until a majority bears it out.
  for (const pb::Seal& seal : manifest.seals())
    passed_offset_ms_ = std::max(passed_offset_ms_, seal.made_unix_ms() - boot_ms());
  {
    const std::lock_guard lock{mutex_};
    // What peers said before the store was known may have been passed over.
    if (!timekeeper_.knows_store()) timeless_since_ = scope_.now();
    const std::optional<Timekeeper::Run> before = timekeeper_.run();
    timekeeper_.note(manifest);
    // The senders' leads were over the time of a run that has ended.
    if (before && !(timekeeper_.run() && timekeeper_.run()->resumed == before->resumed)) senders_.clear();
    follow_calendar();
  }
  count_votes();
}

// Until a majority has been read, unix_ms() is by this node's clock alone, which may be far ahead.
void Calendar::follow_calendar() {
  if (dispute_ms_ != kUnread || !timekeeper_.has_dates()) timekeeper_.follow_calendar(unix_ms(), scope_.now());
}

void Calendar::keep_time() {
  const std::lock_guard lock{mutex_};
  follow_calendar();
  if (!timekeeper_.run() && !timeless_since_) timeless_since_ = scope_.now();
  if (!timekeeper_.run() && timekeeper_.knows_store() && has_asked_all(*timeless_since_) &&
      !timekeeper_.awaits_unsure_peer(scope_.now())) {
    timekeeper_.resume(unix_ms(), scope_.now());
  }
  if (timekeeper_.run()) timeless_since_.reset();
}

bool Calendar::has_asked_all(Instant since) const {
  const std::vector<std::string> urls = peers();
  const size_t asked = std::ranges::count_if(
      urls, [&](const std::string& url) { return readings_.contains(url) && readings_.at(url).taken >= since; });
  return asked == urls.size() || (2 * (asked + 1) > urls.size() + 1 && scope_.now() >= since + kAwaitMinority);
}

void Calendar::settle_time() {
  const size_t voters = peers().size() + 1;
  const std::lock_guard lock{mutex_};
  timekeeper_.tick(scope_.now(), scope_.loop().unix_ms(), voters);
  const std::optional<Instant> since = timekeeper_.unsure_since();
  if (!timekeeper_.settle(scope_.now(), since && has_asked_all(*since))) return;
  spdlog::warn(
      "this machine's boot clock may have leapt ahead; the node goes by the other ingest nodes' time, or by the "
      "calendar");
  if (!timekeeper_.run()) senders_.clear();
  // What was read before the leap is now too late by as much.
  std::erase_if(readings_, [&](const auto& peer) { return peer.second.taken < since; });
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
    settle_time();
    for (const std::string& url : urls) ask(url);
    forget_outvoted();
    count_votes();
    const bool is_waiting = dispute_ms_ == kUnread || timeless_since_ || timekeeper_.unsure_since();
    const Duration pause = is_waiting ? kAskUnreadEvery : kAskEvery;
    co_await scope_.sleep(pause);
  }
}

void Calendar::ask(const std::string& url) {
  const auto note = [this, url, sent = scope_.now()](const Result<pb::GetTimeReply>& reply) {
    // A reply that waited, as in a paused node's socket, does not say when the clock was read.
    const Duration round_trip = scope_.now() - sent;
    if (!reply || round_trip >= kTimeout) return;
    // The delay may be all on one way. So a clock that may agree with this node's is taken to, or right clocks would
    // look slow from behind a narrow link, and late data less late.
    const int64_t sent_ms = to_ms(sent.time_since_epoch());
    const int64_t agreeing_ms = reply->unix_ms() - (scope_.loop().unix_ms() - boot_ms());
    const bool may_agree = agreeing_ms >= sent_ms - 1 && agreeing_ms <= boot_ms() + 1;
    const int64_t read_ms = may_agree ? agreeing_ms : to_ms(sent.time_since_epoch() + round_trip / 2);
    readings_[url] = {reply->unix_ms() - read_ms, sent};
    hear_time(url, *reply, sent);
    settle_time();
    count_votes();
  };
  scope_.call(url, kGetTime, pb::Empty{}, kTimeout, note);
}

void Calendar::hear_time(const std::string& url, const pb::GetTimeReply& reply, Instant sent) {
  const std::lock_guard lock{mutex_};
  // A peer that gives no stamp follows the calendar, as this node then does too.
  const bool shares_calendar = timekeeper_.knows_store() && timekeeper_.follows_calendar();
  if (reply.resumed_stamp_ms() < 0 || (reply.stamp_ms() == 0 && !shares_calendar))
    return timekeeper_.hear(url, std::nullopt);
  const Stamp resumed = stamp_from_ms(reply.resumed_stamp_ms());
  timekeeper_.hear(url, {{resumed, stamp_from_ms(reply.stamp_ms()), !reply.is_unsure(), sent, scope_.now()}});
  follow_calendar();
  if (timekeeper_.run() && timekeeper_.run()->resumed == resumed) senders_.merge(reply);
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
  keep_time();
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
