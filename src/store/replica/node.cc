#include "store/replica/node.h"

#include <spdlog/spdlog.h>

#include "store/hello.h"
#include "store/replica/survey.h"

namespace kestrel::store {
namespace {

constexpr Duration kTickPeriod = 50ms;
constexpr Duration kStatusPeriod = 250ms;
constexpr Duration kTrimPeriod = 2s;
constexpr Duration kSiftPeriod = 5s;
constexpr Duration kRetryPause = 100ms;
constexpr Duration kDiskRetryPause = 1s;
constexpr Duration kSlowSync = 250ms;

template <typename... Args>
tl::unexpected<Error> refusal(Code code, std::chrono::milliseconds retry_after, fmt::format_string<Args...> format,
                              Args&&... args) {
  return tl::unexpected{Error{code, fmt::format(format, std::forward<Args>(args)...), retry_after}};
}

tl::unexpected<Error> unavailable(const std::string& url, const std::string& state) {
  return refusal(Code::kUnavailable, 500ms, "the ingest node {} is {}", url, state);
}

std::string disk_warning(uint64_t free_bytes, const Budgets& budgets, Duration sync_time) {
  if (free_bytes >= 3 * budgets.reserve_bytes) {
    return sync_time < kSlowSync ? "" : fmt::format("its disk is slow: a sync takes {} ms", to_ms(sync_time));
  }
  return fmt::format("its disk has only {} MiB free{}; free some space", free_bytes >> 20,
                     free_bytes < budgets.reserve_bytes ? ", so it refuses batches" : "");
}

// The same, but with a place before every entry for each other writer that the roster knows.
Coverage with_all_writers(Coverage covered, const pb::Roster& roster) {
  for (const pb::Progress& member : roster.seen()) covered.extend(Receipt{MemberId{member.member()}, {.index = 1}});
  return covered;
}

// Whether the bytes start with the key of an entry by one of the coverage's writers that it does not cover.
bool is_uncovered_entry(const Coverage& covered, std::string_view key) {
  const uint64_t writer = keys::number_in(key, 0);
  const MemberId member{static_cast<uint32_t>(writer)};
  if (writer >> 33 != 0 || covered.of(member) == Position{}) return false;
  const bool is_put_by = writer != member.value;
  return is_put_by || !covered.covers(Receipt{member, {keys::number_in(key, 1), keys::number_in(key, 2)}});
}

Disk::IsNeeded read_note(const std::string& note) {
  pb::Coverage covered;
  if (!covered.ParseFromString(note)) return [](std::string_view) { return true; };
  return std::bind_front(is_uncovered_entry, Coverage{covered});
}

// A node that has been removed will not finish its own.
std::vector<Rescue> live_rescues(const Roster& roster) {
  std::vector<Rescue> rescues = roster.rescues();
  std::erase_if(rescues, [&](const Rescue& rescue) {
    return !rescue.is_finished && !roster.membership().lists(rescue.successor.writer);
  });
  return rescues;
}

Node::Start start_after(const Error& failure) {
  if (failure.code != Code::kDataLoss)
    return {.delay = kDiskRetryPause, .cause = "the disk failed: " + failure.message};
  return {.afresh = true, .delay = kRetryPause, .cause = "the data is damaged, and is set aside: " + failure.message};
}

}  // namespace

Node::Node(net::Loop& loop, Disk& disk, const ReplicaOptions& options, Random& random, Listener& listener, Start start)
    : disk_(disk),
      options_(options),
      random_(random),
      listener_(listener),
      made_(loop.now()),
      confirmed_(start.roster ? start.roster->cluster() : start.confirmed),
      seeds_(options.seeds.begin(), options.seeds.end()),
      storage_(scope_, disk, [this](const Error& failure) { restart(start_after(failure)); }),
      scope_(loop) {
  peers_.on_news = [this] { writer_.acknowledge(); };
  roster_.on_news = [this] {
    if (!ended_) report_epochs();
  };
  peers_.on_superseded = [this] { restart({.cause = "a peer remembers a later start of this node"}); };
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

Result<> Node::check_reached(Phase phase) const {
  const bool removed = phase == Phase::kCounting && !roster_.membership().lists(roster_.self().id);
  if (phase_ >= phase && !removed) return {};
  return unavailable(options_.url, state());
}

Result<> Node::check_is_fit() const {
  return storage_.hangs() ? unavailable(options_.url, state()) : check_reached(Phase::kCounting);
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
  logs_.synced_ends().save(*reply.mutable_ends());
  reply.set_blobs_to_copy(snapshots_.blobs_to_copy());
  if (const ManifestPtr newest = catalog_.newest(pb::STAGE_PUBLISHED))
    newest->covered_everywhere().save(*reply.mutable_covered());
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
  restart({.afresh = true, .roster = std::move(roster), .cause = "a new cluster is being made"});
  co_return pb::Nothing{};
}

net::Task<Result<pb::Nothing>> Node::on_salvage(pb::Nothing&) {
  if (roster_.cluster() == 0) co_return error(Code::kFailedPrecondition, "{} holds no cluster's data", options_.url);
  if (phase_ == Phase::kCounting && peers_.hears_quorum() && missing_.id() != 0) {
    spdlog::warn("store: an operator has given up snapshot {}", missing_.id());
    missing_.give_up();
    const Result<> told = co_await snapshots_.learn_newest();
    report_status();
    co_return told.map([] { return pb::Nothing{}; });
  }
  auto replies = co_await ask_for_salvage();
  if (!replies) co_return error_of(replies);
  const Result<> copied = co_await survivors_.copy_from(*replies);
  if (!copied) co_return error_of(copied);
  replies = co_await ask_for_salvage();  // A majority may have come back meanwhile.
  if (!replies) co_return error_of(replies);
  const Result<> is_first = co_await survivors_.take_precedence(*replies);
  if (!is_first) co_return error_of(is_first);
  // A change of members that this node has missed must not outrank the salvage.
  for (const Result<pb::HelloReply>& reply : *replies) {
    if (reply && reply->roster().cluster() == roster_.cluster()) roster_.raise_ballot(reply->roster().highest_ballot());
  }
  const uint64_t ballot = member_change_.draw_ballot();
  roster_.raise_ballot(ballot);
  roster_.note_salvage(catalog_.newest_id());
  missing_.give_up();
  confirmed_ = roster_.cluster();
  for (const std::string& seed : options_.seeds) roster_.note_known(seed);
  roster_.set_membership({.version = {ballot, 1}, .voters = {roster_.self()}});
  co_await storage_.synced();
  restart({.cause = "an operator made this the only ingest node"});
  co_return pb::Nothing{};
}

void Node::forget_left_behind(SnapshotId id) {
  if (!forks_.left_behind() || forks_.left_behind()->id != id) return;
  forks_.forget_left_behind();
  missing_.settle(id);
}

net::Task<Result<std::vector<Result<pb::HelloReply>>>> Node::ask_for_salvage() {
  const std::vector<Result<pb::HelloReply>> replies = co_await ask_peers();
  if (const Result<> running = check_reached(Phase::kSurveying); !running) co_return error_of(running);
  if ((phase_ == Phase::kCounting && peers_.hears_quorum()) || is_majority_up(roster_, replies)) {
    co_return error(Code::kFailedPrecondition, "a majority of ingest nodes is up, so there is nothing to salvage");
  }
  const ManifestPtr newest = catalog_.newest(pb::STAGE_PUBLISHED);
  if (const auto ahead = find_node_ahead(roster_, newest ? newest->covered_everywhere() : Coverage{}, replies)) {
    co_return error(Code::kFailedPrecondition,
                    "{} has later snapshots; salvage that node, or stop it first to give up what it holds", *ahead);
  }
  co_return replies;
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
  co_await roster_.load(opened);
  if (start.roster) roster_.create(*start.roster);
  blobs_.load(opened.files);
  co_await catalog_.load();
  // Every probe that is kept must be checked, and a cold disk gives only a few seconds' worth a second. So those that a
  // snapshot covers are dropped. New owners replay them from the other nodes, or do without.
  const ManifestPtr newest = catalog_.newest(pb::STAGE_PUBLISHED);
  const Coverage covered = newest ? newest->dispensable() : Coverage{};
  co_await logs_.load(covered);
  co_await forks_.load();
  co_await storage_.synced();
  phase_ = Phase::kSurveying;
  scope_.after(kKeptAfterStart, [this, newest] {
    if (newest && phase_ == Phase::kSurveying) logs_.drop(newest->covered_everywhere());
  });
  disk_.sift_by_notes(read_note);
  scope_.spawn(sift_old_tables());
  scope_.every(kTrimPeriod, [this] { storage_.after_sync([this] { disk_.purge(); }); });
}

net::Task<std::optional<uint64_t>> Node::survey() {
  set_state(roster_.cluster() != 0 ? "waiting for a majority of ingest nodes"
            : roster_.other_owner().empty()
                ? "blank, and waiting for `kestrel init` or for its cluster's other nodes"
                : fmt::format("holding the data of {}, and waiting for its own cluster", roster_.other_owner()));
  Verdict verdict;
  while (true) {
    const std::vector<Result<pb::HelloReply>> replies = co_await ask_peers();
    verdict = judge(roster_, replies);
    if (verdict.kind == Verdict::Kind::kOtherCluster) break;
    if (verdict.kind == Verdict::Kind::kOwnCluster) {
      // No peer has answered, or none that a copy could lean on.
      const bool is_alone = verdict.roster.cluster() == 0 || (roster_.copied() && !verdict.roster.trusted());
      if (!is_alone || confirmed_ == roster_.cluster() || are_seeds_accounted_for(roster_, options_.seeds, answers_))
        break;
      set_state(
          "waiting for the other nodes of --ingest, as its disk is from a cluster without them; if that is "
          "the right cluster, take them out of --ingest");
    }
    for (const Member& member : newest_membership_in(replies).everyone()) seeds_.insert(member.url);
    co_await scope_.sleep(kRetryPause);
  }

  if (verdict.kind == Verdict::Kind::kOtherCluster) {
    verdict.roster.set_trusted(false);
    restart(
        {.afresh = true, .roster = std::move(verdict.roster), .cause = "its disk does not hold its cluster's data"});
    co_return std::nullopt;
  }
  confirmed_ = roster_.cluster();
  if (verdict.remembered > roster_.seen(roster_.self().id) && (roster_.trusted() || roster_.copied())) {
    spdlog::warn("store: the disk is an old copy: a peer has seen this node get further");
    roster_.distrust();
  }
  roster_.merge(verdict.roster);
  // The calendar and the random part keep apart two starts that know nothing of each other. Neither has to be right.
  const uint64_t calendar = epoch_at(scope_.loop().unix_ms());
  co_return std::max({roster_.epoch(), verdict.remembered.epoch, calendar}) + 1 + random_.below(1 << 16);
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

net::Task<> Node::sift_old_tables() {
  Coverage sifted;
  while (true) {
    co_await scope_.sleep(kSiftPeriod);
    if (phase_ == Phase::kCounting) co_return;
    const std::vector<Result<pb::HelloReply>> hellos = co_await ask_peers();
    for (const Result<pb::HelloReply>& hello : hellos) {
      if (!hello || !has_known(hello->roster(), options_.url)) continue;
      const Coverage covered{hello->covered()};
      if (sifted.covers(covered)) continue;
      sifted.extend(covered);
      disk_.sift_old_tables(std::bind_front(is_uncovered_entry, with_all_writers(covered, hello->roster())));
    }
  }
}

net::Task<> Node::join(uint64_t epoch) {
  // A lone node has nobody to catch up from.
  const bool is_lone = roster_.membership().all_voters() == Members{roster_.self()};
  const bool is_lone_copy = is_lone && roster_.copied();
  if (is_lone) roster_.trust();
  roster_.begin_epoch(epoch);
  if (is_lone_copy) roster_.note_restore(catalog_.newest_id());
  co_await storage_.synced();
  phase_ = Phase::kJoining;
  // Not before now, because the disk might have been another cluster's.
  if (const ManifestPtr newest = catalog_.newest(pb::STAGE_PUBLISHED)) catalog_.on_published(newest);
  scope_.every(kTickPeriod, [this] { tick(); });
  scope_.every(kTrimPeriod, [this] { trim(); });

  co_await catch_up(roster_.trusted() ? "catching up" : "rebuilding its data from the other ingest nodes",
                    Recovery::kPatience);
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
  scope_.spawn(look_for_named_snapshots());
  phase_ = Phase::kCounting;
  set_state("serving");
  report_status();
}

net::Task<> Node::catch_up(std::string doing, Duration patience) {
  set_state(doing);
  for (Instant quiet_until = scope_.now() + 2s;;) {
    const Result<> caught_up = co_await recovery_.catch_up(patience);
    if (caught_up) break;
    if (scope_.now() > quiet_until) set_state(fmt::format("{}, but {}", doing, caught_up.error().message));
    co_await scope_.sleep(kRetryPause);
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

net::Task<> Node::look_for_named_snapshots() {
  while (true) {
    missing_.look_again();
    while (const SnapshotId named = listener_.next_named()) {
      const Result<> looked = co_await missing_.look_for(named);
      if (!looked) break;
      report_status();
      listener_.on_looked_for(named);
    }
    co_await scope_.sleep(kTickPeriod);
  }
}

void Node::restart(Start start) {
  if (std::exchange(ended_, true)) return;
  phase_ = Phase::kOpening;
  writer_.give_up(Instant::max());
  start.confirmed = confirmed_;
  listener_.restart(std::move(start));
}

void Node::tick() {
  copier_.tick();
  reads_.tick();
  writer_.give_up(scope_.now());
  logs_.shrink_caches();
}

void Node::trim() {
  // Twice, so that what one voter has told this node of its starts has reached the others.
  if (std::exchange(heard_all_, peers_.hears_all_voters()) && heard_all_) roster_.note_heard_by_all();
  // Old snapshots go first: they grow until they fill a small disk, which must not cost a new owner its replay.
  const auto has_less_than = [this](uint64_t reserves) {
    return free_bytes_ < reserves * options_.budgets.reserve_bytes;
  };
  const uint64_t wanted = options_.room_wanted();
  const bool can_make_room = free_bytes_ < wanted && wanted <= free_bytes_ + blobs_.bytes();
  // History cannot be made again, so it is not given up where even all of it would leave no room for a new blob.
  const bool would_help = free_bytes_ + blobs_.bytes() >= options_.budgets.reserve_bytes / 2;
  // By then a node that starts has heard which snapshots are in use.
  if (scope_.now() >= made_ + kTrimPeriod) {
    catalog_.trim([this](BlobHash blob) { return blobs_.size_of(blob); },
                  (has_less_than(3) && would_help) || can_make_room, listener_.in_use());
  }
  logs_.trim(has_less_than(2));
  std::vector<BlobHash> named = catalog_.named_blobs();
  if (const ManifestPtr& kept = forks_.left_behind()) {
    named.insert(named.end(), kept->blobs.begin(), kept->blobs.end());
    named.insert(named.end(), kept->recent_blobs.begin(), kept->recent_blobs.end());
  }
  blobs_.trim(named);
}

void Node::leave_note() {
  pb::Roster roster;
  roster_.describe(roster);
  const Coverage covered = with_all_writers(logs_.covered(), roster);
  if (std::exchange(noted_, covered) == covered) return;
  pb::Coverage note;
  covered.save(note);
  disk_.leave_note(note.SerializeAsString());
}

void Node::report_status() {
  if (phase_ >= Phase::kJoining) {
    roster_.save_sequences();
    leave_note();
  }
  uncovered_bytes_ = logs_.uncovered_bytes();
  free_bytes_ = disk_.free_bytes();
  const bool was_whole = !status_ || status_->missing == 0;
  status_ = std::make_shared<const ReplicaStatus>(ReplicaStatus{
      .counts = check_is_fit().has_value(),
      .state = state(),
      .cluster = roster_.cluster(),
      .hears_majority = phase_ >= Phase::kJoining && peers_.hears_quorum(),
      .hears_all = phase_ == Phase::kCounting && peers_.hears_all_voters(),
      .members = urls_of(roster_.membership().everyone()),
      .voters = urls_of(roster_.membership().all_voters()),
      .epochs = epochs(),
      .backlog = logs_.backlog(),
      .probe_bytes = logs_.bytes(),
      .blob_bytes = blobs_.bytes(),
      .free_bytes = free_bytes_,
      .disk_warning = disk_warning(free_bytes_, options_.budgets, storage_.usual_sync_time()),
      .sync_wait = writer_.sync_wait(),
      .lacks_journal = lacks_journal_,
      .oldest_snapshot = catalog_.oldest_id(),
      .maps = catalog_.maps(),
      .newest_on_disk = catalog_.newest(pb::STAGE_ACCEPTED),
      .history_cut_to = catalog_.history_cut_to(),
      .gaps = logs_.gaps(),
      .rescues = live_rescues(roster_),
      .log_ends = logs_.synced_ends(),
      .open_logs = phase_ == Phase::kCounting ? roster_.open_logs() : std::nullopt,
      .open_logs_until = std::min(scope_.now(), peers_.quorum_heard()) + 3 * kStatusPeriod,
      .left_behind = forks_.left_behind(),
      .fork_warning = forks_.warning(),
      .missing = phase_ == Phase::kCounting ? missing_.id() : 0,
  });
  if (const Result<> whole = status_->check_whole(); whole.has_value() != was_whole && !ended_) {
    whole ? spdlog::info("the store goes on") : spdlog::error("{}", whole.error().message);
  }
  listener_.on_status(status_);
}

// A peer that catches up from this node relies on its grants naming the peer's epoch from then on.
void Node::report_epochs() {
  ReplicaStatus status = status_ ? *status_ : ReplicaStatus{.state = state()};
  status.epochs = epochs();
  listener_.on_status(std::make_shared<const ReplicaStatus>(std::move(status)));
}

std::map<std::string, uint64_t> Node::epochs() const {
  std::map<std::string, uint64_t> epochs;
  for (const Member& member : roster_.membership().everyone()) epochs[member.url] = roster_.seen(member.id).epoch;
  return epochs;
}

void Node::set_state(std::string state) {
  if (state != state_) spdlog::info("store: {} is {}", options_.url, state);
  state_ = std::move(state);
}

std::string Node::state() const {
  if (storage_.hangs()) return "waiting for its disk, which does not finish a write";
  if (phase_ >= Phase::kJoining && !roster_.membership().lists(roster_.self().id)) return "no longer a member";
  if (phase_ == Phase::kCounting && !peers_.hears_quorum()) return "cut off from a majority of ingest nodes";
  if (phase_ == Phase::kCounting && missing_.id() != 0) return "stopped, as the store has lost confirmed data";
  if (phase_ == Phase::kCounting && !snapshots_.holds_history())
    return "checking its older snapshots, and copying those that it lacks";
  return state_;
}

bool Node::is_empty() const { return catalog_.empty() && !logs_.has_held_probes(); }

Result<> Node::check_may_append(const Entry& batch) const {
  const Budgets& budgets = options_.budgets;
  if (batch.bytes().size() > Entry::kMaxBytes) {
    return error(Code::kInvalidArgument, "a batch of {} bytes exceeds {}; split it", batch.bytes().size(),
                 Entry::kMaxBytes);
  }
  if (Result<> counts = check_is_fit(); !counts) return counts;
  if (!peers_.hears_quorum()) {
    return refusal(Code::kUnavailable, 500ms, "the ingest node {} cannot reach a majority of the {} ingest nodes",
                   options_.url, roster_.membership().voters.size());
  }
  if (storage_.is_congested() || writer_.is_congested()) {
    return refusal(Code::kResourceExhausted, 200ms, "probes are arriving faster than the ingest nodes can store them");
  }
  if (free_bytes_ < budgets.reserve_bytes) {
    return refusal(Code::kResourceExhausted, 5s, "the disk of the ingest node {} has only {} MiB free", options_.url,
                   free_bytes_ >> 20);
  }
  if (uncovered_bytes_ > budgets.probe_bytes) {
    return refusal(Code::kResourceExhausted, 2s, "{} MiB of probes are waiting for a snapshot", uncovered_bytes_ >> 20);
  }
  if (batch.map() != logs_.committed_map()) return {};
  for (size_t index = 0; index < batch.part_count(); ++index) {
    const RegionId region = batch.part(index).region;
    if (status_->backlog.ids().contains(region) && status_->backlog[region].age > budgets.backlog_time) {
      return refusal(Code::kResourceExhausted, 2s, "the probes of region {} have waited {:.0f} s for a snapshot",
                     region, to_seconds(status_->backlog[region].age));
    }
  }
  return {};
}

}  // namespace kestrel::store
