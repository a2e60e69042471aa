# Parsing speed

## Problem

99% of lines match no rule, so parsing is most of a collector's work. One million events a CPU second leaves
about 300 ns for it. Rules name arbitrary fields and identity covers all of them, so a typed struct cannot
be used.

## Method

`cargo bench -p hmesh-event`: 20,000 generated lines a format, on a shared 32-core AMD EPYC VM at a load of
10 to 15. Times there are bimodal, about 1.7 times apart, probably with the load on the sibling hyperthread.
Each version ran five times, alternately. A run reports its best round; a cell is the best / median / worst
run, in ns a line. Each column adds one change to the one before. The changes were tuned on these lines.

| Format (bytes) | One-pass scanner, arena | simdutf8 | 16-byte search | Layout cache | ASA word filter, parser order |
| --- | --- | --- | --- | --- | --- |
| ECS JSON (290) | 307 / 611 / 631 | 294 / 534 / 622 | 294 / 588 / 614 | 177 / 294 / 305 | 173 / 289 / 307 |
| unknown syslog (129) | 184 / 285 / 308 | 262 / 278 / 287 | 227 / 267 / 287 | 226 / 279 / 288 | 134 / 253 / 276 |
| sshd (115) | 261 / 399 / 414 | 236 / 395 / 446 | 231 / 384 / 443 | 238 / 390 / 409 | 236 / 386 / 418 |
| BIND (164) | 289 / 527 / 586 | 265 / 290 / 542 | 262 / 426 / 523 | 260 / 277 / 497 | 261 / 365 / 515 |
| access log (195) | 271 / 462 / 467 | 257 / 435 / 461 | 369 / 406 / 450 | 389 / 393 / 408 | 350 / 416 / 428 |
| iptables (257) | 375 / 381 / 721 | 343 / 639 / 717 | 307 / 578 / 582 | 329 / 518 / 577 | 332 / 539 / 592 |
| ASA (174) | 1089 / 1849 / 1952 | 1120 / 1735 / 1999 | 899 / 1593 / 1603 | 903 / 1546 / 1719 | 623 / 1071 / 1222 |

## Options

- **serde_json.** On the same ECS lines, `Value` took 2,256 and 2,977 ns (medians of two runs), before any
  flattening. `IgnoredAny`, which only validates, took 440 and 526 ns. That is the floor for a serde visitor,
  and it is over the budget.
- **Own scanner.** Fields are pairs of `&str` into the line or a bump arena that is reset for each line. No
  `unsafe` is needed. It took about 1.2 times as long as `IgnoredAny`.
- **SIMD.** I expected string scanning to dominate, and was wrong: keys average under 8 bytes. simdutf8
  gained about 5%, and the 16-byte search nothing on JSON and 10–20% on iptables and ASA.
- **Layout cache.** The profile had 65% in object scanning and in joining nested names. A stream repeats the
  text between its values, so a trie of those gaps replaces that work with one comparison a field. This
  halved the time. When no layout ever repeats, the failed lookup and the insertion raise the median from
  447–581 ns to 573–1,134 ns. Kept, because log writers emit few layouts. A parser must be reused across
  requests to benefit.
- **A literal prefilter before parsing** was not tried. Every line must be validated and have its time
  checked, so the filter would be a second pass.

## Not reached

Recognised raw formats take 1.3 to 1.9 times as long as JSON, and ASA 3.7 times. The sshd profile is flat:
header and dispatch 23%, message 16%, timestamp 9%, address validation 7%. JSON needs no address validation
before a match. Deferring it would put host names into `source.ip`.

## Checks

A property test and the `parse_log` fuzz target compare acceptance with serde_json, with a cold and a warm
cache. The fuzzer ran for 300 s on three cores, over 4 million inputs, with no failure. Its short inputs
cannot show quadratic time; reading the code found one such case, a header of repeated timestamps. After the
fix, 700 sample lines inflated to 1 MB took a median of 13 ms and at most 272 ms in a development build of
`hmesh parse`.
