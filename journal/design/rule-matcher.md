# The Sigma loader and the matcher

## Problem

Every event meets every rule, and 99% match none. The cost has to be small for 20 rules and for 2,000 that share a
field value, and a refused rule has to name its line.

## Loader

The design proposed rsigma-parser. It was not tried: `risk_score` is our own type, and errors in values need line
numbers, which a serde tree loses. We build a small tree from saphyr-parser's events. That also keeps the spelling of
scalars (`0x1F`), and lets us bound alias expansion. The fuzz target `compile_rules` ran 921,190 inputs in 241 s
without a failure.

## Matcher

Each field has one index of all its literals: hash maps for whole values, numbers and networks, and Aho-Corasick for
substrings. Wildcards and regular expressions contribute a required substring. Each rule is attached to its most
selective atoms, its triggers, and is evaluated only when one holds.

A prefilter on the raw line was not built. Every line has to be validated and dated anyway, parsing costs only 180 ns,
and JSON escapes would need a second path.

Timings varied twofold between runs of one binary, so changes were compared with callgrind, on `hmesh bench-ingest
stages`. Instructions / simulated branch misses per event in `match_event`; each row adds one change to the row above.

| change | 20 rules | 2,000 rules | built-in pack |
| --- | --- | --- | --- |
| first version | 3,264 / 40 | 1,761 / 19 | 5,459 / 64 |
| test for upper case eight bytes at a time | 3,162 / 38 | 1,715 / 17 | 5,325 / 64 |
| turn off Aho-Corasick's own prefilter | 2,960 / 34 | 1,754 / 14 | 5,303 / 64 |
| cost a triggered rule like a scan, not like a lookup | 1,659 / 14 | 1,756 / 15 | 5,300 / 62 |
| trigger rules without literals on their field's presence | 1,687 / 15 | 1,781 / 15 | 4,249 / 41 |
| evaluate negations last | 1,687 / 14 | 1,781 / 15 | 4,141 / 39 |

The wrong guess: 20 rules were slower than 2,000. With few rules the cost model preferred the cheap shared
`event.category` as the trigger, and each triggered rule then scanned its substring field anyway.

## Agreement with rsigma

`cargo test -p hmesh-rules -- --ignored rsigma` compares 10,000 generated rules on 200 events each with rsigma 0.26:
no difference in 2 million pairs. CI runs the same generator against a naive evaluator instead, to avoid building
rsigma. The generator leaves out `fieldref`, time parts, UTF-16, filters and booleans, which have their own tests.

Differences known from rsigma's source: it reads `1` and `yes` as `true`, and fills `expand` placeholders from the
event. We compare booleans as text, and refuse placeholders.
