#include "ingest/owner/stored_estimate.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "ingest/owner/evidence.pb.h"
#include "snapshot/format.h"
#include "traffic/arithmetic.h"
#include "traffic/carry_over.h"

namespace kestrel::ingest {
namespace {

using traffic::Spell;

constexpr std::string_view kMagic = "KEV2";
constexpr float kHundredths = 100;
enum SpellFlag : uint32_t { kDroveIn = 1, kGotAway = 2 };

void encode(const Spell& spell, pb::Spells& out) {
  out.add_driver(spell.driver);
  out.add_since(-spell.since);
  out.add_heard(-spell.heard);
  out.add_spent_s(std::lround(spell.spent_s));
  out.add_gained_m(static_cast<int32_t>(std::lround(spell.gained_m)));
  out.add_creeping(std::lround(spell.creeping * kHundredths));
  out.add_moved_up(std::lround(spell.moved_up * kHundredths));
  out.add_flags(spell.drove_in * kDroveIn | spell.got_away * kGotAway);
  out.add_overtakers(spell.overtakers);
  out.add_overtaker(spell.overtaker);
  out.add_overtaken(-spell.overtaken);
  out.add_lead(spell.lead);
  out.add_mark_count(spell.marks.size());
  for (const Spell::Mark& mark : spell.marks) {
    out.add_mark_index(mark.index);
    out.add_mark_from(mark.from);
    out.add_mark_to(mark.to);
    out.add_mark_since(-mark.since);
    out.add_mark_until(-mark.until);
  }
}

bool is_whole(const pb::Spells& in, size_t segments) {
  const auto all_have = [](int64_t size, const auto&... columns) { return ((columns.size() == size) && ...); };
  return all_have(in.driver_size(), in.since(), in.heard(), in.spent_s(), in.gained_m(), in.creeping(), in.moved_up(),
                  in.overtakers(), in.overtaker(), in.overtaken(), in.lead(), in.flags(), in.mark_count()) &&
         all_have(std::accumulate(in.mark_count().begin(), in.mark_count().end(), int64_t{0}), in.mark_index(),
                  in.mark_from(), in.mark_to(), in.mark_since(), in.mark_until()) &&
         std::ranges::all_of(in.mark_index(), [&](uint32_t index) { return index < segments; });
}

std::vector<Spell> decode(const pb::Spells& in) {
  std::vector<Spell> spells;
  for (int i = 0, mark = 0; i < in.driver_size(); ++i) {
    spells.push_back({.driver = in.driver(i),
                      .since = -in.since(i),
                      .heard = -in.heard(i),
                      .spent_s = static_cast<float>(in.spent_s(i)),
                      .gained_m = static_cast<float>(in.gained_m(i)),
                      .creeping = static_cast<float>(in.creeping(i)) / kHundredths,
                      .moved_up = static_cast<float>(in.moved_up(i)) / kHundredths,
                      .overtakers = static_cast<uint16_t>(in.overtakers(i)),
                      .overtaker = static_cast<uint16_t>(in.overtaker(i)),
                      .overtaken = -in.overtaken(i),
                      .lead = static_cast<uint8_t>(in.lead(i)),
                      .drove_in = (in.flags(i) & kDroveIn) != 0,
                      .got_away = (in.flags(i) & kGotAway) != 0});
    for (; spells.back().marks.size() < in.mark_count(i); ++mark) {
      spells.back().marks.push_back({in.mark_index(mark), static_cast<uint16_t>(in.mark_from(mark)),
                                     static_cast<uint16_t>(in.mark_to(mark)), -in.mark_since(mark),
                                     -in.mark_until(mark)});
    }
  }
  return spells;
}

void encode(std::span<const traffic::LastingPace> all, pb::LastingPaces& out) {
  traffic::LastingPace last;
  for (const traffic::LastingPace& one : all) {
    out.add_row_steps(one.row - last.row);
    out.add_column_steps(one.column - last.column);
    out.add_group(one.group);
    out.add_pace(std::lround(one.pace * kHundredths));
    out.add_weight(std::lround(one.weight * kHundredths));
    last = one;
  }
}

std::vector<traffic::LastingPace> decode(const pb::LastingPaces& in) {
  const int count =
      std::min({in.row_steps_size(), in.column_steps_size(), in.group_size(), in.pace_size(), in.weight_size()});
  std::vector<traffic::LastingPace> all;
  traffic::LastingPace last;
  for (int i = 0; i < count; ++i) {
    last = {last.row + in.row_steps(i), last.column + in.column_steps(i), in.group(i),
            static_cast<float>(in.pace(i)) / kHundredths, static_cast<float>(in.weight(i)) / kHundredths};
    all.push_back(last);
  }
  return all;
}

// The first format says where the jams are, but not who is in them. Each is taken for two cars that have just left it.
std::vector<Spell> spells_for_jams(const traffic::Estimate& estimate) {
  constexpr int32_t kLastedS = 600;
  std::vector<Spell> spells;
  for (uint32_t index = 0; index < estimate.evidence.size(); ++index) {
    if (estimate.evidence[index] != traffic::kJamEvidence) continue;
    for (const uint32_t driver : {2 * index, 2 * index + 1}) {
      spells.push_back({.driver = driver,
                        .since = -kLastedS,
                        .spent_s = kLastedS,
                        .gained_m = kLastedS * traffic::metres_per_second(estimate.speeds[index]),
                        .creeping = 1,
                        .drove_in = true,
                        .got_away = true,
                        .marks = {{.index = index, .to = map::Position::kEnd}}});
    }
  }
  return spells;
}

Result<traffic::Estimate> decode(const map::Map& map, const StoredEstimate& stored) {
  Result<snapshot::RegionSpeeds> speeds = snapshot::decode_speeds(map, stored.region, stored.speeds);
  if (!speeds) return error_of(speeds);
  const bool is_first_format = !stored.evidence.starts_with(kMagic);
  pb::Evidence held;
  if (is_first_format) {
    held.set_segments(stored.evidence);
  } else if (!held.ParseFromString(stored.evidence.substr(kMagic.size())) ||
             !is_whole(held.spells(), speeds->speeds.size())) {
    return error(Code::kDataLoss, "a {} blob is damaged", kMagic);
  }
  Result<std::vector<uint8_t>> evidence = snapshot::decode_evidence(map, stored.region, held.segments());
  if (!evidence) return error_of(evidence);
  traffic::Estimate estimate{std::move(speeds->speeds), std::move(*evidence), decode(held.spells()),
                             std::move(speeds->waits), decode(held.lasting())};
  if (is_first_format) estimate.spells = spells_for_jams(estimate);
  return estimate;
}

}  // namespace

std::string encode_evidence(const traffic::Estimate& estimate) {
  pb::Evidence evidence;
  evidence.set_segments(snapshot::encode_evidence(estimate.evidence));
  for (const Spell& spell : estimate.spells) encode(spell, *evidence.mutable_spells());
  encode(estimate.lasting, *evidence.mutable_lasting());
  return std::string{kMagic} + evidence.SerializeAsString();
}

std::vector<EstimateSource> sources_for(const snapshot::pb::SealRequest& request) {
  const auto& inherited = request.inheritance().sources();
  if (snapshot::is_blank(request.previous())) return {inherited.begin(), inherited.end()};
  EstimateSource own;
  own.set_region(request.region());
  own.set_speeds(request.previous().speeds());
  own.set_evidence(request.previous().evidence());
  return {own};
}

net::Task<Result<std::vector<StoredEstimate>>> fetch_estimates(store::StoreClient& store,
                                                               std::vector<EstimateSource> sources) {
  std::vector<StoredEstimate> all;
  for (const EstimateSource& source : sources) {
    Result<std::string> evidence = co_await store.get_blob(source.evidence());
    if (!evidence) co_return error_of(evidence);
    Result<std::string> speeds = co_await store.get_blob(source.speeds());
    if (!speeds) co_return error_of(speeds);
    all.push_back({RegionId{source.region()}, std::move(*speeds), std::move(*evidence)});
  }
  co_return all;
}

Result<traffic::Estimate> estimate_from(const map::Map& from, const std::vector<StoredEstimate>& stored,
                                        const map::Map& to, RegionId region) {
  if (from.id() == to.id()) return decode(from, stored.front());
  traffic::CarryOver carry{from, to, region};
  for (const StoredEstimate& source : stored) {
    const Result<traffic::Estimate> estimate = decode(from, source);
    if (!estimate) return estimate;
    carry.add(source.region, *estimate);
  }
  return carry.estimate();
}

}  // namespace kestrel::ingest
