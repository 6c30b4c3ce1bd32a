#include "store/replica/member_links.h"

namespace kestrel::store {
namespace {

uint64_t epoch_of(const pb::Header& header) { return progress_in(header.roster(), sender_of(header)).epoch; }

}  // namespace

void MemberLinks::stamp(pb::Header& header) {
  header.Clear();
  roster_.describe(*header.mutable_roster());
  header.set_serial(++serial_);
  header.set_counts(counts_);
  logs_.synced_ends().save(*header.mutable_ends());
}

Result<> MemberLinks::take_in(const pb::Header& header) {
  const pb::Roster& theirs = header.roster();
  if (theirs.cluster() != roster_.cluster()) {
    return error(Code::kUnavailable, "{} and {} hold different clusters' data", theirs.url(), roster_.self().url);
  }
  if (roster_.is_of_rival(theirs))
    return error(Code::kUnavailable, "{} and {} have been salvaged apart", theirs.url(), roster_.self().url);
  const bool is_superseded = progress_in(theirs, roster_.self().id).epoch > roster_.epoch();
  if (!is_superseded) roster_.merge(theirs);
  if (is_superseded || roster_.least_epoch() > roster_.epoch()) {
    counts_ = false;
    on_superseded();
    return error(Code::kUnavailable, "{} is starting again", roster_.self().url);
  }

  Peer& peer = peers_[sender_of(header)];
  if (const uint64_t epoch = epoch_of(header); std::pair{epoch, header.serial()} > std::pair{peer.epoch, peer.serial}) {
    peer = {epoch, header.serial(), header.counts(), Coverage{header.ends()}, peer.asked};
  }
  on_news();
  return {};
}

Result<> MemberLinks::take_reply(const pb::Header& header, MemberId asked_of, Instant asked) {
  if (sender_of(header) != asked_of)
    return error(Code::kUnavailable, "{} answered for another node", header.roster().url());
  return take_in(header).map([&] { peers_[asked_of].asked = std::max(peers_[asked_of].asked, asked); });
}

MemberLinks::Peer MemberLinks::view_of(MemberId member) const {
  if (member == roster_.self().id) return {roster_.epoch(), serial_, counts_, logs_.synced_ends(), scope_.now()};
  const auto found = peers_.find(member);
  return found != peers_.end() && found->second.epoch >= roster_.seen(member).epoch ? found->second : Peer{};
}

Members MemberLinks::others() const {
  Members members = roster_.membership().everyone();
  std::erase(members, roster_.self());
  return members;
}

Members MemberLinks::others_up() const {
  Members members = others();
  std::erase_if(members, [this](const Member& member) { return !is_up(member.id); });
  return members;
}

Instant MemberLinks::quorum_heard() const {
  return roster_.membership().reached_by_quorum<Instant>([this](MemberId member) {
    const Peer peer = view_of(member);
    return peer.counts ? peer.asked : Instant::min();
  });
}

bool MemberLinks::hears_all_voters() const {
  return std::ranges::all_of(roster_.membership().all_voters(),
                             [this](const Member& voter) { return is_up(voter.id) && view_of(voter.id).counts; });
}

Position MemberLinks::held_by_quorum(MemberId writer, uint64_t epoch) const {
  return roster_.membership().reached_by_quorum<Position>([&](MemberId member) {
    const Peer peer = view_of(member);
    const Position end = peer.ends.of(writer);
    return peer.counts && end.epoch == epoch ? end : Position{};
  });
}

Position MemberLinks::received_by(MemberId member) const {
  const Position synced = view_of(member).ends.of(roster_.self().id);
  return received_.contains(member) ? std::max(synced, received_.at(member)) : synced;
}

Position MemberLinks::received_by_quorum() const {
  return roster_.membership().reached_by_quorum<Position>(
      [this](MemberId member) { return member == roster_.self().id ? Position{UINT64_MAX} : received_by(member); });
}

void MemberLinks::note_received(MemberId member, Position end) {
  const bool is_news = end > received_by(member);
  received_[member] = end;
  if (is_news) on_news();
}

bool MemberLinks::still_stands(const pb::Header& header) const {
  return epoch_of(header) >= roster_.seen(sender_of(header)).epoch;
}

MemberLinks::Goal MemberLinks::quorum() const {
  return [this](const std::vector<const pb::Header*>& headers) {
    MemberSet voters;
    for (const pb::Header* header : headers) {
      if (header->counts() && still_stands(*header)) voters.insert(sender_of(*header));
    }
    return roster_.membership().is_quorum(voters);
  };
}

Error MemberLinks::more_telling(Error so_far, const Error& next) {
  return is_silence(so_far.code) && !is_silence(next.code) ? next : so_far;
}

}  // namespace kestrel::store
