#include "store/replica/vouching.h"

#include <algorithm>

namespace kestrel::store {
namespace {

// A query node hears of the next snapshot only once the last is in service.
constexpr int kMostUnseenSnapshots = 2;

}  // namespace

bool is_sound_peer(const Result<pb::HelloReply>& reply, const Roster& roster) {
  return reply && reply->roster().trusted() && reply->roster().cluster() == roster.cluster() &&
         !roster.is_of_rival(reply->roster());
}

bool hold_all_named(const std::set<Named>& all, const Roster& roster, const Logs& logs, const Catalog& catalog,
                    const std::vector<Result<pb::HelloReply>>& replies) {
  SnapshotId newest = catalog.newest_id();
  Coverage held = logs.synced_ends();
  held.extend(logs.covered());
  Eras eras = roster.eras();
  for (const Result<pb::HelloReply>& reply : replies) {
    if (!is_sound_peer(reply, roster)) continue;
    // Releases up to 0.11.0 do not say which is their newest. If such a peer lacks one that is named, the store stops.
    const bool is_unsaid = reply->has_covered() && reply->newest_snapshot() == 0;
    newest = is_unsaid ? UINT64_MAX : std::max(newest, reply->newest_snapshot());
    held.extend(Coverage{reply->ends()});
    eras.merge(reply->roster().eras());
  }
  return std::ranges::all_of(all, [&](const Named& named) {
    if (roster.excuses(named.era) || eras.is_given_up(named.era.id)) return true;
    return eras.knows(named.era.id) && (named.order ? held.covers(*named.order) : named.snapshot <= newest);
  });
}

bool is_recent(SnapshotId id, const Catalog& catalog) {
  const auto is_later = [id](SnapshotId other) { return other > id; };
  return std::ranges::count_if(catalog.committed_ids(), is_later) <= kMostUnseenSnapshots;
}

}  // namespace kestrel::store
