#include "history/table.h"

#include <tbb/parallel_sort.h>

#include <map>

namespace kestrel::history {
namespace {

constexpr float kMostPassagesInSlot = 2;
// What a road keeps however long it goes unheard.
constexpr float kLastingPassages = 8;

constexpr auto kByKey = [](const auto& one, const auto& other) { return one.key() < other.key(); };

template <typename Sum>
void join_equals(std::vector<Sum>& sums) {
  size_t kept = 0;
  for (const Sum& sum : sums) {
    if (kept != 0 && sums[kept - 1].key() == sum.key()) {
      sums[kept - 1].add(sum);
    } else {
      sums[kept++] = sum;
    }
  }
  sums.resize(kept);
}

template <typename Sum>
void settle_sums(std::vector<Sum>& sums) {
  if (!std::ranges::is_sorted(sums, kByKey)) tbb::parallel_sort(sums.begin(), sums.end(), kByKey);
  join_equals(sums);
}

template <typename Sum>
void add_sums(std::vector<Sum> more, std::vector<Sum>& sums) {
  if (sums.size() < more.size()) std::swap(sums, more);
  if (more.empty()) return;
  std::vector<Sum> all;
  all.reserve(sums.size() + more.size());
  std::ranges::merge(sums, more, std::back_inserter(all), kByKey);
  join_equals(all);
  sums = std::move(all);
}

float share_lacking(float had, float wanted, float enough) { return had > enough * wanted ? 0 : 1 - had / wanted; }

std::map<Flow, float> weights_of(std::span<const FlowSum> sums) {
  std::map<Flow, float> weights;
  for (const FlowSum& sum : sums) weights.try_emplace(weights.end(), sum.flow)->second += sum.expected_s;
  return weights;
}

std::vector<FlowSum> flows_lacking(std::span<const FlowSum> wanted, std::span<const FlowSum> had, float enough) {
  std::map<Flow, float> shares = weights_of(wanted);
  std::map<Flow, float> weights_had = weights_of(had);
  for (auto& [flow, weight] : shares) weight = share_lacking(weights_had[flow], weight, enough);
  std::vector<FlowSum> lacking;
  auto share = shares.begin();
  for (const FlowSum& sum : wanted) {
    if (share->first != sum.flow) ++share;
    if (share->second > 0) lacking.push_back(sum.scaled(share->second));
  }
  return lacking;
}

}  // namespace

RoadSum RoadSum::of(const map::Segment& segment, const Lesson::Road& driven, uint16_t hour) {
  return {.road = driven.index,
          .hour = hour,
          .is_lone = static_cast<uint8_t>(driven.is_lone),
          .passages = driven.passages,
          .moving_s = driven.passages * driven.going.pace * free_flow_s(segment),
          .waiting_s = driven.passages * driven.going.wait_s};
}

void RoadSum::add(const RoadSum& more) {
  passages += more.passages;
  moving_s += more.moving_s;
  waiting_s += more.waiting_s;
}

RoadSum RoadSum::scaled(float share) const {
  return {road, hour, is_lone, is_apart, passages * share, moving_s * share, waiting_s * share};
}

void FlowSum::add(const FlowSum& more) {
  expected_s += more.expected_s;
  seconds += more.seconds;
}

float passages_in(std::span<const RoadSum> sums) {
  float passages = 0;
  for (const RoadSum& sum : sums) passages += sum.passages;
  return passages;
}

Table Table::of(const map::Map& map, RegionId region, const Lesson& lesson) {
  std::vector<uint16_t> hours;
  for (const map::LocaleId locale : map.locales()) hours.push_back(Hour::of(map, locale, lesson.source.slot).number());
  Table table;
  table.roads.reserve(lesson.roads.size());
  for (Lesson::Road driven : lesson.roads) {
    if (driven.passages <= 0) continue;
    const map::Segment& segment = map.segment(map.region(region).segments[driven.index]);
    driven.passages = std::min(driven.passages, kMostPassagesInSlot);
    table.roads.push_back(RoadSum::of(segment, driven, hours[map.locale_of(segment.tail).value]));
  }
  table.settle();
  return table;
}

void Table::settle() {
  settle_sums(roads);
  settle_sums(flows);
  settle_sums(prior);
}

void Table::add(Table more) {
  add_sums(std::move(more.roads), roads);
  add_sums(std::move(more.flows), flows);
  add_sums(std::move(more.prior), prior);
}

void Table::scale_roads(const Share& share) {
  size_t kept = 0;
  for_each_road(roads, [&](std::span<const RoadSum> sums) {
    const float own = share(sums.front().road, passages_in(sums));
    if (own <= 0) return;
    for (const RoadSum& sum : sums) roads[kept++] = sum.scaled(own);
  });
  roads.resize(kept);
}

void Table::fade_flows(float share) {
  for (std::vector<FlowSum>* sums : {&flows, &prior}) {
    for (FlowSum& sum : *sums) sum = sum.scaled(std::clamp(kKnownPriorS / sum.expected_s, share, 1.F));
  }
}

void Table::fade(float share) {
  if (share >= 1) return;
  scale_roads([share](uint32_t, float passages) { return std::clamp(kLastingPassages / passages, share, 1.F); });
  fade_flows(share);
}

std::vector<float> Table::passages(size_t segments) const {
  std::vector<float> all(segments);
  for (const RoadSum& sum : roads) all[sum.road] += sum.passages;
  return all;
}

Table Table::shortfall_of(const Table& other, size_t segments, float enough) const {
  Table lacking{roads, flows_lacking(flows, other.flows, enough), flows_lacking(prior, other.prior, enough)};
  lacking.scale_roads([had = other.passages(segments), enough](uint32_t road, float wanted) {
    return share_lacking(had[road], wanted, enough);
  });
  return lacking;
}

void TableBuilder::add(const Table& more) {
  recent_.roads.insert(recent_.roads.end(), more.roads.begin(), more.roads.end());
  recent_.flows.insert(recent_.flows.end(), more.flows.begin(), more.flows.end());
  recent_.prior.insert(recent_.prior.end(), more.prior.begin(), more.prior.end());
  if (recent_.roads.size() < settled_.roads.size()) return;
  recent_.settle();
  settled_.add(std::exchange(recent_, {}));
}

Table TableBuilder::finish() && {
  recent_.settle();
  settled_.add(std::move(recent_));
  return std::move(settled_);
}

}  // namespace kestrel::history
