#include "ingest/history/week_rescue.h"

#include <spdlog/spdlog.h>

#include "ingest/history/week_heir.h"
#include "ingest/history/week_offer.h"
#include "map/identity/same_road.h"
#include "snapshot/format.h"
#include "snapshot/map_history.h"
#include "snapshot/week/week_damage.h"

namespace kestrel::ingest {
namespace {

namespace pb = snapshot::pb;

// Owners of earlier releases would take a rescued table for an imported file.
constexpr FeatureLevel kWeekRescueLevel = 4;
constexpr Duration kWeekCheckPeriod = 500ms;
constexpr Duration kTakenWithin = 30s;
constexpr Duration kSwitchAwaitedFor = 1min;

struct PreparedOffer {
  pb::Week week;
  snapshot::Blobs blobs;
};

const pb::Week& week_of(const pb::Manifest& manifest, RegionId region) {
  return manifest.seals(static_cast<int>(region.value)).week();
}

bool has_week(const pb::Seal& seal) { return !seal.week().unreadable() && !snapshot::blobs_of(seal.week()).empty(); }

// The request's inheritance has the lost weeks that lie in the region.
Result<WeekTables> load_lost(const pb::SealRequest& request, const map::Library& maps, const map::Map& map,
                             RegionId region, const snapshot::BlobSource& blobs) {
  if (request.inheritance().map() != map.id()) return inherit_tables(request, maps, map, region, blobs);
  return WeekTables::load(map, region, request.inheritance().sources(0).week(), blobs);
}

}  // namespace

bool WeekRescue::is_possible() const { return snapshot::level_of(bulletin_.newest()->manifest) >= kWeekRescueLevel; }

net::Task<Result<>> WeekRescue::rescue(pb::Manifest left_behind) {
  if (std::ranges::none_of(left_behind.seals(), has_week)) co_return Result<>{};
  // A switch that was lost too has been ordered again. Only its map has all the roads of these weeks.
  for (const Instant until = scope_.now() + kSwitchAwaitedFor;
       scope_.now() < until && snapshot::next_map(bulletin_.newest()->manifest) == left_behind.map();)
    co_await scope_.sleep(kWeekCheckPeriod);

  const snapshot::SnapshotPtr present = bulletin_.newest();
  std::vector<pb::WeekOffer> offers;
  for (const RegionId region : present->freshness.ids()) {
    Result<pb::Week> week = co_await prepare_offer(left_behind, present->manifest, region);
    if (!week) co_return error_of(week);
    if (week->tables().empty()) continue;
    spdlog::warn("adding to region {}'s week again what the newest snapshots lack", region);
    pb::WeekOffer& offer = offers.emplace_back();
    offer.set_map(present->manifest.map());
    offer.set_region(region.value);
    *offer.mutable_week() = std::move(*week);
    const Result<> given = co_await desk_.give(offer);
    if (!given) co_return given;
  }

  const auto is_taken = [this](const pb::WeekOffer& offer) {
    const snapshot::SnapshotPtr newest = bulletin_.newest();
    return newest->manifest.map() == offer.map() &&
           has_taken(week_of(newest->manifest, RegionId{offer.region()}), offer.week());
  };
  for (const Instant until = scope_.now() + kTakenWithin; !std::ranges::all_of(offers, is_taken);) {
    if (scope_.now() > until) co_return error(Code::kUnavailable, "no snapshot has the rescued weeks yet");
    co_await scope_.sleep(kWeekCheckPeriod);
  }
  co_return Result<>{};
}

net::Task<Result<pb::Week>> WeekRescue::prepare_offer(const pb::Manifest& left_behind, const pb::Manifest& present,
                                                      RegionId region) {
  const Result<map::Map> from = maps_.find(left_behind.map());
  const Result<map::Map> to = maps_.find(present.map());
  if (!from || !to) co_return error_of(from ? to : from);
  pb::Week known = week_of(present, region).unreadable() ? pb::Week{} : week_of(present, region);

  PreparedOffer offer;
  pb::SealRequest request;
  request.set_unix_ms(scope_.loop().unix_ms());
  request.mutable_inheritance()->set_map(from->id());
  const std::vector<RegionId> sources =
      from->id() == to->id() ? std::vector{region} : map::regions_overlapping(*from, *to, region);
  for (const RegionId source : sources) {
    const pb::Seal& seal = left_behind.seals(static_cast<int>(source.value));
    if (!has_week(seal) || snapshot::blobs_of(seal.week()) == snapshot::blobs_of(known)) continue;
    pb::Inheritance::Source& lost = *request.mutable_inheritance()->add_sources();
    lost.set_region(source.value);
    *lost.mutable_week() = seal.week();
    const Result<> fetched = co_await fetch(*lost.mutable_week(), offer.blobs);
    if (!fetched) co_return error_of(fetched);
  }
  if (request.inheritance().sources().empty()) co_return pb::Week{};
  const Result<> fetched = co_await fetch(known, offer.blobs);
  if (!fetched) co_return error_of(fetched);
  known.set_losses(week_of(present, region).losses());

  auto compare = [&maps = maps_, map = *to, region, request, known, offer]() mutable -> Result<PreparedOffer> {
    const snapshot::BlobSource blobs = snapshot::source_of(offer.blobs);
    Result<WeekTables> lost = load_lost(request, maps, map, region, blobs);
    const Result<WeekTables> week = WeekTables::load(map, region, known, blobs, WeekTables::Depth::kSources);
    if (!lost || !week) return error_of(lost ? week : lost);
    std::erase_if(lost->tables, [&](const WeekTable& table) { return !week->misses(table); });
    offer.week = offer_to_regain(std::move(lost->tables), known, offer.blobs);
    return std::move(offer);
  };
  const auto comparing = workers_.run(scope_.loop(), std::move(compare), Workers::Pace::kStarting);
  const Result<PreparedOffer> prepared = co_await comparing;
  if (!prepared) co_return error_of(prepared);
  if (!prepared->week.tables().empty() && snapshot::level_of(present) < kWeekRescueLevel)
    co_return error(Code::kUnavailable, "a lost week comes back only once the cluster's upgrade is finished");
  const std::vector<store::BlobHash> hashes = snapshot::blobs_of(prepared->week);
  for (const store::BlobHash hash : hashes) {
    const Result<store::BlobHash> stored = co_await store_.put_blob(*prepared->blobs.at(hash));
    if (!stored) co_return error_of(stored);
  }
  co_return prepared->week;
}

net::Task<Result<>> WeekRescue::fetch(pb::Week& week, snapshot::Blobs& blobs) {
  week.clear_fit();
  const std::vector<store::BlobHash> hashes = snapshot::blobs_of(week);
  std::vector<store::BlobHash> lost;
  for (const store::BlobHash hash : hashes) {
    if (blobs.contains(hash)) continue;
    Result<std::string> blob = co_await store_.get_blob(hash);
    if (blob) {
      blobs[hash] = std::make_shared<const std::string>(std::move(*blob));
      continue;
    }
    const bool is_lost = co_await store_.is_blob_lost(hash);
    if (!is_lost) co_return error_of(blob);
    lost.push_back(hash);
  }
  if (snapshot::cut_out(lost, week)) spdlog::error("part of a week is lost from every ingest node");
  co_return Result<>{};
}

}  // namespace kestrel::ingest
