#include "cli/week_importer.h"

#include <map>
#include <ranges>
#include <thread>

#include "base/hash.h"
#include "cli/any_node.h"
#include "cluster/methods.h"
#include "ingest/history/history_desk.h"
#include "ingest/history/week_loan.h"
#include "snapshot/format.h"
#include "snapshot/methods.h"
#include "snapshot/week/week_damage.h"

namespace kestrel::cli {
namespace {

namespace pb = snapshot::pb;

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

// Stands for those sources after one switch of maps.
history::Source stand_in_for(std::span<const history::Source> sources, history::Slot kind, uint64_t map_term) {
  uint64_t hash = map_term;
  for (const history::Source& source : sources) {
    for (const uint32_t mark : source.marks) hash = mix64(hash + mark);
  }
  return {kind, {static_cast<uint32_t>(hash)}};
}

std::string_view cure_for(const pb::Week& week) {
  if (week.unreadable()) return "cannot be read; import its files again";
  if (!week.has_damage()) return "waits for the cars'";
  if (!week.damage().lacks_files()) return "waits for a day of live probes";
  if (week.damage().has_gaps() && !snapshot::import_begins_anew(week))
    return "has a day or more of live probes, which no import drops";
  return "does not yet have just the files that it had";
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
  map_term_ = hash64(manifest.map()) + manifest.maps().switched_at();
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
  if (stored.has_damage()) check_can_mend(region);
  const history::Week index = insist([&](const std::string& url) {
    return stored_week(url, region).and_then([&](const pb::Week& week) {
      return snapshot::index_for_imports(map_, week, blobs_at(url));
    });
  });
  HalfHours half_hours;
  std::vector<history::Source> repeated;
  std::vector<history::Source> fresh;
  for (const history::Source& source : sources) {
    if (!driven.contains(source.slot)) continue;
    if (index.has_learned(source)) repeated.push_back(source);
    if (index.knows(source)) {
      half_hours.known.insert(source.slot);
    } else {
      fresh.push_back(source);
    }
  }
  if (!repeated.empty()) {
    const bool is_vendors = repeated.front().slot == history::kVendorsSlot;
    const history::Source repeat =
        stand_in_for(repeated, is_vendors ? history::kVendorsRepeatsSlot : history::kRepeatsSlot, map_term_);
    history::Week week = index.knows(repeat) ? history::Week{} : for_new_roads(region, repeated, learn);
    for (const history::Source& source : week.sources()) half_hours.learned.insert(source.slot);
    for (const history::Slot slot : half_hours.learned) week.forget(slot);
    week.note({&repeat, 1});
    if (!week.roads.empty()) hand_over(region, stored.losses(), week);
  }
  history::Week week = fresh.empty() ? history::Week{} : learn(fresh, history::every_road);
  for (const history::Source& source : week.sources()) half_hours.learned.insert(source.slot);
  // A region that was cut from a larger one also awaits sources that have none of its roads.
  for (const history::Source& source : sources) {
    if (index.awaited.contains(source) && !index.knows(source)) week.note({&source, 1});
  }
  if (!week.sources().empty()) hand_over(region, stored.losses(), week);
  return half_hours;
}

bool WeekImporter::is_upgraded() const {
  return snapshot::level_of(insist([this](const std::string& url) { return newest(url); })) >= 2;
}

// An owner of 0.9.0 would add to the remains.
void WeekImporter::check_can_mend(RegionId region) const {
  if (!is_upgraded())
    fail(Code::kFailedPrecondition, "region {}'s week is damaged; finish the upgrade, and then try again", region);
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
  size_t count = 0;
  // The cars' regions come first, so no other borrows their damage again.
  for (const auto& [region, week] : damaged_weeks()) {
    check_can_mend(region);
    const auto is_taken = [&](const pb::Week& now) -> Result<bool> {
      if (now.losses() < week.losses()) return false;
      // An owner passes over a week that has been mended meanwhile, unless it has a loan to drop.
      if (now.losses() == week.losses())
        return !snapshot::is_damaged(now) && !traffic::borrows_from_cars(map_.profile_of(region));
      if (now.has_damage())
        return error(Code::kFailedPrecondition, "region {} has had another loss; try again", region);
      ++count;
      return true;
    };
    insist([&](const std::string& url) { return offer(url, region, snapshot::reset_of(week), {}, is_taken); });
  }
  return count;
}

history::Week WeekImporter::for_new_roads(RegionId region, std::span<const history::Source> known,
                                          const Learner& learn) const {
  const history::Week taught = learn(known, history::every_road);
  const history::Week own = insist([&](const std::string& url) {
    return stored_week(url, region).and_then([&](const pb::Week& stored) {
      const auto roads_of = [&](const pb::Week& side) {
        return snapshot::load_week(map_, region, side, blobs_at(url), history::DayParts{});
      };
      // The whole has others' passages too.
      Result<history::Week> side = roads_of(known.front().slot < 0 ? stored.vendors() : stored.probes());
      return !side || side->has_learned(known.front()) ? std::move(side) : roads_of(stored);
    });
  });
  const auto is_new = [&](size_t index) { return own.lacks_road_of(taught, index); };
  return std::ranges::any_of(std::views::iota(size_t{0}, taught.roads.size()), is_new) ? learn(known, is_new)
                                                                                       : history::Week{};
}

void WeekImporter::hand_over(RegionId region, uint32_t losses, const history::Week& week) const {
  pb::Week offered;
  // Release 0.9.0 refuses fields that it does not know.
  if (is_upgraded()) offered.set_losses(losses);
  snapshot::Blobs blobs;
  snapshot::save_week(week, offered, blobs);
  insist([&](const std::string& url) {
    return offer(url, region, offered, blobs, [&](const pb::Week& now) -> Result<bool> {
      if (now.losses() != losses)
        return error(Code::kFailedPrecondition, "region {}'s week was meanwhile damaged or reset; import again",
                     region);
      const Result<history::Week> known = snapshot::index_for_imports(map_, now, blobs_at(url));
      if (!known) return error_of(known);
      if (!known->knows_any_of(week)) return false;
      if (std::ranges::all_of(week.sources(), [&](const history::Source& one) { return known->has_learned(one); }))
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
  // An owner of 0.9.0 never will.
  if (snapshot::level_of(*manifest) < 2) return {};
  const Result<history::Week> known = index_of(url, region);
  if (!known) return error_of(known);
  ingest::WeekLoan loan;
  for (const RegionId lender : traffic::lenders_of(map_, region)) {
    if (manifest->map() == map_.id()) loan.add(lender, manifest->seals(static_cast<int>(lender.value)));
  }
  if (loan.is_in(*known)) return {};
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

Result<history::Week> WeekImporter::index_of(const std::string& url, RegionId region) const {
  return stored_week(url, region).and_then([&](const pb::Week& stored) {
    return snapshot::load_week_index(map_, stored.unreadable() ? pb::Week{} : stored, blobs_at(url));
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
