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

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {

// Lower bounds of the times in each floor_group() of a block's exits or entries.
struct QuarterTimes {
  // For a vector of hubs: no time plus its label in the hub's column is below `least` plus this.
  HWY_INLINE Vector bounds_of(const Quarters* quarters) const {
    const Vector four = hn::LoadU(kTag, quarters);
#if HWY_TARGET == HWY_SCALAR
    uint32_t units = UINT8_MAX;
    for (int bit = 0; bit < 32; bit += 8)
      units = sooner(units, (four.raw >> bit & UINT8_MAX) + (later >> bit & UINT8_MAX));
    return hn::Set(kTag, units << kQuarterShift);
#else
    constexpr hn::Repartition<uint8_t, Tag> kBytes;
    const auto least_bytes = [=](Vector a, Vector b) HWY_ATTR {
      return hn::BitCast(kTag, hn::Min(hn::BitCast(kBytes, a), hn::BitCast(kBytes, b)));
    };
    const Vector sums =
        hn::BitCast(kTag, hn::SaturatedAdd(hn::BitCast(kBytes, four), hn::BitCast(kBytes, hn::Set(kTag, later))));
    const Vector two = least_bytes(sums, hn::ShiftRight<16>(sums));
    return hn::ShiftLeft<kQuarterShift>(least_bytes(two, hn::ShiftRight<8>(two)));
#endif
  }

  // At most 2 * kFar.
  uint32_t least = 0;
  // How much later each group is.
  Quarters later = 0;
};

HWY_INLINE QuarterTimes least_of_quarters(const uint32_t* times, uint32_t size) {
  Vector least[kFloorGroups];
#pragma GCC unroll 8
  for (Vector& some : least) some = hn::Set(kTag, 2 * kFar);
  for (uint32_t i = 0; i * kFloorGroups < size; i += kLanes) {
#pragma GCC unroll 8
    for (uint32_t q = 0; q < kFloorGroups; ++q) {
      const Run part = floor_group(size, q);
      least[q] = hn::Min(least[q], padded(hn::LoadU(kTag, times + part.first + i), i, part.size));
    }
  }
  const std::array<uint32_t, kFloorGroups> each = least_lanes(least[0], least[1], least[2], least[3]);
  QuarterTimes bounds{sooner(sooner(each[0], each[1]), sooner(each[2], each[3]))};
#pragma GCC unroll 8
  for (uint32_t q = 0; q < kFloorGroups; ++q)
    bounds.later |= sooner((each[q] - bounds.least) >> kQuarterShift, UINT8_MAX) << 8 * q;
  return bounds;
}

// A column that is about to be read.
struct ComingColumn {
  HWY_INLINE static ComingColumn of(const HubColumns& columns, uint32_t hub, uint32_t third) {
    const Column column = columns[hub];
    return {column.labels, column.offset, third};
  }
  static uint32_t third_of(const HubColumns& columns) { return (columns.last_byte() + 2) / 3; }

  // With no branch for one of up to four lines.
  HWY_INLINE void prefetch_rest() const {
    const size_t step = third;
    prefetch(labels + step);
    prefetch(labels + 2 * step);
    prefetch(labels + 3 * step);
    if (HWY_UNLIKELY(step > kCacheLine)) prefetch_exactly(labels, 3 * step);
  }

  const uint8_t* labels;
  uint32_t offset;
  // Of the bytes that are read.
  uint32_t third;
};

// The hubs that lead from one group to one block of the target.
struct GroupHubs {
  static constexpr uint32_t kNotedChunks = 31;

  GroupHubs(const RegionLabels& labels, LabelFan::Group& group, const Block& target)
      : group(group),
        shared(*group.block, target),
        quarters(labels.quarters(*group.block, kExits)),
        columns(labels.columns(*group.block, kExits)) {}

  Bytes parting_quarters() const { return bytes_at(quarters + shared.common, whole_lines(shared.parting)); }

  LabelFan::Group& group;
  const SharedHubs shared;
  const Quarters* const quarters;
  const HubColumns columns;
  const uint32_t third = ComingColumn::third_of(columns);
  uint32_t likely_limit = 0;
  uint32_t* late_exits = nullptr;
  // An exit's lateness is kFar, less the most time that a source has to spare on getting there.
  QuarterTimes lateness;
  // A bit for each of the first parting hubs that it has picked. The last word stands for all others, and stays 0.
  std::array<uint16_t, kNotedChunks + 1> picked{};
  // How many it has in this round.
  uint32_t picks = 0;
};

// How many columns the loads run ahead of the sums.
constexpr uint32_t kColumnsAhead = 48;

// The times from the hubs of the target's block to the target. Each is only a lower bound until it has been learnt.
class Onwards {
 public:
  Onwards(const RegionLabels& labels, const BlockEnd& target, std::span<const GroupHubs> groups)
      : target_(target),
        quarters_(labels.quarters(*target.block, kEntries)),
        columns_(labels.columns(*target.block, kEntries)),
        first_leaving_(target.block->first_cut_hub() / kLanes * kLanes),
        end_leaving_(target.block->hubs.leaving),
        end_(target.block->hub_count(kEntries)),
        first_entering_(end_) {
    for (const GroupHubs& group : groups)
      first_entering_ = sooner(first_entering_, group.shared.parting == 0 ? end_ : group.shared.first_parting_in);
  }

  void for_each_bound(const auto& use) const {
    prefetch(quarters_ + kBorderHub);
    use(bytes_at(quarters_ + first_entering_, whole_lines(end_ - first_entering_)));
    use(bytes_at(quarters_ + first_leaving_, whole_lines(end_leaving_ - first_leaving_)));
    use(columns_.refs_of({first_entering_, end_ - first_entering_}));
  }

  // Once the target has climbed. It leaves out the hubs that no group shares.
  void bound(Arena& arena, LineQueue& lines) {
    uint32_t* const times = times_ = arena.take<uint32_t>(end_ + kLanes);
    uint32_t* const nearest = nearest_ = arena.take<uint32_t>(end_leaving_ / kLanes + 1);
    wanted_ = end_wanted_ = arena.take<uint32_t>(end_ + kLanes);
    coming_ = arena.take<ComingColumn>(end_);
    const QuarterTimes least = least_of_quarters(target_.times, columns_.height);
    const auto bound_from = [&, quarters = quarters_](uint32_t hub) HWY_ATTR {
      const Vector bounds = least.bounds_of(quarters + hub) + hn::Set(kTag, least.least);
      hn::StoreU(hn::Or(bounds, hn::Set(kTag, kUnwanted)), kTag, times + hub);
      return bounds;
    };
    bound_from(kBorderHub);
    lines.load<6>();
    for (uint32_t hub = first_entering_, end = end_; hub < end; hub += kLanes) bound_from(hub);
    lines.load<6>();
    for (uint32_t hub = first_leaving_, end = end_leaving_; hub < end; hub += kLanes)
      nearest[hub / kLanes] = least_lane(bound_from(hub));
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
  void prefetch_wanted() {
    const HubColumns columns = columns_;
    const uint32_t third = ComingColumn::third_of(columns);
    ComingColumn* coming = coming_;
    for (const uint32_t hub : wanted()) {
      times_[hub] = kFar;
      *coming = ComingColumn::of(columns, hub, third);
      prefetch(coming++->labels);
    }
    for (const ComingColumn& column : std::span{coming_, sooner(wanted().size(), kColumnsAhead)})
      column.prefetch_rest();
  }
  // After prefetch_wanted().
  [[gnu::flatten, gnu::noinline]] void learn_wanted() {
    const Hubs hubs = wanted();
    const ComingColumn* const coming = coming_;
    uint32_t* const times = times_;
    for_each_panel(columns_.height, [=, onwards = target_.times](const auto& panel) HWY_ATTR {
      for (size_t k = 0; k < hubs.size(); ++k) {
        if (k + kColumnsAhead < hubs.size()) coming[k + kColumnsAhead].prefetch_rest();
        times[hubs[k]] = sooner(times[hubs[k]], panel.join(onwards, coming[k].labels) + coming[k].offset);
      }
    });
    end_wanted_ = wanted_;
  }
  Bytes refs_of(Run hubs) const { return columns_.refs_of(hubs); }

 private:
  static constexpr uint32_t kUnwanted = 1U << 31;

  Hubs wanted() const { return {wanted_, end_wanted_}; }

  const BlockEnd& target_;
  const Quarters* const quarters_;
  const HubColumns columns_;
  const uint32_t first_leaving_;
  const uint32_t end_leaving_;
  const uint32_t end_;
  uint32_t first_entering_;
  uint32_t* times_ = nullptr;
  uint32_t* nearest_ = nullptr;
  uint32_t* wanted_ = nullptr;
  uint32_t* end_wanted_ = nullptr;
  ComingColumn* coming_ = nullptr;
};

// A round bounds some hubs, picks those within its limit, and tries them. Most steps are one loop for all groups, as
// the end of each short loop is a mispredicted branch.
class HubRounds {
 public:
  HubRounds(std::span<GroupHubs> groups, Onwards& onwards, Arena& arena)
      : groups_(groups), onwards_(onwards), arena_(arena) {
    uint32_t most_chunks = 1;
    for (GroupHubs& each : groups) {
      most_chunks += (each.shared.parting + each.shared.common) / kLanes + 2;
      each.late_exits = arena.take<uint32_t>(each.columns.height);
      each.group.times = arena.take<uint32_t>(each.columns.height);
      each.group.tried = nullptr;
    }
    chunks_ = end_ = arena.take<Chunk>(most_chunks);
    rooms_ = arena.take<uint32_t>(size_t{most_chunks} * kLanes);
  }

  // The first round takes the hubs of the parting cut that seem best for each block as a whole.
  void bound_likely(LineQueue& lines) {
    for (GroupHubs& group : groups_) {
      Vector least = hn::Set(kTag, kNoPath);
      add_parting(group, [&](const Chunk& chunk) HWY_ATTR {
        const Vector bounds = padded(QuarterTimes{}.bounds_of(group.quarters + chunk.hubs.first), 0, chunk.hubs.size);
        hn::Store(bounds, kTag, room_of(chunk));
        least = hn::Min(least, bounds + onwards_.from(chunk.first_in));
      });
      lines.load<5>();
      group.likely_limit = sooner(least_lane(least), kFar) + kLikelyMs + 1;
    }
    want([this](const Chunk& chunk)
             HWY_ATTR { return hn::Set(kTag, chunk.group->likely_limit) - hn::Load(kTag, room_of(chunk)); });
  }

  // A later round takes every hub by which a source might take no longer than `time_of` it.
  void bound_hopeful(const auto& time_of) {
    end_ = chunks_;
    for (GroupHubs& group : groups_) find_lateness(group, time_of);
    for (GroupHubs& group : groups_) group.lateness = least_of_quarters(group.late_exits, group.columns.height);
    for (GroupHubs& group : groups_) {
      if (group.lateness.least > kFar) continue;
      add_parting(group, [](const Chunk&) {});
      add_common(group, kFar - group.lateness.least);
    }
    want([](const Chunk& chunk) HWY_ATTR {
      const QuarterTimes late = chunk.group->lateness;
      const Vector bounds = late.bounds_of(chunk.group->quarters + chunk.hubs.first);
      return hn::IfThenElseZero(within(0, chunk.hubs.size), hn::Set(kTag, kFar + 1 - late.least) - bounds);
    });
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
    const std::span picks = picks_ = {arena_.take<ComingColumn>(count), count};
    for (size_t k = 0; k < count; ++k) {
      const GroupHubs& group = groups_[owners[k]];
      picks[k] = ComingColumn::of(group.columns, hubs[k], group.third);
      prefetch(picks[k].labels);
    }
    for (const ComingColumn& column : picks.first(sooner(count, kColumnsAhead))) column.prefetch_rest();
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
  struct Chunk {
    GroupHubs* group;
    struct {
      uint16_t first;
      uint16_t size;
    } hubs;
    // Among the target's in-labels.
    uint32_t first_in;

    uint16_t& picked() const {
      return group->picked[sooner((hubs.first - group->shared.common) / kLanes, GroupHubs::kNotedChunks)];
    }
  };

  std::span<Chunk> chunks() const { return {chunks_, end_}; }
  uint32_t* room_of(const Chunk& chunk) const { return rooms_ + (&chunk - chunks_) * kLanes; }
  HWY_INLINE static Mask fits(Vector onwards, Vector room) {
    return is_below(hn::Min(onwards, hn::Set(kTag, kFar)), room);
  }

  HWY_INLINE Chunk& add_chunk(GroupHubs& group, uint32_t first, uint32_t end, uint32_t first_in) {
    Chunk& chunk = *end_++;
    chunk.group = &group;
    chunk.hubs = {static_cast<uint16_t>(first), static_cast<uint16_t>(end - first)};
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
        touch(bytes_at(group.quarters + first, kLanes));
        add_chunk(group, first, sooner(start + kLanes, common), first);
      }
    }
  }

  HWY_INLINE void find_lateness(GroupHubs& group, const auto& time_of) {
    uint32_t* const scratch = group.late_exits;
    for_each_panel(group.columns.height, [&]<uint32_t kVectors>(const Panel<kVectors>& panel) HWY_ATTR {
      Vector least[kVectors];
#pragma GCC unroll 8
      for (Vector& some : least) some = hn::Set(kTag, kNoPath);
      for (const LabelFan::Foot& foot : group.group.feet) {
        const Vector start = hn::Set(kTag, kFar - time_of(foot));
#pragma GCC unroll 8
        for (uint32_t v = 0; v < kVectors; ++v)
          least[v] = hn::Min(least[v], hn::Load(kTag, foot.times + panel.at(v)) + start);
      }
#pragma GCC unroll 8
      for (uint32_t v = 0; v < kVectors; ++v) hn::Store(least[v], kTag, scratch + panel.at(v));
    });
  }

  // Keeps only the chunks that have a hub within the limit.
  HWY_INLINE void want(const auto& find_room) {
    Chunk* kept = chunks_;
    for (const Chunk& chunk : chunks()) {
      const Vector room = find_room(chunk);
      const Mask hubs = fits(onwards_.from(chunk.first_in), room);
      hn::Store(room, kTag, room_of(*kept));
      *kept = chunk;
      kept += hn::AllFalse(kTag, hubs) ? 0 : 1;
    }
    end_ = kept;
    for (const Chunk& chunk : chunks()) {
      const Mask hubs = fits(onwards_.from(chunk.first_in), hn::Load(kTag, room_of(chunk)));
      const uint64_t lanes = bits_of(kTag, hubs);
      const uint32_t first = std::countr_zero(lanes), count = std::bit_width(lanes) - first;
      touch(onwards_.refs_of({chunk.first_in + first, count}));
      touch(chunk.group->columns.refs_of({chunk.hubs.first + first, count}));
      onwards_.want(chunk.first_in, hubs);
    }
  }

  HWY_INLINE void try_picked(const GroupHubs& hubs, size_t first, uint32_t* times) {
    LabelFan::Group& group = hubs.group;
    const ComingColumn* const picks = picks_.data() + first;
    const uint32_t* const from_hubs = from_hubs_ + first;
    const size_t left = picks_.size() - first;
    const bool lowers = group.tried != nullptr;
    if (lowers && hubs.picks == 0) return;
    group.tried = arena_.make<LabelFan::Tried>(Hubs{hubs_ + first, hubs.picks}, from_hubs, group.tried);
    for_each_panel(hubs.columns.height, [&]<uint32_t kVectors>(const Panel<kVectors>& panel) HWY_ATTR {
      const auto column = [=](uint32_t k) HWY_ATTR {
        if (k + kColumnsAhead < left) picks[k + kColumnsAhead].prefetch_rest();
        return Column{picks[k].labels, picks[k].offset + from_hubs[k]};
      };
      Vector from_exits[kVectors];
      panel.relax(hubs.picks, column, [&](uint32_t v, Vector best) HWY_ATTR {
        from_exits[v] = lowers ? hn::Min(best, hn::Load(kTag, group.times + panel.at(v))) : best;
        hn::Store(from_exits[v], kTag, group.times + panel.at(v));
      });
      for (const LabelFan::Foot& foot : group.feet) {
        Vector best = hn::Set(kTag, kFar);
#pragma GCC unroll 8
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
  // For each hub that this round has picked, by group.
  std::span<ComingColumn> picks_;
  uint32_t* hubs_ = nullptr;
  uint32_t* from_hubs_ = nullptr;
};

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
