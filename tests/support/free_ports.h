#pragma once

namespace kestrel::test {

// The first of `count` successive loopback ports that are free now. They lie below those that the system hands out,
// and no other test program is given them while this one lives.
int free_ports(int count);

}  // namespace kestrel::test
