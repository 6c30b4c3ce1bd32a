# A script that writes own_release() of ingest/owner/checkpoint_format.h to OUT, from VERSION, PLATFORM and SOURCES.
set(hashes ${PLATFORM})
foreach(source IN LISTS SOURCES)
  file(SHA256 ${source} hash)
  string(APPEND hashes ${hash})
endforeach()
string(SHA256 hash ${hashes})
string(SUBSTRING ${hash} 0 16 hash)
file(WRITE ${OUT} "#include <string>
namespace kestrel::ingest {
std::string own_release() { return \"${VERSION}+${hash}\"; }
}
")
