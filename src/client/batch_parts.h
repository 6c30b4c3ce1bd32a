// Sends the calls of a large Batch straight to the nodes that hold them, which saves most of them a second hop. See
// journal/bursts.md.
#pragma once

#include <functional>
#include <vector>

#include "client/effort.h"
#include "client/grids.h"
#include "client/node_chooser.h"

namespace kestrel::client {

struct BatchPart {
  Destination destination;
  // Their places in the batch.
  std::vector<int> calls;
};

// One for each node. With fewer than two, the batch had better go whole.
std::vector<BatchPart> parts_of(const v1::BatchRequest& batch, const MapGrid& map, NodeChooser& nodes, Instant now);

using OnResponse = Callback<void(Result<net::Response>)>;
using SendBatch = std::function<void(const Destination&, net::Request, const Effort&, OnResponse)>;

// `done` gets the response that `whole`, which is in protobuf, might have got: all its results have one snapshot. Parts
// that a switch has left behind are asked again. A part that meets an overload fails it. After any other failure,
// or half of the time, the batch is sent whole.
void send_in_parts(net::Request whole, std::vector<BatchPart> parts, const Effort& effort, SendBatch send,
                   OnResponse done);

}  // namespace kestrel::client
