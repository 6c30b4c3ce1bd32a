#include "client/watcher.h"

namespace kestrel::client {
namespace {

// The node is asked after the first, so it has 300 ms to answer.
constexpr int kSilentPeriodsOfALoss = 4;
constexpr Duration kQuestionTimeout = 1s;

}  // namespace

void Watcher::start(Peer& peer) {
  const auto [watch, is_new] = watched_.try_emplace(&peer);
  if (watch->second.calls++ == 0) watch->second.silent_periods = 0;
  if (is_new) look_later(peer);
}

void Watcher::look_later(Peer& peer) {
  scope_.after(kPeriod, [this, &peer, now = scope_.now()] { look(peer, now); });
}

void Watcher::look(Peer& peer, Instant last_look) {
  Watch& watch = watched_.at(&peer);
  if (watch.calls == 0 && !watch.is_asked) return void(watched_.erase(&peer));
  look_later(peer);
  if (watch.calls == 0 || peer.health.was_heard_since(last_look)) {
    watch.silent_periods = 0;
    return;
  }
  // A thread that is itself busy with large calls has not been listening.
  const bool has_listened = scope_.now() - last_look < 2 * kPeriod;
  if (has_listened && ++watch.silent_periods >= kSilentPeriodsOfALoss) peer.health.note_lost();
  if (!watch.is_asked) ask(peer);
}

void Watcher::ask(Peer& peer) {
  watched_.at(&peer).is_asked = true;
  scope_.loop().send(peer.url, {.verb = "GET", .target = "/live"}, kQuestionTimeout, net::Lane::kQuick,
                     scope_.guard([this, &peer](const Result<net::Response>& reply) {
                       watched_.at(&peer).is_asked = false;
                       if (reply) peer.health.note_heard(scope_.now());
                     }));
}

}  // namespace kestrel::client
