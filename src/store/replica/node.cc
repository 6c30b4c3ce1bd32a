#include "store/replica/node.h"

#include <spdlog/spdlog.h>

#include "store/hello.h"
#include "store/replica/survey.h"
#include "store/replica/vouching.h"

namespace kestrel::store {
namespace {

constexpr Duration kTickPeriod = 50ms;
constexpr Duration kNodeRetryPause = 100ms;
constexpr Duration kDiskRetryPause = 1s;
// A power cut can leave an anchor behind by this much, if writes do not wait for it. See Storage::after_sync().
constexpr Duration kAnchorSyncPeriod = 200ms;
constexpr Duration kRivalSearchPeriod = 1s;
constexpr Duration kManifestCallPeriod = 2s;

Node::Start start_after(const Error& failure) {
  if (failure.code != Code::kDataLoss)
    return {.delay = kDiskRetryPause, .cause = "the disk failed: " + failure.message};
  return {
      .afresh = true, .delay = kNodeRetryPause, .cause = "the data is damaged, and is set aside: " + failure.message};
}

}  // namespace

Node::Node(net::Loop& loop, Disk& disk, const ReplicaOptions& options, Random& random, Listener& listener, Start start)
    : disk_(disk),
      options_(options),
      random_(random),
      listener_(listener),
      made_(loop.now()),
      is_vouched_for_(start.is_vouched_for),
      confirmed_(start.roster ? start.roster->cluster() : start.confirmed),
      seeds_(options.seeds.begin(), options.seeds.end()),
      storage_(scope_, disk, [this](const Error& failure) { restart(start_after(failure)); }),
      scope_(loop) {
  peers_.on_news = [this] { writer_.acknowledge(); };
  roster_.on_news = [this] {
    if (!ended_) report_news();
  };
  peers_.on_superseded = [this] {
    restart({.cause = "a peer remembers a later start of this node, or has given up its log"});
  };
  catalog_.on_published = [this](const ManifestPtr& manifest) {
    logs_.cover(manifest);
    leave_note();
    listener_.on_published(manifest);
  };
  scope_.spawn(run(std::move(start)));
  scope_.every(kStatusPeriod, [this] { report_status(); });
}

void Node::append(Entry batch, Writer::Done done) {
  if (const Result<> allowed = check_may_append(batch); !allowed) return done(error_of(allowed));
  writer_.append(std::move(batch), std::move(done));
  copier_.push_now();
}

Result<> Node::admit(const pb::Header& header) {
  // A node that is being added may have been told of no other. But a stranger's word must not cost a cluster a disk.
  const bool is_foreign = roster_.cluster() != 0 && header.roster().cluster() != roster_.cluster();
  if (phase_ == Phase::kSurveying && !is_foreign && seeds_.size() < 4 * kMaxVoters)
    seeds_.insert(header.roster().url());
  if (is_foreign && std::ranges::count(options_.seeds, header.roster().url()) > 0) is_claimed_ = true;
  return check_reached(Phase::kJoining).and_then([&] { return peers_.take_in(header); });
}

net::Task<Result<pb::HelloReply>> Node::on_hello(pb::Nothing&) {
  pb::HelloReply reply;
  co_await storage_.synced();  // An epoch that others have heard of must outlive a power cut.
  roster_.describe(*reply.mutable_roster());
  reply.set_empty(is_empty());
  reply.set_nonce(nonce_);
  reply.set_counts(check_reached(Phase::kCounting) && peers_.hears_quorum());
  reply.set_state(state());
  reply.set_is_stopped(missing_.id() != 0);
  logs_.synced_ends().save(*reply.mutable_ends());
  reply.set_newest_snapshot(catalog_.newest_id());
  if (lacks_journal_) reply.set_disk_danger("its data is on a file system with no journal");
  if (is_in_memory_) reply.set_disk_danger("its data is on a file system in memory");
  reply.set_blobs_to_copy(snapshots_.blobs_to_copy());
  if (const ManifestPtr newest = catalog_.newest(pb::STAGE_PUBLISHED)) {
    newest->covered_everywhere().save(*reply.mutable_covered());
    reply.set_lacks_newest_blobs(
        std::ranges::any_of(newest->blobs, [this](BlobHash blob) { return blobs_.size_of(blob) == 0; }));
  }
  co_return reply;
}

net::Task<Result<pb::Nothing>> Node::on_init(pb::InitRequest& request) {
  const Result<Members> members = parse_members({request.members().begin(), request.members().end()});
  if (!members) co_return error_of(members);
  if (request.nonce() != nonce_ || !is_empty())
    co_return error(Code::kAborted, "{} has changed since it was asked", options_.url);
  pb::Roster roster;
  roster.set_cluster(request.cluster());
  roster.set_trusted(true);
  Membership{.version = {.step = 1}, .voters = *members}.save(*roster.mutable_membership());
  restart(
      {.afresh = true, .roster = std::move(roster), .cause = "a new cluster is being made", .is_vouched_for = true});
  co_return pb::Nothing{};
}

net::Task<> Node::run(Start start) {
  co_await open(start);
  const std::optional<uint64_t> epoch = co_await survey();
  if (epoch) co_await join(*epoch);
}

net::Task<> Node::open(const Start& start) {
  state_ = start.cause.empty() ? "opening its disk" : "starting again, because " + start.cause;
  co_await scope_.sleep(start.delay);
  const Disk::Opened opened = co_await storage_.open(start.afresh);
  lacks_journal_ = opened.lacks_journal;
  is_in_memory_ = opened.is_in_memory;
  anchor_ = opened.anchor;
  has_anchor_in_memory_ = opened.anchor_in_memory.has_value();
  co_await roster_.load(opened);
  is_vouched_for_ |= options_.trusts_disk || roster_.has_vouching_anchor();
  if (start.roster) roster_.create(*start.roster);
  blobs_.load(opened.files);
  co_await catalog_.load();
  // Every probe that is kept must be checked, and a cold disk gives only a few seconds' worth a second. So those that a
  // snapshot covers are dropped. New owners replay them from the other nodes, or do without.
  const ManifestPtr newest = catalog_.newest(pb::STAGE_PUBLISHED);
  const Coverage covered = newest ? newest->dispensable() : Coverage{};
  co_await logs_.load(covered);
  if (newest) logs_.note_read(*newest);
  co_await forks_.load();
  co_await storage_.synced();
  logs_.note_free_bytes(disk_.free_bytes());
  phase_ = Phase::kSurveying;
  scope_.after(kKeptAfterStart, [this, newest] {
    if (newest && phase_ == Phase::kSurveying) logs_.drop(newest->covered_everywhere());
  });
  start_sifting();
  scope_.every(kTrimPeriod, [this] { storage_.after_sync([this] { disk_.purge(); }); });
}

net::Task<std::optional<uint64_t>> Node::survey() {
  set_state(survey_state());
  // By any peer so far: one that has answered may be gone before there is a verdict.
  Progress remembered;
  const auto distrust_if_old = [&] {
    if (remembered <= roster_.seen(roster_.self().id)) return;
    spdlog::warn("store: the disk is an old copy: a peer has seen this node get further");
    roster_.distrust();
  };
  Verdict verdict;
  while (true) {
    const std::vector<Result<pb::HelloReply>> replies = co_await ask_peers();
    heed_witnesses(replies);
    verdict = judge(roster_, replies, is_cautious());
    if (verdict.kind == Verdict::Kind::kOtherCluster) break;
    remembered = std::max(remembered, verdict.remembered);
    if (roster_.trusted()) distrust_if_old();
    for (const uint64_t era : find_working_rivals(roster_, replies)) roster_.note_rival(era);
    const bool has_grown = Membership::version_of(verdict.roster.membership()) > roster_.membership().version;
    const Membership members = has_grown ? Membership::from(verdict.roster.membership()) : roster_.membership();
    const bool is_lone = members.all_voters() == Members{roster_.self()};
    if (roster_.outdated() && is_lone) {
      set_state(
          "the only ingest node, and its disk is an old copy or has lost writes; put any newer disk back, or run "
          "`kestrel members salvage --accept-data-loss`");
    } else if (verdict.kind != Verdict::Kind::kOwnCluster) {
      set_state(survey_state());
    } else {
      // No peer has answered, or none that a copy could lean on.
      const bool may_be_old = roster_.copied() || is_cautious();
      const bool is_alone = verdict.roster.cluster() == 0 || (may_be_old && !verdict.roster.trusted());
      if (is_alone && confirmed_ != roster_.cluster() &&
          !are_seeds_accounted_for(roster_, options_.seeds, answers_, is_cautious())) {
        set_state(
            "waiting for the other nodes of --ingest, as its disk is from a cluster without them; if that is "
            "the right cluster, take them out of --ingest");
      } else if (is_lone && !is_vouched_for_) {
        set_state(unvouched_state());
      } else {
        break;
      }
    }
    for (const Member& member : newest_membership_in(replies).everyone()) seeds_.insert(member.url);
    co_await scope_.sleep(kNodeRetryPause);
  }

  if (verdict.kind == Verdict::Kind::kOtherCluster) {
    verdict.roster.set_trusted(false);
    restart(
        {.afresh = true, .roster = std::move(verdict.roster), .cause = "its disk does not hold its cluster's data"});
    co_return std::nullopt;
  }
  confirmed_ = roster_.cluster();
  if (roster_.copied()) distrust_if_old();
  roster_.merge(verdict.roster);
  // The calendar and the random part keep apart two starts that know nothing of each other. Neither has to be right.
  const uint64_t calendar = epoch_at(scope_.loop().unix_ms());
  const uint64_t used = std::max({roster_.epoch(), remembered.epoch, roster_.anchored().epoch, roster_.least_epoch()});
  co_return std::max({used, calendar, logs_.highest_own_epoch()}) + 1 + random_.below(1 << 16);
}

net::Task<std::vector<Result<pb::HelloReply>>> Node::ask_peers() {
  for (const Member& member : roster_.membership().everyone()) seeds_.insert(member.url);
  seeds_.erase(options_.url);
  const std::vector<std::string> urls{seeds_.begin(), seeds_.end()};
  const std::vector<Result<pb::HelloReply>> replies = co_await say_hello(scope_, urls);
  answers_.clear();
  for (size_t node = 0; node < urls.size(); ++node) {
    if (replies[node]) answers_[urls[node]] = replies[node]->roster();
  }
  co_return replies;
}

void Node::heed_witnesses(const std::vector<Result<pb::HelloReply>>& replies) {
  if (is_vouched_for_ || roster_.cluster() == 0) return;
  // In this order, what is named includes all that the witnesses have named.
  const std::optional<SnapshotId> seen = listener_.witnesses_saw();
  lacks_named_ = !hold_all_named(listener_.all_named(), roster_, logs_, catalog_, replies);
  is_vouched_for_ = seen && !lacks_named_ && is_recent(*seen, catalog_);
  if (is_vouched_for_) spdlog::info("store: most voting query nodes have seen nothing that the ingest nodes lack");
  if (is_vouched_for_ || scope_.now() < next_manifest_call_) return;
  for (const Result<pb::HelloReply>& reply : replies) {
    if (!is_sound_peer(reply, roster_)) continue;
    next_manifest_call_ = scope_.now() + kManifestCallPeriod;
    scope_.spawn(learn_witnesses_from(reply->roster().url()));
  }
}

net::Task<> Node::learn_witnesses_from(std::string url) {
  const pb::ManifestName newest;
  const Result<pb::Manifest> theirs = co_await scope_.call(url, wire::kCommitted, newest, kManifestCallPeriod);
  if (theirs && (!newest_of_peers_ || theirs->id() > newest_of_peers_->id))
    newest_of_peers_ = std::make_shared<const Manifest>(Manifest::from(*theirs));
}

ManifestPtr Node::naming_witnesses() const {
  const bool is_later = newest_of_peers_ && newest_of_peers_->id > catalog_.newest_id();
  return is_later ? newest_of_peers_ : catalog_.newest(pb::STAGE_ACCEPTED);
}

// A lone disk that once had the node's peers as members passes the survey, whatever has become of them since. The
// process has given out its snapshots by now, so only a new one may join the other cluster.
net::Task<> Node::stop_if_outvoted() {
  while (true) {
    co_await scope_.sleep(kStatusPeriod);
    if (!std::exchange(is_claimed_, false) || !peers_.others().empty()) continue;
    const std::vector<Result<pb::HelloReply>> replies = co_await ask_peers();
    if (judge(roster_, replies).kind == Verdict::Kind::kOtherCluster) break;
  }
  ended_ = true;
  phase_ = Phase::kOpening;
  writer_.give_up(Instant::max());
  set_state(
      "stopped, as the nodes of --ingest list it in another cluster than its disk does; start it again to have it "
      "drop its data and join them");
}

// It asks only the nodes of --ingest, which this node calls anyway. A rival must be seen to work more than once, so
// that one which query nodes are about to stop does not take this store with it. Of two stores that see each other, the
// one with the higher era waits longer, and so goes on.
net::Task<> Node::stop_for_rivals() {
  std::map<uint64_t, int> sightings;
  while (true) {
    co_await scope_.sleep(kRivalSearchPeriod);
    std::vector<std::string> strangers = options_.seeds;
    std::erase_if(strangers, [this](const std::string& url) {
      return roster_.eras().is_first() || url == options_.url || roster_.membership().lists(member_at(url));
    });
    const std::vector<Result<pb::HelloReply>> replies = co_await say_hello(scope_, strangers);
    const std::set<uint64_t> working = find_working_rivals(roster_, replies);
    std::erase_if(sightings, [&](const auto& seen) { return !working.contains(seen.first); });
    for (const uint64_t era : working) {
      if (++sightings[era] >= (roster_.era().id < era ? 2 : 4)) roster_.note_rival(era);
    }
  }
}

net::Task<> Node::sync_anchor() {
  const Result<> synced = co_await storage_.sync_anchor();
  if (anchor_) roster_.note_anchor_synced(synced.has_value());
  if (!synced && anchor_failure_.empty()) spdlog::warn("store: {}", synced.error().message);
  anchor_failure_ = synced ? "" : synced.error().message;
}

net::Task<> Node::keep_anchor_synced() {
  while (true) {
    co_await scope_.sleep(kAnchorSyncPeriod);
    co_await sync_anchor();
  }
}

net::Task<> Node::join(uint64_t epoch) {
  storage_.resume_sequence({.cluster = roster_.cluster(), .node = roster_.self().id.value, .epoch = epoch});
  roster_.note_vouched_for(is_vouched_for_);
  // A lone node has nobody to catch up from.
  const bool is_lone = roster_.membership().all_voters() == Members{roster_.self()};
  const bool is_lone_copy = is_lone && roster_.copied();
  if (!roster_.trusted()) roster_.note_rebuilt_in(epoch);
  if (is_lone) roster_.trust();
  roster_.begin_epoch(epoch);
  if (is_lone_copy) roster_.note_restore(catalog_.newest_id());
  co_await storage_.synced();
  phase_ = Phase::kJoining;
  // Not before now, because the disk might have been another cluster's.
  if (const ManifestPtr newest = catalog_.newest(pb::STAGE_PUBLISHED)) catalog_.on_published(newest);
  scope_.every(kTickPeriod, [this] { tick(); });
  scope_.every(kTrimPeriod, [this] { trim(); });

  std::string doing = roster_.trusted() ? "catching up" : "rebuilding its data from the other ingest nodes";
  if (roster_.outdated()) doing += ", as its own is an old copy or has lost writes";
  // An anchor that lacks this epoch after a power cut would vouch for nothing.
  if (anchor_) co_await sync_anchor();
  scope_.spawn(keep_anchor_synced());
  co_await catch_up(std::move(doing), Recovery::kPatience, /*is_first=*/true);
  is_vouched_for_ = true;
  roster_.note_vouched_for(true);
  if (roster_.copied() && !recovery_.has_met_sound_disk()) roster_.note_restore(catalog_.newest_id());
  roster_.trust();
  co_await storage_.synced();
  if (ended_) co_return;

  disk_.discard_old_tables();
  peers_.start_counting();
  co_await close_earlier_epochs();
  if (ended_) co_return;

  writer_.begin();
  snapshots_.start();
  forks_.start(std::bind_front(&Node::append, this));
  scope_.spawn(stop_if_outvoted());
  scope_.spawn(stop_for_rivals());
  scope_.spawn(look_for_named_snapshots());
  joined_with_snapshot_ = catalog_.newest(pb::STAGE_PUBLISHED) != nullptr;
  phase_ = Phase::kCounting;
  set_state("serving");
  report_status();
}

net::Task<> Node::catch_up(std::string doing, Duration patience, bool is_first) {
  set_state(doing);
  for (Instant quiet_until = scope_.now() + 2s;;) {
    const Result<> caught_up = co_await recovery_.catch_up(patience, is_first && is_cautious());
    if (caught_up) break;
    if (!is_vouched_for_ && roster_.trusted()) {
      // A peer has been lost since the survey.
      const std::vector<Result<pb::HelloReply>> replies = co_await ask_peers();
      heed_witnesses(replies);
      set_state(is_vouched_for_ ? doing : unvouched_state());
    } else if (scope_.now() > quiet_until) {
      set_state(fmt::format("{}, but {}", doing, caught_up.error().message));
    }
    co_await scope_.sleep(kNodeRetryPause);
  }
}

// The log now holds all that earlier starts acknowledged. But entries that they did not may still spread to a quorum,
// and be read for some regions, so this start must not go on without them. The cutoff stops that, and catching up with
// a quorum that knows of it fetches those that were in time.
net::Task<> Node::close_earlier_epochs() {
  const MemberId self = roster_.self().id;
  const Position acknowledged = roster_.cut_off({self, logs_.of(self).end()});
  while (reads_.settled().of(self) < acknowledged) co_await scope_.sleep(kTickPeriod);
  roster_.set_cutoff(reads_.settled().of(self));
  co_await catch_up("catching up", 0s);
}

net::Task<> Node::spread_progress(Callback<void()> done) {
  if (phase_ == Phase::kCounting) {
    // The anchor of a member that gets the batches only later would not show their loss.
    const MemberId self = roster_.self().id;
    const Position acknowledged = peers_.held_by_quorum(self, roster_.epoch());
    MemberSet holders;
    for (const Member& member : roster_.membership().everyone()) {
      if (peers_.view_of(member.id).ends.of(self) >= acknowledged) holders.insert(member.id);
    }
    const MemberLinks::Goal goal = [holders, is_quorum = peers_.quorum()](std::vector<const pb::Header*> headers) {
      std::erase_if(headers, [&](const pb::Header* header) { return !holders.contains(sender_of(*header)); });
      return is_quorum(headers);
    };
    pb::ShareRequest request;
    request.set_sync_anchor(true);
    co_await peers_.poll(wire::kShare, request, 1s, goal);
  }
  done();
}

net::Task<> Node::look_for_named_snapshots() {
  while (true) {
    missing_.look_again();
    const std::set<Named> all = listener_.all_named();
    const Result<> looked = co_await missing_.look_for(all);
    if (looked && !all.empty()) {
      report_status();
      for (const Named& named : all) listener_.on_looked_for(named);
    }
    co_await scope_.sleep(kTickPeriod);
  }
}

void Node::restart(Start start) {
  if (std::exchange(ended_, true)) return;
  phase_ = Phase::kOpening;
  writer_.give_up(Instant::max());
  start.confirmed = confirmed_;
  start.is_vouched_for |= is_vouched_for_;
  listener_.restart(std::move(start));
}

void Node::tick() {
  copier_.tick();
  reads_.tick();
  writer_.give_up(scope_.now());
  logs_.shrink_caches();
  if (logs_.highest_own_epoch() > roster_.epoch())
    storage_.after_sync([this] { restart({.cause = "a snapshot covers a later start of this node"}); });
}

bool Node::is_empty() const { return catalog_.empty() && !logs_.has_held_probes(); }

}  // namespace kestrel::store
