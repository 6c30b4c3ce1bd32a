# Runs at install time: points the manual's links at the package's files. A link to a file that only the source has
# becomes its text and that file's path.
set(manual $ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/share/doc/kestrel)
file(GLOB_RECURSE pages ${manual}/*.md)
foreach(page IN LISTS pages)
  file(READ ${page} text)
  string(REPLACE "](../proto/" "](../../../kestrel/proto/" text "${text}")
  string(REPLACE "](../examples/" "](../../../kestrel/examples/" text "${text}")
  string(REPLACE "src/import/world/README.md)" "licenses/world)" text "${text}")
  string(REGEX REPLACE "\\[([^][]+)\\]\\((\\.\\./)?((bench|experiments|journal|src|tests)/[^)#]*)[^)]*\\)"
                       "\\1 (`\\3` in the source)" text "${text}")
  file(WRITE ${page} "${text}")
endforeach()
