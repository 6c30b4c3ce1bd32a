#include "snapshot/senders_clock.h"

#include <functional>
#include <vector>

namespace kestrel::snapshot {
namespace {

constexpr auto kSendersWindow = 30s;
// With so many, a tenth of the senders passes for a quarter less than once in a million samples.
constexpr size_t kSampleSize = 128;
// A fleet may come back much smaller, and must still be believed.
constexpr uint32_t kMostAwaited = 32;
// By then, all that a clock could date is old.
constexpr int64_t kFarthestClockMs = to_ms(20min);
// A later time than this, in the year 2286, is in some other unit.
constexpr int64_t kLatestInMs = 10'000'000'000'000;

}  // namespace

void SendersClock::note(std::span<const Sent> times, Moment now) {
  const auto counts = [&](const Sent& sent) {
    return sent.unix_ms >= now.unix_ms - kFarthestClockMs && sent.unix_ms <= kLatestInMs;
  };
  if (std::ranges::none_of(times, counts)) return;
  const std::lock_guard lock{mutex_};
  forget_silent(now.stamp);
  uint32_t highest = UINT32_MAX;
  for (const Sent& sent : times) {
    if (sent.sender > highest || !counts(sent)) continue;
    keep(sent.sender, {now.stamp, std::min(sent.unix_ms, now.unix_ms + kFarthestClockMs) - to_ms(now.stamp)});
    if (sample_.size() == kSampleSize) highest = sample_.rbegin()->first;
  }
}

// Of the times that came at once, as in a phone's backlog, the newest tells of its clock.
void SendersClock::keep(uint32_t sender, Heard heard) {
  Heard& kept = sample_.try_emplace(sender, heard).first->second;
  kept = std::max(kept, heard);
  if (sample_.size() > kSampleSize) sample_.erase(std::prev(sample_.end()));
}

void SendersClock::forget_silent(Stamp latest) {
  if (latest < swept_ + 1s) return;
  swept_ = latest;
  std::erase_if(sample_, [&](const auto& one) { return one.second.at < latest - kSendersWindow; });
}

void SendersClock::add_to(pb::GetTimeReply& reply) const {
  const std::lock_guard lock{mutex_};
  for (const auto& [sender, heard] : sample_) {
    reply.add_senders(sender);
    reply.add_senders_leads_ms(heard.lead_ms);
    reply.add_senders_ages_ms(reply.stamp_ms() - to_ms(heard.at));
  }
}

void SendersClock::merge(const pb::GetTimeReply& reply) {
  const int count = reply.senders_size();
  if (count == 0 || reply.senders_leads_ms_size() != count || reply.senders_ages_ms_size() != count) return;
  const std::lock_guard lock{mutex_};
  forget_silent(stamp_from_ms(reply.stamp_ms() - std::ranges::min(reply.senders_ages_ms())));
  for (int index = 0; index < count; ++index) {
    const Stamp at = stamp_from_ms(reply.stamp_ms() - reply.senders_ages_ms(index));
    if (at >= swept_ - kSendersWindow) keep(reply.senders(index), {at, reply.senders_leads_ms(index)});
  }
}

void SendersClock::clear() {
  const std::lock_guard lock{mutex_};
  sample_.clear();
  swept_ = Stamp::min();
}

std::optional<SendersClock::Reading> SendersClock::reading(uint32_t awaited) const {
  const std::lock_guard lock{mutex_};
  const uint32_t senders = std::max<uint32_t>(sample_.size(), std::min(awaited, kMostAwaited));
  // One sender is never believed against two.
  const size_t quarter = std::max((senders + 3) / 4, senders > 2 ? 2U : 1U);
  if (sample_.size() < quarter) return std::nullopt;
  std::vector<int64_t> leads_ms;
  leads_ms.reserve(sample_.size());
  for (const auto& [sender, heard] : sample_) leads_ms.push_back(heard.lead_ms);
  const auto reached = leads_ms.begin() + static_cast<int>(quarter) - 1;
  std::ranges::nth_element(leads_ms, reached, std::greater{});
  return Reading{*reached, senders};
}

}  // namespace kestrel::snapshot
