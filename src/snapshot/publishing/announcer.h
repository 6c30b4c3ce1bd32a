#pragma once

#include "snapshot/calendar.h"
#include "snapshot/spreading/bulletin.h"
#include "store/manifest.h"

namespace kestrel::snapshot {

// Posts committed snapshots on an ingest node's bulletin, and turns the dates of their fixes into instants.
//
// Belongs to its loop, apart from the constructor. Borrows its arguments.
class Announcer {
 public:
  Announcer(net::Loop& loop, Bulletin& bulletin, Calendar& calendar)
      : bulletin_(bulletin), calendar_(calendar), scope_(loop) {}

  // For a snapshot that this node has committed.
  void announce(Snapshot snapshot);
  // For one that the store says is committed. Should the leader have died before announcing it, this node does.
  void note_committed(const store::ManifestPtr& stored);

 private:
  Bulletin& bulletin_;
  Calendar& calendar_;
  net::Scope scope_;
};

}  // namespace kestrel::snapshot
