# 3210. On one machine, the calm tail is a third shorter than in 0.3.0, and two cases got worse

**Problem.** The figures for one machine came from several older commits, and most stood beside the first release. [The performance page](../docs/reference/performance.md#the-scale-model) now has these results.

## Method

Each of two sets ran on its own EPYC of 32 threads (family 25, model 1, without IFMA). Three rounds alternated with 486dc0ef, which is release 0.3.0 and went first. Each version ran its own lab and scripts, built by `cargo build --release --locked --bin epochal --bin epochal-lab`.
The lab drew a new seed for each run, and the seeds were not kept. The checker found no violation in the runs whose summaries are below, and `bench/overload` reported that it passed each overload. Times are in milliseconds.

The first set is at a30b21b6. The old lab has no `--deployed`, so the last three commands ran on the new code only.

```text
bench/main-job --out DIR
epochal-lab run --out DIR --validators 4 --seconds 5 --rate 1000              # and 300000
bench/main-job --out DIR --deployed
epochal-lab run --out DIR --validators 4 --seconds 5 --deployed --bulk --rate 500000 --warm-up 3
epochal-lab run --out DIR --validators 4 --seconds 5 --deployed --rate 300000
```

The second set is at f14460f8. CometBFT v0.40.1 ran in the new code's turns. There was no time for `bench/overload` in the old code's.

```text
epochal-lab run --out DIR --validators 150 --rate 16000 --seconds 12
cometbench bench --validators 150 --rate 4500 --seconds 12 --dir DIR
epochal-lab run --out DIR --validators 16 --threads 1 --rate 30000 --seconds 5
epochal-lab run --out DIR --validators 4 --rate 1600000 --transfers-per-request 256 --seconds 5
bench/latency --out DIR --only frozen-leader censors
bench/overload --bin target/release --out DIR --validators 16 --guess 60000 --seconds 5
```

**The second machine was disturbed.** Its processors together waited 561 s for the host in the new code's second turn, and 1,022 s in the old code's third, which followed it. In every other turn of both sets they waited 13 s or less.
A dagger (†) marks those two turns. We have only each turn's total. By the figures, the disturbance began during the overload and had ended before the old code's censors.

## The scale model

| | a30b21b6 | With `--deployed` | 486dc0ef |
|---|---|---|---|
| Settled a second | 30,014, 29,987, 30,012 | 30,052, 29,967, 30,008 | 29,996, 29,927, 30,005 |
| p50 | 212, 212, 211 | 214, 215, 216 | 218, 218, 219 |
| p99 | 242, 243, 239 | 246, 259, 262 | 353, 353, 351 |
| Worst-window p99 | 337, 339, 347 | 341, 336, 340 | 378, 386, 370 |
| A validator's µs for a transfer | 55.9, 56.4, 57.0 | 66.1, 63.8, 65.0 | 54.3, 54.1, 55.6 |
| The generator's cores | 2.65, 2.66, 2.74 | 3.12, 3.03, 3.12 | 2.49, 2.52, 2.62 |
| The index's lag | | 0, 0, 0 | |
| The archive's lag | | 15,140, 0, 0 | |

All nine runs passed, and the generator kept up. The archive's lag of 15 s was not traced. This is the p99 of each second. The first five are the warm-up, and the fortieth has the close.

```text
plain     304 237 239 233 234 239 234 242 240 241 244 236 243 236 232 237 234 236 243 238 237 237 235 235 232 233 236 233 229 239 235 236 233 232 236 237 234 233 242 405 238 236 247 235 233
plain     306 235 243 232 233 241 238 238 238 242 236 241 237 240 238 241 240 236 237 241 239 232 238 241 238 232 238 235 240 245 244 235 234 234 239 237 238 241 242 404 242 239 236 236 235
plain     297 233 234 232 233 233 238 235 236 234 233 233 237 235 237 235 232 238 238 238 237 232 229 228 230 230 233 232 232 239 235 234 237 232 232 232 234 233 236 418 245 235 237 236 234
deployed  311 233 234 238 240 235 237 243 248 246 235 240 239 247 239 237 242 239 237 240 244 240 238 240 242 237 238 235 238 251 239 251 241 239 237 243 241 242 238 420 239 237 245 238 238
deployed  303 242 237 234 238 238 239 241 255 250 248 240 242 246 241 249 243 247 272 255 247 252 249 247 243 267 250 253 252 256 258 260 249 249 268 257 255 258 254 412 261 242 248 252 242
deployed  318 245 244 242 243 237 239 245 252 250 241 252 244 243 244 243 243 239 239 254 253 264 245 243 252 252 260 264 252 289 268 265 249 260 255 255 251 260 262 410 249 241 242 239 244
486dc0ef  378 378 325 340 351 343 380 306 359 300 359 348 325 344 312 348 339 351 327 371 344 327 325 326 334 361 316 353 322 336 317 370 268 305 359 341 345 336 323 443 343 354 361 351 360
486dc0ef  346 329 327 327 324 319 339 337 355 320 339 323 310 321 311 329 261 321 335 269 333 331 336 336 341 333 334 357 348 374 356 319 276 348 317 334 343 339 346 454 363 367 360 379 362
486dc0ef  360 358 341 338 345 342 346 382 349 304 354 337 280 343 292 362 342 339 334 351 333 341 349 302 336 345 334 327 339 285 377 350 283 312 330 317 345 346 348 419 350 358 353 358 357
```

## Four validators

| | Settled a second | p50 | p99 | A validator's µs | The generator's cores |
|---|---|---|---|---|---|
| 1,000, new | 982, 1,002, 1,013 | 23.8, 23.9, 24.9 | 30.6, 30.9, 31.4 | 741, 740, 802 | 0.44, 0.44, 0.50 |
| 1,000, old | 1,007, 988, 988 | 24.1, 23.4, 23.8 | 31.9, 31.1, 31.4 | 754, 744, 763 | 0.45, 0.44, 0.45 |
| 300,000, new | 208,666, 193,601, 181,082 | 1,583, 1,974, 2,278 | 6,476, 7,011, 7,047 | 23.6, 25.0, 25.9 | 6.8, 7.1, 7.1 |
| 300,000, old | 173,269, 193,936, 152,393 | 2,466, 1,915, 3,202 | 7,404, 7,017, 8,447 | 26.7, 25.1, 28.9 | 7.5, 6.8, 7.4 |
| 300,000, deployed | 183,871, 176,499, 164,048 | 2,263, 2,505, 2,823 | 7,380, 7,709, 8,015 | 26.5, 27.2, 28.5 | 7.3, 7.4, 7.6 |
| 500,000, deployed, in bulk | 287,723, 279,529, 278,811 | 4,268, 4,450, 4,504 | 9,701, 10,089, 9,141 | 22.7, 23.5, 23.4 | 1.1, 1.2, 1.1 |
| 256 to a request, new | 1,600,921, 1,600,870†, 1,603,584 | 61, 63†, 60 | 82, 90†, 84 | 2.21, 2.23†, 2.20 | 1.2, 1.2†, 1.2 |
| 256 to a request, old | 1,648,998, 1,605,273, 1,379,481† | 198, 194, 804† | 342, 309, 5,790† | 1.85, 1.90, 2.16† | 1.2, 1.1, 1.4† |

In the deployed runs the index's lag was 0. The archive's was 1,935, 3,173 and 3,255 at 300,000, and 2,370, 3,139 and 2,449 in bulk.
**The lab failed the first and third at 300,000, and the first two in bulk,** each time because one validator's archive kept falling behind the log. The generator fell behind only in bulk, where 1% of its sends were 8.8, 9.1 and 7.7 s late.

## More validators

| | Settled a second | p50 | Worst-window p99 | Longest wait | Longest gap | A validator's µs |
|---|---|---|---|---|---|---|
| 16, new | 29,962, 30,265†, 29,978 | 111, 112†, 112 | 246, 224†, 248 | 376, 335†, 343 | 27, 41†, 43 | 48.3, 47.7†, 47.3 |
| 16, old | 30,239, 29,980, 31,127† | 97, 102, 258† | 177, 183, 689† | 262, 260, 939† | 85, 100, 161† | 41.7, 41.6, 32.5† |
| Frozen leader, new | 1,996, 1,986†, 1,999 | 193, 193†, 197 | 367, 387†, 423 | 804, 814†, 770 | 236, 264†, 270 | 322, 335†, 327 |
| Frozen leader, old | 2,022, 2,006, 2,006† | 196, 196, 211† | 459, 389, 414† | 855, 792, 824† | 275, 235, 199† | 285, 294, 352† |
| Censors, new | 1,998, 2,007†, 1,850 | 194, 193†, 197 | 1,529, 1,510†, 2,563 | 2,417, 2,421†, 2,712 | 2,193, 2,185†, 369 | 325, 314†, 350 |
| Censors, old | 1,948, 1,979, 1,957† | 200, 201, 200† | 1,437, 1,454, 1,444† | 1,561, 1,577, 1,544† | 600, 600, 617† | 287, 290, 281† |
| 150, new | 4,735, 4,753†, 5,308 | 17,020, 14,720†, 15,113 | 34,990, 33,011†, 34,895 | 36,304, 34,949†, 36,303 | 1,728, 1,436†, 2,152 | 38.4, 38.3†, 33.8 |
| 150, old | 3,694, 5,462, 688† | 17,698, 13,475, never† | 33,529, 29,126, never† | 35,398, 31,346, never† | 1,497, 1,605, 5,670† | 48.5, 33.4, 192† |
| 150, CometBFT | 3,484, 3,996†, 3,831 | 5,209, 4,522†, 4,333 | 8,215, 6,399†, 6,082 | 9,700, 7,134†, 6,966 | | 57.4, 49.8†, 50.7 |

CometBFT's p99 is that of its whole run. Among 150, the old code's generator fell behind in its first and third runs, and the third failed with 143,535 transfers unresolved.
Among 16, the generator used 2.30, 2.37 and 2.27 cores, and the old one 2.23, 2.20 and 2.27.

Overloaded, sixteen validators kept 52,233 of 65,600 a second, 18,503 of 61,561† and 48,119 of 66,743. The backlog cleared 16.2, 38.5† and 14.3 s after the overload. Latency was normal 0.8 s after that in the first run and 0.7 s in the third, and not within the second run.

## What got worse

None of these was traced.

- With censors, the longest wait rose by about a second in every run. In two runs no receipt came for 2.2 s, where 0.3.0's longest gap was 0.6 s.
- Sixteen validators with one thread each spend about 15% more on a transfer, and their p99 is about 60 ms higher than in the two undisturbed old runs. The cost also rose among twenty at 2,000 a second, and with 256 transfers to a request.
- The ratio to CometBFT is 1.2 by the medians, and was 1.7 in [journal 1640](1640-the-figures-on-one-machine.md#150-validators). Release 0.3.0 did no better on this machine, so today's code may not be the cause. As then, the ratio compares two overloads.

The paused join in one site was not run again.
