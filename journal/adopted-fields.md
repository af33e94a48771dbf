# Adopting proposed fields

**Problem.** Fields that `model check` proposes are the largest gain in accuracy, and a random application has 40 to 80 of them to copy by hand.

The flag belongs to `model build`, since a new field changes what the profile teaches about the flow of values. Without ground truth, the benefit of a value is
the fall in the sampled messages whose confidence is below 0.99.

| option | result on random application 7700 (18 hosts, 3 busy cores) |
|---|---|
| Adopt every proposal | Not built. It has no ranking, and nothing stops a wrong proposal. |
| Try each alone, then add them one by one while the count falls; the default sample | 13.9% to 1.0% uncertain, in 176 s |
| Try each alone, then all that helped, halving the list if that is worse than the best alone; a third of the sample | 11.5% to 1.0% (of another sample), in 36 s. Chosen |

Tuned on 7700 and 7701. The fields come from the captures of `full`.

| seed, scenario | `stated-cause` | `exact` | confident causes |
|---|--:|--:|--:|
| 7700 `full` | 100 to 100 | 49 to 98 | 62 to 95 |
| 7700 `storm` | 95.4 to 99.5 | 32 to 96 | 34 to 85 |
| 7701 `full` | 89.5 to 95.6 | 21 to 38 | 52 to 54 |
| 7701 `storm` | 78.1 to 87.3 | 8 to 14 | 26 to 38 |

## On unused applications

The target was half the wrong causes in storms, and half the uncertain causes everywhere, on 24 applications. **The totals miss it**: in storms both fall by 41%, and in `full` the uncertain ones by 47%. Only one count rose: the wrong causes of 53501 in `full`, from 0 to 1.

Measured at `1ac2a7a0`, on the random applications 53500 to 53523 with 12 hosts and otherwise the defaults of `kilnsim simulate`. The model is built from the inputs of `full`, without and with `--adopt-fields` on its captures.
It then answers up to 200 queries of each scenario, which `kilnsim score` counts. A cause is wrong if it fails `stated-cause`, and uncertain below a confidence of 0.99. No answer had a violation.

| causes | without | with | median ratio | applications halved |
|---|--:|--:|--:|--:|
| `storm`, of 13,572: wrong | 2,417 (17.8%) | 1,431 (10.5%) | 0.48, from 0 to 0.91 | 12 of 24 |
| uncertain | 8,831 (65.1%) | 5,218 (38.4%) | 0.54, from 0.14 to 0.97 | 11 of 24 |
| confident and wrong | 37 of 4,741 | 2 of 8,354 | | |
| `full`, of 1,786: wrong | 88 (4.9%) | 52 (2.9%) | 0.38, from 0 to 1 | 10 of the 15 with any |
| uncertain | 653 (36.6%) | 347 (19.4%) | 0.50, from 0 to 0.90 | 13 of 24 |
| confident and wrong | 1 of 1,133 | 0 of 1,439 | | |

Two applications, 53500 and 53520, hold 58% of the wrong causes that remain in storms. An adoption took 16 to 146 s, with a median of about 40 s, on about one busy core.
`full` is scored on the captures that chose the fields. No other scenario was measured. A first run of 53500 had 18 hosts, which was too slow for 24 applications; its wrong causes fell from 26 to 15 of 145 in `full`, and from 947 to 753 of 1,474 in `storm`; uncertain ones from 126 to 111, and from 1,456 to 1,438.

| seed | causes in `storm` | wrong | uncertain | confident and wrong |
|---|--:|--:|--:|--:|
| 53500 | 1450 | 845 to 633 | 1429 to 1393 | 0 to 0 |
| 53501 | 452 | 60 to 23 | 352 to 227 | 1 to 1 |
| 53502 | 347 | 52 to 12 | 277 to 179 | 0 to 0 |
| 53503 | 474 | 10 to 2 | 212 to 88 | 0 to 0 |
| 53504 | 464 | 21 to 9 | 256 to 37 | 1 to 0 |
| 53505 | 540 | 30 to 16 | 179 to 100 | 1 to 0 |
| 53506 | 620 | 117 to 76 | 384 to 318 | 0 to 0 |
| 53507 | 679 | 77 to 25 | 296 to 102 | 4 to 0 |
| 53508 | 418 | 37 to 0 | 263 to 111 | 1 to 0 |
| 53509 | 476 | 77 to 52 | 218 to 119 | 1 to 0 |
| 53510 | 578 | 56 to 39 | 337 to 221 | 1 to 0 |
| 53511 | 419 | 66 to 23 | 181 to 100 | 21 to 0 |
| 53512 | 391 | 129 to 100 | 204 to 146 | 0 to 0 |
| 53513 | 521 | 86 to 18 | 451 to 201 | 0 to 0 |
| 53514 | 704 | 93 to 67 | 628 to 275 | 0 to 0 |
| 53515 | 464 | 90 to 25 | 312 to 99 | 1 to 0 |
| 53516 | 704 | 67 to 36 | 497 to 379 | 0 to 0 |
| 53517 | 451 | 20 to 7 | 158 to 29 | 1 to 0 |
| 53518 | 540 | 11 to 10 | 101 to 86 | 0 to 0 |
| 53519 | 832 | 67 to 43 | 631 to 365 | 0 to 0 |
| 53520 | 555 | 268 to 194 | 500 to 267 | 1 to 0 |
| 53521 | 646 | 103 to 10 | 560 to 219 | 2 to 1 |
| 53522 | 414 | 20 to 3 | 290 to 129 | 0 to 0 |
| 53523 | 433 | 15 to 8 | 115 to 28 | 1 to 0 |
