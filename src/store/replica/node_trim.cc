// What a Node deletes: old probes, snapshots and blobs, also from tables that it has set aside.
#include <ranges>

#include "store/hello.h"
#include "store/origin.h"
#include "store/replica/node.h"

namespace kestrel::store {
namespace {

constexpr Duration kSiftPeriod = 5s;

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

}  // namespace

void Node::start_sifting() {
  disk_.sift_by_notes(read_note);
  scope_.spawn(sift_old_tables());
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
  const bool would_help = free_bytes_ + blobs_.bytes() >= blobs_.least_free_bytes();
  // By then a node that starts has heard which snapshots are in use.
  if (scope_.now() >= made_ + kTrimPeriod) {
    catalog_.trim([this](BlobHash blob) { return blobs_.size_of(blob); },
                  (has_less_than(3) && would_help) || can_make_room, listener_.in_use());
  }
  logs_.trim(has_less_than(2));
  // Only the first snapshot names a backup's blobs, however long they take to arrive.
  if (origin_of(roster_.cluster()) == Origin::kBackup && !catalog_.newest(pb::STAGE_DECIDED)) return;
  std::vector<BlobHash> named = catalog_.named_blobs();
  for (const ManifestPtr& kept : forks_.left_behind() | std::views::values) {
    named.insert(named.end(), kept->blobs.begin(), kept->blobs.end());
    std::ranges::copy_if(kept->recent_blobs, std::back_inserter(named),
                         [&](BlobHash blob) { return !kept->is_fleeting(blob); });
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

}  // namespace kestrel::store
