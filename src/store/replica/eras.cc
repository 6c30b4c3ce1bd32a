#include "store/replica/eras.h"

#include <algorithm>

namespace kestrel::store {

void Eras::describe(pb::Roster& roster) const {
  if (begun_.empty() && rivals_.empty()) return;
  pb::Eras& eras = *roster.mutable_eras();
  eras.mutable_begun()->Add(begun_.begin(), begun_.end());
  eras.mutable_given_up()->Add(given_up_.begin(), given_up_.end());
  eras.mutable_rivals()->Add(rivals_.begin(), rivals_.end());
  eras.set_began_after(began_after_);
}

bool Eras::merge(const pb::Eras& other) {
  const size_t known = begun_.size() + given_up_.size() + rivals_.size();
  begun_.insert(other.begun().begin(), other.begun().end());
  given_up_.insert(other.given_up().begin(), other.given_up().end());
  rivals_.insert(other.rivals().begin(), other.rivals().end());
  began_after_ = std::max(began_after_, other.began_after());
  return begun_.size() + given_up_.size() + rivals_.size() > known;
}

uint64_t Eras::current() const {
  const auto live = std::ranges::find_if(begun_, [this](uint64_t era) { return !is_given_up(era); });
  return live == begun_.end() ? 0 : *live;
}

bool Eras::has_rival() const {
  return std::ranges::any_of(rivals_, [this](uint64_t era) { return !knows(era); });
}

bool Eras::has_parted_from(const pb::Eras& other) const {
  const size_t shared = std::ranges::count_if(other.begun(), [this](uint64_t era) { return begun_.contains(era); });
  return shared < begun_.size() && std::cmp_less(shared, other.begun_size());
}

pb::Eras Eras::begin(uint64_t era, SnapshotId after) const {
  pb::Eras news;
  news.add_begun(era);
  news.add_given_up(0);
  news.mutable_given_up()->Add(begun_.begin(), begun_.end());
  news.mutable_given_up()->Add(rivals_.begin(), rivals_.end());
  news.set_began_after(after);
  return news;
}

}  // namespace kestrel::store
