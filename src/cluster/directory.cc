#include "cluster/directory.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "cluster/control/candidate.h"
#include "cluster/link_checker.h"
#include "cluster/methods.h"

namespace kestrel::cluster {
namespace {

constexpr Duration kHeartbeatTimeout = 1s;
// With no answer straight from a fit leader for this long, a node tries every ingest node.
constexpr Duration kDoubtAfter = 2 * timers::kHeartbeatPeriod + 50ms;
constexpr Duration kRelayTimeout = 2s;
constexpr Duration kAskPeerPeriod = 2s;

tl::unexpected<Error> no_leader() {
  return tl::unexpected{
      Error{Code::kUnavailable, "this node is in touch with no leader; are the ingest nodes running?", 500ms}};
}

}  // namespace

class Directory::Link {
 public:
  Link(net::Loop& loop, net::Router& router, DirectoryOptions options, ViewSource& views, Leadership& leadership)
      : options_(std::move(options)),
        views_(views),
        start_(mix64(loop.now().time_since_epoch().count()) ^ loop.unix_ms()),
        scope_(loop) {
    if (options_.ingest_urls.empty())
      fail(Code::kInvalidArgument, "a node needs the ingest nodes' URLs: give --ingest");
    if (options_.self.role() == pb::INGEST) {
      candidate_.emplace(loop, options_, allegiance_, views_, leadership);
      links_.emplace(loop, views_);
      reporters_.emplace_back([this](pb::Report& report) { links_->add_to(report); });
      scope_.serve(router, kHeartbeat, [this](const auto& call) { serve_heartbeat(call); });
    }
    scope_.serve(router, kStatus, [this](const auto& call) {
      controller() ? call.reply(controller()->status(scope_.now(), members_())) : relay(kStatus, call);
    });
    scope_.serve(router, kDrain, [this](const auto& call) {
      controller() ? call.reply(controller()->drain(call.request())) : relay(kDrain, call);
    });
    router.handle(kGetView, [&views, cluster = options_.cluster](const auto& call) {
      const ViewPtr view = views.view();
      if (view->empty()) return call.reply(no_leader());
      pb::View wire = view->to_wire(call.request().known_layout_hash());
      wire.set_cluster(*cluster);
      call.reply(wire);
    });
    scope_.every(timers::kHeartbeatPeriod, [this] { beat(); });
    scope_.every(kAskPeerPeriod, [this] { ask_peer_for_ingest_nodes(); });
  }

  const DirectoryOptions& options() const { return options_; }

  void add_reporter(std::function<void(pb::Report&)> reporter) {
    scope_.post([this, reporter = std::move(reporter)] { reporters_.push_back(reporter); });
  }

  void learn_members_from(std::function<std::vector<std::string>()> members) {
    scope_.post([this, members = std::move(members)] { members_ = members; });
  }

  // A burst of calls costs one heartbeat.
  void beat_soon() {
    scope_.post([this] {
      scope_.cancel(extra_beat_);
      extra_beat_ = scope_.after(5ms, [this] { beat(); });
    });
  }

 private:
  Controller* controller() { return candidate_ ? candidate_->controller() : nullptr; }

  void beat() {
    const ViewPtr known = views_.view();
    pb::HeartbeatRequest heartbeat;
    *heartbeat.mutable_node() = options_.self;
    heartbeat.mutable_node()->set_level(options_.level);
    if (const pb::Node* seen = known->find(options_.self.name())) heartbeat.mutable_node()->set_team(seen->team());
    heartbeat.set_map(options_.map_id);
    for (const auto& reporter : reporters_) reporter(*heartbeat.mutable_report());
    has_worked_ |= !heartbeat.report().regions().empty();
    if (!has_worked_ && !options_.last_share.regions().empty())
      *heartbeat.mutable_report()->mutable_last_share() = options_.last_share;
    drop_known_shapes(*heartbeat.mutable_report(), *known);
    // A leader that has just started has no snapshot yet to learn it from.
    heartbeat.mutable_report()->set_cluster_level(std::max(heartbeat.report().cluster_level(), known->level()));
    heartbeat.set_start(start_);
    heartbeat.set_sequence(++sequence_);
    heartbeat.set_term(allegiance_.term);
    heartbeat.set_orphaned(allegiance_.is_orphaned(scope_.now()));
    heartbeat.set_known_layout_hash(known->layout_hash());
    heartbeat.set_missed_views(missed_views_);
    heartbeat.set_leader_is_fit(allegiance_.is_fit);
    heartbeat.set_drained(std::ranges::count(known->layout().drained(), options_.self.name()) != 0);
    if (candidate_) hear_self(heartbeat, *known);
    for (const std::string& url : listeners()) {
      scope_.call(url, kHeartbeat, heartbeat, kHeartbeatTimeout,
                  [this, url, known](Result<pb::HeartbeatResponse> response) {
                    response ? follow(url, std::move(*response), *known) : complain(response.error());
                  });
    }
  }

  void hear_self(pb::HeartbeatRequest& heartbeat, const ClusterView& known) {
    const size_t members = members_().size();
    heartbeat.set_fit(
        candidate_->examine_self(heartbeat.report(), members > 0 ? members : options_.ingest_urls.size()));
    auto answer = candidate_->hear(heartbeat);
    if (answer && *answer) follow(options_.self.url(), std::move(**answer), known);
  }

  // A controller has the shapes of the maps that it places.
  void drop_known_shapes(pb::Report& report, const ClusterView& known) const {
    if (allegiance_.is_orphaned(scope_.now()) || known.term() != allegiance_.term) return;
    const auto is_known = [&](const pb::MapShape& shape) { return known.region_count(key_of_map(shape.map())) > 0; };
    auto& shapes = *report.mutable_shapes();
    shapes.erase(std::remove_if(shapes.begin(), shapes.end(), is_known), shapes.end());
  }

  // Ingest nodes always call each other, which is how two leaders find out.
  std::set<std::string> listeners() const {
    const bool is_sure = allegiance_.term != 0 && scope_.now() - heard_directly_ < kDoubtAfter;
    std::set<std::string> urls;
    if (!is_sure || candidate_) urls.insert(options_.ingest_urls.begin(), options_.ingest_urls.end());
    for (std::string& url : members_()) urls.insert(std::move(url));
    if (!is_sure) {  // The ingest nodes may have changed since this node started.
      for (std::string& url : views_.view()->urls_of(pb::INGEST)) urls.insert(std::move(url));
      urls.insert(named_by_peer_.begin(), named_by_peer_.end());
    }
    if (allegiance_.term != 0) urls.insert(allegiance_.leader);
    urls.erase(options_.self.url());
    return urls;
  }

  // Every ingest node that this one knows may have been replaced while it was away.
  void ask_peer_for_ingest_nodes() {
    if (!allegiance_.is_orphaned(scope_.now())) return named_by_peer_.clear();
    const ViewPtr known = views_.view();
    if (known->nodes().empty()) return;
    pb::GetViewRequest request;
    request.set_known_layout_hash(known->layout_hash());
    const std::string& url = known->node((start_ + ++peers_asked_) % known->nodes().size()).url();
    scope_.call(url, kGetView, request, kHeartbeatTimeout, [this, known](Result<pb::View> wire) {
      const Result<ClusterView> view = wire ? ClusterView::from(std::move(*wire), *known) : error_of(wire);
      if (view && view->is_newer_than(*known)) named_by_peer_ = view->urls_of(pb::INGEST);
    });
  }

  void follow(const std::string& source, pb::HeartbeatResponse response, const ClusterView& known) {
    if (response.term() < allegiance_.term || response.leader_level() < known.level()) return;
    if (response.leader() != allegiance_.leader) spdlog::info("the leader is at {}", response.leader());
    const Instant now = scope_.now();
    const Instant fit_at = response.leader_is_fit() || response.term() > allegiance_.term ? now : allegiance_.fit_at;
    const Instant rested_at = response.leader_is_resting() ? now : allegiance_.rested_at;
    allegiance_ = {response.term(), response.leader(), now, response.leader_is_fit(), fit_at, rested_at};
    // An unfit leader may be cut off from its peers, and so not know that they have chosen another.
    if (source == response.leader()) heard_directly_ = response.leader_is_fit() ? now : Instant{};
    if (response.has_view()) take_view(std::move(*response.mutable_view()), known);
    if (!response.view_source().empty()) fetch_view(response.view_source());
  }

  void take_view(pb::View wire, const ClusterView& known) {
    Result<ClusterView> view = ClusterView::from(std::move(wire), known);
    view ? keep(std::move(*view)) : complain(view.error());
  }

  void keep(ClusterView view) {
    if (!view.is_newer_than(*views_.view())) return;
    views_.publish(std::move(view));
    missed_views_ = 0;
  }

  void fetch_view(const std::string& url) {
    ++missed_views_;
    const ViewPtr known = views_.view();
    pb::GetViewRequest request;
    request.set_known_layout_hash(known->layout_hash());
    scope_.call(url, kGetView, request, kHeartbeatTimeout, [this, known](Result<pb::View> wire) {
      // The leader has this node in its view, so one without it is old, and no order to drop its regions.
      const Result<ClusterView> view = wire ? ClusterView::from(std::move(*wire), *known) : error_of(wire);
      if (view && view->find(options_.self.name()) != nullptr) keep(*view);
    });
  }

  // Only of what an operator must put right, and only once.
  void complain(const Error& problem) {
    if (is_silence(problem.code)) return;
    if (std::exchange(last_complaint_, problem.message) != problem.message)
      spdlog::error("cannot join: {}", problem.message);
  }

  void serve_heartbeat(const net::Call<pb::HeartbeatRequest, pb::HeartbeatResponse>& call) {
    const auto answer = candidate_->hear(call.request());
    answer ? call.reply(*answer) : relay(kHeartbeat, call);
  }

  // Passes a call on to the leader. Relaying heartbeats keeps a node in the cluster when only its own link to the
  // leader has failed.
  template <typename In, typename Out>
  void relay(const net::Method<In, Out>& method, const net::Call<In, Out>& call) {
    if (call.request().relayed() || allegiance_.is_orphaned(scope_.now())) return call.reply(no_leader());
    call.request().set_relayed(true);
    scope_.call(allegiance_.leader, method, call.request(), std::min(kRelayTimeout, call.deadline() - scope_.now()),
                [call](const Result<Out>& result) { call.reply(result); });
  }

  const DirectoryOptions options_;
  ViewSource& views_;
  std::vector<std::function<void(pb::Report&)>> reporters_;
  std::function<std::vector<std::string>()> members_ = [] { return std::vector<std::string>{}; };
  uint64_t start_;
  uint64_t sequence_ = 0;
  bool has_worked_ = false;
  uint32_t missed_views_ = 0;
  uint64_t peers_asked_ = 0;
  std::vector<std::string> named_by_peer_;
  net::TimerId extra_beat_;
  Allegiance allegiance_;
  Instant heard_directly_;
  std::string last_complaint_;
  std::optional<Candidate> candidate_;
  std::optional<LinkChecker> links_;
  net::Scope scope_;
};

Directory::Directory(net::Loop& loop, net::Router& router, DirectoryOptions options)
    : ViewSource(options.self.name(), options.self.zone()),
      link_(std::make_unique<Link>(loop, router, std::move(options), *this, leadership_)) {}

Directory::~Directory() = default;

const pb::Node& Directory::self() const { return link_->options().self; }

const std::vector<std::string>& Directory::ingest_urls() const { return link_->options().ingest_urls; }

const pb::Share& Directory::last_share() const { return link_->options().last_share; }

void Directory::add_reporter(std::function<void(pb::Report&)> reporter) { link_->add_reporter(std::move(reporter)); }

void Directory::learn_members_from(std::function<std::vector<std::string>()> members) {
  link_->learn_members_from(std::move(members));
}

void Directory::report_now() { link_->beat_soon(); }

}  // namespace kestrel::cluster
