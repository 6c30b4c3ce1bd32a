#include "store/store_client.h"

#include <algorithm>
#include <set>

#include "base/hash.h"
#include "store/hello.h"
#include "store/own_copy.h"
#include "store/poor_links.h"

namespace kestrel::store {
namespace {

constexpr Duration kRefreshPeriod = 2s;
constexpr Duration kReadTimeout = 5s;
// A node whose reads are older than this has lost its majority or fallen behind, and another may do better.
constexpr Duration kStaleRead = 1s;
// Less than this may be fetched again to get a fresher reply.
constexpr size_t kCheapReadBytes = 64 << 10;
// How many nodes must fit into a call's timeout, if each stays silent.
constexpr int kAttemptsInTime = 3;
// A node may answer a roll call and still fail reads, each of which then costs over a second.
constexpr Duration kPreferredAgainAfter = 10s;

// Another node would say the same.
bool is_final(Code code) { return code == Code::kAborted || code == Code::kInvalidArgument; }

std::optional<Duration> age_of(const pb::ReadReply& reply) {
  if (!reply.has_complete_age_us()) return std::nullopt;
  return std::chrono::microseconds{reply.complete_age_us()};
}

Result<RegionRead> unpack(const pb::RegionRead& read, RegionId region, const Bytes& data) {
  RegionRead result{.region = region,
                    .coverage = Coverage{read.coverage()},
                    .more = read.more(),
                    .unread_bytes = read.unread_bytes(),
                    .skipped = read.skipped(),
                    .skipped_to = Coverage{read.skipped_to()},
                    .storage = data};
  for (const pb::Run& run : read.runs()) {
    uint64_t offset = run.offset();
    for (int index = 0; index < run.sizes_size(); offset += run.sizes(index++)) {
      if (index >= run.indexes_size() || offset > data->size() || run.sizes(index) > data->size() - offset) {
        return error(Code::kInternal, "an ingest node sent a malformed read");
      }
      const Receipt receipt{MemberId{run.writer()}, {run.epoch(), run.indexes(index)}};
      result.items.push_back({receipt, std::string_view{*data}.substr(offset, run.sizes(index)), run.foreign()});
    }
  }
  return result;
}

// What becomes of a node's reply.
enum class Verdict { kTake, kTakeButAskAnotherNextTime, kAskAnother };

bool has_skipped(const pb::ReadReply& reply) { return std::ranges::any_of(reply.regions(), &pb::RegionRead::skipped); }
bool is_fresh(const pb::ReadReply& reply) { return age_of(reply).value_or(Duration::max()) < kStaleRead; }

// About how many batches a reply has skipped. Of those in earlier epochs nothing tells the number.
uint64_t skipped_in(const pb::ReadRequest& request, const pb::ReadReply& reply) {
  uint64_t batches = 0;
  for (int region = 0; region < std::min(request.cursors_size(), reply.regions_size()); ++region) {
    const Coverage cursor{request.cursors(region).from()};
    const Coverage skipped_to{reply.regions(region).skipped_to()};
    for (const auto& [writer, to] : skipped_to.ends())
      batches += to.index - (to.epoch == cursor.of(writer).epoch ? cursor.of(writer).index : 0);
  }
  return batches;
}

Coverage trimmed_in(const pb::ReadReply& reply) {
  Coverage trimmed;
  for (const pb::RegionRead& read : reply.regions()) trimmed.extend(Coverage{read.skipped_to()});
  return trimmed;
}

// A new owner's replay may begin before any node's probes do, and yet need some that only one node has kept.
bool is_fuller(const pb::ReadRequest& request, const pb::ReadReply& one, const pb::ReadReply& other) {
  // A node that is cut off or behind has trimmed less too, but would hold the reader back.
  if ((is_fresh(other) && !is_fresh(one)) || !Coverage{one.limits()}.covers(trimmed_in(other))) return false;
  if (trimmed_in(one).covers(trimmed_in(other))) return false;
  return trimmed_in(other).covers(trimmed_in(one)) || skipped_in(request, one) < skipped_in(request, other);
}
bool is_fuller(const auto&, const auto&, const auto&) { return false; }

// All nodes are stale when the store is overloaded, and fetching the same probes from each would keep it so.
Verdict judge_read(const pb::ReadReply& reply) {
  if (has_skipped(reply)) return Verdict::kAskAnother;
  if (is_fresh(reply)) return Verdict::kTake;
  return reply.data().size() < kCheapReadBytes ? Verdict::kAskAnother : Verdict::kTakeButAskAnotherNextTime;
}

Verdict judge_ids(const pb::ManifestNames& reply) {
  return reply.may_lack_some() ? Verdict::kAskAnother : Verdict::kTake;
}

ManifestPtr share(const pb::Manifest& manifest) { return std::make_shared<const Manifest>(Manifest::from(manifest)); }

}  // namespace

// The ingest nodes, the one to try first in front.
class StoreClient::Nodes {
 public:
  Nodes(net::Loop& loop, std::vector<std::string> seeds) : seeds_(std::move(seeds)), scope_(loop) { add(seeds_); }

  Instant now() const { return scope_.now(); }

  void add(const std::vector<std::string>& urls) {
    for (const std::string& url : urls) {
      if (std::ranges::count(urls_, url) == 0) urls_.push_back(url);
    }
  }

  void prefer(std::vector<std::string> urls) { near_ = std::move(urls); }
  void give_up_on(const std::string& url) {
    demote(url);
    silent_.insert(url);
    for (const std::weak_ptr<Abort>& attempt : std::exchange(attempts_[url], {})) {
      if (const std::shared_ptr<Abort> abort = attempt.lock()) (*abort)();
    }
  }
  // Spreads calls over the nodes, unless some are in the caller's zone.
  size_t next_turn() { return near_.empty() ? turns_++ : 0; }

  // Tries each node once, until one gives a reply that is taken. Failing that, gives the first of the fullest.
  template <typename In, typename Out>
  net::Task<Result<Out>> call(const net::Method<In, Out>& method, const In& request, Duration timeout,
                              Verdict (*judge)(const Out&) = nullptr, size_t turn = 0) {
    refresh_if_due();
    const Instant deadline = now() + timeout;
    const std::vector<std::string> urls = in_order(turn);
    std::optional<Out> fallback;
    std::vector<Error> failures;
    for (const std::string& url : urls) {
      if (now() >= deadline) break;
      if (fallback && is_last_resort(url)) continue;
      const Duration allowed = urls.size() == 1 ? timeout : std::min(deadline - now(), timeout / kAttemptsInTime);
      const net::Future<Result<Out>> attempt = scope_.call(url, method, request, allowed);
      const std::shared_ptr<Abort> abort = let_abort(url, attempt);
      Result<Out> reply = co_await attempt;

      const Verdict verdict = reply && judge != nullptr ? judge(*reply) : Verdict::kTake;
      if (verdict == Verdict::kTakeButAskAnotherNextTime) demote(url);
      if (reply ? verdict != Verdict::kAskAnother : is_final(reply.error().code)) co_return reply;
      if (reply && (!fallback || is_fuller(request, *reply, *fallback))) fallback = std::move(*reply);
      if (!reply) failures.push_back(reply.error());
      if (reply || reply.error().code != Code::kNotFound) demote(url);
    }
    if (fallback) co_return std::move(*fallback);
    co_return tl::unexpected{summarize(failures)};
  }

  net::Task<Result<pb::ReadReply>> read(pb::ReadRequest request, size_t turn, std::string_view own_url) {
    const Instant deadline = now() + kReadTimeout;
    std::optional<pb::ReadReply> partial;
    if (!own_url.empty() && own_copy_.is_worth_asking(now())) {
      Result<pb::ReadReply> own = co_await scope_.call(own_url, wire::kRead, request, kReadTimeout / kAttemptsInTime);
      if (!own) own_copy_.note_failure(now());
      if (own && own_copy_.will_do(Coverage{own->limits()}, is_fresh(*own), now())) {
        if (!has_skipped(*own)) co_return own;
        partial = std::move(*own);
      }
    }
    request.set_whole_or_nothing(partial.has_value());
    request.set_most_bytes(read_size_.most_bytes());
    const Instant asked = now();
    Result<pb::ReadReply> reply = co_await call(wire::kRead, request, deadline - now(), judge_read, turn);
    read_size_.note(request.most_bytes(), reply ? std::optional{reply->data().size()} : std::nullopt, now() - asked);
    if (!partial || (reply && !has_skipped(*reply))) co_return reply;
    if (reply && is_fuller(request, *reply, *partial)) {
      request.set_whole_or_nothing(false);
      reply = co_await call(wire::kRead, request, deadline - now(), judge_read, turn);
      if (!reply || is_fuller(request, *reply, *partial)) co_return reply;
    }
    co_return std::move(*partial);
  }

  net::Task<bool> do_all_voters_lack(BlobHash hash) {
    const std::vector<Result<pb::HelloReply>> hellos = co_await say_hello(scope_, urls_, wire::kRollCall);
    const Members voters = newest_membership_in(hellos).all_voters();
    pb::BlobName name;
    name.set_hash(hash);
    for (const Member& voter : voters) {
      const Result<pb::Blob> blob = co_await scope_.call(voter.url, wire::kGetBlob, name, kReadTimeout);
      if (blob || blob.error().code != Code::kNotFound) co_return false;
    }
    co_return !voters.empty();
  }

 private:
  using Abort = std::function<void()>;

  // For as long as the result lives.
  template <typename Out>
  std::shared_ptr<Abort> let_abort(const std::string& url, const net::Future<Result<Out>>& attempt) {
    auto abort =
        std::make_shared<Abort>([=] { attempt.set(error(Code::kDeadlineExceeded, "{} has gone silent", url)); });
    std::erase_if(attempts_[url], [](const std::weak_ptr<Abort>& earlier) { return earlier.expired(); });
    attempts_[url].push_back(abort);
    return abort;
  }

  // A thing is missing only if most nodes say so.
  static Error summarize(const std::vector<Error>& failures) {
    const auto is_missing = [](const Error& failure) { return failure.code == Code::kNotFound; };
    if (2 * static_cast<size_t>(std::ranges::count_if(failures, is_missing)) > failures.size()) {
      return *std::ranges::find_if(failures, is_missing);
    }
    Error summary{Code::kUnavailable, failures.empty() ? "no ingest node is known" : "no ingest node could help"};
    for (const Error& failure : failures) summary.message += "; " + failure.message;
    return summary;
  }

  bool is_last_resort(const std::string& url) const { return silent_.contains(url) || links_.is_poor(url, now()); }

  bool is_preferred(const std::string& url) const {
    if (std::ranges::count(near_, url) == 0 || !working_.contains(url) || is_last_resort(url)) return false;
    const auto failure = failed_at_.find(url);
    return failure == failed_at_.end() || now() - failure->second > kPreferredAgainAfter;
  }

  std::vector<std::string> in_order(size_t turn) const {
    std::vector<std::string> urls = urls_;
    std::ranges::stable_partition(urls, [this](const auto& url) { return !links_.is_poor(url, now()); });
    std::ranges::stable_partition(urls, [this](const auto& url) { return !silent_.contains(url); });
    std::ranges::stable_partition(urls, [this](const auto& url) { return is_preferred(url); });
    if (turn == 0) return urls;
    const auto others = std::ranges::stable_partition(
        urls, [this](const auto& url) { return working_.contains(url) && !is_last_resort(url); });
    if (const size_t working = urls.size() - others.size()) {
      std::rotate(urls.begin(), urls.begin() + turn % working, others.begin());
    }
    return urls;
  }

  void demote(const std::string& url) {
    working_.erase(url);
    failed_at_[url] = now();
    if (std::erase(urls_, url) > 0) urls_.push_back(url);
  }

  void refresh_if_due() {
    if (now() < next_refresh_) return;
    if (next_refresh_ < now() - kRefreshPeriod) silent_.clear();  // That was long ago.
    next_refresh_ = now() + kRefreshPeriod;
    scope_.spawn(refresh());
  }

  // A node that does not count can still point the way, as one that was removed does, but it rules no other out.
  net::Task<> refresh() {
    const std::vector<std::string> asked = urls_;
    std::vector<Duration> took;
    std::vector<Result<pb::HelloReply>> hellos = co_await say_hello(scope_, asked, wire::kRollCall, &took);
    const auto counts = [](const Result<pb::HelloReply>& hello) { return hello && hello->counts(); };
    working_.clear();
    silent_.clear();
    std::map<std::string, Duration> answers;
    for (size_t node = 0; node < asked.size(); ++node) {
      if (counts(hellos[node])) answers[asked[node]] = took[node];
      if (counts(hellos[node])) working_.insert(asked[node]);
      if (!hellos[node] && hellos[node].error().code == Code::kDeadlineExceeded) silent_.insert(asked[node]);
    }
    links_.note_roll_call(answers, now());
    const bool is_certain = !working_.empty();
    if (is_certain) std::erase_if(hellos, std::not_fn(counts));
    const std::vector<std::string> members = urls_of(newest_membership_in(hellos).everyone());
    if (is_certain) std::erase_if(urls_, [&](const std::string& url) { return std::ranges::count(members, url) == 0; });
    add(members);
    // The members may have changed again, and to nodes that were ruled out.
    if (!is_certain) add(seeds_);
  }

  const std::vector<std::string> seeds_;
  std::vector<std::string> urls_;
  std::vector<std::string> near_;
  // Those that counted when last asked, and have not failed since.
  std::set<std::string> working_;
  // Those that let that call time out. They are a last resort.
  std::set<std::string> silent_;
  std::map<std::string, Instant> failed_at_;
  std::map<std::string, std::vector<std::weak_ptr<Abort>>> attempts_;
  size_t turns_ = 0;
  OwnCopy own_copy_;
  PoorLinks links_;
  ReadSize read_size_;
  Instant next_refresh_ = Instant::min();
  net::Scope scope_;
};

StoreClient::StoreClient(net::Loop& loop, std::vector<std::string> ingest_urls, std::string own_url)
    : own_url_(std::move(own_url)), nodes_(std::make_unique<Nodes>(loop, std::move(ingest_urls))) {}
StoreClient::~StoreClient() = default;

void StoreClient::add_nodes(const std::vector<std::string>& ingest_urls) { nodes_->add(ingest_urls); }

void StoreClient::give_up_on(const std::string& url) { nodes_->give_up_on(url); }

void StoreClient::prefer(std::vector<std::string> near_urls) { nodes_->prefer(std::move(near_urls)); }

net::Task<Result<std::vector<RegionRead>>> StoreClient::read(std::vector<Cursor> cursors) {
  return read_from(std::move(cursors), 0, {});
}

net::Task<Result<std::vector<RegionRead>>> StoreClient::read_probes(std::vector<Cursor> cursors, size_t turn) {
  return read_from(std::move(cursors), turn, own_url_);
}

net::Task<Result<std::vector<RegionRead>>> StoreClient::read_from(std::vector<Cursor> cursors, size_t turn,
                                                                  std::string_view own_url) {
  pb::ReadRequest request;
  for (const Cursor& cursor : cursors) {
    pb::Cursor& sent = *request.add_cursors();
    sent.set_region(cursor.region.value);
    cursor.from.save(*sent.mutable_from());
    *sent.mutable_selection() = cursor.selection;
  }
  // Ages count from before the request, so a reply that was held up on its way can only look older than it is.
  const Instant asked = nodes_->now();
  Result<pb::ReadReply> reply = co_await nodes_->read(std::move(request), turn, own_url);
  if (!reply) co_return error_of(reply);
  if (reply->regions_size() != std::ssize(cursors))
    co_return error(Code::kInternal, "an ingest node left regions out of a read");

  const Bytes data = std::make_shared<const std::string>(std::move(*reply->mutable_data()));
  std::optional<Horizon> horizon;
  if (const std::optional<Duration> age = age_of(*reply)) horizon = Horizon{Coverage{reply->limits()}, asked - *age};
  std::vector<RegionRead> reads;
  for (const Cursor& cursor : cursors) {
    Result<RegionRead> read = unpack(reply->regions(reads.size()), cursor.region, data);
    if (!read) co_return error_of(read);
    read->horizon = horizon;
    if (horizon && read->coverage.covers(horizon->ends)) read->complete_as_of = horizon->as_of;
    reads.push_back(std::move(*read));
  }
  co_return reads;
}

net::Task<Result<BlobHash>> StoreClient::put_blob(std::string bytes, Duration timeout) {
  pb::Blob blob;
  blob.set_data(std::move(bytes));
  // The node that takes a blob sends it to all the others.
  const size_t turn = own_url_.empty() ? nodes_->next_turn() : 0;
  const Result<pb::BlobName> name = co_await nodes_->call(wire::kPutBlob, blob, timeout, {}, turn);
  if (!name) co_return error_of(name);
  if (name->hash() != hash64(blob.data()))
    co_return error(Code::kDataLoss, "a blob was damaged on its way to the store");
  co_return name->hash();
}

net::Task<Result<std::string>> StoreClient::get_blob(BlobHash hash, Duration timeout) {
  pb::BlobName name;
  name.set_hash(hash);
  Result<pb::Blob> blob = co_await nodes_->call(wire::kGetBlob, name, timeout);
  if (!blob) co_return error_of(blob);
  if (hash64(blob->data()) != hash)
    co_return error(Code::kDataLoss, "the blob {:016x} was damaged on its way here", hash);
  co_return std::move(*blob->mutable_data());
}

net::Task<bool> StoreClient::is_blob_lost(BlobHash hash) {
  const Result<std::string> blob = co_await get_blob(hash);
  if (blob || blob.error().code != Code::kNotFound) co_return false;
  co_return co_await nodes_->do_all_voters_lack(hash);
}

net::Task<Result<Accepted>> StoreClient::accepted(Duration timeout) {
  const pb::Nothing nothing;
  const Result<pb::AcceptedReply> reply = co_await nodes_->call(wire::kAccepted, nothing, timeout);
  if (!reply) co_return error_of(reply);
  Accepted accepted{.salvaged_after = reply->salvaged_after(),
                    .missing = reply->missing().ahead(),
                    .given_up = reply->missing().settled(),
                    .era = Era::from(reply->era())};
  for (const pb::Manifest& manifest : reply->furthest()) accepted.furthest.push_back(share(manifest));
  for (const pb::Loss& loss : reply->losses()) accepted.losses.push_back(wire::gap_in(loss));
  if (reply->has_newest_committed()) accepted.newest_committed = share(reply->newest_committed());
  co_return accepted;
}

net::Task<Result<>> StoreClient::commit(Manifest manifest, Duration timeout) {
  pb::Manifest request;
  manifest.save(request);
  manifest.built_in.save(*request.mutable_built_in());
  const Result<pb::Nothing> reply = co_await nodes_->call(wire::kCommit, request, timeout);
  co_return reply.map([](const pb::Nothing&) {});
}

net::Task<Result<ManifestPtr>> StoreClient::committed(SnapshotId id, Duration timeout) {
  pb::ManifestName name;
  name.set_id(id);
  const Result<pb::Manifest> reply = co_await nodes_->call(wire::kCommitted, name, timeout);
  co_return reply.map(share);
}

net::Task<Result<KeptIds>> StoreClient::committed_ids(Duration timeout) {
  const pb::Nothing nothing;
  const Result<pb::ManifestNames> reply = co_await nodes_->call(wire::kCommittedIds, nothing, timeout, judge_ids);
  if (!reply) co_return error_of(reply);
  co_return KeptIds{{reply->ids().begin(), reply->ids().end()}, reply->may_lack_some()};
}

}  // namespace kestrel::store
