#include "import/osm_objects.h"

#include <fstream>
#include <osmium/io/bzip2_compression.hpp>
#include <osmium/io/gzip_compression.hpp>
#include <osmium/io/pbf_input.hpp>
#include <osmium/io/xml_input.hpp>

#include "base/error.h"

namespace kestrel::import {
namespace {

// By the first bytes, as downloads are often misnamed.
const char* format_of(const std::filesystem::path& file) {
  std::ifstream stream{file, std::ios::binary};
  if (!std::filesystem::is_regular_file(file) || !stream) {
    fail(Code::kInvalidArgument, "cannot read {}: no such readable file", file.string());
  }
  std::string start(64, '\0');
  stream.read(start.data(), std::ssize(start));
  if (start.find("OSMHeader") != std::string::npos) return "pbf";
  if (start.starts_with("\x1f\x8b")) return "osm.gz";
  if (start.starts_with("BZh")) return "osm.bz2";
  if (start.find("<?xml") != std::string::npos || start.find("<osm") != std::string::npos) return "osm";
  fail(Code::kInvalidArgument, "{} is not an OpenStreetMap file; give one in PBF or XML format", file.string());
}

}  // namespace

void for_each_object(const std::filesystem::path& file, osmium::osm_entity_bits::type kinds, const Progress& progress,
                     const std::function<void(const osmium::OSMObject&)>& visit) {
  // An absolute path, because the library would take "-" for standard input and "http:..." for a download.
  const osmium::io::File source{std::filesystem::absolute(file).string(), format_of(file)};
  try {
    osmium::io::Reader reader{source, kinds, osmium::io::read_meta::no};
    // Roads that were deleted or closed long ago would come back.
    if (reader.header().has_multiple_object_versions()) {
      fail(Code::kInvalidArgument, "{} is a history or a list of changes; give an extract of the map at one time",
           file.string());
    }
    while (const osmium::memory::Buffer buffer = reader.read()) {
      for (const osmium::OSMObject& object : buffer.select<osmium::OSMObject>()) {
        if (object.visible()) visit(object);
      }
      progress(static_cast<double>(reader.offset()) / static_cast<double>(reader.file_size()));
    }
    reader.close();
  } catch (const Failure&) {
    throw;
  } catch (const std::bad_alloc&) {
    throw;
  } catch (const std::exception& problem) {
    fail(Code::kInvalidArgument, "{} is cut short, damaged or not an OpenStreetMap file ({})", file.string(),
         problem.what());
  }
}

}  // namespace kestrel::import
