#include "cluster/control/candidate.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace kestrel::cluster {
namespace {

constexpr const char* kControllerKey = "/kestrel/controller";
constexpr const char* kLayoutKey = "/kestrel/layout";

constexpr std::chrono::seconds kLease{2};
constexpr Duration kEtcdPeriod = 300ms;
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
      etcd_answers_(!options.etcd_urls.empty()),
      scope_(loop),
      etcd_(scope_, options.etcd_urls, rank_, options.etcd_pass) {
  scope_.every(Controller::kTick, [this] { tick(); });
  if (!options.etcd_urls.empty()) scope_.spawn(use_etcd());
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
  if (now - wanted_since_ > patience()) take_over("no other node has");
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

Duration Candidate::patience() const {
  return (etcd_answers_ ? Duration{kLease} : 0s) + kHeartbeatPeriod + kTurn * static_cast<int64_t>(rank_);
}

void Candidate::take_over(std::string_view why) {
  spdlog::info("taking over as controller, since {}", why);
  const ViewPtr last = views_.view();
  const auto& drained = (last->empty() ? stored_layout_ : last->layout()).drained();
  term_ = next_term();
  stored_hash_ = 0;
  controller_.emplace(options_, roster_, *last, std::set<std::string>{drained.begin(), drained.end()}, scope_.now());
}

// No two nodes pick the same term. The calendar only helps terms to go on rising when every node has restarted.
uint64_t Candidate::next_term() const {
  const uint64_t last = std::max({term_, highest_term_, allegiance_.term}) >> kRankBits;
  return std::max<uint64_t>(last + 1, std::max<int64_t>(0, scope_.loop().unix_ms()) / 1000) << kRankBits | rank_;
}

net::Task<> Candidate::use_etcd() {
  while (true) {
    Result<> outcome;
    if (controller_ || is_wanted()) {
      outcome = co_await exchange_layout();
      if (outcome) outcome = co_await hold_lease();
      etcd_answers_ = outcome.has_value();
      etcd_state_ = !outcome       ? outcome.error().message
                    : holds_lease_ ? "ok"
                                   : "another node holds the controller's lease";
      if (outcome && holds_lease_ && !controller_ && is_wanted()) take_over("it has won the lease");
    }
    co_await scope_.sleep(outcome ? kEtcdPeriod : kEtcdPeriod / 3);
  }
}

net::Task<Result<>> Candidate::hold_lease() {
  Result<bool> alive = false;
  if (lease_ != 0) alive = co_await etcd_.keep_alive(lease_);
  if (!alive) co_return error_of(alive);
  if (!*alive) {
    holds_lease_ = false;
    stored_hash_ = 0;  // etcd may have lost everything.
    const Result<etcd::LeaseId> granted = co_await etcd_.grant(kLease);
    lease_ = granted.value_or(0);
    if (!granted) co_return error_of(granted);
  }
  if (holds_lease_) co_return Result<>{};

  const Result<bool> created = co_await etcd_.create(kControllerKey, options_.self.url(), lease_);
  holds_lease_ = created.value_or(false);
  if (!created) lease_ = 0;  // The key may have been made all the same, and must then run out.
  co_return created.map([](bool) {});
}

// The controller keeps its layout in etcd, and a candidate that has seen no view reads it from there.
net::Task<Result<>> Candidate::exchange_layout() {
  const ViewPtr view = views_.view();
  if (!controller_ && view->empty()) {
    const Result<std::string> stored = co_await etcd_.get(kLayoutKey);
    if (!stored) co_return error_of(stored);
    if (!stored_layout_.ParseFromString(*stored)) stored_layout_.Clear();
  } else if (controller_ && view->term() == term_ && view->layout_hash() != stored_hash_) {
    const Result<> put = co_await etcd_.put(kLayoutKey, view->layout().SerializeAsString());
    if (!put) co_return put;
    stored_hash_ = view->layout_hash();
  }
  co_return Result<>{};
}

}  // namespace kestrel::cluster
