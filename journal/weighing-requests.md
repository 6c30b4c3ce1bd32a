# Weighing a request before it is decoded

**The problem.** Two small requests [killed](bugs/door-nested-via-kills-nodes.md) or [swelled](bugs/door-list-of-words-swells-node.md) a node. The limit on items knew only the kinds of field that existed when it was written, and the fuzzers' inputs were a few kilobytes.

**The choice.** One walk over protobuf's bytes, led by the schema, counts nested messages, words in lists, choices and unknown fields, sums the numbers in lists, and stops at a depth of 100.
JSON has no schema until it is parsed, so its objects and values are counted first, which bounds the parser, and the protobuf that it is turned into then gets the same walk.
The estimate is charged to the node's allowance before decoding, and the arena's true size afterwards. Bodies of up to 400 kB cannot break a limit and are not walked, so a matching call pays nothing.

| Tried | Result |
|---|---|
| Ten numbers count as one item | It would have refused a lawful `Batch` of 10,000 `Navigate` calls with 300 segments each |
| Telling words from numbers in JSON by their first letter | A list of the word "1" passed, and commas between objects lowered the limit to about 182,000 items |
| No limit on numbers | The test below found a list of ways that took 268 MB. The limit is now 120 MiB, growth included |

Calls between nodes are not walked. They need the secret, and protobuf's own limits on depth and on a body's size hold for them.

**The fuzzer.** `built_request` reads a few bytes as a recipe, and builds from the schema a request of up to 14 MiB, which is compressed and then taken on a stack of 1 MiB, within 160 MiB.
150 random recipes caught neither bug when I planted them again. So the test goes through every list, choice and self-holding type instead. That still missed the nesting, as the builder left out a field's head
once its content filled the body, which had also hidden the 268 MB. With that mended, it catches both. Plant the old bug before trusting a new fuzzer.

The fuzzer also builds the requests of tools and nodes, and starts from those extreme recipes. It ran for ten minutes before that change and ten after, with no find.
Those were only 2,612 and 2,568 inputs, as each can take seconds under the sanitizers and the machine was crowded. Requests are decoded but not answered.
