#pragma once

#include <functional>
#include <set>
#include <span>

#include "cli/cluster_maps.h"
#include "ingest/history/week_tables.h"
#include "net/loop_thread.h"

namespace kestrel::cli {

// Adds to the weeks of a cluster's regions. Its calls block, try each URL until they have failed for `patience`, and
// then throw a Failure. What one has added by then stays, and is passed over the next time.
class WeekImporter {
 public:
  // Learns from those sources. The table lists the ones that taught it anything.
  using Learner = std::function<ingest::WeekTable(std::span<const history::Source>)>;
  struct HalfHours {
    std::set<history::Slot> learned;
    std::set<history::Slot> known;
  };

  WeekImporter(const ClusterOptions& cluster, const std::vector<std::filesystem::path>& map_files, Duration patience);

  // The one that is served.
  const map::Map& map() const { return map_; }
  // The --vehicle-labels of the ingest nodes.
  std::vector<std::string> vehicle_labels() const;
  // Teaches the region the sources that it does not know, and those that it does to roads which have come with a later
  // map. Returns once a snapshot has that. Only those of the half hours that were `driven` near it can teach it.
  HalfHours add(RegionId region, std::span<const history::Source> sources, const std::set<history::Slot>& driven,
                const Learner& learn) const;
  // Why departures are still degraded, for each region whose week is damaged.
  std::vector<std::string> damage() const;
  // Ends the damage of every such week. Returns their number.
  size_t reset_damaged() const;
  // Returns once calls are answered with all that was added.
  void await_service() const;

 private:
  auto insist(const auto& attempt) const;
  Result<snapshot::pb::Manifest> newest(const std::string& url) const;
  std::map<RegionId, snapshot::pb::Week> damaged_weeks() const;
  ingest::WeekTables tables_of(RegionId region, ingest::WeekTables::Depth depth) const;
  // `known` is the week that they were chosen for.
  void hand_over(RegionId region, const snapshot::pb::Week& known, ingest::WeekTable files, bool is_repeat) const;
  Result<snapshot::pb::Week> stored_week(const std::string& url, RegionId region) const;
  snapshot::BlobSource blobs_at(const std::string& url) const;
  Result<ingest::WeekTables> load(const std::string& url, RegionId region, const snapshot::pb::Week& stored,
                                  ingest::WeekTables::Depth depth) const;
  Result<> check_has_borrowed(const std::string& url, RegionId region) const;
  // Returns once `is_taken` holds for the region's week.
  Result<> offer(const std::string& url, RegionId region, const snapshot::pb::Week& week, const snapshot::Blobs& blobs,
                 const std::function<Result<bool>(const snapshot::pb::Week&)>& is_taken) const;

  std::vector<std::string> urls_;
  Duration patience_;
  net::LoopThread caller_;
  map::Map map_;
};

}  // namespace kestrel::cli
