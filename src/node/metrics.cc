#include "node/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <limits>
#include <map>

namespace kestrel::node {
namespace {

using prometheus::MetricType;
using Labels = std::vector<prometheus::ClientMetric::Label>;

constexpr double kInfinity = std::numeric_limits<double>::infinity();

// Metrics are worked out at each scrape, so nothing but the server's own counts is kept up between scrapes.
class Page {
 public:
  // Later samples belong to this family.
  Page& family(MetricType type, std::string name, std::string help) {
    families_.push_back({std::move(name), std::move(help), type});
    return *this;
  }
  Page& gauge(std::string name, std::string help) {
    return family(MetricType::Gauge, std::move(name), std::move(help));
  }

  template <typename Number>
  prometheus::ClientMetric& add(Number value, Labels labels = {}) {
    prometheus::ClientMetric& sample = families_.back().metric.emplace_back();
    sample.label = std::move(labels);
    sample.counter.value = sample.gauge.value = static_cast<double>(value);
    return sample;
  }

  std::string text() const { return prometheus::TextSerializer{}.Serialize(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
};

Labels of_region(uint32_t region) { return {{"region", std::to_string(region)}}; }

std::string role_name(cluster::pb::Role role) {
  return role == cluster::pb::INGEST ? "ingest" : role == cluster::pb::TRAFFIC ? "traffic" : "query";
}

// What is of unknown age counts as too old, as it does in answers.
double age_s(std::optional<Instant> as_of, Instant now) { return as_of ? to_seconds(now - *as_of) : kInfinity; }

void add_process(Page& page, const Vitals& vitals) {
  const Labels identity{{"name", vitals.self.name()}, {"role", role_name(vitals.self.role())}, {"map", vitals.map_id}};
  page.gauge("kestrel_node_info", "Always 1").add(1, identity);
  page.gauge("kestrel_ready", "1 if /ready gives 200").add(vitals.reasons_not_ready().empty());
  page.gauge("kestrel_threads", "Threads for the role's work").add(vitals.self.threads());
  page.family(MetricType::Counter, "process_cpu_seconds_total", "CPU time taken")
      .add(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  int64_t mapped_pages = 0;
  int64_t resident_pages = 0;
  std::ifstream{"/proc/self/statm"} >> mapped_pages >> resident_pages;
  page.gauge("process_resident_memory_bytes", "Memory in use, with the map's pages")
      .add(resident_pages * getpagesize());
  page.gauge("kestrel_map_bytes", "What the node has, and has checked, of its open maps")
      .add(vitals.map_pages.present_bytes);
  page.family(MetricType::Counter, "kestrel_map_waits_total", "Parts of a map that a thread stood still for")
      .add(vitals.map_pages.faults);
}

void add_memory(Page& page, const query::MemoryAccount& memory) {
  page.gauge("kestrel_query_memory_limit_bytes", "What all kinds of its memory are to fit in").add(memory.limit);
  page.gauge("kestrel_query_memory_bytes", "Its own memory, and the pages of the map that its regions need");
  for (const auto& [kind, bytes] : {std::pair{"pages", memory.pages},
                                    {"costs", memory.costs},
                                    {"labels", memory.labels},
                                    {"idle", memory.idle},
                                    {"rest", memory.rest()}}) {
    page.add(bytes, {{"kind", kind}});
  }
}

prometheus::ClientMetric::Histogram histogram_of(const net::CallCounts& counts) {
  const auto& bounds = net::CallCounts::kBounds;
  prometheus::ClientMetric::Histogram histogram{.sample_sum = counts.seconds};
  for (size_t i = 0; i < counts.by_time.size(); ++i) {
    histogram.sample_count += counts.by_time[i];
    histogram.bucket.push_back({histogram.sample_count, i < bounds.size() ? to_seconds(bounds[i]) : kInfinity});
  }
  return histogram;
}

// "/kestrel.v1.Kestrel/Matrix" is "Kestrel/Matrix".
std::string method_name(const std::string& route) {
  return route.starts_with("/kestrel.") ? route.substr(route.rfind('.') + 1) : route;
}

void add_calls(Page& page, const net::CallCountsByRoute& calls) {
  page.family(MetricType::Counter, "kestrel_calls_total",
              "Calls ended, by HTTP status; 429 is load shed, and 499 a query whose caller had gone");
  for (const auto& [route, counts] : calls) {
    for (const auto& [status, count] : counts.by_status) {
      page.add(count, {{"method", method_name(route)}, {"status", std::to_string(status)}});
    }
    for (const auto& [key, count] : counts.by_caller_and_status) {
      page.add(count,
               {{"caller", key.first->name()}, {"method", method_name(route)}, {"status", std::to_string(key.second)}});
    }
  }
  page.family(MetricType::Histogram, "kestrel_call_seconds",
              "From the arrival of a call to the queueing of its response");
  for (const auto& [route, counts] : calls) {
    page.add(0, {{"method", method_name(route)}}).histogram = histogram_of(counts);
  }
}

void add_callers(Page& page, const Vitals& vitals) {
  page.gauge("kestrel_callers_file_broken", "1 while the callers file is broken, and the node keeps its old callers")
      .add(vitals.is_callers_file_broken);
  if (vitals.self.role() != cluster::pb::QUERY) return;
  page.family(MetricType::Counter, "kestrel_caller_cpu_seconds_total", "Time that threads have spent on queries");
  page.add(to_seconds(net::Caller::unnamed().work()));
  for (const net::Caller* caller : vitals.callers) page.add(to_seconds(caller->work()), {{"caller", caller->name()}});
}

void add_snapshot(Page& page, const Vitals& vitals, Instant now) {
  const snapshot::Snapshot& snapshot = *vitals.snapshot;
  double oldest_s = 0;
  int degraded = 0;
  for (const RegionId region : snapshot.freshness.ids()) {
    const snapshot::Freshness& freshness = snapshot.freshness_of(region);
    oldest_s = std::max(oldest_s, age_s(freshness.complete_as_of, now));
    degraded += !freshness.degraded_reason(region, now, vitals.degraded_after).empty();
  }
  page.gauge("kestrel_snapshot_id", "The newest snapshot staged (query) or committed (ingest)").add(snapshot.id());
  page.gauge("kestrel_snapshot_age_seconds", "It counts every batch acknowledged longer ago than this").add(oldest_s);
  page.gauge("kestrel_degraded_regions", "Its regions whose answers are marked degraded").add(degraded);
  page.gauge("kestrel_starved_places", "Squares of 3 km whose usual probe feed has stopped, collapsed or is late")
      .add(snapshot.famine().places);
}

void add_maps(Page& page, const cluster::pb::Report& report) {
  page.gauge("kestrel_map_held", "1 if the node has a map that the newest snapshot names");
  const auto add = [&](const char* state, const std::string& map) {
    if (!map.empty()) page.add(std::ranges::count(report.maps_held(), map), {{"state", state}, {"map", map}});
  };
  add("served", report.maps().committed());
  add("staged", report.maps().staged());
  add("wanted", report.maps().wanted());
  add("previous", report.maps().previous());
}

void add_own_regions(Page& page, const cluster::pb::Report& report, const cluster::pb::Node& self) {
  // During a switch two maps' regions share the numbers, and a series may stand only once.
  std::map<uint32_t, float> loads;
  std::map<uint32_t, uint64_t> backlogs;
  std::map<uint32_t, const cluster::pb::RegionReport*> busiest;
  for (const auto& region : report.regions()) {
    loads[region.region()] += region.load();
    backlogs[region.region()] += region.backlog();
    const auto*& counted = busiest[region.region()];
    if (counted == nullptr || region.matched() > counted->matched()) counted = &region;
  }
  page.gauge("kestrel_region_busy_threads", "Threads that a region keeps busy on this node");
  for (const auto& [region, load] : loads) page.add(load, of_region(region));
  double busy = 0;
  for (const auto& [region, load] : loads) busy += load;
  page.gauge("kestrel_busy_share", "The share of its threads that its regions keep busy").add(busy / self.threads());
  if (self.role() == cluster::pb::QUERY) return;
  page.gauge("kestrel_region_backlog_probes", "Probes stored but not yet matched, in a region that this node owns");
  for (const auto& [region, backlog] : backlogs) page.add(backlog, of_region(region));
  page.family(MetricType::Counter, "kestrel_probes_matched_total", "Probes placed on a road by a region's owner");
  for (const auto& [region, counted] : busiest) page.add(counted->matched(), of_region(region));
  page.family(MetricType::Counter, "kestrel_probes_unmatched_total", "Probes that fitted no road");
  for (const auto& [region, counted] : busiest) page.add(counted->unmatched(), of_region(region));
  page.gauge("kestrel_region_copied", "1 if the owner went on from the last one's memory, and not from a checkpoint");
  for (const auto& [region, counted] : busiest) page.add(counted->is_copied(), of_region(region));
  std::map<uint32_t, const cluster::pb::FollowerReport*> followed;
  for (const auto& one : report.followed()) followed[one.region()] = &one;
  page.gauge("kestrel_follower_busy_threads", "Threads that following a region's owner keeps busy on this node");
  for (const auto& [region, one] : followed) page.add(one->load(), of_region(region));
  page.gauge("kestrel_follower_lag_seconds", "How far a follower that has a copy is behind its region's owner");
  for (const auto& [region, one] : followed) {
    if (one->has_lag_ms()) page.add(static_cast<double>(one->lag_ms()) / 1000, of_region(region));
  }
  page.family(MetricType::Counter, "kestrel_follower_copies_total", "Copies that a follower has taken from owners");
  for (const auto& [region, one] : followed) page.add(one->copies(), of_region(region));
}

void add_placement(Page& page, const Vitals& vitals) {
  const cluster::ClusterView& view = *vitals.view;
  page.gauge("kestrel_controller", "1 if this node is the controller").add(view.controller() == vitals.self.url());
  if (view.empty()) return;
  const auto unfollowed =
      std::ranges::count(view.layout().regions(), false, &cluster::pb::RegionPlacement::has_follower);
  page.gauge("kestrel_regions_without_follower", "Regions for which no other traffic node has room").add(unfollowed);
  page.gauge("kestrel_indispensable_traffic_nodes", "Traffic nodes whose regions the others lack the room for")
      .add(view.layout().indispensable_size());
  page.gauge("kestrel_nodes", "Live nodes");
  for (const auto role : {cluster::pb::INGEST, cluster::pb::TRAFFIC, cluster::pb::QUERY}) {
    page.add(view.urls_of(role).size(), {{"role", role_name(role)}});
  }
  page.gauge("kestrel_region_replicas", "Query nodes that serve a region");
  for (int region = 0; region < view.layout().regions_size(); ++region) {
    page.add(view.layout().regions(region).replicas_size(), of_region(region));
  }
}

void add_probes(Page& page, const ingest::ProbeCounts& probes) {
  page.family(MetricType::Counter, "kestrel_probes_total", "Probes in acknowledged batches; the ignored are not cars'");
  page.add(probes.accepted, {{"outcome", "accepted"}});
  page.add(probes.rejected, {{"outcome", "rejected"}});
  page.add(probes.ignored, {{"outcome", "ignored"}});
}

void add_store(Page& page, const store::ReplicaStatus& store) {
  page.gauge("kestrel_store_counts", "1 if the node has caught up, and counts towards majorities").add(store.counts);
  page.gauge("kestrel_store_hears_majority", "1 if it can get batches acknowledged").add(store.hears_majority);
  page.gauge("kestrel_store_stopped", "1 while it is stopped, as it has lost confirmed data").add(store.missing != 0);
  page.gauge("kestrel_store_members", "Ingest nodes in the store, up or not").add(store.members.size());
  page.gauge("kestrel_store_free_bytes", "Free space on the store's disk").add(store.free_bytes);
  page.gauge("kestrel_store_bytes", "What the store keeps").add(store.probe_bytes, {{"kind", "probes"}});
  page.add(store.blob_bytes, {{"kind", "snapshots"}});
  page.gauge("kestrel_region_wait_seconds", "How long the oldest probe that no snapshot covers has waited");
  for (const RegionId region : store.backlog.ids()) {
    page.add(to_seconds(store.backlog[region].age), of_region(region.value));
  }
}

}  // namespace

std::string metrics_text(const Vitals& vitals, const net::CallCountsByRoute& calls, Instant now) {
  Page page;
  add_process(page, vitals);
  add_calls(page, calls);
  add_callers(page, vitals);
  if (vitals.snapshot) add_snapshot(page, vitals, now);
  if (vitals.report) {
    page.family(MetricType::Counter, "kestrel_starved_seconds_total", "Serving threads' wait for others' cores")
        .add(static_cast<double>(vitals.report->symptoms().starved_ms()) / 1000);
    add_maps(page, *vitals.report);
    add_own_regions(page, *vitals.report, vitals.self);
  }
  if (vitals.metric_bytes)
    page.gauge("kestrel_metric_bytes", "Memory that departures and avoided roads take").add(*vitals.metric_bytes);
  if (vitals.memory) add_memory(page, *vitals.memory);
  if (vitals.store) {  // Every node knows the placement, but a few telling it are enough.
    add_placement(page, vitals);
    add_store(page, *vitals.store);
    add_probes(page, vitals.probes);
  }
  return page.text();
}

}  // namespace kestrel::node
