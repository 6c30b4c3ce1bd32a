# The build's time

**Problem.** Building the program took 70 CPU minutes, and the tests 44 more. A change to a common header cost all of it.

Each row is one build of `kestrel` with an empty cache, by g++ 12.2 at `-O2` on 32 cores.

| Option | CPU minutes |
|---|---|
| Each file alone | 70 |
| Other people's headers precompiled | 52 |
| That, and eight files of a folder as one unit | 29 |

**Choice.** Both. Precompiling alone gains less than the design's sample of six files suggested (26%, not 39%), as g++ keeps no
instantiated template in such a header. Tests get only the precompiled headers, since their fixtures share names by design.

- Kestrel's own headers are not precompiled, so a change to one rebuilds only its users.
- CMake's `UNITY_BUILD` names its files by absolute paths, which gives each checkout other hashes in ccache. Our units use the include path. A second checkout then got 491 of 499 files from the cache.
- About 50 local names clashed, and were renamed. Each command now has a namespace. A search for local functions with one name in one folder found only overloads on unrelated types.
- Files with Highway's kernels or a flattened hot path stay alone. In a group, one unit of placing took 55 s, as `flatten` took in its neighbours' code.
- clang-tidy gets a command for each file alone from the preset `lint`, so a missing include still shows.
- Generated code waited for every library that its module links, and so did that module's compilers: 2 min 41 s of wall time for 29 CPU minutes. It now has targets of its own.

**What it costs.** An edit to one file rebuilds up to eight, which takes 10 to 30 s in place of about 5.

## A miscompiled coroutine

With the groups, `Feed.BlobsThatAreWantedAtOnceComeInOneCall` crashed. The first guess was a clash of names, and the second the precompiled header. Neither held.
It passed with the files apart, at `-O1`, and with `-fno-tree-vectorize`. It still crashed with `-fno-strict-aliasing`, `-fno-ipa-icf`, `-fno-ipa-modref` and `-fno-lifetime-dse`.

The assembly of `fetch_all` showed the cause. After a `push_back`, g++ packed the two ends of the vector from `r12` and `r13` into `xmm0`, and only then loaded those
registers. So it is a fault of the vectorizer of straight-line code, which any other change of inlining could have exposed. Everything that links `net`, and so can have a coroutine, is now built with
`-fno-tree-slp-vectorize`. The searches, placing and the estimator keep the pass.
