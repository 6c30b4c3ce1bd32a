#include "tools/generate/write_osm.h"

#include <tbb/parallel_pipeline.h>

#include <algorithm>

#include "tools/generate/osm_output.h"

namespace kestrel::generate {
namespace {

using osmium::memory::Buffer;

constexpr size_t kPiecesPerBatch = 32;
constexpr size_t kBatchesInFlight = 32;
constexpr size_t kFirstBufferBytes = 1 << 16;
constexpr int kPasses = 3;

class Output {
 public:
  Output(const Pieces& pieces, osmium::io::Writer& writer, const Progress& progress)
      : pieces_(pieces), progress_(progress), writer_(writer) {}

  Summary write() {
    return {.nodes = write_all(&Sketch::nodes),
            .ways = write_all(&Sketch::ways),
            .restrictions = write_all(&Sketch::restrictions)};
  }

 private:
  struct Batch {
    Buffer buffer{kFirstBufferBytes};
    size_t pieces = 0;
    size_t objects = 0;
  };

  template <typename T>
  Batch draw_batch(size_t first, std::vector<T> Sketch::* kind) const {
    Batch batch{.pieces = std::min(kPiecesPerBatch, pieces_.count - first)};
    for (size_t piece = first; piece < first + batch.pieces; ++piece) {
      Sketch sketch;
      pieces_.draw(piece, sketch);
      std::ranges::sort(sketch.*kind, {}, &T::id);
      for (const T& object : sketch.*kind) {
        add(batch.buffer, object);
        batch.buffer.commit();
        ++batch.objects;
      }
    }
    return batch;
  }

  template <typename T>
  uint64_t write_all(std::vector<T> Sketch::* kind) {
    size_t next = 0;
    uint64_t objects = 0;
    const auto deal = [&](tbb::flow_control& control) {
      if (next >= pieces_.count) control.stop();
      return std::exchange(next, next + kPiecesPerBatch);
    };
    const auto draw = [&](size_t first) { return draw_batch(first, kind); };
    const auto write = [&](Batch batch) {
      writer_(std::move(batch.buffer));
      objects += batch.objects;
      drawn_ += batch.pieces;
      if (progress_) progress_(static_cast<double>(drawn_) / static_cast<double>(kPasses * pieces_.count));
    };
    tbb::parallel_pipeline(kBatchesInFlight,
                           tbb::make_filter<void, size_t>(tbb::filter_mode::serial_in_order, deal) &
                               tbb::make_filter<size_t, Batch>(tbb::filter_mode::parallel, draw) &
                               tbb::make_filter<Batch, void>(tbb::filter_mode::serial_in_order, write));
    return objects;
  }

  const Pieces& pieces_;
  const Progress& progress_;
  osmium::io::Writer& writer_;
  size_t drawn_ = 0;
};

}  // namespace

Summary write_osm(const Pieces& pieces, const std::filesystem::path& file, const Progress& progress) {
  Summary summary;
  write_osm_file(file, [&](osmium::io::Writer& writer) { summary = Output{pieces, writer, progress}.write(); });
  return summary;
}

}  // namespace kestrel::generate
