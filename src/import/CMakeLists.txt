kestrel_module(import kestrel_map TBB::tbb ZLIB::ZLIB BZip2::BZip2 EXPAT::EXPAT ${cctz})
