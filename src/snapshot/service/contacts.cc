#include "snapshot/service/contacts.h"

namespace kestrel::snapshot {

Contacts::Contacts(const pb::Voter& self, Instant now) : started_(now) { set_self(self); }

void Contacts::set_self(const pb::Voter& self) {
  if (const pb::Voter* last = voter_at(self.url())) lives_.erase(last->life());
  lives_[self.life()] = {Instant::max(), Instant::max(), Instant::max()};
  places_[self.url()] = {self, true, Instant::max()};
}

void Contacts::hear_request(const pb::Note& request, Instant now) {
  Life& life = lives_[request.sender().life()];
  life.heard = std::max(life.heard, now);
  if (request.hears_you()) life.answered = std::max(life.answered, now - kLately);
}

void Contacts::hear_reply(const pb::Note& reply, Instant request_sent, Instant now) {
  Life& life = lives_[reply.sender().life()];
  life.heard = std::max(life.heard, now);
  life.answered = std::max(life.answered, request_sent);
  if (!reply.may_have_forgotten()) life.informed = std::max(life.informed, request_sent);
  Place& place = places_[reply.sender().url()];
  if (request_sent >= place.answered) place = {reply.sender(), reply.is_member(), request_sent};
}

void Contacts::forget_old(Instant now) {
  std::erase_if(lives_, [&](const auto& entry) { return entry.second.heard < now - kRemembered; });
  std::erase_if(places_, [&](const auto& entry) { return entry.second.answered < now - kRemembered; });
}

bool Contacts::is_silent(const pb::Voter& voter, Instant now) const {
  if (voter.life() == 0 || now < started_ + kListenFirst) return false;
  const auto life = lives_.find(voter.life());
  return life == lives_.end() || life->second.heard < now - kSilentAfter;
}

bool Contacts::is_remembered(const pb::Voter& voter, Instant now) const {
  return lives_.contains(voter.life()) || now < started_ + kRemembered;
}

Instant Contacts::answered(const pb::Voter& voter) const {
  const auto life = lives_.find(voter.life());
  return life == lives_.end() ? Instant::min() : life->second.answered;
}

Instant Contacts::informed(const pb::Voter& voter) const {
  const auto life = lives_.find(voter.life());
  return life == lives_.end() ? Instant::min() : life->second.informed;
}

Instant Contacts::answered_for(const pb::Voter& voter) const {
  const auto place = places_.find(voter.url());
  return std::max(answered(voter),
                  place == places_.end() || !place->second.is_member ? Instant::min() : place->second.answered);
}

const pb::Voter* Contacts::voter_at(const std::string& url) const {
  const auto place = places_.find(url);
  return place == places_.end() ? nullptr : &place->second.voter;
}

}  // namespace kestrel::snapshot
