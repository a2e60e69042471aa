# A parallel CI

CI took 1,523 s on 32 cores, and mostly waited: 31 test binaries ran in series on 8 threads, then three fleets in network namespaces and the browser tests one after another,
and seven firewall scenarios in series.

It now has three phases, whose steps run at once: tools and builds; the other lints and the packages; all tests. The README's `cargo test` runs with one thread for each core.
`cargo nextest` runs only the ignored tests, beside it. Running everything with nextest would remove the wait between binaries, but CI would no longer run the README's command.

On an idle machine a run took 570 s: 161 s of builds, 31 s of lints and packages, and 378 s of `cargo test`.

The fuzz targets had never been built by CI, and one no longer compiled.
