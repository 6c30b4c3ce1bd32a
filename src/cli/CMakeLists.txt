file(GLOB sources CONFIGURE_DEPENDS *.cc)
kestrel_group_sources(sources)
add_executable(kestrel ${sources})
kestrel_precompile(kestrel common)
target_compile_definitions(kestrel PRIVATE KESTREL_VERSION="${PROJECT_VERSION}")

# A call runs through much code once, so it pays for each page of that. Segments that begin at a huge page's border can
# be mapped in such pages (journal/passing-calls-on.md).
target_link_options(kestrel PRIVATE LINKER:-z,max-page-size=2097152,-z,separate-loadable-segments,-z,now)

# The program uses every module.
file(GLOB modules CONFIGURE_DEPENDS ../*/CMakeLists.txt ../tools/*/CMakeLists.txt)
list(TRANSFORM modules REPLACE ".*/([a-z_]+)/CMakeLists.txt$" "kestrel_\\1")
list(REMOVE_ITEM modules kestrel_cli)
target_link_libraries(kestrel PRIVATE ${modules} CLI11::CLI11 tomlplusplus::tomlplusplus)
