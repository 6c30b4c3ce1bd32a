#pragma once

// Marks a function that runs for every fix or segment. All that it calls in its file is inlined, and on x86 it is
// compiled again for processors with AVX2, and with AVX-512. Clang cannot do both at once.
#if defined(__x86_64__) && !defined(__clang__)
#define KESTREL_HOT_PATH [[gnu::flatten, gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]]
#else
#define KESTREL_HOT_PATH [[gnu::flatten]]
#endif
