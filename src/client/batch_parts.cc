#include "client/batch_parts.h"

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "client/batches.h"
#include "client/methods.h"

namespace kestrel::client {
namespace {

// So many small calls are within every limit of a batch, which must not depend on how it is split.
constexpr int kMostCalls = 1'000;
constexpr int kMostRounds = 2;

// A batch's request or response. Its calls or results stay encoded, and are borrowed.
struct Items {
  static constexpr auto kItem = v1::BatchRequest::kCallsFieldNumber;
  static constexpr auto kSnapshot = v1::BatchRequest::kMinSnapshotFieldNumber;
  static_assert(int{kItem} == v1::BatchResponse::kResultsFieldNumber);
  static_assert(int{kSnapshot} == v1::BatchResponse::kSnapshotIdFieldNumber);

  // Empty if it is malformed.
  static Items in(const std::string& body) try {
    Items items;
    for (protozero::pbf_reader reader{body}; reader.next();) {
      if (reader.tag() == kItem && reader.has_wire_type(protozero::pbf_wire_type::length_delimited)) {
        items.each.push_back(reader.get_view());
      } else if (reader.tag() == kSnapshot && reader.has_wire_type(protozero::pbf_wire_type::varint)) {
        items.snapshot = reader.get_uint64();
      } else {
        reader.skip();
      }
    }
    return items;
  } catch (const protozero::exception&) {
    return {};
  }

  std::string encoded() const {
    std::string body;
    protozero::pbf_writer writer{body};
    for (const protozero::data_view item : each) writer.add_message(kItem, item);
    writer.add_uint64(kSnapshot, snapshot);
    return body;
  }

  std::vector<protozero::data_view> each;
  SnapshotId snapshot = 0;
};

class SplitBatch : public std::enable_shared_from_this<SplitBatch> {
 public:
  SplitBatch(net::Request whole, std::vector<BatchPart> parts, const Effort& effort, SendBatch send, OnResponse done)
      : whole_(std::move(whole)),
        parts_(std::move(parts)),
        effort_(effort),
        send_(std::move(send)),
        done_(std::move(done)) {}

  // Once no part is under way.
  void go_on() {
    std::vector<size_t> open;
    for (size_t part = 0; part < parts_.size(); ++part) {
      if (rounds_ == 0 || replies_[part].results.snapshot < newest_) open.push_back(part);
    }
    if (open.empty()) return finish(joined());
    if (++rounds_ > kMostRounds) return send_whole();
    awaited_ = open.size();
    for (const size_t part : open) send_part(part);
  }

 private:
  struct Reply {
    std::string body;
    Items results;
  };

  void send_part(size_t part) {
    Items own{.snapshot = newest_};
    for (const int call : parts_[part].calls) own.each.push_back(calls_.each[call]);
    Effort effort = effort_;
    effort.deadline = halfway_;
    effort.floor = newest_;
    net::Request request{.target = whole_.target, .headers = whole_.headers, .body = own.encoded()};
    request.headers.add(kPartHeader, "1");
    send_(parts_[part].destination, std::move(request), effort,
          [self = shared_from_this(), part](Result<net::Response> reply) { self->accept(part, std::move(reply)); });
    parts_[part].destination.chosen = nullptr;
  }

  void accept(size_t part, Result<net::Response> response) {
    if (!done_) return;
    if (!response)
      return response.error().code == Code::kResourceExhausted ? finish(std::move(response)) : send_whole();
    Reply& reply = replies_[part];
    reply.body = std::move(response->body);
    reply.results = Items::in(reply.body);
    if (reply.results.each.size() != parts_[part].calls.size()) return send_whole();
    newest_ = std::max(newest_, reply.results.snapshot);
    if (--awaited_ == 0) go_on();
  }

  net::Response joined() const {
    Items all{std::vector<protozero::data_view>(calls_.each.size()), newest_};
    for (size_t part = 0; part < parts_.size(); ++part) {
      for (size_t at = 0; const int call : parts_[part].calls) all.each[call] = replies_[part].results.each[at++];
    }
    return net::make_response(200, net::kProtoType, all.encoded());
  }

  // To a region that has answered, if any has.
  void send_whole() {
    const auto best = std::ranges::max_element(replies_, {}, [](const Reply& one) { return one.results.snapshot; });
    const Destination& to = parts_[best - replies_.begin()].destination;
    send_(Destination::near(to.region).on(to.map), whole_, effort_, std::exchange(done_, nullptr));
  }

  void finish(Result<net::Response> response) { std::exchange(done_, nullptr)(std::move(response)); }

  const net::Request whole_;
  const Items calls_ = Items::in(whole_.body);
  std::vector<BatchPart> parts_;
  std::vector<Reply> replies_{parts_.size()};
  const Effort effort_;
  const Instant halfway_ = effort_.deadline - (effort_.deadline - BootClock::now()) / 2;
  const SendBatch send_;
  // Empty once it is called or handed on.
  OnResponse done_;
  SnapshotId newest_ = calls_.snapshot;
  int rounds_ = 0;
  size_t awaited_ = 0;
};

// The quietest is first. Empty if any call is large.
std::vector<BatchPart> parts_by_region(const v1::BatchRequest& batch, const MapGrid& map) {
  std::map<RegionId, std::vector<int>> calls;
  for (int call = 0; call < batch.calls_size(); ++call) {
    if (with_request(batch.calls(call), [](const auto& one) { return is_bulk(one); })) return {};
    const auto home_of = [&](const auto& one) { return home_region(grid_for(map.grids, one), one); };
    calls[with_request(batch.calls(call), home_of)].push_back(call);
  }
  std::vector<BatchPart> parts;
  parts.reserve(calls.size());
  for (auto& [region, own] : calls) parts.push_back({Destination::near(region, region).on(map.map), std::move(own)});
  std::ranges::sort(parts, {}, [](const BatchPart& part) { return part.calls.size(); });
  return parts;
}

}  // namespace

// Busy regions have the most replicas, so they come last, and even the parts out.
std::vector<BatchPart> parts_of(const v1::BatchRequest& batch, const MapGrid& map, NodeChooser& nodes, Instant now) {
  if (batch.calls_size() > kMostCalls || !is_bulk(batch) || may_wait_for_costs(batch)) return {};
  std::vector<BatchPart> parts;
  for (const BatchPart& region : parts_by_region(batch, map)) {
    BatchPart* least = nullptr;
    for (BatchPart& part : parts) {
      const bool is_smaller = least == nullptr || part.calls.size() < least->calls.size();
      if (is_smaller && nodes.holds_both_ends(*part.destination.chosen, region.destination)) least = &part;
    }
    if (least == nullptr) {
      Peer* const node = nodes.choose(region.destination, {.is_large = true}, now);
      if (node == nullptr || !nodes.holds_both_ends(*node, region.destination)) return {};
      least = &parts.emplace_back(BatchPart{region.destination});
      least->destination.chosen = node;
    }
    least->calls.insert(least->calls.end(), region.calls.begin(), region.calls.end());
  }
  return parts;
}

void send_in_parts(net::Request whole, std::vector<BatchPart> parts, const Effort& effort, SendBatch send,
                   OnResponse done) {
  std::make_shared<SplitBatch>(std::move(whole), std::move(parts), effort, std::move(send), std::move(done))->go_on();
}

}  // namespace kestrel::client
