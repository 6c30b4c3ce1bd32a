#include "ingest/pipeline.h"

#include <fmt/ranges.h>

#include "snapshot/format.h"

namespace kestrel::ingest {
namespace {

std::vector<std::string> own_first(const PipelineOptions& options) {
  std::vector<std::string> urls = options.ingest_urls;
  std::erase(urls, options.self_url);
  urls.insert(urls.begin(), options.self_url);
  return urls;
}

std::optional<size_t> place_among_voters(const store::Replica& replica, const std::string& self_url) {
  const auto status = replica.status();
  const auto found = std::ranges::find(status->voters, self_url);
  return found == status->voters.end() ? std::nullopt : std::optional<size_t>{found - status->voters.begin()};
}

std::vector<std::string> other_voters(const store::Replica& replica, const std::string& self_url) {
  std::vector<std::string> urls = replica.status()->voters;
  std::erase(urls, self_url);
  return urls;
}

snapshot::pb::Voter voter_of(const PipelineOptions& options) {
  snapshot::pb::Voter voter = options.voter;
  voter.set_url(options.self_url);
  return voter;
}

}  // namespace

Pipeline::Pipeline(net::Loop& loop, net::Router& router, const map::Library& maps, store::Replica& replica,
                   Workers& workers, const cluster::ViewSource& views, const cluster::Leadership& leadership,
                   const PipelineOptions& options)
    : secrets_(options.secrets),
      keys_(options.secrets, options.key_file),
      replica_(replica),
      store_(loop, own_first(options), options.self_url),
      calendar_(loop, router, options.self_url, [&replica] { return replica.status()->voters; }),
      bulletin_(loop, std::bind_front(other_voters, std::cref(replica), options.self_url)),
      origin_(store_),
      relay_(loop, bulletin_, origin_),
      fitter_(loop, store_, maps, workers),
      witnesses_(options.self_url, options.machine),
      switcher_(loop, router, voter_of(options), views, switcher_hooks(), options.votes),
      publisher_(
          loop, store_, bulletin_, calendar_, views, leadership, maps,
          std::bind_front(place_among_voters, std::cref(replica), options.self_url),
          [this] {
            const snapshot::Switcher::Status status = switcher_.status();
            return snapshot::Publisher::Named{status.target, status.foreign};
          },
          [this] { return orders_.may_have_forked(); }, std::bind_front(&Pipeline::complete, this),
          options.snapshot_period, options.least_segments_for_forecasts),
      adopted_(loop, router, maps, store_, workers, views, options.self_url, options.usual, options.max_memory),
      intake_(loop, router, maps, replica, calendar_, bulletin_, switcher_, secrets_, options.cars),
      orders_(loop, router, replica, store_, calendar_, bulletin_, views,
              std::bind_front(place_among_voters, std::cref(replica), options.self_url)),
      closures_(loop, maps, store_, workers, bulletin_),
      overrides_(loop, router, maps, orders_, workers, closures_, calendar_, bulletin_, switcher_),
      map_orders_(loop, router, maps, orders_, closures_),
      backups_(loop, router, maps, replica, store_, calendar_, bulletin_, orders_),
      history_(loop, router, store_, calendar_, orders_),
      week_rescue_(loop, maps, store_, workers, bulletin_, history_),
      rescue_(loop, replica, store_, bulletin_, orders_, map_orders_, week_rescue_),
      scope_(loop) {
  bulletin_.serve(router);
  relay_.serve(router);
  scope_.every(100ms, [this, noted = store::ManifestPtr{}]() mutable {
    store_.add_nodes(replica_.status()->voters);
    const snapshot::Switcher::Status service = switcher_.status();
    replica_.keep({service.last_in_service, service.switching_to, service.target});
    const store::ManifestPtr committed = replica_.newest_committed();
    if (!committed && replica_.status()->counts) calendar_.note_committed({});
    if (!committed || std::exchange(noted, committed) == committed) return;
    if (const auto manifest = snapshot::from_stored(*committed)) {
      calendar_.note_committed(*manifest);
      keys_.note_committed(*manifest);
    }
    publisher_.note_committed(committed);
  });
}

snapshot::Switcher::Hooks Pipeline::switcher_hooks() {
  const auto is_member = [this] {
    const auto status = replica_.status();
    return status->counts && status->hears_majority;
  };
  const auto is_up_to_date = [this, is_member] {
    if (!is_member()) return false;
    const store::ManifestPtr stored = replica_.newest_committed();
    const snapshot::SnapshotPtr posted = bulletin_.newest();
    return !stored || (posted && posted->id() >= stored->id);
  };
  const auto hear_of_order = [this](const snapshot::pb::StoredOrder& order) {
    replica_.hear_of({order.snapshot(), store::Era::from(order.snapshot_era())});
    if (const auto receipt = store::Receipt::parse(order.receipt()))
      replica_.hear_of({order.snapshot(), store::Era::from(order.era()), *receipt});
  };
  return {
      .members = [this] { return replica_.status()->voters; },
      .is_member = is_member,
      .epochs = [this] { return replica_.status()->epochs; },
      .is_up_to_date = is_up_to_date,
      .committed = [this](SnapshotId id) { return id == 0 ? bulletin_.newest() : bulletin_.recent(id); },
      .hurry = [this] { publisher_.hurry(); },
      .hear_of = [this](SnapshotId id, const store::pb::Era& era) { replica_.hear_of({id, store::Era::from(era)}); },
      .hear_of_order = hear_of_order,
      .hear_witness = std::bind_front(&Pipeline::hear_witness, this),
      .cluster = [this] { return replica_.status()->cluster; },
      .is_whole = [this](SnapshotId through) { return replica_.is_whole(through); },
      .missing = [this] { return replica_.status()->missing; },
      .least_target = [this] { return replica_.status()->least_target; },
      .rebuilt_in = [this] { return replica_.status()->rebuilt_in; },
      .is_changing_members = [this] { return replica_.status()->is_changing_members; }};
}

void Pipeline::hear_witness(const snapshot::pb::Note& note, uint64_t cluster) {
  const auto status = replica_.status();
  if (status->counts || cluster == 0) return;
  if (const auto seen = witnesses_.hear(note, status->naming_witnesses, cluster)) replica_.note_witnesses(*seen);
}

net::Task<Result<>> Pipeline::complete(snapshot::pb::Manifest& manifest) {
  const Result<> restored = backups_.restore_into(manifest);
  if (!restored) co_return restored;
  history_.drop_lapsed_offers(manifest);
  switcher_.enrol(manifest);
  if (wrap_driver_key(manifest, secrets_, replica_.status()->cluster))
    manifest.set_renamed_stamp_ms(manifest.has_timeline() ? manifest.timeline().noted_stamp_ms() : calendar_.unix_ms());
  keys_.renew(manifest, std::ranges::any_of(replica_.status()->backlog, &store::Backlog::bytes));
  co_return co_await fitter_.fit(manifest);
}

void Pipeline::add_to(cluster::pb::Report& report) const {
  adopted_.add_to(report);
  publisher_.add_to(report);
  const auto status = replica_.status();
  if (const snapshot::SnapshotPtr snapshot = newest()) {
    report.set_snapshot(snapshot->id());
    report.set_famine(snapshot->famine().describe());
    *report.mutable_drained() = snapshot->manifest.drained();
    if (const std::optional<Instant> as_of = snapshot->as_of())
      report.set_snapshot_age_ms(to_ms(scope_.now() - *as_of));
  } else if (status->newest_on_disk) {
    *report.mutable_drained() =
        snapshot::from_stored(*status->newest_on_disk).value_or(snapshot::pb::Manifest{}).drained();
  }
  const ProbeCounts probes = probe_counts();
  if (const auto percent = rejected_.look(probes.accepted + probes.ignored, probes.rejected, scope_.now())) {
    report.add_feed_problems(fmt::format("{}% of probes are rejected; the replies to PushProbes say why", *percent));
  }
  if (const auto percent = ignored_.look(probes.accepted, probes.ignored, scope_.now())) {
    report.add_feed_problems(fmt::format(
        "{}% of probes are ignored, as the map has no profile for their vehicle; see --vehicle-labels", *percent));
  }
  for (std::string& label : intake_.ignored_labels()) report.add_ignored_vehicles(std::move(label));
  for (std::string& label : intake_.labels().own()) report.add_vehicle_labels(std::move(label));
  for (const store::Backlog& backlog : status->backlog)
    report.set_backlog_bytes(report.backlog_bytes() + backlog.bytes);
  report.set_lacks_journal(status->lacks_journal);
  report.set_anchor_warning(status->anchor_warning);
  const Result<> whole = status->check_whole();
  std::vector<std::string> warnings{whole ? switcher_.status().problem : whole.error().message, status->fork_warning,
                                    status->disk_warning};
  if (const Result<> agreed = calendar_.check_agreed(); !agreed && status->hears_majority)
    warnings.push_back(agreed.error().message);
  if (status->history_cut_to) {
    warnings.push_back(fmt::format(
        "snapshots over {:.0f} s old may no longer be exportable; free some disk space, or raise --snapshot-disk",
        to_seconds(*status->history_cut_to)));
  }
  std::erase(warnings, "");
  if (!warnings.empty()) report.set_warning(fmt::format("{}", fmt::join(warnings, ". ")));
  if (!status->counts || !status->hears_majority) {
    report.set_problem(status->state);
  } else if (!orders_.has_place()) {
    // It cannot publish, so it must not pass for a fit leader.
    report.set_problem("being added to the store; if no `kestrel members set` is under way, run that again");
  }
}

}  // namespace kestrel::ingest
