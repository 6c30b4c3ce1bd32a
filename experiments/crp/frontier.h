#pragma once

#include "experiments/crp/levels.h"

namespace kestrel::experiments::crp {

// The labels and the queue of one Dijkstra search. The queue is a heap with four children a node.
class Frontier {
 public:
  explicit Frontier(size_t vertices) : labels_(vertices) {}

  uint32_t time_ms(Vertex vertex) const { return labels_[vertex].time_ms; }
  // kNoPath if the queue is empty.
  uint32_t nearest_ms() const { return heap_.empty() ? kNoPath : heap_.front().time_ms; }

  // Takes a time less than the vertex's label, and no less than the last one popped.
  void lower(Vertex vertex, uint32_t time_ms) {
    Label& label = labels_[vertex];
    if (std::exchange(label.time_ms, time_ms) == kNoPath) {
      reached_.push_back(vertex);
      label.place = heap_.size();
      heap_.emplace_back();
    }
    uint32_t place = label.place;
    for (; place > 0 && heap_[(place - 1) / kArity].time_ms > time_ms; place = (place - 1) / kArity) {
      put(place, heap_[(place - 1) / kArity]);
    }
    put(place, {time_ms, vertex});
  }

  Vertex pop() {
    const Vertex nearest = heap_.front().vertex;
    const Entry last = heap_.back();
    const uint32_t size = heap_.size() - 1;
    uint32_t place = 0;
    for (uint32_t first = 1; first < size; first = place * kArity + 1) {
      // Children past the end count as the last entry, which is still there, so that picking one takes no branch.
      const auto key = [&](uint32_t at) { return uint64_t{heap_[std::min(at, size)].time_ms} << 32 | at; };
      const uint64_t least = std::min(std::min(key(first), key(first + 1)), std::min(key(first + 2), key(first + 3)));
      if (least >> 32 >= last.time_ms) break;
      put(place, heap_[static_cast<uint32_t>(least)]);
      place = static_cast<uint32_t>(least);
    }
    put(place, last);
    heap_.pop_back();
    return nearest;
  }

  void clear() {
    for (const Vertex vertex : reached_) labels_[vertex].time_ms = kNoPath;
    reached_.clear();
    heap_.clear();
  }

 private:
  static constexpr uint32_t kArity = 4;

  struct Label {
    uint32_t time_ms = kNoPath;
    uint32_t place = 0;
  };
  struct Entry {
    uint32_t time_ms = 0;
    Vertex vertex = 0;
  };

  void put(uint32_t place, Entry entry) {
    heap_[place] = entry;
    labels_[entry.vertex].place = place;
  }

  HugeVector<Label> labels_;
  std::vector<Entry> heap_;
  std::vector<Vertex> reached_;
};

}  // namespace kestrel::experiments::crp
