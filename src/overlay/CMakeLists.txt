kestrel_module(overlay kestrel_map TBB::tbb PkgConfig::hwy)
# The kernels keep vectors in arrays, which needs their size at compile time.
target_compile_definitions(kestrel_overlay PUBLIC "HWY_DISABLED_TARGETS=(HWY_SVE|HWY_SVE2|HWY_SVE_256|HWY_SVE2_128)")
