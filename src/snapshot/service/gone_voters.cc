#include "snapshot/service/gone_voters.h"

#include "base/timers.h"
#include "snapshot/service/process.h"

namespace kestrel::snapshot {
namespace {

// A life that nothing has mentioned for this long is in no electorate that matters.
constexpr Duration kRemembered = 10min;

}  // namespace

void GoneVoters::begin_life(uint64_t life, Instant now) {
  add(self_.life(), now);
  self_.set_life(life);
}

void GoneVoters::add(uint64_t life, Instant now) {
  const auto [entry, is_new] = gone_.try_emplace(life, Gone{now, now});
  entry->second.mentioned = now;
  if (!is_new) return;
  std::erase_if(gone_, [&](const auto& other) {
    return other.first != self_.life() && other.second.mentioned < now - kRemembered;
  });
}

void GoneVoters::add_left(uint64_t life, Instant now) {
  add(life, now);
  gone_.at(life).has_left = true;
}

void GoneVoters::miss(std::span<const pb::Voter> voters, Instant now) {
  missing_.clear();
  for (const pb::Voter& voter : voters) {
    if (!examine(voter, now)) missing_.push_back(voter);
  }
}

void GoneVoters::hear(const pb::Note& note, Instant now) {
  for (const uint64_t life : note.gone()) add(life, now);
  for (const uint64_t life : note.left()) add_left(life, now);
  for (const pb::Voter& voter : note.missing()) {
    if (examine(voter, now)) gone_.at(voter.life()).asked = now;
  }
  // A node that an operator took for gone stops granting once it hears of that.
  const auto sender = gone_.find(note.sender().life());
  if (sender != gone_.end() && std::ranges::count(note.gone(), sender->first) == 0) sender->second.asked = now;
}

void GoneVoters::write(pb::Note& note, Instant now) const {
  note.mutable_missing()->Add(missing_.begin(), missing_.end());
  for (const auto& [life, gone] : gone_) {
    if (life != self_.life() && gone.asked <= now - timers::kLease) continue;
    note.add_gone(life);
    if (gone.has_left) note.add_left(life);
  }
}

std::optional<Instant> GoneVoters::known_since(uint64_t life) const {
  const auto found = gone_.find(life);
  return found == gone_.end() ? std::nullopt : std::optional{found->second.since};
}

bool GoneVoters::examine(const pb::Voter& voter, Instant now) {
  if (!gone_.contains(voter.life()) && !has_ended(voter, self_)) return false;
  add(voter.life(), now);
  return true;
}

}  // namespace kestrel::snapshot
