#include "experiments/crp/customizer.h"

namespace kestrel::experiments::crp {

using kernels::kLanes;

Customizer::Customizer(const Levels& levels) : levels_(levels), places_(levels.vertices.size(), kAbsent) {}

void Customizer::run(Weights weights, Times& times) {
  times.weights.resize(weights.size());
  times.shortcuts.resize(levels_.time_count);
  for (const SegmentId id : weights.ids()) times.weights[levels_.vertices[id.value]] = weights[id];
  for (size_t level = 0; level < levels_.levels.size(); ++level) {
    for (uint32_t cell = 0; cell < levels_.levels[level].cell_count(); ++cell) {
      copy_cell(level, cell, times);
      cross_cell(levels_.levels[level], cell, times);
    }
  }
}

inline uint32_t Customizer::add(Vertex vertex) {
  if (places_[vertex] == kAbsent) {
    places_[vertex] = members_.size();
    members_.push_back(vertex);
  }
  return places_[vertex];
}

void Customizer::copy_cell(size_t level, uint32_t cell, const Times& times) {
  members_.clear();
  graph_.arcs.clear();
  for (const Vertex exit : levels_.levels[level].far_ends(kForward, cell)) add(exit);
  graph_.first_arc.assign(members_.size() + 1, 0);
  const size_t exits = members_.size();
  for (const Vertex entry : levels_.levels[level].far_ends(kBackward, cell)) add(entry);
  for (size_t i = exits; i < members_.size(); ++i) {
    for_each_arc(levels_, times, level, kForward, members_[i], [this](Vertex to, uint32_t time_ms) {
      if (time_ms < kNoPath) graph_.arcs.push_back({add(to), time_ms});
    });
    graph_.first_arc.push_back(graph_.arcs.size());
  }
  for (const Vertex vertex : members_) places_[vertex] = kAbsent;
}

void Customizer::cross_cell(const Level& level, uint32_t cell, Times& times) {
  const std::span<const Vertex> exits = level.far_ends(kForward, cell), entries = level.far_ends(kBackward, cell);
  kernels::Block unreached{};
  unreached.times.fill(kNoPath);
  changed_.assign(members_.size(), 0);
  for (size_t first = 0; first < entries.size(); first += kLanes) {
    const size_t lanes = std::min<size_t>(kLanes, entries.size() - first);
    labels_.assign(members_.size(), unreached);
    for (size_t lane = 0; lane < lanes; ++lane) {
      labels_[exits.size() + first + lane].times[lane] = 0;
      changed_[exits.size() + first + lane] = 1;
    }
    kernels::settle(graph_, labels_, changed_);
    uint32_t* const forward = times.shortcuts.data() + level.rows[kForward][entries[first]].first_time;
    for (size_t exit = 0; exit < exits.size(); ++exit) {
      uint32_t* const backward = times.shortcuts.data() + level.rows[kBackward][exits[exit]].first_time + first;
      for (size_t lane = 0; lane < lanes; ++lane) {
        forward[lane * exits.size() + exit] = backward[lane] = labels_[exit].times[lane];
      }
    }
  }
}

}  // namespace kestrel::experiments::crp
