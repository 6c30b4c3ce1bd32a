#include "cli/week_importer.h"

#include <map>
#include <ranges>
#include <thread>

#include "cli/any_node.h"
#include "cluster/methods.h"
#include "history/fit.h"
#include "ingest/history/history_desk.h"
#include "ingest/history/week_loan.h"
#include "ingest/history/week_offer.h"
#include "snapshot/format.h"
#include "snapshot/methods.h"

namespace kestrel::cli {
namespace {

namespace pb = snapshot::pb;
using Depth = ingest::WeekTables::Depth;

constexpr Duration kImportCallTimeout = 20s;
constexpr Duration kOfferAgainAfter = 30s;
constexpr Duration kPause = 250ms;

Error not_yet_used(Error cause) {
  cause.message = fmt::format("the history is stored, but answers may not use it yet: {}", cause.message);
  return cause;
}

Result<std::vector<std::string>> labels_in(const cluster::pb::Status& status) {
  Result<std::vector<std::string>> labels = error(Code::kUnavailable, "no ingest node is live");
  for (const cluster::pb::NodeStatus& one : status.nodes()) {
    if (!one.alive() || one.node().role() != cluster::pb::INGEST) continue;
    if (!labels) labels.emplace();
    std::ranges::copy(one.report().vehicle_labels(), std::back_inserter(*labels));
  }
  return labels;
}

// The owner folds a table with all that it knows, which is better. This only bounds what it is sent.
void shrink_for_offer(const map::Map& map, RegionId region, ingest::WeekTable& files) {
  const size_t most = 2 * history::most_timed_sums(map.region(region).segments.size());
  if (files.sums.roads.size() <= 2 * most) return;
  history::fold(map, region, history::fit_week(map, region, files.sums, files.about.weeks()), most, files.sums);
}

std::string_view cure_for(const pb::Week& week) {
  if (week.unreadable()) return "cannot be read; import its files again";
  if (!week.has_damage()) return "waits for the cars'";
  if (!week.damage().lacks_files()) return "waits for a day of live probes";
  return "does not yet have the files that it had";
}

}  // namespace

auto WeekImporter::insist(const auto& attempt) const {
  const Instant deadline = BootClock::now() + patience_;
  for (size_t tries = 1;; ++tries) {
    auto outcome = attempt(urls_[(tries - 1) % urls_.size()]);
    const bool is_late = tries >= urls_.size() && BootClock::now() > deadline;
    if (outcome || !is_transient(outcome.error().code) || is_late) return value_or_fail(std::move(outcome));
    std::this_thread::sleep_for(kPause);
  }
}

WeekImporter::WeekImporter(const ClusterOptions& cluster, const std::vector<std::filesystem::path>& map_files,
                           Duration patience)
    : urls_(cluster.urls), patience_(std::min<Duration>(patience, 3s)), caller_("history", cluster.for_one_cluster()) {
  const pb::Manifest manifest = insist([this](const std::string& url) { return newest(url); });
  patience_ = patience;
  map_ = value_or_fail(ClusterMaps{map_files, cluster}.open(manifest.map()));
}

std::vector<std::string> WeekImporter::vehicle_labels() const {
  return insist([this](const std::string& url) {
    return call_any(caller_, url, cluster::kStatus, {}, kImportCallTimeout).and_then(labels_in);
  });
}

WeekImporter::HalfHours WeekImporter::add(RegionId region, std::span<const history::Source> sources,
                                          const std::set<history::Slot>& driven, const Learner& learn) const {
  const pb::Week stored = insist([&](const std::string& url) { return stored_week(url, region); });
  if (driven.empty() && !stored.has_damage()) return {};
  const ingest::WeekTables week = tables_of(region, Depth::kSources);
  HalfHours half_hours;
  std::vector<history::Source> repeated;
  std::vector<history::Source> fresh;
  for (const history::Source& source : sources) {
    if (!driven.contains(source.slot)) continue;
    if (week.has_learned(source)) repeated.push_back(source);
    if (week.knows(source)) {
      half_hours.known.insert(source.slot);
    } else {
      fresh.push_back(source);
    }
  }
  if (!repeated.empty()) {
    ingest::WeekTable files = learn(repeated);
    if (!files.sums.empty() && !tables_of(region, Depth::kSums).lacking(files).empty()) {
      for (const history::Source& source : files.sources) half_hours.learned.insert(source.slot);
      hand_over(region, stored, std::move(files), true);
    }
  }
  ingest::WeekTable files = fresh.empty() ? ingest::WeekTable{} : learn(fresh);
  for (const history::Source& source : files.sources) half_hours.learned.insert(source.slot);
  // A region that was cut from a larger one also awaits sources that have none of its roads.
  for (const history::Source& source : sources) {
    if (week.awaits(source)) files.sources.insert(source);
  }
  if (!files.sources.empty()) hand_over(region, stored, std::move(files), false);
  return half_hours;
}

std::map<RegionId, pb::Week> WeekImporter::damaged_weeks() const {
  const pb::Manifest manifest = insist([this](const std::string& url) { return newest(url); });
  std::map<RegionId, pb::Week> weeks;
  for (uint32_t region = 0; const pb::Seal& seal : manifest.seals()) {
    if (snapshot::is_damaged(seal.week())) weeks[RegionId{region}] = seal.week();
    ++region;
  }
  return weeks;
}

std::vector<std::string> WeekImporter::damage() const {
  std::vector<std::string> reasons;
  for (const auto& [region, week] : damaged_weeks())
    reasons.push_back(fmt::format("Region {}'s damaged week {}", region, cure_for(week)));
  return reasons;
}

size_t WeekImporter::reset_damaged() const {
  const std::map<RegionId, pb::Week> damaged = damaged_weeks();
  for (const auto& [region, week] : damaged) {
    // A week whose damage came only with what it borrowed needs no reset, as it borrows again from a repaired lender.
    if (!week.has_damage() && !week.unreadable()) continue;
    const auto is_taken = [&](const pb::Week& now) -> Result<bool> {
      if (!now.has_damage() && !now.unreadable()) return now.losses() >= week.losses();
      if (now.losses() <= week.losses()) return false;
      return error(Code::kFailedPrecondition, "region {} has had another loss; try again", region);
    };
    insist([&](const std::string& url) { return offer(url, region, ingest::offer_to_reset(week), {}, is_taken); });
  }
  return damaged.size();
}

void WeekImporter::hand_over(RegionId region, const pb::Week& known, ingest::WeekTable files, bool is_repeat) const {
  shrink_for_offer(map_, region, files);
  const ingest::WeekTable listed{.sources = files.sources};
  snapshot::Blobs blobs;
  const pb::Week offered = ingest::offer_of(std::move(files), is_repeat, known, blobs);
  insist([&](const std::string& url) {
    return offer(url, region, offered, blobs, [&](const pb::Week& now) -> Result<bool> {
      if (now.losses() != known.losses())
        return error(Code::kFailedPrecondition, "region {}'s week was meanwhile damaged or reset; import again",
                     region);
      if (is_repeat) return ingest::has_taken(now, offered);
      const Result<ingest::WeekTables> week = load(url, region, now, Depth::kSources);
      if (!week) return error_of(week);
      if (!week->knows_any_of(listed)) return false;
      if (std::ranges::all_of(listed.sources, [&](const history::Source& one) { return week->has_learned(one); }))
        return true;
      return error(Code::kFailedPrecondition, "region {} has meanwhile learned some of these half hours; import again",
                   region);
    });
  });
}

void WeekImporter::await_service() const {
  for (const RegionId region : map_.regions()) {
    if (traffic::borrows_from_cars(map_.profile_of(region)))
      insist([&](const std::string& url) { return check_has_borrowed(url, region).map_error(not_yet_used); });
  }
  v1::MatrixRequest request;
  request.set_profile(std::string{name_of(map_.profiles().front())});
  request.add_sources();
  request.add_targets();
  request.set_min_snapshot(insist([this](const std::string& url) { return newest(url).map_error(not_yet_used); }).id());
  insist([&](const std::string& url) {
    return call_any(caller_, url, client::kMatrix, request, std::clamp<Duration>(patience_, 1s, kImportCallTimeout))
        .map_error(not_yet_used);
  });
}

Result<> WeekImporter::check_has_borrowed(const std::string& url, RegionId region) const {
  const Result<pb::Manifest> manifest = newest(url);
  if (!manifest) return error_of(manifest);
  if (const Result<> takes = ingest::check_takes_history(*manifest, map_.id()); !takes) return takes;
  ingest::WeekLoan loan;
  for (const RegionId lender : traffic::lenders_of(map_, region))
    loan.add(lender, manifest->seals(static_cast<int>(lender.value)));
  const pb::Week& week = manifest->seals(static_cast<int>(region.value)).week();
  if (week.unreadable() || !loan.is_due(week)) return {};
  return error(Code::kUnavailable, "region {} has yet to take on the cars' week", region);
}

Result<pb::Manifest> WeekImporter::newest(const std::string& url) const {
  return call_any(caller_, url, snapshot::kGetSnapshot, {}, kImportCallTimeout).map([](pb::SnapshotReply reply) {
    return std::move(*reply.mutable_manifest());
  });
}

Result<pb::Week> WeekImporter::stored_week(const std::string& url, RegionId region) const {
  const Result<pb::Manifest> manifest = newest(url);
  if (!manifest) return error_of(manifest);
  if (const Result<> takes = ingest::check_takes_history(*manifest, map_.id()); !takes) return error_of(takes);
  return manifest->seals(static_cast<int>(region.value)).week();
}

snapshot::BlobSource WeekImporter::blobs_at(const std::string& url) const {
  return [this, url](store::BlobHash hash) -> Result<store::Bytes> {
    pb::GetBlobRequest request;
    request.set_hash(hash);
    return call_any(caller_, url, snapshot::kGetBlob, request, kImportCallTimeout)
        .map([](const pb::GetBlobReply& reply) { return std::make_shared<const std::string>(reply.blob()); });
  };
}

Result<ingest::WeekTables> WeekImporter::load(const std::string& url, RegionId region, const pb::Week& stored,
                                              Depth depth) const {
  return ingest::WeekTables::load(map_, region, stored.unreadable() ? pb::Week{} : stored, blobs_at(url), depth);
}

ingest::WeekTables WeekImporter::tables_of(RegionId region, Depth depth) const {
  return insist([&](const std::string& url) {
    return stored_week(url, region).and_then([&](const pb::Week& stored) { return load(url, region, stored, depth); });
  });
}

Result<> WeekImporter::offer(const std::string& url, RegionId region, const pb::Week& week,
                             const snapshot::Blobs& blobs,
                             const std::function<Result<bool>(const pb::Week&)>& is_taken) const {
  for (const auto& [hash, blob] : blobs) {
    pb::PutWeekBlobRequest request;
    request.set_blob(*blob);
    const Result<pb::Empty> stored = call_any(caller_, url, snapshot::kPutWeekBlob, request, kImportCallTimeout);
    if (!stored) return error_of(stored);
  }
  pb::WeekOffer offer;
  offer.set_map(map_.id());
  offer.set_region(region.value);
  *offer.mutable_week() = week;
  if (const Result<pb::Empty> made = call_any(caller_, url, snapshot::kOfferWeek, offer, kImportCallTimeout); !made)
    return error_of(made);
  for (const Instant until = BootClock::now() + kOfferAgainAfter; BootClock::now() < until;) {
    std::this_thread::sleep_for(kPause);
    const Result<bool> taken = stored_week(url, region).and_then(is_taken);
    if (!taken) return error_of(taken);
    if (*taken) return {};
  }
  return error(Code::kUnavailable, "no snapshot has region {}'s history yet; see `kestrel status`, and import again",
               region);
}

}  // namespace kestrel::cli
