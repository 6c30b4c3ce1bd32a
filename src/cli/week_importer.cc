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
#include "snapshot/week_damage.h"

namespace kestrel::cli {
namespace {

namespace pb = snapshot::pb;

constexpr Duration kCallTimeout = 20s;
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

// Stands for those sources on one occasion: a switch of maps, or a loss.
history::Source stand_in_for(std::span<const history::Source> sources, history::Slot kind, uint64_t occasion) {
  uint64_t hash = occasion;
  for (const history::Source& source : sources) {
    for (const uint32_t mark : source.marks) hash = mix64(hash + mark);
  }
  return {kind, {static_cast<uint32_t>(hash)}};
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
    return call_any(caller_, url, cluster::kStatus, {}, kCallTimeout).and_then(labels_in);
  });
}

std::set<history::Slot> WeekImporter::mend(RegionId region, std::span<const history::Source> sources,
                                           const Learner& learn) const {
  const pb::Week stored = insist([&](const std::string& url) { return stored_week(url, region); });
  if (!stored.has_damage() && !stored.probes().has_damage()) return {};
  const history::Week whole = insist([&](const std::string& url) { return index_of(url, region); });
  const history::Week probes = insist([&](const std::string& url) {
    return stored_week(url, region).and_then([&](const pb::Week& week) {
      return snapshot::load_week_index(map_, week.probes(), blobs_at(url));
    });
  });
  // Those of one group are missing from the same parts.
  std::map<std::array<uint64_t, 2>, std::vector<history::Source>> groups;
  for (const history::Source& source : sources)
    groups[{whole.taught_at(source), probes.taught_at(source)}].push_back(source);
  groups.erase({history::Week::kNotLost, history::Week::kNotLost});
  // An owner of 0.9.0 would add a mend whole.
  if (!groups.empty() && snapshot::level_of(insist([this](const std::string& url) { return newest(url); })) < 2)
    fail(Code::kFailedPrecondition, "region {}'s week is damaged; finish the upgrade, and then import again", region);
  std::set<history::Slot> learned;
  for (const std::vector<history::Source>& group : std::views::values(groups)) {
    history::Week week = learn(group, history::every_road);
    for (const history::Source& source : group) week.lost.push_back({source});
    const history::Source stand_in = stand_in_for(group, history::kMendsSlot, map_term_ + stored.generation());
    learned.merge(hand_over_as(stand_in, region, std::move(week)));
  }
  return learned;
}

WeekImporter::HalfHours WeekImporter::add(RegionId region, std::vector<history::Source> sources,
                                          const Learner& learn) const {
  const history::Week index = insist([&](const std::string& url) { return index_of(url, region); });
  HalfHours half_hours;
  std::vector<history::Source> repeated;
  for (const history::Source& source : sources) {
    if (index.knows(source)) half_hours.known.insert(source.slot);
    if (index.has_learned(source)) repeated.push_back(source);
  }
  if (!repeated.empty()) {
    const bool is_vendors = repeated.front().slot == history::kVendorsSlot;
    const history::Source repeat =
        stand_in_for(repeated, is_vendors ? history::kVendorsRepeatsSlot : history::kRepeatsSlot, map_term_);
    if (!index.knows(repeat)) half_hours.learned = hand_over_as(repeat, region, for_new_roads(region, repeated, learn));
  }
  std::erase_if(sources, [&](const history::Source& source) { return index.knows(source); });
  if (sources.empty()) return half_hours;
  history::Week week = learn(sources, history::every_road);
  for (const history::Source& source : week.sources()) half_hours.learned.insert(source.slot);
  hand_over(region, week);
  return half_hours;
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

std::set<history::Slot> WeekImporter::hand_over_as(const history::Source& stand_in, RegionId region,
                                                   history::Week week) const {
  std::set<history::Slot> learned;
  for (const history::Source& source : week.sources()) learned.insert(source.slot);
  for (const history::Slot slot : learned) week.forget(slot);
  week.note({&stand_in, 1});
  hand_over(region, week);
  return learned;
}

void WeekImporter::hand_over(RegionId region, const history::Week& week) const {
  if (week.roads.empty() && week.lost.empty()) return;

  pb::WeekOffer offered;
  offered.set_map(map_.id());
  offered.set_region(region.value);
  snapshot::Blobs blobs;
  snapshot::save_week(week, *offered.mutable_week(), blobs);
  insist([&](const std::string& url) {
    return offer(url, offered, blobs).and_then([&] { return await(url, region, week); });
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
    return call_any(caller_, url, client::kMatrix, request, std::clamp<Duration>(patience_, 1s, kCallTimeout))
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
  return call_any(caller_, url, snapshot::kGetSnapshot, {}, kCallTimeout).map([](pb::SnapshotReply reply) {
    return std::move(*reply.mutable_manifest());
  });
}

Result<pb::Week> WeekImporter::stored_week(const std::string& url, RegionId region) const {
  const Result<pb::Manifest> manifest = newest(url);
  if (!manifest) return error_of(manifest);
  if (const Result<> takes = ingest::check_takes_history(*manifest, map_.id()); !takes) return error_of(takes);
  const pb::Week& week = manifest->seals(static_cast<int>(region.value)).week();
  // An import replaces it.
  return week.unreadable() ? pb::Week{} : week;
}

snapshot::BlobSource WeekImporter::blobs_at(const std::string& url) const {
  return [this, url](store::BlobHash hash) -> Result<store::Bytes> {
    pb::GetBlobRequest request;
    request.set_hash(hash);
    return call_any(caller_, url, snapshot::kGetBlob, request, kCallTimeout).map([](const pb::GetBlobReply& reply) {
      return std::make_shared<const std::string>(reply.blob());
    });
  };
}

Result<history::Week> WeekImporter::index_of(const std::string& url, RegionId region) const {
  return stored_week(url, region).and_then([&](const pb::Week& stored) {
    return snapshot::load_week_index(map_, stored, blobs_at(url));
  });
}

Result<> WeekImporter::offer(const std::string& url, const pb::WeekOffer& offer, const snapshot::Blobs& blobs) const {
  for (const auto& [hash, blob] : blobs) {
    pb::PutWeekBlobRequest request;
    request.set_blob(*blob);
    const Result<pb::Empty> stored = call_any(caller_, url, snapshot::kPutWeekBlob, request, kCallTimeout);
    if (!stored) return error_of(stored);
  }
  return call_any(caller_, url, snapshot::kOfferWeek, offer, kCallTimeout).map([](const pb::Empty&) {});
}

Result<> WeekImporter::await(const std::string& url, RegionId region, const history::Week& offered) const {
  for (const Instant until = BootClock::now() + kOfferAgainAfter; BootClock::now() < until;) {
    std::this_thread::sleep_for(kPause);
    const Result<history::Week> known = index_of(url, region);
    if (!known) return error_of(known);
    if (std::ranges::all_of(offered.sources(), [&](const history::Source& one) { return known->has_learned(one); }))
      return {};
    if (known->knows_any_of(offered)) {
      return error(Code::kFailedPrecondition, "region {} has meanwhile learned some of these half hours; import again",
                   region);
    }
  }
  return error(Code::kUnavailable, "no snapshot has region {}'s history yet; see `kestrel status`, and import again",
               region);
}

}  // namespace kestrel::cli
