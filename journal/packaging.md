# Scripts and packages

## etcd

Installing Debian's `etcd-server` can start a system service, which would take ports and outlive the demo. The scripts
download the package and unpack only the program, beside `kestrel`, where `kestrel up` looks first.

## One tree for the tarball and the .deb

| Option | Verdict |
|---|---|
| A .deb that depends on Debian's libraries | Needs `etcd-server` and its service, and ties the package to one release. Not built |
| Static linking | Needs an archive of every library, and name look-ups still load the C library. Not built |
| The program, etcd and its libraries in one folder, found by `$ORIGIN` | Chosen: 20 MB packed. Needs only a C library of 2.36 or later |

The price is that a fix to OpenSSL needs a new package. Both were tried in a minimal Debian 12 made by debootstrap: the
tarball, unpacked into a path with a space, built a map and ran a cluster, and the .deb installed, ran and was removed.

The first run of `scripts/demo` there failed, because configuring the tests needs Python and only the test script
installed it. A machine that has everything cannot show such a gap. The second, as a user with sudo on 2 cores that
other work also used, printed its answer after 11 minutes, all but 20 s of them compiling. Installing had taken 40 s.
