#pragma once

#include <memory>
#include <memory_resource>

#include "base/huge_pages.h"
#include "traffic/match/rewind.h"

namespace kestrel::traffic {

// The Rewinds of one shard's tracks, by track. Few tracks have one in calm, and all do after a gap in the whole feed.
// They have a pool to themselves, as blocks that last longer would keep their pages from going back to the system.
class Rewinds {
 public:
  struct Deleter {
    void operator()(Rewind* rewind) const { std::pmr::polymorphic_allocator<>{rewind->pool()}.delete_object(rewind); }
  };
  using Pointer = std::unique_ptr<Rewind, Deleter>;

  Rewinds();
  Rewinds(Rewinds&&) = default;
  // It would free the pool before what is in it.
  Rewinds& operator=(Rewinds&&) = delete;

  // It is null if the track has none.
  const Pointer& operator[](size_t track) const { return by_track_[track]; }
  Rewind& find_or_add(size_t track);
  void drop(size_t track);
  // The track takes an earlier number, and whichever had that has gone.
  void renumber(size_t track, size_t to);
  void resize(size_t tracks);
  void reserve(size_t tracks) { by_track_.reserve(tracks); }
  // Once half of them have ended, this moves the rest to a new pool and frees the old one.
  void drop_spare_room();

  // A disk gets none of them.
  void serialize(Serializer& serializer);

 private:
  std::unique_ptr<std::pmr::memory_resource> pool_;
  HugeVector<Pointer> by_track_;
  size_t count_ = 0;
  // The most that this pool has held.
  size_t most_ = 0;
};

}  // namespace kestrel::traffic
