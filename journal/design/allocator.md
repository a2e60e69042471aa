# Two allocators, selected by the size of the heap

## Problem

glibc's `malloc`, `realloc` and `free` were 11% of an open node's samples under the dense fleet's load, and 22% of the console's.
A leaf must not get larger or slower, and it runs the same program.

## Options

The load is a slice of three ports of five nodes, whose holders have the dense fleet's rate, on a shared host. Leaves are from a site of ten at 1% matching, after 40 s.

| option | allocation, % of samples: open node; console | a leaf's heap, MB | kept |
| --- | --- | --- | --- |
| glibc | 10.8; 22.5 | 6.4 to 6.5 | for small heaps |
| mimalloc 3.7, preloaded, without huge pages | 7.0; 12.4 | 7.7 to 8.4 | no |
| that, purging at once | | 7.2 | no |
| mimalloc, preloaded, with huge pages | 6.0; 9.9 | not measured; a vessel's node had 65 MB resident against 48 | no |
| **glibc until the heap exceeds 32 MB, then mimalloc with huge pages** | | 6.5 to 6.6 | yes |
| jemalloc | not built. Its crate needs `make`, and it was [larger and no faster](../measurements/replication-cost.md) on small nodes | | no |

A leaf's CPU time was the same with both allocators: 0.36 to 0.39 s. So mimalloc would only cost it memory.

Blocks are freed by the allocator whose addresses they have, which costs a large process one lookup in mimalloc's page map. C libraries keep glibc:
replacing `malloc` itself would need one choice for the whole process.

## Gain

Separate runs differed by 10% with the host's load, and hid the gain. So each port of one run used another program, and three runs rotated them.

| program | protocol threads of a port's five nodes, % of a core | open node, resident MB | console, % of a core; MB |
| --- | --- | --- | --- |
| glibc | 178, 173, 171 | 122 to 130 | 59 and 61; 125 |
| both allocators | 160, 154, 171 | 153 to 174 | 52; 177 |
| both, without huge pages | 176, 153, 173 | 134 to 153 | |

That is about 7% of a holder's thread, with a spread as large, and 12% of the console in one run.

A port of five busy nodes also ran under libfaketime, with no wrong alert.

## Costs

A busy holder or console has 30 to 50 MB more resident memory: partly used huge pages, and the free memory of two heaps.
`MIMALLOC_ALLOW_THP=0` in its environment saves about half of that.
