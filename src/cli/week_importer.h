#pragma once

#include <functional>
#include <set>
#include <span>

#include "cli/cluster_maps.h"
#include "history/week.h"
#include "net/loop_thread.h"
#include "snapshot/week_format.h"

namespace kestrel::cli {

// Adds to the weeks of a cluster's regions. Its calls block, try each URL until they have failed for `patience`, and
// then throw a Failure. What one has added by then stays, and is passed over the next time.
class WeekImporter {
 public:
  // Learns from those sources, of those roads.
  using Learner = std::function<history::Week(std::span<const history::Source>, const history::RoadFilter&)>;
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
  // map. Returns once a snapshot has that.
  HalfHours add(RegionId region, std::vector<history::Source> sources, const Learner& learn) const;
  // Before that: gives back what the week has lost of those sources, and returns their half hours. A region that was
  // cut from a larger one also waits for sources that have none of its roads.
  std::set<history::Slot> mend(RegionId region, std::span<const history::Source> sources, const Learner& learn) const;
  // Returns once calls are answered with all that was added.
  void await_service() const;

 private:
  auto insist(const auto& attempt) const;
  Result<snapshot::pb::Manifest> newest(const std::string& url) const;
  history::Week for_new_roads(RegionId region, std::span<const history::Source> known, const Learner& learn) const;
  std::set<history::Slot> hand_over_as(const history::Source& stand_in, RegionId region, history::Week week) const;
  void hand_over(RegionId region, const history::Week& week) const;
  Result<snapshot::pb::Week> stored_week(const std::string& url, RegionId region) const;
  snapshot::BlobSource blobs_at(const std::string& url) const;
  Result<history::Week> index_of(const std::string& url, RegionId region) const;
  Result<> check_has_borrowed(const std::string& url, RegionId region) const;
  Result<> offer(const std::string& url, const snapshot::pb::WeekOffer& offer, const snapshot::Blobs& blobs) const;
  Result<> await(const std::string& url, RegionId region, const history::Week& offered) const;

  std::vector<std::string> urls_;
  Duration patience_;
  net::LoopThread caller_;
  map::Map map_;
  // Changes with each switch of maps. A restored cluster knows of no switch, so the map's id is part of it.
  uint64_t map_term_ = 0;
};

}  // namespace kestrel::cli
