#include "traffic/match/rewinds.h"

#include <algorithm>
#include <utility>

namespace kestrel::traffic {
namespace {

// A pool that has held no more is not worth replacing.
constexpr size_t kFewRewinds = 64;
// In calm about one track in fifteen has a Rewind. A small fleet is never short of room.
constexpr size_t kTracksPerRewind = 10;
constexpr size_t kLeastRoom = 256;

std::unique_ptr<std::pmr::memory_resource> make_pool() {
  return std::make_unique<std::pmr::unsynchronized_pool_resource>(
      std::pmr::pool_options{.max_blocks_per_chunk = 128, .largest_required_pool_block = 16 << 10});
}

Rewinds::Pointer make_rewind(std::pmr::memory_resource* pool) {
  return Rewinds::Pointer{std::pmr::polymorphic_allocator<>{pool}.new_object<Rewind>(pool)};
}

}  // namespace

Rewinds::Rewinds() : pool_(make_pool()) {}

Rewind& Rewinds::find_or_add(size_t track) {
  if (by_track_[track] == nullptr) {
    by_track_[track] = make_rewind(pool_.get());
    most_ = std::max(most_, ++count_);
  }
  return *by_track_[track];
}

bool Rewinds::has_room_for(size_t track) const {
  return lately_[track].overtaken != 0 || count_ < std::max(kLeastRoom, by_track_.size() / kTracksPerRewind);
}

void Rewinds::refuse(size_t track) {
  drop(track);
  lately_[track].refused = Lately::kSweeps;
}

void Rewinds::age() {
  for (auto& [refused, overtaken] : lately_) {
    refused -= refused != 0;
    overtaken -= overtaken != 0;
  }
}

void Rewinds::drop(size_t track) {
  if (by_track_[track] == nullptr) return;
  by_track_[track].reset();
  --count_;
}

void Rewinds::renumber(size_t track, size_t to) {
  if (track == to) return;
  drop(to);
  std::swap(by_track_[track], by_track_[to]);
  lately_[to] = lately_[track];
}

void Rewinds::resize(size_t tracks) {
  for (size_t track = tracks; track < by_track_.size(); ++track) drop(track);
  by_track_.resize(tracks);
  lately_.resize(tracks);
}

void Rewinds::drop_spare_room() {
  if (most_ <= kFewRewinds || 2 * count_ > most_) return;
  const auto old_pool = std::exchange(pool_, make_pool());
  for (Pointer& rewind : by_track_) {
    if (rewind == nullptr) continue;
    const Pointer old = std::exchange(rewind, make_rewind(pool_.get()));
    // An assignment leaves each with its own pool.
    *rewind = std::move(*old);
  }
  most_ = count_;
}

void Rewinds::serialize(Serializer& serializer) {
  serializer(lately_);
  for (size_t track = 0; track < by_track_.size(); ++track) {
    bool is_kept = by_track_[track] != nullptr && !serializer.is_for_disk();
    serializer(is_kept);
    if (serializer.is_loading()) drop(track);
    if (is_kept) serializer(find_or_add(track));
  }
}

}  // namespace kestrel::traffic
