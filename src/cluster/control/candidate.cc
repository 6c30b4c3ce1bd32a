#include "cluster/control/candidate.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace kestrel::cluster {
namespace {

// Long enough for the last node's takeover to be heard of before the next node's turn comes.
constexpr Duration kTurn = 3 * kHeartbeatPeriod;
constexpr int kRankBits = 8;

}  // namespace

Candidate::Candidate(net::Loop& loop, const DirectoryOptions& options, const Allegiance& allegiance,
                     const ViewSource& views)
    : options_(options),
      allegiance_(allegiance),
      views_(views),
      rank_(std::ranges::find(options.ingest_urls, options.self.url()) - options.ingest_urls.begin()),
      roster_(options.map_id, options.region_segments),
      wanted_since_(loop.now()),
      scope_(loop) {
  scope_.every(Controller::kTick, [this] { tick(); });
}

std::optional<Result<pb::HeartbeatResponse>> Candidate::hear(const pb::HeartbeatRequest& heartbeat) {
  if (const Result<> heard = roster_.hear(heartbeat, scope_.now()); !heard) return error_of(heard);
  highest_term_ = std::max(highest_term_, heartbeat.term());
  if (!controller_) return std::nullopt;
  // The node would ignore this term, and the controller of its own is gone.
  if (heartbeat.term() > term_ && heartbeat.orphaned()) term_ = next_term();

  pb::HeartbeatResponse response;
  response.set_term(term_);
  response.set_controller(options_.self.url());
  const ClusterView& view = controller_->view();
  // A node that has just come back would take a view without it as an order to drop its regions.
  if (view.term() == term_ && view.find(heartbeat.node().name()) != nullptr) {
    *response.mutable_view() = view.to_wire(heartbeat.known_layout_hash());
  }
  return response;
}

void Candidate::tick() {
  const Instant now = scope_.now();
  if (controller_ && allegiance_.term > term_ && !allegiance_.is_orphaned(now)) {
    spdlog::info("giving way to the controller at {}", allegiance_.controller);
    controller_.reset();
  }
  if (controller_ || !is_wanted()) wanted_since_ = now;
  if (now - wanted_since_ > patience()) take_over();
  if (controller_) controller_->tick(term_, now);
}

// A node that alone misses the controller is most likely cut off itself.
bool Candidate::is_wanted() const {
  const Instant now = scope_.now();
  const auto agrees = [&](const auto& entry) {
    const auto& [name, member] = entry;
    return name != options_.self.name() && member.orphaned && now - member.heard < kTurn;
  };
  return allegiance_.is_orphaned(now) &&
         (options_.ingest_urls.size() == 1 || std::ranges::any_of(roster_.members(), agrees));
}

Duration Candidate::patience() const { return kHeartbeatPeriod + kTurn * static_cast<int64_t>(rank_); }

void Candidate::take_over() {
  spdlog::info("taking over as controller");
  const ViewPtr last = views_.view();
  const auto& drained = last->layout().drained();
  term_ = next_term();
  controller_.emplace(options_, roster_, *last, std::set<std::string>{drained.begin(), drained.end()}, scope_.now());
}

// No two nodes pick the same term. The calendar only helps terms to go on rising when every node has restarted.
uint64_t Candidate::next_term() const {
  const uint64_t last = std::max({term_, highest_term_, allegiance_.term}) >> kRankBits;
  return std::max<uint64_t>(last + 1, std::max<int64_t>(0, scope_.loop().unix_ms()) / 1000) << kRankBits | rank_;
}

}  // namespace kestrel::cluster
