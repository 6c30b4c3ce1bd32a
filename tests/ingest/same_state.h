#pragma once

#include "ingest/owner/checkpoint_format.h"
#include "ingest/owner/tracker.h"
#include "support/maps.h"

namespace kestrel::ingest {

// Of region 0, by way of the bytes that a node would send.
inline std::shared_ptr<Tracker> copy_of(Tracker& owner, const map::Map& map, int threads) {
  Replay::Turn turn{.parcel = encode_state(*owner.copy())};
  turn.step.set_copy_parts(turn.parcel.size());
  auto copy = std::make_shared<Tracker>(map, RegionId{0}, threads, snapshot::pb::Seal{});
  value_or_fail(copy->repeat(turn));
  return copy;
}

// Clang cannot clear padding, so its copies of equal states can differ in all but their size.
inline bool have_same_state(Tracker& one, Tracker& other) {
#if __has_builtin(__builtin_clear_padding)
  return one.copy()->bytes() == other.copy()->bytes();
#else
  return one.copy()->size() == other.copy()->size() && one.covered() == other.covered();
#endif
}

}  // namespace kestrel::ingest
