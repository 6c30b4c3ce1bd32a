kestrel_module(base fmt::fmt spdlog::spdlog tl::expected PkgConfig::xxhash Threads::Threads)
