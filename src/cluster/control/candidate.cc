#include "cluster/control/candidate.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "base/hash.h"

namespace kestrel::cluster {
namespace {

// A term's low bits are a hash of its leader's URL, so that no two nodes pick the same one.
constexpr int kLeaderBits = 24;
// If leader after leader commits nothing, the work is slow. Each then gets more time, up to this many times as much.
constexpr int kMostBackOff = 4;
constexpr std::string_view kPoorLink = "the last one's link is poor";
constexpr Duration kRelievesOnceIn = 5min;

// A view grows with the cluster, so the leader gives it to only so many nodes, and sends the rest to those.
constexpr NodeIndex kViewSources = 32;
// The leader itself serves a node that so many of them have failed.
constexpr uint32_t kMostMissedViews = 5;

// Null if the node is to have the view from the leader.
const pb::Node* view_source(const ClusterView& view, const Member& member, const pb::HeartbeatRequest& heartbeat) {
  const bool is_direct =
      member.index < kViewSources || member.node.role() == pb::INGEST || heartbeat.missed_views() >= kMostMissedViews;
  if (is_direct || std::cmp_less(view.nodes().size(), kViewSources)) return nullptr;
  // Steps of seven reach all of them, and leave a run of neighbours that have failed together.
  NodeIndex place = member.index + 7 * heartbeat.missed_views();
  if (view.node(place % kViewSources).url() == view.controller()) place += 7;
  return &view.node(place % kViewSources);
}

}  // namespace

Candidate::Candidate(net::Loop& loop, const DirectoryOptions& options, const Allegiance& allegiance,
                     const ViewSource& views, Leadership& leadership)
    : options_(options),
      allegiance_(allegiance),
      views_(views),
      leadership_(leadership),
      roster_(options.map_id, options.region_segments),
      wanted_since_(loop.now()),
      ingest_nodes_(options.ingest_urls.size()),
      scope_(loop) {
  scope_.every(timers::kLeaderTick, [this] { tick(); });
}

bool Candidate::examine_self(const pb::Report& report, size_t ingest_nodes) {
  const Instant now = scope_.now();
  ingest_nodes_ = ingest_nodes;
  const size_t peers = std::ranges::count_if(roster_.members(), [&](const auto& entry) {
    return entry.second.node.role() == pb::INGEST && is_present(entry.second, now);
  });
  hears_majority_ = 2 * (peers + 1) > ingest_nodes;
  const bool is_fit = report.problem().empty() && !report.stopping() && hears_majority_;
  fit_since_ = is_fit ? std::optional{fit_since_.value_or(now)} : std::nullopt;

  stored_term_ = report.stored_term();
  is_resting_ = report.is_resting();
  if (std::exchange(snapshot_, report.snapshot()) != report.snapshot()) {
    progressed_ = now;
    leaders_tried_ = 0;
  }
  return is_fit;
}

std::optional<Result<pb::HeartbeatResponse>> Candidate::hear(const pb::HeartbeatRequest& heartbeat) {
  const Instant now = scope_.now();
  const bool is_new = !roster_.has_heard_lately(heartbeat.node().name(), now);
  if (const Result<> heard = roster_.hear(heartbeat, now); !heard) return error_of(heard);
  highest_term_ = std::max(highest_term_, heartbeat.term());
  if (heartbeat.node().role() == pb::INGEST) note_heartbeat(heartbeat.node().name(), now);
  // If this node can be called but cannot call, only the heartbeats of others tell it that it has been replaced.
  // And a leader that was cut off has the later term, but its plan would move regions that the majority has placed.
  const bool is_outranked = fit_since_ ? heartbeat.term() > term_ : heartbeat.term() != term_;
  if (controller_ && is_outranked && heartbeat.node().role() == pb::INGEST && !heartbeat.orphaned() &&
      heartbeat.leader_is_fit()) {
    spdlog::info("giving way to the leader that {} follows", heartbeat.node().name());
    controller_.reset();
  }
  if (!controller_) return std::nullopt;
  // It has been following another leader, and so the rest of that one's nodes are about to come.
  if (is_new && heartbeat.term() != term_ && !heartbeat.orphaned()) controller_->wait_for_reports(now);
  // The node would ignore this term, although the leader of its own is gone, or is the worse of the two.
  if (heartbeat.term() > term_ && (heartbeat.orphaned() || (fit_since_ && !heartbeat.leader_is_fit()))) {
    term_ = next_term();
  }

  pb::HeartbeatResponse response;
  response.set_term(term_);
  response.set_leader(options_.self.url());
  response.set_leader_level(options_.level);
  response.set_leader_is_fit(fit_since_.has_value());
  response.set_leader_is_resting(is_resting_);
  const ClusterView& view = controller_->view();
  const Member& member = roster_.members().at(heartbeat.node().name());
  // A node that has just come back would take a view that was planned without it as an order to drop its regions.
  const bool is_planned_for = !heartbeat.report().has_last_share() || member.called_start == member.start;
  if (view.term() == term_ && is_planned_for && view.find(heartbeat.node().name()) != nullptr) {
    if (const pb::Node* source = view_source(view, member, heartbeat)) {
      response.set_view_source(source->url());
    } else {
      *response.mutable_view() = view.to_wire(heartbeat.known_layout_hash());
    }
  }
  return response;
}

void Candidate::tick() {
  const Instant now = scope_.now();
  // A node that has been paused has missed the leader through its own fault.
  if (now - std::exchange(last_tick_, now) > timers::kLeaderSilent) progressed_ = wanted_since_ = now;
  if (std::exchange(followed_term_, allegiance_.term) != allegiance_.term) {
    progressed_ = wanted_since_ = now;
    ++leaders_tried_;
  }
  defend_term(now);
  const std::string_view reason = controller_ ? "" : reason_to_take_over(now);
  if (reason.empty()) wanted_since_ = now;
  if (now - wanted_since_ > timers::kHeartbeatPeriod + timers::kHeartbeatRound * place_in_line(now)) {
    spdlog::info("taking over as leader: {}", reason);
    if (reason == kPoorLink) relieves_from_ = now + kRelievesOnceIn;
    term_ = next_term();
    controller_.emplace(options_, roster_, *views_.view(), now);
  }
  if (controller_) {
    controller_->set_hears_majority(hears_majority_);
    controller_->tick(term_, now);
  }
  leadership_.set(controller_ ? std::optional{Mandate{term_, controller_->drains(), controller_->calm_period()}}
                              : std::nullopt);
}

void Candidate::defend_term(Instant now) {
  if (controller_ && allegiance_.term > term_ && !allegiance_.is_orphaned(now)) {
    spdlog::info("giving way to the leader at {}", allegiance_.leader);
    controller_.reset();
  }
  // If the leader of the stored term were there, this node would have heard from it by now.
  if (!controller_ || stored_term_ <= term_) outranked_since_ = now;
  if (now - outranked_since_ > timers::kLeaderSilent) term_ = next_term();
}

std::string_view Candidate::reason_to_take_over(Instant now) const {
  const bool is_orphaned = allegiance_.is_orphaned(now);
  // A node that alone misses the leader is most likely cut off itself.
  const auto agrees = [&](const auto& entry) { return entry.second.orphaned && is_present(entry.second, now); };
  // So is one that could not publish, while a peer that could still has a leader.
  const auto has_leader = [&](const auto& entry) {
    return entry.second.fit && !entry.second.orphaned && is_present(entry.second, now);
  };
  if (!fit_since_ && std::ranges::any_of(roster_.members(), has_leader)) return {};
  if (is_orphaned && (ingest_nodes_ == 1 || std::ranges::any_of(roster_.members(), agrees))) return "none answers";
  if (!fit_since_) return {};
  if (!is_orphaned && now - std::max(*fit_since_, allegiance_.fit_at) > timers::kLeaderSilent) {
    return "the last one cannot publish";
  }
  if (now >= relieves_from_ && has_leader_a_poor_link(now)) return kPoorLink;
  const Duration patience =
      timers::leader_patience(options_.snapshot_period) * std::min(leaders_tried_ + 1, kMostBackOff);
  const Duration idle = now - std::max(*fit_since_, progressed_);
  // A rest counts as progress only while it lasts, so a leader that is stuck has no more time for being allowed one.
  const bool has_rested = allegiance_.rested_at >= now - patience && idle <= timers::kRestedLeaderPatience;
  return idle > patience && !has_rested ? "the last one commits no snapshots" : "";
}

void Candidate::note_heartbeat(const std::string& name, Instant now) {
  constexpr Duration kSmoothing = 6s;
  const auto [place, is_new] = beats_.try_emplace(name, Beat{now});
  Beat& beat = place->second;
  // One long silence says little of the link.
  const Duration gap = std::min(now - std::exchange(beat.heard, now), timers::kHeartbeatRound);
  const double is_late = gap > timers::kHeartbeatPeriod * 7 / 4 ? 1 : 0;
  beat.late_share += (is_late - beat.late_share) * (1 - std::exp(-to_seconds(gap) / to_seconds(kSmoothing)));
  if (is_new) std::erase_if(beats_, [this](const auto& entry) { return !roster_.members().contains(entry.first); });
}

// If this node's own link is the poor one, all heartbeats are late.
bool Candidate::has_leader_a_poor_link(Instant now) const {
  constexpr double kLeastLateShare = 0.25;
  constexpr double kTimesWorse = 4;
  const auto share_of = [this](const auto& entry) {
    const auto found = beats_.find(entry.first);
    return found == beats_.end() ? 0 : found->second.late_share;
  };
  const auto& members = roster_.members();
  const auto leader =
      std::ranges::find_if(members, [&](const auto& entry) { return entry.second.node.url() == allegiance_.leader; });
  if (leader == members.end() || share_of(*leader) < kLeastLateShare) return false;
  int better = 0;
  int others = 0;
  for (const auto& entry : members) {
    // Other nodes send their heartbeats only to the leader.
    if (entry.second.node.role() != pb::INGEST || entry.first == leader->first || entry.first == options_.self.name() ||
        !roster_.has_heard_lately(entry.first, now))
      continue;
    ++others;
    better += kTimesWorse * share_of(entry) < share_of(*leader) ? 1 : 0;
  }
  return 2 * better > others;
}

// The line goes by URL, whatever order the nodes were listed in. It starts after the leader, so each node gets a try.
int Candidate::place_in_line(Instant now) const {
  const auto rank = [this](bool is_fit, std::string_view url) {
    return std::tuple{!is_fit, url <= allegiance_.leader, url};
  };
  return static_cast<int>(std::ranges::count_if(roster_.members(), [&](const auto& entry) {
    const Member& member = entry.second;
    return member.node.role() == pb::INGEST && is_present(member, now) &&
           rank(member.fit, member.node.url()) < rank(fit_since_.has_value(), options_.self.url());
  }));
}

// Whether it is another node, and has just been heard from.
bool Candidate::is_present(const Member& member, Instant now) const {
  return now - member.heard < timers::kHeartbeatRound && member.node.name() != options_.self.name();
}

// The calendar lets terms go on rising after every node has restarted, before a majority can say what is stored.
uint64_t Candidate::next_term() const {
  const uint64_t last = std::max({term_, highest_term_, stored_term_, allegiance_.term}) >> kLeaderBits;
  const uint64_t count = std::max<uint64_t>(last + 1, std::max<int64_t>(0, scope_.loop().unix_ms()) / 1000);
  return count << kLeaderBits | hash64(options_.self.url()) % (1U << kLeaderBits);
}

}  // namespace kestrel::cluster
