kestrel_module(base fmt::fmt spdlog::spdlog tl::expected PkgConfig::xxhash Threads::Threads)
# The kernel's header for sched_setattr clashes with the C library's, which the precompiled headers bring in.
set_source_files_properties(priority.cc PROPERTIES SKIP_PRECOMPILE_HEADERS ON)
