#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/view_source.h"
#include "net/scope.h"

namespace kestrel::snapshot {

// For a node that has no Calendar, so that it can be a witness.
void serve_time(net::Loop& loop, net::Router& router);

// The cluster's time of day: the median of the ingest nodes' clocks, so that a minority's may step or be wrong.
//
// While nodes are away, two clocks can *tie*. The probes' times then choose between them, or else the *witnesses*,
// which are the machines that run only other nodes, if they all agree.
//
// Belongs to its loop, apart from the constructor, unix_ms(), rival_unix_ms(), clocks_read() and lean().
class Calendar {
 public:
  // `peers` gives the other ingest nodes' URLs. Borrows `views`.
  Calendar(net::Loop& loop, net::Router& router, const cluster::ViewSource& views,
           std::function<std::vector<std::string>()> peers);

  // While at most a minority of all the nodes' clocks is wrong, the time lies between these.
  struct Bounds {
    int64_t earliest_ms = 0;
    int64_t latest_ms = 0;
  };

  // For what cannot be undone. Empty until a majority of the clocks has been read.
  std::optional<Bounds> bounds() const;
  // Ids never go back, so in a tie that nothing decides the earlier clock counts, unless the last id shows it to be
  // behind. Empty for the first seconds of such a tie.
  std::optional<int64_t> unix_ms_for_id(int64_t last_id_ms) const;
  // Whether this is the only ingest node.
  bool is_alone() const { return peers_().empty(); }
  // The best guess. In a tie that nothing decides, it is this node's own clock.
  int64_t unix_ms() const { return to_ms(scope_.now().time_since_epoch()) + offset_ms_; }
  // What other clocks say that may as well be the right ones, if that is over a minute off.
  std::optional<int64_t> rival_unix_ms() const;
  // With this node's own.
  size_t clocks_read() const { return clocks_read_; }
  // While there is a rival: of these probes, so many more have borne out the later clock than the earlier.
  void lean(int64_t margin, int64_t probes) {
    lean_ += static_cast<double>(margin);
    probes_ += static_cast<double>(probes);
  }

 private:
  struct Reading {
    // The peer's calendar less our BootClock, which stays true while it is away.
    int64_t offset_ms = 0;
    Instant taken;
    int64_t lean = 0;
    uint64_t probes = 0;
  };

  int64_t own_offset_ms() const { return scope_.loop().unix_ms() - to_ms(scope_.now().time_since_epoch()); }
  using Readings = std::map<std::string, Reading>;

  void ask_all();
  void ask(const std::vector<std::string>& urls, Readings& into);
  std::vector<std::string> witnesses() const;
  // 1 for the later clock, -1 for the earlier, and 0 unless all that are near one are near the same.
  int testimony(const Bounds& offsets) const;
  std::optional<Bounds> offset_bounds() const;
  void take_median();
  void weigh_probes();
  void forget_outvoted();
  // This node's and those of `peers` that are known, ascending.
  std::vector<int64_t> offsets_of(const std::vector<std::string>& peers) const;

  const cluster::ViewSource& views_;
  const std::function<std::vector<std::string>()> peers_;
  Readings readings_;
  // Only during a tie.
  Readings witnessed_;
  // Since when there has been a tie, and a view in which to look for witnesses.
  std::optional<Instant> tied_since_;
  std::atomic<int64_t> offset_ms_{0};
  std::atomic<int64_t> rival_offset_ms_{0};
  std::atomic<size_t> clocks_read_{1};
  std::atomic<double> lean_{0};
  std::atomic<double> probes_{0};
  // The sum of all nodes' leans when they last had enough probes, or 0 if it was too small a share of those.
  int64_t verdict_ = 0;
  bool has_asked_ = false;
  net::Scope scope_;
};

}  // namespace kestrel::snapshot
