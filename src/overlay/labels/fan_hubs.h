// A LabelFan's search for the hubs between its groups and one block of its target. Highway includes this file once for
// each vector width.
#if defined(KESTREL_FAN_HUBS_H) == defined(HWY_TARGET_TOGGLE)
#ifdef KESTREL_FAN_HUBS_H
#undef KESTREL_FAN_HUBS_H
#else
#define KESTREL_FAN_HUBS_H
#endif

#include "overlay/labels/label_fan.h"
#include "overlay/labels/label_lanes.h"
#include "overlay/labels/line_queue.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {

// A time for each floor_group() of a block's exits or entries.
using QuarterTimes = std::array<uint32_t, kFloorGroups>;

// Each is capped at 2 * kFar.
HWY_INLINE QuarterTimes least_of_quarters(const uint32_t* times, uint32_t size) {
  Vector least[kFloorGroups];
#pragma GCC unroll 4
  for (Vector& some : least) some = hn::Set(kTag, 2 * kFar);
  for (uint32_t i = 0; i * kFloorGroups < size; i += kLanes) {
#pragma GCC unroll 4
    for (uint32_t q = 0; q < kFloorGroups; ++q) {
      const Run part = floor_group(size, q);
      least[q] = hn::Min(least[q], padded(hn::LoadU(kTag, times + part.first + i), i, part.size));
    }
  }
  return {least_lane(least[0]), least_lane(least[1]), least_lane(least[2]), least_lane(least[3])};
}

// For a vector of hubs: no time plus its label in the hub's column is less.
HWY_INLINE Vector bounds_of(const Quarters* quarters, const QuarterTimes& times) {
  const Vector four = hn::LoadU(kTag, quarters), byte = hn::Set(kTag, UINT8_MAX << kQuarterShift);
  return hn::Min(hn::Min(hn::And(hn::ShiftLeft<kQuarterShift>(four), byte) + hn::Set(kTag, times[0]),
                         hn::And(hn::ShiftLeft<kQuarterShift - 8>(four), byte) + hn::Set(kTag, times[1])),
                 hn::Min(hn::And(hn::ShiftRight<16 - kQuarterShift>(four), byte) + hn::Set(kTag, times[2]),
                         hn::And(hn::ShiftRight<24 - kQuarterShift>(four), byte) + hn::Set(kTag, times[3])));
}

// With no branch for one of up to four lines.
HWY_INLINE void prefetch_column(const uint8_t* column, uint32_t last_byte) {
  prefetch(column);
  prefetch(column + sooner(kCacheLine, last_byte));
  prefetch(column + sooner(2 * kCacheLine, last_byte));
  for (uint32_t at = 3 * kCacheLine; HWY_UNLIKELY(at < last_byte); at += kCacheLine) prefetch(column + at);
  prefetch(column + last_byte);
}

// How many columns the loads run ahead of the sums.
constexpr uint32_t kColumnsAhead = 36;

// The times from the hubs of the target's block to the target. Each is only a lower bound until it has been learnt.
class Onwards {
 public:
  Onwards(const RegionLabels& labels, const BlockEnd& target, Arena& arena)
      : target_(target), columns_(labels.columns(*target.block, kEntries)) {
    const uint32_t hubs = target.block->hub_count(kEntries), leaving = target.block->hubs.leaving;
    uint32_t* const times = times_ = arena.take<uint32_t>(hubs + kLanes);
    uint32_t* const nearest = nearest_ = arena.take<uint32_t>(hubs / kLanes + 1);
    wanted_ = end_wanted_ = arena.take<uint32_t>(hubs + kLanes);
    const Quarters* const quarters = labels.quarters(*target.block, kEntries);
    const QuarterTimes least = least_of_quarters(target.times, columns_.height);
    for (uint32_t hub = 0; hub < hubs; hub += kLanes) {
      const Vector bounds = bounds_of(quarters + hub, least);
      hn::Store(hn::Or(bounds, hn::Set(kTag, kUnwanted)), kTag, times + hub);
      if (hub < leaving) nearest[hub / kLanes] = least_lane(bounds);
    }
  }

  uint32_t operator[](uint32_t hub) const { return times_[hub] & ~kUnwanted; }
  HWY_INLINE Vector from(uint32_t first) const {
    return hn::And(hn::LoadU(kTag, times_ + first), hn::Set(kTag, ~kUnwanted));
  }
  // For each whole vector of the hubs that leave the target's side, a bound of all its times.
  const uint32_t* nearest() const { return nearest_; }

  HWY_INLINE void want(uint32_t first, Mask hubs) {
    uint32_t *const at = times_ + first, *const end = end_wanted_;
    const Vector times = hn::LoadU(kTag, at);
    const Mask fresh = hn::And(hubs, is_below(times, hn::Zero(kTag)));
    hn::StoreU(kept_lanes(kTag, fresh) + hn::Set(kTag, first), kTag, end);
    hn::StoreU(hn::IfThenElse(hubs, hn::And(times, hn::Set(kTag, ~kUnwanted)), times), kTag, at);
    end_wanted_ = end + hn::CountTrue(kTag, fresh);
  }
  void prefetch_wanted() const {
    const Hubs hubs = wanted();
    for (size_t i = kColumnsAhead; i < hubs.size(); i += kColumnsInAPage) prefetch(columns_[hubs[i]].labels);
    for (const uint32_t hub : hubs.first(sooner(hubs.size(), kColumnsAhead)))
      prefetch_column(columns_[hub].labels, columns_.last_byte());
  }
  [[gnu::flatten, gnu::noinline]] void learn_wanted() {
    const Hubs hubs = wanted();
    const HubColumns columns = columns_;
    uint32_t* const times = times_;
    for (const uint32_t hub : hubs) times[hub] = kFar;
    for_each_panel(columns.height, [=, onwards = target_.times](const auto& panel) HWY_ATTR {
      for (uint32_t k = 0; k < hubs.size(); ++k) {
        if (panel.first == 0)
          prefetch_column(columns[hubs[sooner(k + kColumnsAhead, hubs.size() - 1)]].labels, columns.last_byte());
        const Column column = columns[hubs[k]];
        times[hubs[k]] = sooner(times[hubs[k]], panel.join(onwards, column.labels) + column.offset);
      }
    });
    end_wanted_ = wanted_;
  }

 private:
  static constexpr uint32_t kUnwanted = 1U << 31;
  // Of those that are wanted in a row, as a rule.
  static constexpr uint32_t kColumnsInAPage = 6;

  Hubs wanted() const { return {wanted_, end_wanted_}; }

  const BlockEnd& target_;
  const HubColumns columns_;
  uint32_t* times_;
  uint32_t* nearest_;
  uint32_t* wanted_;
  uint32_t* end_wanted_;
};

// The hubs that lead from one group to one block of the target.
struct GroupHubs {
  static constexpr uint32_t kNotedChunks = 31;

  GroupHubs(const RegionLabels& labels, LabelFan::Group& group, const Block& target)
      : group(group),
        shared(*group.block, target),
        quarters(labels.quarters(*group.block, kExits)),
        columns(labels.columns(*group.block, kExits)) {}

  Bytes parting_quarters() const {
    return {reinterpret_cast<const uint8_t*>(quarters + shared.common), whole_lines(shared.parting) * sizeof(Quarters)};
  }
  Bytes parting_refs() const { return columns.refs_of({shared.common, shared.parting}); }

  LabelFan::Group& group;
  const SharedHubs shared;
  const Quarters* const quarters;
  const HubColumns columns;
  // An exit's lateness is kFar, less the most time that a source has to spare on getting there.
  QuarterTimes lateness{};
  // A bit for each of the first parting hubs that it has picked. The last word stands for all others, and stays 0.
  std::array<uint16_t, kNotedChunks + 1> picked{};
  // How many it has in this round.
  uint32_t picks = 0;
};

// A round bounds some hubs, picks those within its limit, and tries them. Most steps are one loop for all groups, as
// the end of each short loop is a mispredicted branch.
class HubRounds {
 public:
  HubRounds(std::span<GroupHubs> groups, Onwards& onwards, Arena& arena)
      : groups_(groups), onwards_(onwards), arena_(arena) {
    uint32_t most_chunks = 1, most_exits = 0;
    for (const GroupHubs& each : groups) {
      most_chunks += (each.shared.parting + each.shared.common) / kLanes + 2;
      most_exits = std::max(most_exits, each.columns.height);
      each.group.times = arena.take<uint32_t>(each.columns.height);
      each.group.tried = nullptr;
    }
    chunks_ = end_ = arena.take<Chunk>(most_chunks);
    rooms_ = arena.take<uint32_t>(size_t{most_chunks} * kLanes);
    scratch_ = arena.take<uint32_t>(most_exits);
  }

  // The first round takes the hubs of the parting cut that seem best for each block as a whole.
  void bound_likely(LineQueue& lines) {
    for (GroupHubs& group : groups_) {
      Chunk* const first = end_;
      Vector least = hn::Set(kTag, kNoPath);
      add_parting(group, [&](const Chunk& chunk) HWY_ATTR {
        const Vector bounds = padded(bounds_of(group.quarters + chunk.hubs.first, {}), 0, chunk.hubs.size);
        hn::Store(bounds, kTag, room_of(chunk));
        least = hn::Min(least, bounds + onwards_.from(chunk.first_in));
      });
      const Vector limit = hn::Set(kTag, sooner(least_lane(least), kFar) + kLikelyMs + 1);
      lines.load_some();
      for (const Chunk& chunk : std::span{first, end_})
        hn::Store(limit - hn::Load(kTag, room_of(chunk)), kTag, room_of(chunk));
    }
    want([this](const Chunk& chunk) HWY_ATTR { return hn::Load(kTag, room_of(chunk)); });
  }

  // A later round takes every hub by which a source might take no longer than `time_of` it.
  void bound_hopeful(const auto& time_of) {
    end_ = chunks_;
    for (GroupHubs& group : groups_) find_lateness(group, time_of);
    for (GroupHubs& group : groups_) {
      const QuarterTimes& late = group.lateness;
      const uint32_t least = sooner(sooner(late[0], late[1]), sooner(late[2], late[3]));
      if (least > kFar) continue;
      add_parting(group, [](const Chunk&) {});
      add_common(group, kFar - least);
    }
    for (const Chunk& chunk : chunks()) {
      prefetch(chunk.group->quarters + chunk.hubs.first);
      prefetch(chunk.group->columns.refs_of(chunk.hubs).data());
    }
    want([](const Chunk& chunk) HWY_ATTR {
      const Vector bounds = bounds_of(chunk.group->quarters + chunk.hubs.first, chunk.group->lateness);
      return hn::Set(kTag, kFar + 1) - padded(bounds, 0, chunk.hubs.size);
    });
    for (const Chunk& chunk : chunks()) {
      const Bytes refs = chunk.group->columns.refs_of(chunk.hubs);
      touch(refs.subspan(refs.size() / 2));
    }
  }

  // Picks the hubs that are within the limit by what is now known of their way onwards.
  void pick() {
    const size_t most = (chunks().size() + 1) * kLanes;
    uint32_t* const hubs = hubs_ = arena_.take<uint32_t>(most);
    uint32_t* const from_hubs = from_hubs_ = arena_.take<uint32_t>(most);
    auto* const owners = arena_.take<uint32_t>(most);
    size_t count = 0;
    for (const Chunk& chunk : chunks()) {
      const Vector onwards = onwards_.from(chunk.first_in);
      const uint64_t before = chunk.picked();
      const Mask picked = hn::AndNot(hn::LoadMaskBits(kTag, reinterpret_cast<const uint8_t*>(&before)),
                                     fits(onwards, hn::Load(kTag, room_of(chunk))));
      chunk.picked() |= bits_of(kTag, picked);
      chunk.group->picked.back() = 0;
      const Vector lanes = kept_lanes(kTag, picked);
      hn::StoreU(lanes + hn::Set(kTag, chunk.hubs.first), kTag, hubs + count);
      hn::StoreU(hn::TableLookupLanes(onwards, hn::IndicesFromVec(kTag, lanes)), kTag, from_hubs + count);
      hn::StoreU(hn::Set(kTag, chunk.group - groups_.data()), kTag, owners + count);
      count += hn::CountTrue(kTag, picked);
      chunk.group->picks += hn::CountTrue(kTag, picked);
    }
    const std::span picks = picks_ = {arena_.take<Pick>(count), count};
    for (size_t k = 0; k < count; ++k) {
      const HubColumns& columns = groups_[owners[k]].columns;
      const Column column = columns[hubs[k]];
      prefetch(column.labels);
      picks[k] = {column.labels, column.offset, columns.last_byte()};
    }
    for (const Pick& each : picks.first(sooner(count, kColumnsAhead))) prefetch_column(each.labels, each.last_byte);
  }

  // For hubs that were picked before their ways onwards had been learnt.
  void read_onwards_again() {
    for (size_t k = 0; const GroupHubs& group : groups_) {
      for (const size_t end = k + group.picks; k < end; ++k) from_hubs_[k] = onwards_[group.shared.in_label(hubs_[k])];
    }
  }

  // Lowers the sources' times.
  [[gnu::flatten, gnu::noinline]] void try_picked(std::span<uint32_t> times) {
    for (size_t first = 0; GroupHubs & each : groups_) {
      try_picked(each, first, times.data());
      first += std::exchange(each.picks, 0);
    }
  }

 private:
  // The first round tries the hubs whose bounds are within so much of their group's least.
  static constexpr uint32_t kLikelyMs = 30'000;

  // A vector of one group's hubs.
  struct alignas(32) Chunk {
    GroupHubs* group;
    Run hubs;
    // Among the target's in-labels.
    uint32_t first_in;

    uint16_t& picked() const {
      return group->picked[sooner((hubs.first - group->shared.common) / kLanes, GroupHubs::kNotedChunks)];
    }
  };
  struct Pick {
    const uint8_t* labels;
    uint32_t offset;
    uint32_t last_byte;
  };

  std::span<Chunk> chunks() const { return {chunks_, end_}; }
  uint32_t* room_of(const Chunk& chunk) const { return rooms_ + (&chunk - chunks_) * kLanes; }
  HWY_INLINE static Mask fits(Vector onwards, Vector room) {
    return is_below(hn::Min(onwards, hn::Set(kTag, kFar)), room);
  }

  HWY_INLINE Chunk& add_chunk(GroupHubs& group, uint32_t first, uint32_t end, uint32_t first_in) {
    Chunk& chunk = *end_++;
    chunk.group = &group;
    chunk.hubs = {first, end - first};
    chunk.first_in = first_in;
    return chunk;
  }
  HWY_INLINE void add_parting(GroupHubs& group, const auto& use) {
    const auto [common, parting, first_in] = group.shared;
    for (uint32_t i = 0; i < parting; i += kLanes)
      use(add_chunk(group, common + i, common + sooner(i + kLanes, parting), first_in + i));
  }
  HWY_INLINE void add_common(GroupHubs& group, uint32_t most_onwards) {
    const uint32_t first_hub = group.group.block->first_cut_hub(), common = group.shared.common;
    const uint32_t end = (common + kLanes - 1) / kLanes;
    for (uint32_t word = first_hub / kLanes; word < end; word += 64) {
      uint64_t near = 0;
      for (uint32_t i = word; i < sooner(end, word + 64); i += kLanes) {
        const Vector nearest = padded(hn::LoadU(kTag, onwards_.nearest() + i), i, end);
        near |= bits_of(kTag, is_below(nearest, hn::Set(kTag, most_onwards + 1))) << (i - word);
      }
      for (; near != 0; near &= near - 1) {
        const uint32_t start = (word + std::countr_zero(near)) * kLanes, first = std::max(start, first_hub);
        add_chunk(group, first, sooner(start + kLanes, common), first);
      }
    }
  }

  HWY_INLINE void find_lateness(GroupHubs& group, const auto& time_of) {
    uint32_t* const scratch = scratch_;
    for_each_panel(group.columns.height, [&]<uint32_t kVectors>(const Panel<kVectors>& panel) HWY_ATTR {
      Vector least[kVectors];
#pragma GCC unroll 4
      for (Vector& some : least) some = hn::Set(kTag, kNoPath);
      for (const LabelFan::Foot& foot : group.group.feet) {
        const Vector start = hn::Set(kTag, kFar - time_of(foot));
#pragma GCC unroll 4
        for (uint32_t v = 0; v < kVectors; ++v)
          least[v] = hn::Min(least[v], hn::Load(kTag, foot.times + panel.at(v)) + start);
      }
#pragma GCC unroll 4
      for (uint32_t v = 0; v < kVectors; ++v) hn::Store(least[v], kTag, scratch + panel.at(v));
    });
    group.lateness = least_of_quarters(scratch, group.columns.height);
  }

  // Keeps only the chunks that have a hub within the limit.
  HWY_INLINE void want(const auto& find_room) {
    Chunk* kept = chunks_;
    for (const Chunk& chunk : chunks()) {
      const Vector room = find_room(chunk);
      const Mask hubs = fits(onwards_.from(chunk.first_in), room);
      onwards_.want(chunk.first_in, hubs);
      hn::Store(room, kTag, room_of(*kept));
      *kept = chunk;
      kept += hn::AllFalse(kTag, hubs) ? 0 : 1;
    }
    end_ = kept;
  }

  HWY_INLINE void try_picked(const GroupHubs& hubs, size_t first, uint32_t* times) {
    LabelFan::Group& group = hubs.group;
    const Pick* const picks = picks_.data() + first;
    const uint32_t* const from_hubs = from_hubs_ + first;
    const uint32_t last = picks_.size() - first - 1;
    const bool lowers = group.tried != nullptr;
    if (lowers && hubs.picks == 0) return;
    group.tried = arena_.make<LabelFan::Tried>(Hubs{hubs_ + first, hubs.picks}, from_hubs, group.tried);
    for_each_panel(hubs.columns.height, [&]<uint32_t kVectors>(const Panel<kVectors>& panel) HWY_ATTR {
      const auto column = [=, loads = panel.first == 0](uint32_t k) HWY_ATTR {
        if (const Pick& ahead = picks[sooner(k + kColumnsAhead, last)]; loads)
          prefetch_column(ahead.labels, ahead.last_byte);
        return Column{picks[k].labels, picks[k].offset + from_hubs[k]};
      };
      Vector from_exits[kVectors];
      panel.relax(hubs.picks, column, [&](uint32_t v, Vector best) HWY_ATTR {
        from_exits[v] = lowers ? hn::Min(best, hn::Load(kTag, group.times + panel.at(v))) : best;
        hn::Store(from_exits[v], kTag, group.times + panel.at(v));
      });
      for (const LabelFan::Foot& foot : group.feet) {
        Vector best = hn::Set(kTag, kFar);
#pragma GCC unroll 4
        for (uint32_t v = 0; v < kVectors; ++v)
          best = hn::Min(best, hn::Load(kTag, foot.times + panel.at(v)) + from_exits[v]);
        times[foot.source] = sooner(times[foot.source], least_lane(best));
      }
    });
  }

  const std::span<GroupHubs> groups_;
  Onwards& onwards_;
  Arena& arena_;
  Chunk* chunks_;
  Chunk* end_;
  // A vector for each chunk. A hub is within the limit if its way onwards is below this signed time.
  uint32_t* rooms_;
  uint32_t* scratch_;
  // For each hub that this round has picked, by group.
  std::span<Pick> picks_;
  uint32_t* hubs_ = nullptr;
  uint32_t* from_hubs_ = nullptr;
};

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
