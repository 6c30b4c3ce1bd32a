#pragma once

#include <array>
#include <functional>
#include <set>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/serializer.h"
#include "map/map.h"
#include "traffic/estimate/corridors.h"
#include "traffic/estimate/observations.h"
#include "traffic/estimate/ramps.h"
#include "traffic/places.h"
#include "traffic/privacy.h"
#include "traffic/sparse_array.h"
#include "traffic/spell.h"

namespace kestrel::traffic {

// The record of who has been held up where in one region, less what later drivers have disproved by getting through.
// Every observation counts for its own time, whenever it arrives. Borrows the map and the corridors.
class Spells {
 public:
  Spells(const map::Map& map, const Corridors& corridors);

  // Takes observations on any segments, and keeps the region's. Returns the passages that cars made unheard in tunnels.
  std::vector<Passage> add(const Observations& observations);
  void pass_time(float elapsed_s);
  int32_t now() const { return seconds_ago(0); }

  // Whether a segment was in a jam at the last review.
  using WasJammed = std::function<bool(uint32_t index)>;
  // They last until more is added.
  struct Reviewed {
    void add(const Spell& spell);

    // Those that can be part of a queue.
    std::vector<const Spell*> on_road;
    std::vector<const Spell*> lapsed;
    std::vector<const Spell*> across_gaps;
  };
  // Drops what is disproved or too old.
  Reviewed review(const Places& places, const WasJammed& was_jammed);
  Reviewed reviewed() const;
  // Returns the squares that Places::note_late_queues takes.
  std::set<Square> late_queues() const;
  // Returns all spells, with times that count from the present.
  std::vector<Spell> all() const;
  // Returns the ended spells that a batch could repeat. Their times count from the present too.
  std::vector<EndedSpell> ended() const;
  // From 0 to 1: how unlike an ordinary stop a spell is, if nobody has got past it.
  float weight_of(const Spell& spell) const;
  // From 0 to 1: how far those who got through a segment have lately outnumbered those held up there.
  float lead_of_passers(uint32_t index) const;
  // The rate of its passers over the minutes up to the latest.
  float last_passers_per_s(uint32_t index) const;
  // Whether its latest two passers came in quick succession, and the next is not overdue.
  bool is_often_passed(uint32_t index) const;
  // Whether cars may have joined its jam unheard, and have yet to show that they are traffic.
  bool awaits_joiners(uint32_t index) const;
  // Whether a driver who is matched to that segment is taken to queue on the ramp beside it.
  bool is_on_ramp(const Passage& passage) const;
  // Nobody halts there of their own accord, or for a signal.
  bool is_motorway(uint32_t index) const;
  // A segment's gate is loaded in these two steps.
  void load_far_ahead(uint32_t index) const { gates_.load_block_ahead(index); }
  void load_ahead(uint32_t index) const { gates_.load_ahead(index); }
  // Returns a segment's gate, with times that count from the present.
  Gate gate(uint32_t index) const;
  // Where a gap began whose driver another owner last heard. Its segment is not valid if no spell tells.
  map::Position inherited_start(const Gap& gap);

  // Takes the fading count of a segment's ordinary passages. Call it first.
  void presume_passers(uint32_t index, float passages);
  // Takes a segment that is in a jam.
  void presume_queue(uint32_t index) { unheard_jams_[index] = now(); }
  // Takes a gate whose times count from the present. Call it next.
  void restore(const SavedGate& saved);
  // Takes a spell whose times count from the present. Call it last.
  void restore(Spell spell);
  void restore(EndedSpell ended);

  void serialize(Serializer& serializer);
  // Leaves only those passers named who have just passed, or are the last to have got past a car that is held up there.
  void redact(std::span<SavedGate> gates) const;

 private:
  // A fix that the cluster got later than this raises no jam.
  static constexpr int32_t kOverdueS = 600;
  // A spell that has lapsed is forgotten after this much silence.
  static constexpr float kRememberedS = 1800;
  // A new owner, or a feed that is back, has had a fix of every car that it can follow after this long.
  static constexpr int32_t kUnseenS = 75;
  // A new track that is slow again this soon, with no word of a getaway, is in the same spell.
  static constexpr int32_t kSameSpellS = 30;
  // A queue that moves is no rank for being passed this seldom, as by a taxi in a bus lane.
  static constexpr int32_t kRarePasserS = 80;
  static constexpr float kNearM = 120;

  using Passer = Gate::Passer;
  struct Crossing {
    uint32_t index = 0;
    Passer passer;
    bool is_certain = true;
  };
  // A pass that may have been on a ramp. It waits for the next review, when all who were held up meanwhile are known.
  struct Doubted {
    Pass pass;
    Crossing crossing;
  };
  // When the latest car entered a tunnel that was neither free nor in a jam, and when the latest that such a car had
  // overtaken came out.
  struct TunnelLanes {
    int32_t faster_entered = 0;
    int32_t overtaken_left = 0;
  };
  struct Entry {
    void serialize(auto& serializer) { serializer(spell, key, run, side, is_on_ramp); }

    Spell spell;
    // The driver, or its complement for a late upload of an earlier spell.
    uint32_t key = 0;
    // The segments crossed since the car was last slow. They are part of the queue if it slows again.
    boost::container::small_vector<Crossing, 2> run;
    Ramps::Side side;
    // Whether it is matched to a road, but its line of cars lies on the ramp beside that.
    bool is_on_ramp = false;
  };

  int32_t seconds_ago(float age_s) const;
  size_t slot_of(uint32_t key) const;
  void rebuild_index();
  Entry& open(uint32_t key, Spell spell);
  // Null if the driver has no spell that is going on. Turns `key` into that of the spell which `time` belongs to.
  Entry* find(uint32_t& key, int32_t time);

  void load_ahead(const Observations& observations, size_t at) const;
  void add(const Hold& hold);
  void add(const Pass& pass);
  void add(const Getaway& getaway);
  void add(Gap gap);
  void pass_through(const Gap& gap, std::span<const Spell::Mark> way, float free_s);
  void leave_out(const Gap& gap);
  void add_slow(Hold hold, std::span<const Spell::Mark> way, float free_s, bool was_as_late);
  float free_flow_s(const Spell::Mark& mark) const;
  // The parts of a corridor from one end of a gap to the other, with no times. Empty if the end does not lie ahead.
  std::vector<Spell::Mark> way_across(const Gap& gap) const;
  bool is_forgotten(const EndedSpell& ended) const { return ended.until < reviewed_s_ - kOverdueS; }
  bool is_repeat(uint32_t driver, int32_t time) const;
  map::Position last_position(const Spell& spell) const;
  bool is_near(const Spell& spell, map::Position position) const;
  map::Position position_of(const Hold& hold) const;
  bool has_gained_ground(const Spell& spell, const Hold& hold) const;
  bool is_off_road(const Hold& hold, int32_t time) const;
  bool keep_to_device(Spell& spell, const Hold& hold) const;
  void extend(Entry& entry, const Hold& hold);
  void place(Entry& entry, const Hold& hold, int32_t time);
  void note_side(Entry& entry, const Hold& hold) const;
  void close(Entry& entry);
  Crossing crossing_of(const Pass& pass) const;
  // The result is sorted.
  Whereabouts last_overtakers() const;
  void redact(uint32_t index, Gate& gate, int32_t time, const Whereabouts& overtakers) const;
  void let_through(const Crossing& crossing);
  void wear_lead(uint32_t index, float weight, float held_s);
  bool have_passers_ceased(uint32_t index) const;
  void find_ramp_queues();
  void weigh_doubted();
  void count_overtakers(Spell& spell);
  // Returns whether the feed is failing there.
  bool count_silence(Spell& spell, const Places& places, bool is_in_jam) const;
  void note_unheard_jam(uint32_t index, const WasJammed& was_jammed);
  void forget_few_overtakers();
  // Whether anything is left of it.
  bool review(Spell& spell, const Places& places, const WasJammed& was_jammed);

  const map::Map& map_;
  const WatchedSegments& segments_;
  const Corridors& corridors_;
  SparseArray<Gate> gates_;
  Ramps ramps_;
  // The segments and drivers of the entries that are on a ramp, in order.
  std::vector<std::pair<SegmentId, DriverTag>> on_ramps_;
  std::vector<Doubted> doubted_;
  std::vector<Passage> underground_;
  HugeVector<Entry> entries_;
  // Open addressing. A slot has a key above its latest entry's number plus one, and 0 is free.
  HugeVector<uint64_t> index_;
  // The key is the driver.
  std::unordered_multimap<uint32_t, EndedSpell> ended_;
  // By segment: the last time at which cars could join its jam unheard, as the feed was failing or had another owner.
  std::unordered_map<uint32_t, int32_t> unheard_jams_;
  // The key is the segment's index.
  std::unordered_map<uint32_t, TunnelLanes> tunnel_lanes_;
  // Where the blind gaps since the last review began.
  std::vector<uint32_t> blind_;
  // The marks of the restored spells that crossed a gap.
  std::vector<decltype(Spell::marks)> inherited_gaps_;
  double now_s_;
  int32_t reviewed_s_;
};

}  // namespace kestrel::traffic
