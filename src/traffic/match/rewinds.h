#pragma once

#include <memory>
#include <memory_resource>

#include "base/huge_pages.h"
#include "traffic/match/rewind.h"

namespace kestrel::traffic {

// The Rewinds of one shard's tracks, by track. They have a pool to themselves, as blocks that last longer would keep
// their pages from going back to the system.
//
// In calm, few tracks have a gap. After a gap in the whole feed all do, and a Rewind is larger than its track. So only
// a tenth of the tracks may have one just in case. There is always room for the drivers whose fixes have lately
// overtaken each other. See journal/owners-memory.md.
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
  bool has_room_for(size_t track) const;
  bool was_refused(size_t track) const { return lately_[track].refused != 0; }
  // These two are remembered until the second call of `age` from then. The first drops any Rewind that the track has.
  void refuse(size_t track);
  void note_overtaken(size_t track) { lately_[track].overtaken = Lately::kSweeps; }
  void age();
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
  // For how many more sweeps each is remembered.
  struct Lately {
    static constexpr uint8_t kSweeps = 2;

    uint8_t refused = 0;
    uint8_t overtaken = 0;
  };

  std::unique_ptr<std::pmr::memory_resource> pool_;
  HugeVector<Pointer> by_track_;
  std::vector<Lately> lately_;
  size_t count_ = 0;
  // The most that this pool has held.
  size_t most_ = 0;
};

}  // namespace kestrel::traffic
