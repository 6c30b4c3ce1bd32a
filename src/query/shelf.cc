#include "query/shelf.h"

namespace kestrel::query {

void Shelf::put(StagedPtr staged, Instant now) {
  StagedPtr retired;  // Freed after the lock is.
  const std::scoped_lock lock{mutex_};
  KESTREL_CHECK(!newer_ || staged->id() >= newer_->id());
  if (newer_ && staged->id() == newer_->id()) {
    retired = std::exchange(newer_, std::move(staged));
    return;
  }
  retired = std::exchange(older_, std::exchange(newer_, std::move(staged)));
  newer_since_ = now;
}

void Shelf::make_room(Instant now) {
  StagedPtr retired;
  const std::scoped_lock lock{mutex_};
  if (newer_ && is_rolled_out(now)) retired = std::move(older_);
}

void Shelf::set_servable(SnapshotId id) {
  const std::scoped_lock lock{mutex_};
  servable_ = id;
}

std::array<StagedPtr, 2> Shelf::choices(SnapshotId floor, Home home, Instant now) const {
  const std::scoped_lock lock{mutex_};
  if (!newer_ || newer_->id() < floor) return {};
  if (!older_ || older_->id() < floor) return {newer_, nullptr};
  const bool only_newer_holds = newer_->holds(home) && !older_->holds(home);
  if (is_rolled_out(now) || only_newer_holds) return {newer_, older_};
  return {older_, newer_};
}

bool Shelf::is_at_home(SnapshotId floor, Home home, Instant now) const {
  const std::scoped_lock lock{mutex_};
  if (!newer_ || newer_->id() < floor) return false;
  if (newer_->map_key == home.map_key) return !home.region.valid() || newer_->holds(home);
  // Either a switch has left this node behind, or the view does not show one yet.
  if (newer_->id() < servable_) return false;
  // `home` says nothing of the newer snapshot's regions, so it counts only if the older one would be used.
  const bool uses_older = older_ && older_->id() >= floor && !is_rolled_out(now);
  return !uses_older || older_->holds(home);
}

bool Shelf::is_ready_for(Home region, Instant now) const {
  const std::scoped_lock lock{mutex_};
  if (!newer_ || !newer_->holds(region)) return false;
  const bool is_first_ever = servable_ == 0;
  return (older_ && (older_->map_key != newer_->map_key || older_->holds(region))) || is_first_ever ||
         is_rolled_out(now);
}

bool Shelf::is_behind() const {
  const std::scoped_lock lock{mutex_};
  return !newer_ || newer_->id() < servable_ || servable_ == 0;
}

bool Shelf::is_rolled_out(Instant now) const {
  return servable_ >= newer_->id() || now - newer_since_ >= kRolloutDeadline;
}

StagedPtr Shelf::find(SnapshotId id) const {
  const std::scoped_lock lock{mutex_};
  if (newer_ && newer_->id() == id) return newer_;
  return older_ && older_->id() == id ? older_ : nullptr;
}

StagedPtr Shelf::newest() const {
  const std::scoped_lock lock{mutex_};
  return newer_;
}

}  // namespace kestrel::query
