#include "snapshot/weights/slot_speeds.h"

#include <set>

#include "base/hash.h"
#include "snapshot/format.h"
#include "snapshot/overrides/slot_overrides.h"
#include "snapshot/weights/forecast_seals.h"
#include "snapshot/weights/layers.h"

namespace kestrel::snapshot {
namespace {

constexpr int64_t kMinuteMs = to_ms(1min);

// Counted from a slot's start.
struct Minutes {
  bool contains(int minute) const { return first <= minute && minute < end; }
  int size() const { return end - first; }

  int first = 0;
  int end = 0;
};

// An override of one region, as one slot has it.
struct Layer {
  store::BlobHash blob = 0;
  // Null if it only stands for what a forecast includes.
  const pb::Override* entry = nullptr;
  // This is true if it is in force at any time in the slot.
  bool is_in_force = false;
  // Today's speeds include it.
  bool is_sealed = false;
  // These are the minutes that it covers whole.
  Minutes minutes;
  std::vector<SetSpeed> speeds;
};

using Foresee = std::function<Result<RegionSpeeds>(const RegionSpeeds& today)>;

Minutes minutes_that_count(const pb::Seal& seal, TimeSlot slot) {
  const int64_t gone = (seal.made_unix_ms() - slot.start_unix_ms) / kMinuteMs;
  return {gone > 0 && gone < TimeSlot::kMinutes ? static_cast<int>(gone) : 0, TimeSlot::kMinutes};
}

// Returns the layers in order, without their speeds.
std::vector<Layer> layers_of(const pb::Manifest& manifest, RegionId region, TimeSlot slot, bool uses_today) {
  const pb::Seal& seal = seal_for_slots(manifest, region);
  const std::set<uint64_t> sealed{seal.overrides().begin(), seal.overrides().end()};
  const auto minute_at = [&](int64_t unix_ms) {
    return static_cast<int>(std::clamp<int64_t>((unix_ms - slot.start_unix_ms) / kMinuteMs, 0, TimeSlot::kMinutes));
  };
  std::vector<Layer> layers;
  // A forecast may include overrides that have long left the table, so it lists its own.
  const bool has_forecast = forecast_of(manifest, region) != nullptr;
  if (has_forecast && uses_today) {
    for (const store::BlobHash blob : seal.overrides()) layers.push_back({.blob = blob, .is_sealed = true});
  }
  for (const pb::Override* entry : slot_overrides(manifest.overrides())) {
    Layer layer{entry->blob(), entry, is_in_force_in(*entry, slot)};
    const bool is_of_today = uses_today && !has_forecast && !is_pending(*entry);
    if (!sets_speeds_in(*entry, region) || (!layer.is_in_force && !is_of_today)) continue;
    layer.is_sealed = is_of_today && sealed.contains(entry->blob());
    const bool has_begun = !is_pending(*entry) && seal.made_unix_ms() < slot.end_unix_ms();
    if (layer.is_in_force) {
      layer.minutes = {has_begun ? 0 : minute_at(entry->about().start_unix_ms() + kMinuteMs - 1),
                       minute_at(entry->about().expires_unix_ms())};
    }
    layers.push_back(std::move(layer));
  }
  return layers;
}

// Counted from the region's first segment: those that any layer in force has.
std::vector<uint32_t> covered_by(std::span<const Layer> layers, IdRange<SegmentId> region) {
  std::vector<uint32_t> covered;
  std::vector<bool> is_listed(region.size());
  for (const Layer& layer : layers) {
    if (!layer.is_in_force) continue;
    for (const SetSpeed& set : layer.speeds) {
      const uint32_t index = region.index_of(set.segment);
      if (!is_listed[index]) covered.push_back(index);
      is_listed[index] = true;
    }
  }
  return covered;
}

// The spans in which no layer starts or ends.
std::vector<Minutes> split(Minutes all, std::span<const Layer> layers) {
  std::set<int> ends{all.end};
  for (const Layer& layer : layers) ends.insert({layer.minutes.first, layer.minutes.end});
  std::vector<Minutes> spans;
  for (int first = all.first; const int end : ends) {
    if (end > first) spans.push_back({std::exchange(first, end), end});
  }
  return spans;
}

// The shares that are added must come to 1.
struct MeanTime {
  void add(float share, map::Speed speed, map::Wait wait) {
    hours_per_km += share / static_cast<float>(speed.kmh());
    wait_s += share * static_cast<float>(wait.seconds);
  }

  float hours_per_km = 0;
  float wait_s = 0;
};

// A jam that prevails over a speed file fades into that. So the layers are ranked with today's evidence for the share
// that is `kept`, and with none for the rest.
void rank_by_minute(std::span<const Layer> layers, IdRange<SegmentId> region, Minutes all, const Measured& today,
                    float kept, RegionSpeeds& foreseen) {
  const std::vector<uint32_t> covered = covered_by(layers, region);
  std::vector<MeanTime> means(covered.size());
  Measured ranked = today;
  const auto add = [&](int minute, float share, bool has_evidence) {
    if (share == 0) return;
    for (const uint32_t index : covered) {
      ranked.speeds[index] = foreseen.speeds[index];
      ranked.waits[index] = foreseen.waits[index];
      ranked.evidence[index] = has_evidence ? today.evidence[index] : 0;
    }
    for (const Layer& layer : layers) {
      if (layer.minutes.contains(minute)) apply_override(layer.speeds, region, today, ranked);
    }
    for (size_t at = 0; at < covered.size(); ++at)
      means[at].add(share, ranked.speeds[covered[at]], ranked.waits[covered[at]]);
  };
  for (const Minutes span : split(all, layers)) {
    const float share = static_cast<float>(span.size()) / static_cast<float>(all.size());
    add(span.first, share * kept, true);
    add(span.first, share * (1 - kept), false);
  }
  for (size_t at = 0; at < covered.size(); ++at) {
    foreseen.speeds[covered[at]] = map::Speed::from_kmh(1 / means[at].hours_per_km);
    foreseen.waits[covered[at]] = map::Wait::from_seconds(means[at].wait_s);
  }
}

// Returns the segments that are closed at any time in the slot.
std::vector<SegmentId> take_out_closures(std::span<Layer> layers) {
  std::vector<SegmentId> closed;
  for (Layer& layer : layers) {
    for (const SetSpeed& set : layer.speeds) {
      if (layer.is_in_force && set.speed.is_closed()) closed.push_back(set.segment);
    }
    std::erase_if(layer.speeds, [](const SetSpeed& set) { return set.speed.is_closed(); });
  }
  return closed;
}

Result<std::vector<uint8_t>> jams_of(const pb::Seal& seal, size_t segments, const BlobSource& blobs) {
  return blobs(seal.jams()).and_then([&](const store::Bytes& blob) { return decode_jams(*blob, segments); });
}

Result<RegionSpeeds> ranked_speeds(std::span<Layer> layers, IdRange<SegmentId> region, Minutes minutes, float kept,
                                   const RegionSpeeds& live, std::span<const uint8_t> jams, const Foresee& foresee) {
  std::vector<std::span<const SetSpeed>> sealed;
  for (const Layer& layer : layers) {
    if (layer.is_sealed) sealed.emplace_back(layer.speeds);
  }
  Measured today = infer_measured(live, region, sealed);
  std::ranges::transform(today.speeds, jams, today.evidence.begin(),
                         [](map::Speed speed, uint8_t jam) { return speed.is_closed() ? 0 : jam; });
  Result<RegionSpeeds> made = foresee({today.speeds, today.waits});
  if (!made) return made;
  const std::vector<SegmentId> closed = take_out_closures(layers);
  rank_by_minute(layers, region, minutes, today, kept, *made);
  for (const SegmentId id : closed) made->speeds[region.index_of(id)] = map::Speed::closed();
  return made;
}

// What a snapshot of feature level 1 means, so this never changes. A speed file with no start counts as today's
// traffic. Any other override hides that, and takes each slot that it touches.
Result<RegionSpeeds> speeds_at_level_1(std::span<Layer> layers, IdRange<SegmentId> region, RegionSpeeds today,
                                       const Foresee& foresee) {
  for (Layer& layer : layers) {
    if (layer.entry->about().start_unix_ms() == 0)
      std::erase_if(layer.speeds, [](const SetSpeed& set) { return set.yields_to_jams && !set.speed.is_closed(); });
    if (is_pending(*layer.entry)) continue;
    for (const SetSpeed& set : layer.speeds) today.speeds[region.index_of(set.segment)] = map::Speed::closed();
  }
  Result<RegionSpeeds> made = foresee(today);
  for (const Layer& layer : layers) {
    if (!made || !layer.is_in_force) continue;
    for (const SetSpeed& set : layer.speeds) {
      const uint32_t index = region.index_of(set.segment);
      if (!made->speeds[index].is_closed()) made->speeds[index] = set.speed;
      made->waits[index] = {};
    }
  }
  return made;
}

}  // namespace

bool is_in_force_in(const pb::Override& entry, TimeSlot slot) {
  const v1::Override& about = entry.about();
  return is_active(entry) && about.start_unix_ms() < slot.end_unix_ms() && about.expires_unix_ms() > slot.start_unix_ms;
}

bool sets_speeds_in(const pb::Override& entry, RegionId region) {
  return holds_in_slots(entry, region) && entry.about().action() != kVendorAction;
}

Result<std::vector<SetSpeed>> speeds_set_by(store::BlobHash override_blob, const BlobSource& blobs) {
  return blobs(override_blob).and_then([](const store::Bytes& blob) { return decode_override(*blob); });
}

uint64_t slot_speeds_key(const pb::Manifest& manifest, RegionId region, TimeSlot slot) {
  const ForecastBasis basis = forecast_basis(manifest, region, slot.start_unix_ms);
  uint64_t key = basis.key;
  const auto add = [&key](uint64_t value) { key = mix64(key + value); };
  const std::vector<Layer> layers = layers_of(manifest, region, slot, basis.uses_today);
  for (const Layer& layer : layers) {
    add(layer.blob);
    if (layer.entry == nullptr) continue;
    for (const bool mark : {layer.is_in_force, layer.is_sealed, basis.uses_today && is_pending(*layer.entry),
                            layer.entry->about().start_unix_ms() == 0})
      add(mark ? 1 : 0);
    add(layer.minutes.first);
    add(layer.minutes.end);
  }
  const pb::Seal& seal = seal_for_slots(manifest, region);
  if (basis.uses_today) add(seal.jams());
  const Minutes minutes = minutes_that_count(seal, slot);
  if (split(minutes, layers).size() > 1) add(minutes.first);
  return key;
}

Result<RegionSpeeds> slot_speeds(const map::Map& map, const pb::Manifest& manifest, RegionId region, TimeSlot slot,
                                 const RegionSpeeds& today, const BlobSource& blobs, Groundwork* known) {
  const Foresee foresee = [&](const RegionSpeeds& measured) {
    return forecast(map, manifest, region, slot.start_unix_ms, measured, blobs, known);
  };
  const IdRange<SegmentId> own = map.region(region).segments;
  const ForecastBasis basis = forecast_basis(manifest, region, slot.start_unix_ms);
  std::vector<Layer> layers = layers_of(manifest, region, slot, basis.uses_today);
  if (layers.empty()) return foresee(today);
  for (Layer& layer : layers) {
    const Result<std::vector<SetSpeed>> speeds = speeds_set_by(layer.blob, blobs);
    if (!speeds) return error_of(speeds);
    std::ranges::copy(speeds_within(*speeds, own), std::back_inserter(layer.speeds));
  }
  if (level_of(manifest) < 2) return speeds_at_level_1(layers, own, today, foresee);
  const pb::Seal& seal = seal_for_slots(manifest, region);
  const Result<std::vector<uint8_t>> jams =
      basis.uses_today && seal.jams() != 0 ? jams_of(seal, own.size(), blobs) : std::vector<uint8_t>(own.size());
  if (!jams) return error_of(jams);
  return ranked_speeds(layers, own, minutes_that_count(seal, slot), basis.kept, today, *jams, foresee);
}

}  // namespace kestrel::snapshot
