#include "history/week.h"

#include <cmath>
#include <utility>

namespace kestrel::history {
namespace {

constexpr int kPatchBits = 17;

// However busy a half hour was, it counts for about this much, so that one incident does not become usual.
constexpr float kMostPassagesInSlot = 2;
constexpr float kMostMinutesInSlot = 15;
// A road remembers so many passages, and an hour this share of what it knew a week before.
constexpr float kMostPassages = 512;
constexpr float kKeptForWeek = 0.75F;

// The library's logarithm may differ between machines.
using Scale = std::array<float, 256>;
constexpr Scale scale_of(double least, double step) {
  Scale scale{};
  for (size_t code = 1; code < scale.size(); ++code, least *= step) scale[code] = static_cast<float>(least);
  return scale;
}
constexpr Scale kPaces = scale_of(0.3, 1.016);
constexpr Scale kMinutes = scale_of(0.02, 1.15);

uint8_t code_in(const Scale& scale, float value) {
  const float* const above = std::lower_bound(scale.begin() + 2, scale.end() - 1, value);
  return above - scale.begin() - (value - above[-1] < *above - value ? 1 : 0);
}

// None if that part of the day lacks the flow's patch.
auto means_of(auto& part, uint32_t flow) {
  constexpr size_t kMeans = Week::kMeansOfPatchInPart / Patch::kFlows;
  const std::span all{part};
  return flow * kMeans < all.size() ? all.subspan(flow * kMeans, kMeans) : all.first(0);
}

struct Driven {
  float seconds = 0;
  float free_flow_s = 0;
};

map::LocalTime middle_of(const map::Map& map, map::LocaleId locale, Slot slot) {
  return map::local_time(map, locale, (slot * kSlotMs + kSlotMs / 2) / 1000);
}

}  // namespace

Slot local_slot(const map::Map& map, map::LocaleId locale, Slot slot) {
  return slot_at(middle_of(map, locale, slot).seconds * 1000);
}

Hour Hour::of(const map::Map& map, map::LocaleId locale, Slot slot) {
  const map::LocalTime time = middle_of(map, locale, slot);
  return {time.kind_of_day(), time.minute_of_day() / 30};
}

uint32_t Patch::key_at(Coordinate place) {
  return static_cast<uint32_t>(place.y) >> kPatchBits << 16 | static_cast<uint32_t>(place.x) >> kPatchBits;
}

uint32_t Patch::key_of(const map::Map& map, const map::Segment& segment) { return key_at(map.junction(segment.tail)); }

uint32_t Patch::flow_of(const map::Map& map, const map::Segment& segment) {
  if (segment.road_class > map::RoadClass::kTertiary) return kFlows - 1;
  const Coordinate tail = map.junction(segment.tail);
  const Coordinate head = map.junction(segment.head);
  const int64_t east = wrap_x(int64_t{head.x} - tail.x);
  const int64_t north = int64_t{head.y} - tail.y;
  const uint32_t direction = std::abs(north) >= std::abs(east) ? (north >= 0 ? 0 : 2) : (east >= 0 ? 1 : 3);
  return (segment.road_class <= map::RoadClass::kTrunk ? 0 : 4) + direction;
}

void RoadMean::add(Going more, float more_passages) {
  if (more_passages <= 0) return;
  const float all = passages() + more_passages;
  const float share = more_passages / all;
  const Going before = going();
  pace_4096ths = std::clamp<int64_t>(std::lrint(4096 * std::lerp(before.pace, more.pace, share)), 1, UINT16_MAX);
  wait_256ths = static_cast<int16_t>(
      std::clamp<int64_t>(std::lrint(256 * std::lerp(before.wait_s, more.wait_s, share)), INT16_MIN, INT16_MAX));
  passages_64ths = std::lrint(64 * std::min(all, kMostPassages));
}

float HourMean::pace() const { return kPaces[pace_code]; }
float HourMean::minutes() const { return kMinutes[minutes_code]; }

void HourMean::add(float more_pace, float more_minutes, float kept) {
  if (more_minutes <= 0) return;
  const float all = minutes() * kept + more_minutes;
  pace_code = code_in(kPaces, std::lerp(pace(), more_pace, more_minutes / all));
  minutes_code = code_in(kMinutes, std::min(all, kMostMinutesInSlot / (1 - kKeptForWeek)));
}

DayParts Week::parts_for(const map::Map& map, Slot slot) {
  DayParts parts;
  for (const map::LocaleId locale : map.locales()) {
    for (const int step : {-2, 2}) parts.set(Hour::of(map, locale, slot).moved(step).slot_of_day / kSlotsInPart);
  }
  return parts;
}

bool Week::has_learned(const Source& source) const {
  return std::ranges::count(std::ranges::equal_range(sources_, source.slot, {}, &Source::slot), source) != 0;
}

bool Week::knows(const Source& source) const {
  return std::ranges::any_of(std::ranges::equal_range(sources_, source.slot, {}, &Source::slot),
                             [&](const Source& known) { return known.overlaps(source); });
}

bool Week::knows_any_of(const Week& other) const {
  return std::ranges::any_of(other.sources_, [this](const Source& source) { return knows(source); });
}

bool Week::lacks_road_of(const Week& other, size_t index) const {
  // A road whose ends a new map has moved keeps a little less than all of its passages.
  constexpr float kLeastShare = 0.9F;
  const auto passages = [index](const Week& week) { return week.roads.empty() ? 0 : week.roads[index].passages(); };
  return passages(*this) < kLeastShare * passages(other);
}

void Week::note(std::span<const Source> sources) {
  std::vector<Source> fresh;
  std::ranges::copy_if(sources, std::back_inserter(fresh), [this](const Source& one) { return !has_learned(one); });
  for (const Source& source : fresh) awaited.erase(source);
  std::ranges::stable_sort(fresh, {}, &Source::slot);
  const auto first =
      sources_.insert(sources_.end(), std::move_iterator{fresh.begin()}, std::move_iterator{fresh.end()});
  std::ranges::inplace_merge(sources_, first, {}, &Source::slot);
}

void Week::forget(Slot sources_of) {
  std::erase_if(sources_, [=](const Source& source) { return source.slot == sources_of; });
}

uint32_t Week::find_patch(uint32_t key) const {
  const auto found = patch_at_.find(key);
  return found == patch_at_.end() ? kNoPatch : found->second;
}

uint32_t Week::find_or_add(Patch patch) {
  const auto [at, is_new] = patch_at_.try_emplace(patch.key, patches_.size());
  if (is_new) patches_.push_back(patch);
  return at->second;
}

HourMean& Week::edit_mean(uint32_t flow, Hour hour) {
  std::vector<HourMean>& part = hours[hour.slot_of_day / kSlotsInPart];
  part.resize(patches_.size() * kMeansOfPatchInPart);
  return part[index_of(flow, hour)];
}

bool Week::learn(const map::Map& map, RegionId region, const Lesson& lesson) {
  if (knows(lesson.source)) return false;
  note({&lesson.source, 1});
  add_driving(map, region, lesson.roads,
              [&](map::LocaleId locale) { return Hour::of(map, locale, lesson.source.slot); });
  return true;
}

void Week::add_driving(const map::Map& map, RegionId region, std::span<const Lesson::Road> driven,
                       const std::function<Hour(map::LocaleId)>& hour_in) {
  const IdRange<SegmentId> segments = map.region(region).segments;
  roads.resize(segments.size());
  std::vector<Driven> flows;
  for (const Lesson::Road& road : driven) {
    const map::Segment& segment = map.segment(segments[road.index]);
    roads[road.index].add(road.going, std::min(road.passages, kMostPassagesInSlot));
    const uint32_t patch = find_or_add({Patch::key_of(map, segment), map.locale_of(segment.tail)});
    flows.resize(patches_.size() * Patch::kFlows);
    Driven& flow = flows[patch * Patch::kFlows + Patch::flow_of(map, segment)];
    const float passages = std::min(road.passages, kMostPassagesInSlot);
    flow.seconds += passages * (road.going.pace * free_flow_s(segment) + road.going.wait_s);
    flow.free_flow_s += passages * free_flow_s(segment);
  }
  for (uint32_t flow = 0; flow < flows.size(); ++flow) {
    const float minutes = flows[flow].free_flow_s / 60;
    if (minutes == 0) continue;
    const Hour hour = hour_in(patches_[flow / Patch::kFlows].locale);
    edit_mean(flow, hour)
        .add(flows[flow].seconds / flows[flow].free_flow_s, minutes / (1 + minutes / kMostMinutesInSlot), kKeptForWeek);
  }
}

void Week::fade_for(const map::Map& map, RegionId region, const Lesson& lesson) {
  std::set<uint32_t> flows;
  for (const Lesson::Road& road : lesson.roads) {
    const map::Segment& segment = map.segment(map.region(region).segments[road.index]);
    if (const uint32_t patch = find_patch(Patch::key_of(map, segment)); patch != kNoPatch)
      flows.insert(patch * Patch::kFlows + Patch::flow_of(map, segment));
  }
  for (const uint32_t flow : flows) {
    HourMean& mean = edit_mean(flow, Hour::of(map, patches_[flow / Patch::kFlows].locale, lesson.source.slot));
    const HourMean before = std::exchange(mean, {});
    mean.add(before.pace(), kKeptForWeek * before.minutes());
  }
}

bool Week::add(const Week& other) {
  if (knows_any_of(other)) return false;
  note(other.sources_);
  roads.resize(std::max(roads.size(), other.roads.size()));
  for (size_t index = 0; index < other.roads.size(); ++index)
    roads[index].add(other.roads[index].going(), other.roads[index].passages());
  for (uint32_t patch = 0; patch < other.patches_.size(); ++patch)
    add_hours(find_or_add(other.patches_[patch]), other, patch);
  return true;
}

void Week::merge_hours(uint32_t patch, const Week& other, uint32_t other_patch, const auto& merge) {
  for (size_t part = 0; part < kDayParts; ++part) {
    if (other.hours[part].size() <= other_patch * kMeansOfPatchInPart) continue;
    hours[part].resize(patches_.size() * kMeansOfPatchInPart);
    for (size_t at = 0; at < kMeansOfPatchInPart; ++at) {
      const HourMean more = other.hours[part][other_patch * kMeansOfPatchInPart + at];
      if (more.minutes_code != 0) merge(hours[part][patch * kMeansOfPatchInPart + at], more);
    }
  }
}

void Week::add_hours(uint32_t patch, const Week& other, uint32_t other_patch) {
  merge_hours(patch, other, other_patch, [](HourMean& own, HourMean more) { own.add(more.pace(), more.minutes()); });
}

void Week::take(const Week& other, Taking taking) {
  rest_on(other.half_hours());
  roads.resize(std::max(roads.size(), other.roads.size()));
  for (size_t index = 0; index < other.roads.size(); ++index) {
    const RoadMean more = other.roads[index];
    if (taking == Taking::kAll && more.passages_64ths != 0) roads[index] = {};
    roads[index].add(more.going(), more.passages() - roads[index].passages());
  }
  for (uint32_t patch = 0; patch < other.patches_.size(); ++patch) {
    const uint32_t own_patch = find_or_add(other.patches_[patch]);
    for (uint32_t flow = 0; taking == Taking::kAll && flow < Patch::kFlows; ++flow) {
      const auto has_hours = [&](const auto& part) {
        return std::ranges::any_of(means_of(part, patch * Patch::kFlows + flow),
                                   [](HourMean mean) { return mean.minutes_code != 0; });
      };
      if (std::ranges::none_of(other.hours, has_hours)) continue;
      for (auto& part : hours) std::ranges::fill(means_of(part, own_patch * Patch::kFlows + flow), HourMean{});
    }
    merge_hours(own_patch, other, patch,
                [](HourMean& own, HourMean more) { own.add(more.pace(), more.minutes() - own.minutes()); });
  }
}

}  // namespace kestrel::history
