#include "generate/write_osm.h"

#include <tbb/parallel_pipeline.h>

#include <algorithm>
#include <osmium/builder/osm_object_builder.hpp>
#include <osmium/io/pbf_output.hpp>
#include <osmium/io/xml_output.hpp>

#include "base/draft_file.h"
#include "base/error.h"

namespace kestrel::generate {
namespace {

using osmium::memory::Buffer;

constexpr size_t kPiecesPerBatch = 32;
constexpr size_t kBatchesInFlight = 32;
constexpr size_t kFirstBufferBytes = 1 << 16;
constexpr int kPasses = 3;

void add_tags(osmium::builder::Builder& object, const Tags& tags) {
  osmium::builder::TagListBuilder list{object};
  for (const auto& [key, value] : tags) list.add_tag(key.data(), key.size(), value.data(), value.size());
}

void add(Buffer& buffer, const Sketch::Node& node) {
  osmium::builder::NodeBuilder builder{buffer};
  builder.set_id(node.id).set_location(osmium::Location{node.place.x, node.place.y});
  if (node.signal) add_tags(builder, {{"highway", "traffic_signals"}});
}

void add(Buffer& buffer, const Sketch::Way& way) {
  osmium::builder::WayBuilder builder{buffer};
  builder.set_id(way.id);
  add_tags(builder, way.tags);
  osmium::builder::WayNodeListBuilder nodes{builder};
  for (const OsmId node : way.nodes) nodes.add_node_ref(node);
}

void add(Buffer& buffer, const Sketch::Restriction& restriction) {
  using enum osmium::item_type;
  osmium::builder::RelationBuilder builder{buffer};
  builder.set_id(restriction.id);
  add_tags(builder, {{"type", "restriction"}, {"restriction", std::string{restriction.kind}}});
  osmium::builder::RelationMemberListBuilder members{builder};
  members.add_member(way, restriction.from, "from");
  members.add_member(restriction.via_is_way ? way : node, restriction.via, "via");
  members.add_member(way, restriction.to, "to");
}

class Output {
 public:
  Output(const Pieces& pieces, const osmium::io::File& file, const Progress& progress)
      : pieces_(pieces), progress_(progress), writer_(file, header(), osmium::io::overwrite::allow) {}

  Summary write() {
    const Summary summary{.nodes = write_all(&Sketch::nodes),
                          .ways = write_all(&Sketch::ways),
                          .restrictions = write_all(&Sketch::restrictions)};
    writer_.close();
    return summary;
  }

 private:
  struct Batch {
    Buffer buffer{kFirstBufferBytes};
    size_t pieces = 0;
    size_t objects = 0;
  };

  static osmium::io::Header header() {
    osmium::io::Header header;
    header.set("generator", "kestrel");
    header.set("sorting", "Type_then_ID");
    return header;
  }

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
  osmium::io::Writer writer_;
  size_t drawn_ = 0;
};

}  // namespace

Summary write_osm(const Pieces& pieces, const std::filesystem::path& file, const Progress& progress) {
  if (std::filesystem::exists(file) && !std::filesystem::is_regular_file(file)) {
    fail(Code::kInvalidArgument, "cannot write {}: it is not a regular file", file.string());
  }
  const DraftFile draft{file};
  const char* format = file.extension() == ".osm" ? "osm,add_metadata=false" : "pbf,add_metadata=false";
  try {
    const Summary summary = Output{pieces, osmium::io::File{draft.path().string(), format}, progress}.write();
    draft.put_in_place(DraftFile::kUnsynced);
    return summary;
  } catch (const std::system_error& problem) {
    fail(Code::kInvalidArgument, "cannot write {}: {}", file.string(), problem.code().message());
  }
}

}  // namespace kestrel::generate
