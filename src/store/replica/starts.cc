#include "store/replica/starts.h"

#include <algorithm>
#include <ranges>

namespace kestrel::store {
namespace {

// Every message between members carries them.
constexpr size_t kUsualStarts = 6;
constexpr size_t kMostStarts = 64;

}  // namespace

void Starts::describe(pb::Progress& entry) const {
  for (const auto& [epoch, start] : by_epoch_) *entry.add_starts() = start;
  entry.set_heard_through(heard_through_);
}

std::vector<Cutoff> Starts::cutoffs_before(uint64_t epoch) const {
  std::vector<Cutoff> cutoffs;
  for (const auto& [began, start] : by_epoch_) {
    if (start.has_last() && began < epoch) cutoffs.push_back({began, wire::position_in(start.last())});
  }
  return cutoffs;
}

Starts::News Starts::merge(const pb::Progress& theirs, Progress remembered) {
  std::vector<uint64_t> changed;
  for (const pb::Start& start : theirs.starts()) {
    const auto [held, is_new] = by_epoch_.try_emplace(start.epoch(), start);
    if (!is_new && (held->second.has_last() || !start.has_last())) continue;
    held->second = start;
    changed.push_back(start.epoch());
  }
  heard_through_ = std::max(heard_through_, theirs.heard_through());
  drop_old();
  std::erase_if(changed, [this](uint64_t epoch) { return !by_epoch_.contains(epoch); });
  const auto fork =
      std::ranges::find_if(changed, [&](uint64_t epoch) { return is_fork(by_epoch_.at(epoch), remembered); });
  return {!changed.empty(), fork == changed.end() ? std::nullopt : std::optional{*fork}};
}

void Starts::begin(uint64_t epoch, std::optional<Progress> from) {
  pb::Start& start = by_epoch_[epoch];
  start.set_epoch(epoch);
  if (from) {
    start.set_from_epoch(from->epoch);
    start.set_from_sequence(from->sequence);
  }
  drop_old();
}

void Starts::set_cutoff(const Cutoff& cutoff) {
  pb::Start& start = by_epoch_[cutoff.epoch];
  start.set_epoch(cutoff.epoch);
  wire::save(cutoff.last, *start.mutable_last());
}

// Epochs follow the calendar, so a start from an old disk can have a lower one than those that it has forgotten. Those
// then seem to have passed over it, though its cutoff shows that it counted.
bool Starts::is_fork(const pb::Start& start, Progress remembered) const {
  if (start.epoch() > remembered.epoch)
    return start.has_from_epoch() && Progress{start.from_epoch(), start.from_sequence()} < remembered;
  return start.has_last() && std::ranges::any_of(by_epoch_ | std::views::values, [&](const pb::Start& later) {
           return later.has_from_epoch() && later.from_epoch() < start.epoch() && start.epoch() < later.epoch() &&
                  later.epoch() <= remembered.epoch;
         });
}

void Starts::drop_old() {
  while (by_epoch_.size() >
         (by_epoch_.empty() || by_epoch_.begin()->first > heard_through_ ? kMostStarts : kUsualStarts))
    by_epoch_.erase(by_epoch_.begin());
}

}  // namespace kestrel::store
